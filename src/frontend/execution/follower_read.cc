#include "frontend/execution/follower_read.h"

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using replication::FollowerGate;
using replication::SlotRoute;

constexpr Duration kSuspicionReportInterval = std::chrono::milliseconds(1);
constexpr Duration kLeaseDemandInterval = std::chrono::seconds(1);

void CallGrantRequester(NodeState& node, io::EventLoop& loop, SlotId slot) {
  const LoopIndex owner =
      protocol::GetOwnerCore(slot, node.options.partition_count, node.cores.size());
  loop.Post(owner, [&requester = *node.context.grant_requesters[owner], slot] {
    requester.RequestGrant(slot);
  });
}

// Returns whether the grant may arrive soon.
bool RequestGrant(NodeState& node, io::EventLoop& loop, SlotId slot, Instant now) {
  const FollowerGate& gate = node.context.read_gate.GetFollowerGate();
  if (gate.ClaimGrantRequest(slot, now)) CallGrantRequester(node, loop, slot);
  return gate.MayAwaitGrant(slot, now);
}

}  // namespace

void RequestLeaseRenewal(NodeState& node, io::EventLoop& loop, SlotId slot, Instant arrival_time) {
  if (node.context.read_gate.GetFollowerGate().ClaimRenewal(slot, arrival_time)) {
    SLOTKV_PROBE("frontend.follower_read_renews_lease");
    CallGrantRequester(node, loop, slot);
  }
}

bool PrepareFollowerWait(NodeState& node, io::EventLoop& loop, const PendingRead& read,
                         const replication::ReadTicket& ticket) {
  using Obstacle = replication::ReadTicket::Obstacle;
  const Instant now = loop.GetTime();
  if (now >= read.state.hold_time.value_or(now) + replication::kFollowerWaitTimeout) {
    SLOTKV_PROBE("frontend.follower_read_timed_out");
    return false;
  }
  if (ticket.obstacle == Obstacle::kNoGrant) return RequestGrant(node, loop, ticket.slot, now);
  if (ticket.obstacle == Obstacle::kOldReadLease) {
    RequestLeaseRenewal(node, loop, ticket.slot, read.state.time.arrival_time);
  } else {
    SLOTKV_PROBE("frontend.follower_read_awaits_commit");
  }
  return true;
}

void HedgeReporter::RequestLeases(Instant now) {
  next_demand_time_ = now + kLeaseDemandInterval;
  if (!node_.context.read_gate.GetFollowerGate().IsEnabled()) return;
  for (size_t core = 0; core < node_.cores.size(); ++core) {
    loop_.Post(core,
               [&requester = *node_.context.grant_requesters[core]] { requester.KeepLeases(); });
  }
}

void HedgeReporter::ReportRefusal(const replication::ReadTicket& ticket, Instant arrival_time) {
  SLOTKV_PROBE("frontend.follower_read_refused");
  if (ticket.obstacle == replication::ReadTicket::Obstacle::kNoGrant) {
    RequestGrant(node_, loop_, ticket.slot, arrival_time);
  }
}

void HedgeReporter::ReportSuspectedLeaders(std::span<const storage::Lookup> lookups) {
  const replication::ReadGate& gate = node_.context.read_gate;
  const FollowerGate& follower_gate = gate.GetFollowerGate();
  if (!follower_gate.IsEnabled()) return;
  const Instant now = loop_.GetTime();
  for (const storage::Lookup& lookup : lookups) {
    const SlotId slot = lookup.slot;
    const SlotRoute route = gate.GetRoute(slot);
    if (route.kind != SlotRoute::Kind::kRedirect ||
        follower_gate.IsLeaderless(slot, follower_gate.GetVersion(slot))) {
      continue;
    }
    const LoopIndex owner =
        protocol::GetOwnerCore(slot, node_.options.partition_count, node_.cores.size());
    Instant& report_time =
        next_report_times_.try_emplace({route.nodes[0], owner}, now).first->second;
    if (now < report_time) continue;
    report_time = now + kSuspicionReportInterval;
    loop_.Post(owner, [&requester = *node_.context.grant_requesters[owner], slot] {
      requester.SuspectLeader(slot);
    });
  }
}

}  // namespace slotkv::frontend
