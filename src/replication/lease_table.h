#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/types.h"

namespace slotkv::replication {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
// A heartbeat reply supports the heartbeat's sender for this long.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(750);
// The part of it on which a leader relies. The rest allows each clock's rate to be off by 5%.
inline constexpr Duration kUsableLeaseDuration = kLeaseDuration * 9 / 10;

// The support that this process has given to, and received from, each other node.
// Threads: the control loop writes; every core reads.
class LeaseTable {
 public:
  // An earlier process of this node may have supported any node until `start_time`.
  explicit LeaseTable(Instant start_time) : start_time_(start_time) {
    for (auto& time : received_times_) time.store(Instant::min(), std::memory_order_relaxed);
  }

  // Call it before sending a heartbeat reply to `node`. The reply must carry a map version at least
  // as high as any that has been published to the cores.
  void RecordSupportGiven(NodeId node, Instant now) { given_times_[node].store(now); }

  // Returns when all support given to `node` so far expires.
  Instant GetGivenSupportExpiry(NodeId node) const;

  // Records the reply of `node` to a heartbeat that was sent at `send_time`. Requires: the reply is
  // from the node's current incarnation, and every core has applied the reply's map version.
  void RecordSupportReceived(NodeId node, Instant send_time) {
    received_times_[node].store(std::max(send_time, GetReceivedSupportTime(node)));
  }

  // Call it before publishing a map in which the incarnation of `node` has changed.
  void ClearSupportReceived(NodeId node) { received_times_[node].store(Instant::min()); }

  // Returns the send time of the latest heartbeat that `node` has answered.
  Instant GetReceivedSupportTime(NodeId node) const { return received_times_[node].load(); }

 private:
  Instant start_time_;
  std::array<std::atomic<Instant>, kMaxNodeCount> given_times_{};
  std::array<std::atomic<Instant>, kMaxNodeCount> received_times_;
};

}  // namespace slotkv::replication
