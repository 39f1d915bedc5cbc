// Moves the leadership of busy slots from an overloaded node to their followers. It changes only
// the order of targets, so no data moves. No I/O. See
// journal/decisions/control/leader-balancing.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/placement/load_table.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// A node is overloaded if its cores are this busy, and its load per core exceeds the mean of the
// reporting nodes by this factor.
inline constexpr uint32_t kOverloadBusyPercent = 50;
inline constexpr double kOverloadFactor = 1.3;
// An overload must last this long, so that a burst moves nothing.
inline constexpr Duration kMinOverloadDuration = std::chrono::seconds(3);
// A slot that has moved stays for this long.
inline constexpr Duration kSlotCooldown = std::chrono::seconds(60);

class LeaderBalancer {
 public:
  using Reports = LoadTable::Entries;

  // Returns the followers of the busy slots of `node` that report only on request, because they
  // are idle. A node without a report gets no leadership, since its load is unknown.
  static std::set<NodeId> ListSilentFollowers(const protocol::SlotMap& map, const Reports& reports,
                                              NodeId node);

  // Returns when BalanceLoad() next has an effect.
  Instant GetNextRoundTime() const { return next_round_time_; }

  // Retargets busy slots, then as many idle slots in the other direction. Leader counts therefore
  // stay balanced, and a rebalance finds nothing to undo. Returns the number of busy slots moved.
  size_t BalanceLoad(protocol::SlotMap& map, const Reports& reports, Instant now);

 private:
  class Round;

  std::map<NodeId, Instant> overload_start_times_;
  // Until then, a node's reports may precede its last move.
  std::map<NodeId, Instant> node_cooldown_ends_;
  std::map<SlotId, Instant> slot_cooldown_ends_;
  Instant next_round_time_ = Instant::min();
};

}  // namespace slotkv::control
