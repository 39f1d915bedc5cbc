// Ranks the nodes by the delay that they cause this client, whatever its reason is
// (journal/decisions/client/hedging.md).
//
// A node that owes a late reply gets no more reads until it has sent it, which bounds its backlog.
// A long delay also raises its *score*, which decays. A node whose score is far above the median
// loses a growing share of the calls, and regains it as the score decays. Only the ranks of a key's
// replicas are compared, so nothing moves if all nodes are equally late.
#pragma once

#include <vector>

#include "client/core/cluster_view.h"

namespace slotkv::client {

// From the best choice for a read to the worst.
enum class Rank : uint8_t {
  kPrompt,
  kLate,      // It owes a late reply.
  kUnready,   // A follower that may have to read from flash, or is busy.
  kSlow,      // Its score is high.
  kRefusing,  // A follower that has recently redirected a get.
  kStalled,   // It owes a reply for several times the hedge delay.
  kSilent,    // It is stalled and sends nothing, or its connection has failed.
  kUnusable,
};

class NodeRanking {
 public:
  static constexpr Duration kMinStallDuration = std::chrono::milliseconds(2);
  static constexpr Duration kMinSilenceDuration = std::chrono::milliseconds(5);
  static constexpr Duration kRefusalDuration = std::chrono::milliseconds(20);

  explicit NodeRanking(const ClusterView& cluster) : cluster_(cluster) {}

  // Call it when the cluster's links have changed.
  void WatchAllNodes();
  // Call it when the link of `node` has failed, or has learned how the node serves as a follower.
  void WatchNode(NodeId node);
  // The gets that were sent to `node` up to `send_time` are late by the hedge `delay`.
  void RecordLateNode(NodeId node, Instant send_time, Duration delay);
  void RecordRefusal(NodeId node, Instant now);

  // Brings the ranks up to `poll_time`, the Environment::GetPollTime(). The higher `tolerance` is,
  // from 0 to 1, the higher the score must be for Rank::kSlow.
  void UpdateRanks(Instant poll_time, float tolerance);

  Rank GetLeaderRank(NodeId node) const {
    return node < ranks_.size() ? ranks_[node].leader : Rank::kUnusable;
  }
  Rank GetFollowerRank(NodeId node, bool ignores_readiness) const {
    if (node >= ranks_.size()) return Rank::kUnusable;
    return ignores_readiness ? ranks_[node].ready_follower : ranks_[node].follower;
  }
  // Returns since when `node` has been Rank::kSilent. Requires: it is.
  Instant GetSilenceTime(NodeId node) const { return states_[node].silence_time; }

 private:
  struct Ranks {
    Rank leader = Rank::kUnusable;
    Rank follower = Rank::kUnusable;
    Rank ready_follower = Rank::kUnusable;  // What `follower` would be without Rank::kUnready.
  };

  struct NodeState {
    Instant late_send_time = Instant::min();  // Instant::min() unless it owes a late reply.
    Instant oldest_send_time;                 // Of the gets that it owed then.
    Duration hedge_delay{};
    Instant silence_time = Instant::max();
    Instant refusal_end = Instant::min();
    float score = 0;
    bool is_scored = false;    // Since it became late.
    bool has_stalled = false;  // The same.
    bool is_watched = false;
  };

  void DecayScores(Instant now);
  // Returns the rank that the node's outstanding gets give it.
  static Rank UpdateLateness(NodeState& state, const NodeLink& link, Instant poll_time);
  // Returns whether the ranks of `node` can change without a call of WatchNode().
  bool UpdateNode(NodeId node, Instant poll_time, float tolerance);

  const ClusterView& cluster_;
  std::vector<Ranks> ranks_;       // By node.
  std::vector<NodeState> states_;  // By node.
  std::vector<NodeId> watched_nodes_;
  Instant decay_time_;   // Of the scores.
  float max_score_ = 0;  // Up to which a node gets all of its calls. At twice that, it gets none.
  std::vector<float> sorted_scores_;  // Scratch space.
};

}  // namespace slotkv::client
