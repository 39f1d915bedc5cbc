// Retargets the replicas for which a node has no room. No I/O. See
// journal/decisions/replication/full-nodes.md.
#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/slot_map.h"
#include "protocol/slot_report.h"

namespace slotkv::control {

// A node has this long to make room for a replica by itself.
inline constexpr Duration kMinRefusalDuration = std::chrono::seconds(2);
// A node counts as full for this long after its last refusal.
inline constexpr Duration kRefusalLifetime = std::chrono::seconds(60);

class SpaceBalancer {
 public:
  // Remembers the reports of type kNoSpace.
  void RecordReports(std::span<const protocol::SlotReport> reports, Instant now);

  // Returns the nodes that have refused a replica recently.
  std::set<NodeId> ListRefusingNodes(const protocol::SlotMap& map, Instant now);

  // Returns, by node, how many replicas it keeps refusing that no other node can take either.
  std::map<NodeId, size_t> CountUnplacedReplicas(const protocol::SlotMap& map, Instant now) const;

  // Retargets each replica that a node other than an active voter keeps refusing, preferably to a
  // node outside `full_nodes`. It goes to another refusing node only if its slot is unavailable.
  // Returns the number of replicas moved.
  size_t MoveRefusedReplicas(protocol::SlotMap& map, const std::set<NodeId>& full_nodes) const;

 private:
  struct Refusal {
    Duration GetDuration() const { return last_time - first_time.value_or(last_time); }

    std::optional<Instant> first_time;  // Empty once the replica has been retargeted.
    Instant last_time;
  };

  std::map<std::pair<Member, SlotId>, Refusal> refusals_;
};

}  // namespace slotkv::control
