#include "client/core/leader_bypass.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace slotkv::client {

Instant LeaderBypass::ScheduleCheck(Instant now) {
  if (router_.HasFollowers()) check_time_ = std::min(check_time_, now + kCheckInterval);
  return check_time_;
}

bool LeaderBypass::CheckLinks(Instant now, Instant oldest_get_time) {
  if (now < check_time_) return false;
  check_time_ = Instant::max();
  nodes_.resize(context_.links.size());
  has_suspects_ = false;
  bool has_new_suspect = false;
  const Instant late_time = now - kCheckInterval / 2;
  const bool has_late_get = std::exchange(has_timed_out_get_, false) || oldest_get_time < late_time;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    NodeLink* const link = context_.links[node];
    NodeState& state = nodes_[node];
    if (link != nullptr && (link->HasFailed() || link->IsSilentSince(state.probe_time))) {
      has_suspects_ = true;
      has_new_suspect |= state.suspicion_time > now;
      state.suspicion_time = std::min(state.suspicion_time, now);
      continue;
    }
    state.probe_time = Instant::min();
    state.suspicion_time = Instant::max();
    if (now < state.next_probe_time && call_count_ < state.next_probe_call_count) continue;
    // A node that is merely slow with its commits or flash reads answers the probe at once.
    if (link != nullptr && has_late_get && link->IsSilentSince(late_time)) {
      state = {.probe_time = now,
               .next_probe_time = now + kProbeInterval,
               .next_probe_call_count = call_count_ + kCallsPerProbe};
      link->RequestProbe();
    }
  }
  if (has_new_suspect) SLOTKV_PROBE("client.leader_suspected");
  return has_new_suspect;
}

void LeaderBypass::BypassLeaders(Call& call, Instant min_suspicion_time) {
  if (!has_suspects_ || !call.IsGet()) return;
  for (ItemIndex index = 0; index < call.GetItemCount(); ++index) {
    QueueAtFollower(call, index, min_suspicion_time);
  }
}

void LeaderBypass::RecordRefusal(Call& call, ItemIndex index, bool is_redirect, Instant now) const {
  const NodeState* const leader = FindSuspect(context_.leaders[call.GetSlot(index)]);
  Bypass& bypass = call.bypass;
  bypass.has_attempt[index] = false;
  if (leader == nullptr) return;
  const Duration elapsed = now - (is_redirect ? leader->suspicion_time : call.start_time);
  if (elapsed < kRetryPeriod) {
    // The backlog grows with `elapsed`, so this delay bounds the rate of the retries.
    bypass.retry_time = std::min(bypass.retry_time, now + std::max(kMinRetryDelay, elapsed / 4));
  } else if (bypass.retry_count == 0) {
    bypass.retry_time = now;
  } else {
    return;
  }
  bypass.refused_items.push_back(index);
}

void LeaderBypass::RetryRefusedItems(Call& call) {
  Bypass& bypass = call.bypass;
  bypass.retry_time = Instant::max();
  ++bypass.retry_count;
  for (const ItemIndex index : bypass.refused_items) QueueAtFollower(call, index, Instant::min());
  bypass.refused_items.clear();
}

const LeaderBypass::NodeState* LeaderBypass::FindSuspect(NodeId node) const {
  if (node >= nodes_.size() || nodes_[node].suspicion_time == Instant::max()) return nullptr;
  const NodeState& state = nodes_[node];
  const NodeLink* const link = context_.FindLink(node);
  return link != nullptr && (link->HasFailed() || link->IsSilentSince(state.probe_time)) ? &state
                                                                                         : nullptr;
}

void LeaderBypass::QueueAtFollower(Call& call, ItemIndex index, Instant min_suspicion_time) {
  if (!call.IsUnfinished(index)) return;
  const SlotId slot = call.GetSlot(index);
  const NodeState* const leader = FindSuspect(context_.leaders[slot]);
  if (leader == nullptr || leader->suspicion_time < min_suspicion_time) return;
  const NodeCover::Candidates replicas = router_.GetReplicas(slot);
  // One follower alone cannot answer.
  if (std::ranges::count(replicas, kNoNode) > 0) return;
  NodeLink* const link = context_.FindLink(replicas[1 + call.bypass.retry_count % 2]);
  std::vector<bool>& has_attempt = call.bypass.has_attempt;
  has_attempt.resize(call.GetItemCount());
  if (link == nullptr || !link->MayServeFollowerReads() || has_attempt[index]) return;
  has_attempt[index] = true;
  if (link->GetRequests().AddItem(call, index, ReadTarget::kLeaderlessFollower)) {
    context_.links_to_send.push_back(link);
  }
}

}  // namespace slotkv::client
