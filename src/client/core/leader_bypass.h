// Sends the gets of an unresponsive leader to its followers as well
// (journal/decisions/replication/leaderless-reads.md).
//
// These *leaderless* requests are additional attempts. The request to the leader stays outstanding,
// so a false suspicion delays nothing, and a refusal sends nothing to the leader twice.
#pragma once

#include <vector>

#include "client/core/read_router.h"

namespace slotkv::client {

class LeaderBypass {
 public:
  // A link that is silent at one check is probed, and suspected if it still is at the next.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(5);
  // A node with a backlog is silent for all its clients, whose probes would prolong the backlog. So
  // a node is probed again only after this many calls or this interval, whichever comes first.
  static constexpr uint64_t kCallsPerProbe = 64;
  static constexpr Duration kProbeInterval = std::chrono::seconds(1);
  // For this long after a suspicion began, refused gets are repeated: the followers need about
  // 25 ms from the failure. Later, a get gives up once both have redirected it.
  static constexpr Duration kRetryPeriod = std::chrono::milliseconds(200);
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);

  LeaderBypass(const RouterContext& context, const ReadRouter& router)
      : context_(context), router_(router) {}

  void RecordCall() { ++call_count_; }
  // A get with a short timeout ends before it is late, so its timeout counts instead.
  void RecordGetTimeout() { has_timed_out_get_ = true; }
  // Call it while a get is unfinished. Returns when CheckLinks() is due.
  Instant ScheduleCheck(Instant now);
  // Probes silent links, if the check is due and the get that began at `oldest_get_time` is late.
  // Returns whether a node has become suspected.
  bool CheckLinks(Instant now, Instant oldest_get_time);

  // Queues at followers those unfinished gets of `call` whose leaders have been suspected since
  // `min_suspicion_time` or later.
  void BypassLeaders(Call& call, Instant min_suspicion_time = Instant::min());
  // A follower has refused item `index`. Sets the time of the call's next RetryRefusedItems().
  void RecordRefusal(Call& call, ItemIndex index, bool is_redirect, Instant now) const;
  void RetryRefusedItems(Call& call);

 private:
  struct NodeState {
    Instant probe_time = Instant::min();
    Instant next_probe_time = Instant::min();
    uint64_t next_probe_call_count = 0;
    Instant suspicion_time = Instant::max();  // Instant::max() if it is not suspected.
  };

  // Returns null unless `node` is suspected and has not replied since.
  const NodeState* FindSuspect(NodeId node) const;
  void QueueAtFollower(Call& call, ItemIndex index, Instant min_suspicion_time);

  const RouterContext context_;
  const ReadRouter& router_;
  Instant check_time_ = Instant::max();
  uint64_t call_count_ = 0;
  bool has_timed_out_get_ = false;  // Since the last check.
  bool has_suspects_ = false;       // As of the last check.
  std::vector<NodeState> nodes_;    // By node ID.
};

}  // namespace slotkv::client
