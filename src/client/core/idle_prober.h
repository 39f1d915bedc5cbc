#pragma once

#include <vector>

#include "client/core/node_link.h"

namespace slotkv::client {

// Keeps the nodes usable as witnesses between a client's gets.
//
// A leaderless read needs an anchor from before the leader's failure, and a witness vouches for no
// anchor that precedes a silence of NodeClock::kMaxSilence. So for kDuration after a get, this
// class sends a clock probe over each connection that would otherwise fall silent.
class IdleProber {
 public:
  static constexpr Duration kDuration = protocol::kMaxAnchorAge;
  static constexpr Duration kInterval = NodeClock::kMaxSilence / 5;

  IdleProber(const ClusterView& cluster, LinkContext& context)
      : cluster_(cluster), context_(context) {}

  // Requires: the requests of the get are queued at LinkContext::links_to_send.
  void RecordGet(Instant now);
  // Returns the time of the next QueueProbes(), or Instant::max().
  Instant GetTimerTime() const { return timer_time_; }
  void QueueProbes(Instant now);
  // Returns whether the latest probes need events. A reply that is read late is a poor sample.
  bool IsAwaitingReply();

 private:
  const ClusterView& cluster_;
  LinkContext& context_;
  Call call_;  // It has no items.
  Instant end_time_ = Instant::min();
  Instant timer_time_ = Instant::max();
  Instant probe_time_;
  std::vector<NodeId> probed_nodes_;
};

}  // namespace slotkv::client
