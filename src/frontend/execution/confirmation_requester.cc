#include "frontend/execution/confirmation_requester.h"

#include <algorithm>

#include "frontend/execution/follower_read.h"

namespace slotkv::frontend {

ConfirmationRequester::ConfirmationRequester(NodeState& node, io::EventLoop& loop, CoreStats& stats,
                                             replication::ReadAuthority& authority,
                                             Callback<void()> on_confirmation)
    : node_(node),
      loop_(loop),
      stats_(stats),
      authority_(authority),
      channel_(*node.context.confirmation_channels[loop.GetIndex()]),
      on_confirmation_(std::move(on_confirmation)),
      send_timer_(loop.CreateTimer([this] { SendQueuedRequests(); })) {
  channel_.SetConfirmationHandler(
      [this](NodeId voter, Instant request_time) { RecordConfirmation(voter, request_time); });
}

void ConfirmationRequester::RefreshOldestAppendTime() {
  const Instant now = loop_.GetTime();
  authority_.RefreshOldestAppendTime(now);
  if (authority_.GetOldestAppendTime() <= now - kFastHeartbeatInterval) {
    node_.confirmation.SendAtInterval(loop_, now, kFastHeartbeatInterval);
  }
}

Instant ConfirmationRequester::RequestConfirmation(const replication::ReadTicket& ticket,
                                                   Instant arrival_time, Instant now) {
  if (!authority_.IsCurrent(ticket)) return Instant::min();
  if (ticket.route.access == replication::SlotRoute::Access::kFollowerRead) {
    RequestLeaseRenewal(node_, loop_, ticket.slot, arrival_time);
    return arrival_time + replication::kFollowerWaitTimeout;
  }
  if (!ticket.route.HasSupporters()) return Instant::min();
  // Preferring the next higher node ID lets slots share a voter, and spreads the nodes' requests.
  const NodeId self = node_.options.node;
  const auto [first, second] = std::ranges::minmax(
      ticket.route.nodes, {}, [self](NodeId id) -> NodeId { return id - self; });
  const bool needs_both = ticket.route.GetQuorum().NeedsBothFollowers();
  Instant wait_start_time = Instant::min();
  for (const NodeId node : {first, second}) {
    if (node == self || (!needs_both && wait_start_time + kHedgeDelay > now)) continue;
    if (needs_both && authority_.HasConfirmed(node, arrival_time)) continue;
    wait_start_time = std::max(wait_start_time, QueueRequest(node, arrival_time, now));
  }
  return wait_start_time + kReplyTimeout;
}

Instant ConfirmationRequester::QueueRequest(NodeId node, Instant arrival_time, Instant now) {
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

void ConfirmationRequester::SendQueuedRequests() {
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

void ConfirmationRequester::RecordConfirmation(NodeId node, Instant request_time) {
  if (node >= voters_.size()) return;
  Voter& voter = voters_[node];
  if (request_time <= voter.confirmed_time || request_time > voter.request_time) return;
  voter.confirmed_time = request_time;
  voter.wait_start_time = request_time == voter.request_time ? Instant::max() : request_time;
  authority_.RecordConfirmation(node, request_time);
  on_confirmation_();
}

}  // namespace slotkv::frontend
