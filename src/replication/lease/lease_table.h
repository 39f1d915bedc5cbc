#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/clock_drift.h"
#include "base/types.h"
#include "replication/clock/peer_clocks.h"
#include "replication/clock/unix_time_estimator.h"

namespace slotkv::replication {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
// A heartbeat reply supports the heartbeat's sender for this long.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(750);
// The part of it on which a leader relies.
inline constexpr Duration kUsableLeaseDuration = SubtractDriftMargin(kLeaseDuration);
// The same two for a heartbeat that asks for a short lease, so that a failover waits less.
inline constexpr Duration kShortLeaseDuration = std::chrono::milliseconds(250);
inline constexpr Duration kUsableShortLeaseDuration = SubtractDriftMargin(kShortLeaseDuration);
enum class LeaseLength : uint8_t { kLong, kShort };
// Followers commit an entry by themselves only this long after they have received it, and any
// heartbeat of its leader. See follower_committer.h.
inline constexpr Duration kFollowerCommitDelay = std::chrono::milliseconds(25);
inline constexpr Duration kUsableFollowerCommitDelay = SubtractDriftMargin(kFollowerCommitDelay);
// A leaderless session ends this long after the leader's last heartbeat reply. Only a forced
// recovery beside running followers needs that limit.
inline constexpr Duration kLeaderlessWindow = std::chrono::seconds(2);

// Changes whenever a follower offers to commit entries of one leader. Zero before the first offer.
using CommitOfferId = uint64_t;

// The support that this process has given to, and received from, each other node.
// Threads: any loop may call the methods about commit offers. Otherwise the control loop writes,
// and every core reads.
class LeaseTable {
 public:
  // An earlier process of this node may have supported any node until `start_time`.
  explicit LeaseTable(Instant start_time) : start_time_(start_time) {
    for (auto& time : received_times_) time.store(Instant::min(), std::memory_order_relaxed);
    for (auto& time : long_support_times_) time.store(Instant::min(), std::memory_order_relaxed);
  }

  // Call it before sending a heartbeat reply to `node`. The reply must carry a map version at least
  // as high as any that has been published to the cores.
  void RecordSupportGiven(NodeId node, Instant now, LeaseLength length = LeaseLength::kLong);

  // Returns when all support given to `node` so far expires.
  Instant GetGivenSupportExpiry(NodeId node) const;

  // Records the reply of `node` to a heartbeat that was sent at `send_time`. Requires: the reply is
  // from the node's current incarnation, and every core has applied the reply's map version.
  void RecordSupportReceived(NodeId node, Instant send_time,
                             LeaseLength length = LeaseLength::kLong);

  // Call it before publishing a map in which the incarnation of `node` has changed.
  void ClearSupportReceived(NodeId node);

  // Returns the send time of the latest heartbeat that `node` has answered.
  Instant GetReceivedSupportTime(NodeId node) const { return received_times_[node].load(); }
  // The same, among the answers with LeaseLength::kLong.
  Instant GetLongSupportTime(NodeId node) const { return long_support_times_[node].load(); }

  // Call it before answering a heartbeat of `node`.
  void RecordHeartbeat(NodeId node, Instant now) { peers_[node].heartbeat_time.store(now); }
  PeerClocks& GetPeerClocks() { return peer_clocks_; }
  const PeerClocks& GetPeerClocks() const { return peer_clocks_; }
  UnixTimeEstimator& GetUnixTimeEstimator() { return unix_time_; }
  const UnixTimeEstimator& GetUnixTimeEstimator() const { return unix_time_; }

  // Returns whether this follower may offer to commit entries of `leader`. Every later reply to a
  // heartbeat or a confirmation request then carries a new CommitOfferId.
  bool BeginCommitOffer(NodeId leader, Instant now);
  CommitOfferId GetCommitOfferId(NodeId leader) const { return peers_[leader].own_offer_id.load(); }
  // Call it before the reply of `follower` that carries `id` counts for any read.
  void RecordCommitOfferId(NodeId follower, CommitOfferId id, Instant now);
  // As of its replies so far, `follower` has offered no entry that was appended after this time.
  Instant GetCommitOfferTime(NodeId follower) const { return peers_[follower].offer_time.load(); }
  // Like RecordSupportReceived(), but every core need only have applied the map version that
  // registered the incarnation of `follower`.
  void RecordHeartbeatReply(NodeId follower, Instant send_time) {
    peers_[follower].answered_time.store(send_time);
  }
  // `follower` makes no further offer within kFollowerCommitDelay of this time.
  Instant GetAnsweredTime(NodeId follower) const { return peers_[follower].answered_time.load(); }

 private:
  struct PeerState {
    std::atomic<Instant> heartbeat_time{Instant::min()};
    std::atomic<CommitOfferId> own_offer_id{0};
    std::atomic<CommitOfferId> received_offer_id{0};
    std::atomic<Instant> offer_time{Instant::min()};
    std::atomic<Instant> answered_time{Instant::min()};
  };

  Instant start_time_;
  PeerClocks peer_clocks_;
  UnixTimeEstimator unix_time_{peer_clocks_};
  std::array<PeerState, kMaxNodeCount> peers_;
  std::array<std::atomic<Instant>, kMaxNodeCount> given_expiries_{};
  std::array<std::atomic<Instant>, kMaxNodeCount> received_times_;
  std::array<std::atomic<Instant>, kMaxNodeCount> long_support_times_;
};

}  // namespace slotkv::replication
