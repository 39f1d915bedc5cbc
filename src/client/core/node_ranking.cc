#include "client/core/node_ranking.h"

#include <algorithm>
#include <cmath>

#include "base/instrumentation.h"
#include "client/core/node_link.h"

namespace slotkv::client {
namespace {

// A score counts late replies, and a stall as several. A single event, however long, stays below
// kToleratedScore, so that a hiccup sends no later read to a follower with a cold cache.
constexpr float kStallScore = 4;
constexpr float kToleratedScore = 10;
constexpr float kToleratedMedianFactor = 3;
constexpr std::chrono::duration<float> kScoreHalfLife{1.5};
constexpr Duration kDecayInterval = std::chrono::milliseconds(50);
constexpr int kStallDelayFactor = 4;
// A healthy node that has more load than the others is often slightly late. That is not scored.
constexpr int kScoredDelayFactor = 2;
constexpr Duration kMinScoredDuration = std::chrono::microseconds(400);

}  // namespace

void NodeRanking::WatchAllNodes() {
  ranks_.resize(std::max(ranks_.size(), cluster_.links.size()));
  states_.resize(ranks_.size());
  for (size_t node = 0; node < ranks_.size(); ++node) WatchNode(static_cast<NodeId>(node));
}

void NodeRanking::WatchNode(NodeId node) {
  if (node < states_.size() && !std::exchange(states_[node].is_watched, true)) {
    watched_nodes_.push_back(node);
  }
}

void NodeRanking::RecordLateNode(NodeId node, Instant send_time, Duration delay) {
  const NodeLink* const link = cluster_.FindLink(node);
  if (link == nullptr) return;
  NodeState& state = states_[node];
  if (send_time <= state.late_send_time || link->GetOldestGetTime() > send_time) return;
  state.late_send_time = send_time;
  state.oldest_send_time = link->GetOldestGetTime();
  state.hedge_delay = delay;
  WatchNode(node);
}

void NodeRanking::RecordRefusal(NodeId node, Instant now) {
  if (node >= states_.size()) return;
  states_[node].refusal_end = now + kRefusalDuration;
  WatchNode(node);
}

void NodeRanking::UpdateRanks(Instant poll_time, float tolerance) {
  if (poll_time >= decay_time_ + kDecayInterval) DecayScores(poll_time);
  std::erase_if(watched_nodes_, [&](NodeId node) {
    states_[node].is_watched = UpdateNode(node, poll_time, tolerance);
    return !states_[node].is_watched;
  });
}

void NodeRanking::DecayScores(Instant now) {
  const float factor = std::exp2((std::exchange(decay_time_, now) - now) / kScoreHalfLife);
  sorted_scores_.clear();
  for (size_t node = 0; node < cluster_.links.size(); ++node) {
    float& score = states_[node].score;
    score = score > 0.01F ? score * factor : 0;  // Avoids slow arithmetic on subnormal numbers.
    if (cluster_.links[node] != nullptr) sorted_scores_.push_back(score);
  }
  max_score_ = kToleratedScore;
  if (sorted_scores_.empty()) return;
  const auto median = sorted_scores_.begin() + (std::ssize(sorted_scores_) - 1) / 2;
  std::ranges::nth_element(sorted_scores_, median);
  max_score_ += kToleratedMedianFactor * *median;
}

Rank NodeRanking::UpdateLateness(NodeState& state, const NodeLink& link, Instant poll_time) {
  if (state.late_send_time == Instant::min()) return Rank::kPrompt;
  const Instant send_time = link.GetOldestGetTime();
  const bool has_replied = send_time > state.late_send_time;
  // A hedge may have finished the call, after which nothing observed the node until its reply.
  const Duration wait =
      has_replied ? link.GetProgressTime() - state.oldest_send_time : poll_time - send_time;
  if (wait >= std::max(kScoredDelayFactor * state.hedge_delay, kMinScoredDuration) &&
      !std::exchange(state.is_scored, true)) {
    ++state.score;
  }
  if (has_replied) {
    state.late_send_time = Instant::min();
    state.is_scored = state.has_stalled = false;
    return Rank::kPrompt;
  }
  if (wait < std::max(kStallDelayFactor * state.hedge_delay, kMinStallDuration)) return Rank::kLate;
  if (!std::exchange(state.has_stalled, true)) state.score += kStallScore;
  return link.IsSilentSince(poll_time - kMinSilenceDuration) ? Rank::kSilent : Rank::kStalled;
}

bool NodeRanking::UpdateNode(NodeId node, Instant poll_time, float tolerance) {
  const NodeLink* const link = cluster_.FindLink(node);
  Ranks& ranks = ranks_[node] = {};
  if (link == nullptr) return false;
  NodeState& state = states_[node];
  ranks.leader = link->HasFailed() ? Rank::kSilent : UpdateLateness(state, *link, poll_time);
  if (state.score > (1 + tolerance) * max_score_) {
    SLOTKV_PROBE("client.slow_node_avoided");
    ranks.leader = std::max(ranks.leader, Rank::kSlow);
  }
  state.silence_time =
      ranks.leader == Rank::kSilent ? std::min(state.silence_time, poll_time) : Instant::max();
  const bool is_refusing = poll_time < state.refusal_end;
  if (link->MayServeFollowerReads()) {
    ranks.ready_follower = std::max(ranks.leader, is_refusing ? Rank::kRefusing : Rank::kPrompt);
    ranks.follower =
        std::max(ranks.ready_follower, link->IsFollowerReady() ? Rank::kPrompt : Rank::kUnready);
  }
  return ranks.leader != Rank::kPrompt || is_refusing || state.score > kToleratedScore;
}

}  // namespace slotkv::client
