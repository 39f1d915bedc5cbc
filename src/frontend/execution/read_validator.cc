#include "frontend/execution/read_validator.h"

#include <algorithm>

#include "frontend/execution/follower_read.h"

namespace slotkv::frontend {

ReadValidator::ReadValidator(NodeState& node, io::EventLoop& loop, CoreStats& stats,
                             Callback<void()> on_confirmation)
    : node_(node),
      loop_(loop),
      stats_(stats),
      gate_(node.context.read_gate),
      channel_(*node.context.confirmation_channels[loop.GetIndex()]),
      on_confirmation_(std::move(on_confirmation)),
      send_timer_(loop.CreateTimer([this] { SendQueuedRequests(); })) {
  channel_.SetConfirmationHandler(
      [this](NodeId voter, Instant request_time) { RecordConfirmation(voter, request_time); });
}

void ReadValidator::RefreshOldestAppendTime() {
  const Instant now = loop_.GetTime();
  oldest_append_time_ = std::min(now, gate_.GetAppendTimes().ComputeOldestAppendTime());
  if (oldest_append_time_ <= now - kFastHeartbeatInterval) {
    node_.confirmation.SendAtInterval(loop_, now, kFastHeartbeatInterval);
  }
}

bool ReadValidator::HasOverdueEntry(const ReadClaim& claim) const {
  const auto is_overdue = [&](Instant append_time) {
    return gate_.IsOverdue(append_time, claim.route, claim.time,
                           [&](NodeId node) { return HasConfirmed(node, claim); });
  };
  // The first check saves reading a cache line that the owner core writes.
  if (!is_overdue(oldest_append_time_) ||
      !is_overdue(gate_.GetAppendTimes().GetOldestAppendTime(claim.slot))) {
    return false;
  }
  SLOTKV_PROBE("frontend.read_awaits_overdue_entry");
  return true;
}

Instant ReadValidator::RequestConfirmation(const ReadClaim& claim, Instant now) {
  if (!gate_.IsCurrent(claim.slot, claim.route)) return Instant::min();
  if (claim.route.access == replication::SlotRoute::Access::kFollowerRead) {
    RequestLeaseRenewal(node_, loop_, claim.slot, claim.time.arrival_time);
    return claim.time.arrival_time + replication::kFollowerWaitTimeout;
  }
  if (!claim.route.HasSupporters()) return Instant::min();
  // Preferring the next higher node ID lets slots share a voter, and spreads the nodes' requests.
  const NodeId self = node_.options.node;
  const auto [first, second] =
      std::ranges::minmax(claim.route.nodes, {}, [self](NodeId id) -> NodeId { return id - self; });
  const bool needs_both = claim.route.access == replication::SlotRoute::Access::kJointReadWrite;
  Instant wait_start_time = Instant::min();
  for (const NodeId node : {first, second}) {
    if (node == self || (!needs_both && wait_start_time + kHedgeDelay > now)) continue;
    if (needs_both && HasConfirmed(node, claim)) continue;
    wait_start_time = std::max(wait_start_time, QueueRequest(node, claim.time.arrival_time, now));
  }
  return wait_start_time + kReplyTimeout;
}

Instant ReadValidator::QueueRequest(NodeId node, Instant arrival_time, Instant now) {
  if (node >= voters_.size()) voters_.resize(node + 1);
  Voter& voter = voters_[node];
  const bool is_in_flight =
      voter.request_time > arrival_time && now < voter.request_time + kHedgeDelay;
  if (!is_in_flight && !std::exchange(voter.is_queued, true)) {
    queued_nodes_.push_back(node);
    send_timer_->StartIfInactive(Duration::zero());
  }
  return std::min(voter.wait_start_time, now);
}

void ReadValidator::SendQueuedRequests() {
  const Instant now = loop_.GetTime();
  for (const NodeId node : queued_nodes_) {
    Voter& voter = voters_[node];
    voter.is_queued = false;
    voter.request_time = now;
    voter.wait_start_time = std::min(voter.wait_start_time, now);
    channel_.SendConfirmationRequest(node, now);
  }
  stats_.confirmation_count.Add(queued_nodes_.size());
  queued_nodes_.clear();
}

void ReadValidator::RecordConfirmation(NodeId node, Instant request_time) {
  if (node >= voters_.size()) return;
  Voter& voter = voters_[node];
  if (request_time <= voter.confirmed_time || request_time > voter.request_time) return;
  voter.confirmed_time = request_time;
  voter.wait_start_time = request_time == voter.request_time ? Instant::max() : request_time;
  on_confirmation_();
}

}  // namespace slotkv::frontend
