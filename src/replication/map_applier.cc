#include "replication/map_applier.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/feature_level.h"
#include "protocol/routing_table.h"
#include "replication/copy_receiver.h"
#include "replication/grantee.h"
#include "replication/grantor.h"
#include "replication/lease_handover.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"
#include "replication/reconfiguration.h"
#include "replication/succession.h"
#include "replication/write_admission.h"

namespace slotkv::replication {
namespace {

using protocol::SlotAssignment;

// A visit of an owned slot costs about as much as skipping this many slots or ranges.
constexpr size_t kVisitCost = 16;
constexpr size_t kMaxCostPerTask = 48 * kVisitCost;

void BeginEpoch(Context& context, Replica& replica, const SlotAssignment& assignment) {
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  replica.leadership.reset();
  AbortIncomingCopy(replica);
  replica.incoming_copy.id = 0;
  replica.epoch = configuration.epoch;
  replica.leader = configuration.GetLeader();
  ResetMatch(replica);
  const LogPosition last = replica.GetLogState().last;
  replica.may_have_diverged =
      last.sequence > 0 && last.epoch < assignment.recovery_epoch &&
      !(assignment.IsRecoveryForced() &&
        protocol::ContainsNode(assignment.recovery_sources, context.self.node));
  if (assignment.pending && replica.leader == context.self) {
    BeginReconfiguration(context, replica, assignment);
  }
}

void UpdateLeadership(Context& context, Replica& replica, const SlotAssignment& assignment) {
  UpdateFollowers(context, replica, assignment);
  UpdateSuccessor(context, replica, assignment);
  if (replica.leadership->phase == Leadership::Phase::kAwaitingActivation && !assignment.pending) {
    Activate(context, replica);
  }
}

// Returns whether a leader that serves reads can go on doing so in the pending epoch. No other
// process can have committed an entry, since this one leads the active configuration too.
bool SucceedsItself(const Context& context, const SlotAssignment& assignment) {
  return assignment.pending && assignment.pending->GetLeader() == context.self &&
         (assignment.active.GetLeader() == context.self ||
          SLOTKV_PLANTED_BUG("read_across_skipped_leader")) &&
         assignment.recovery_sources.empty();
}

// Stops the readers of the replica's epoch, unless they may continue in the new one. That precedes
// this node's answer to any seal.
void LeaveEpoch(Context& context, Replica& replica, const SlotAssignment& assignment) {
  if (!SLOTKV_PLANTED_BUG("keep_grant_in_new_epoch")) ReleaseGrant(replica);
  RevokeGrants(context, replica);
  replica.has_deferred_seal = false;
  FrozenLease& lease = replica.frozen_lease;
  if (lease.state == FrozenLease::State::kPassed && assignment.pending) {
    replica.earlier_lease_expiry = lease.expiry;
  }
  lease = FreezeLease(context, replica, assignment);
  if (lease.state == FrozenLease::State::kReading) {
    context.read_gate.SetExpiringRoute(replica.slot, context.self.node, lease.expiry);
  } else if (context.read_gate.GetRoute(replica.slot).kind == SlotRoute::Kind::kServe &&
             (replica.leadership == nullptr || !SucceedsItself(context, assignment))) {
    context.read_gate.SetRoute(replica.slot, SlotRoute::Kind::kHold, {});
  }
}

// Returns the voters whose heartbeat replies support this leader. The leader itself, which never
// supports itself, stands in for a missing one.
//
// A successor awaits the support that the voters of the configuration that it seals have given.
// That is the active one or, if it was activated without this leader's knowledge, the pending one.
// A supporter must therefore be a voter of both.
std::array<NodeId, 2> GetSupporters(const Context& context, const Leadership& leadership,
                                    const SlotAssignment& assignment) {
  std::array<NodeId, 2> nodes{context.self.node, context.self.node};
  size_t count = 0;
  for (const Progress& progress : leadership.followers) {
    const bool is_active_voter =
        assignment.active.HasVoter(progress.member) || SLOTKV_PLANTED_BUG("count_joining_voter");
    const bool is_latest_voter = progress.is_voter || SLOTKV_PLANTED_BUG("count_leaving_voter");
    if (count < nodes.size() &&
        ((is_active_voter && is_latest_voter) || SLOTKV_PLANTED_BUG("count_learner_support"))) {
      nodes[count++] = progress.member.node;
    }
  }
  return nodes;
}

void UpdateRoute(Context& context, SlotId slot, const SlotAssignment& assignment) {
  const Replica* const replica = context.FindReplica(slot);
  if (replica != nullptr && replica->frozen_lease.state != FrozenLease::State::kNone) return;
  const NodeId leader = protocol::GetRoutedLeader(assignment);
  if (replica != nullptr && replica->leadership != nullptr) {
    const auto supporters = GetSupporters(context, *replica->leadership, assignment);
    const bool keeps_reading = context.read_gate.GetRoute(slot).kind == SlotRoute::Kind::kServe &&
                               supporters.front() != context.self.node;
    if (replica->IsServing() || keeps_reading) {
      context.read_gate.SetRoute(
          slot, SlotRoute::Kind::kServe, supporters,
          replica->IsServing() ? SlotRoute::Access::kReadWrite : SlotRoute::Access::kReadOnly);
    } else {
      context.read_gate.SetRoute(slot, SlotRoute::Kind::kHold, {});
    }
  } else if (context.map->FindNode(leader) == nullptr || leader == context.self.node ||
             (replica != nullptr && assignment.pending)) {
    // A pending leader may not have this map yet, and would send the client back.
    context.read_gate.SetRoute(slot, SlotRoute::Kind::kHold, {});
  } else {
    context.read_gate.SetRoute(slot, SlotRoute::Kind::kRedirect, {leader, leader});
  }
}

void DropReplicaIfIdle(Context& context, Replica& replica) {
  if (replica.IsInstalling() || !replica.held_writes.IsEmpty() ||
      !replica.appended_writes.IsEmpty()) {
    context.ScheduleRetry(replica);
    return;
  }
  SLOTKV_PROBE("replication.replica_dropped");
  replica.partition.DropSlot(replica.slot);
  context.replicas[replica.slot].reset();
}

}  // namespace

void ApplyMapToSlot(Context& context, SlotId slot) {
  const SlotAssignment& assignment = context.map->GetAssignment(slot);
  const NodeId node = context.self.node;
  const bool is_named = SLOTKV_PLANTED_BUG("drop_replica_early")
                            ? protocol::ContainsNode(assignment.target, node) ||
                                  assignment.GetLatestConfiguration().HasVoter(context.self)
                            : assignment.NamesNode(node);
  if (!is_named && context.FindReplica(slot) == nullptr) {
    UpdateRoute(context, slot, assignment);
    return;
  }

  Replica& replica = context.GetOrCreateReplica(slot);
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  replica.is_named = is_named;
  replica.is_preferred_leader = !assignment.target.empty() && assignment.target.front() == node;
  replica.is_latest_voter = configuration.HasNode(node);
  replica.is_in_configuration = replica.is_latest_voter || assignment.active.HasNode(node);
  replica.leader_peer = context.FindPeer(configuration.GetLeader().node, slot);
  if (configuration.epoch != replica.epoch) {
    LeaveEpoch(context, replica, assignment);
    BeginEpoch(context, replica, assignment);
  }
  if (!assignment.pending) replica.frozen_lease = {};
  if (replica.leadership != nullptr) UpdateLeadership(context, replica, assignment);
  UpdateRoute(context, slot, assignment);
  ReleaseHeldWrites(context, replica);
  if (!is_named) DropReplicaIfIdle(context, replica);
}

void MapApplier::Continue() {
  if (!is_applying_) BeginNextMap();
  const std::vector<protocol::SlotRange>& ranges = context_.map->ranges;
  for (size_t cost = 0; cost < kMaxCostPerTask && range_index_ < ranges.size(); ++cost) {
    const protocol::SlotRange& range = ranges[range_index_];
    if (next_slot_ > range.last || (next_slot_ == range.first && IsUnaffected(range))) {
      next_slot_ = range.last + 1;
      ++range_index_;
      cost += kVisitCost / 8;
      continue;
    }
    const auto slot = static_cast<SlotId>(next_slot_++);
    if (!context_.OwnsSlot(slot)) continue;
    ApplyMapToSlot(context_, slot);
    cost += kVisitCost;
  }
  if (range_index_ < ranges.size()) return;
  is_applying_ = false;
  previous_map_.reset();
  context_.host.OnMapApplied(context_.map->version);
}

void MapApplier::BeginNextMap() {
  previous_map_ = std::exchange(context_.map, std::move(next_map_));
  is_applying_ = true;
  range_index_ = 0;
  next_slot_ = 0;
  context_.self = {context_.options.node,
                   context_.map->FindNode(context_.options.node)->incarnation};
  context_.should_resume_input = true;
  context_.supports_expiry =
      protocol::GetClusterFeatureLevel(*context_.map) >= protocol::FeatureLevel::kSecondRelease;

  changed_nodes_.clear();
  if (previous_map_ == nullptr) return;
  for (const auto& [node, info] : context_.map->nodes) {
    const protocol::NodeInfo* const previous_info = previous_map_->FindNode(node);
    if (previous_info == nullptr || previous_info->incarnation != info.incarnation ||
        previous_info->state != info.state) {
      changed_nodes_.push_back(node);
    }
  }
}

bool MapApplier::IsUnaffected(const protocol::SlotRange& range) const {
  if (previous_map_ == nullptr) return range.assignment == SlotAssignment{};
  const auto previous_range =
      std::ranges::lower_bound(previous_map_->ranges, range.first, {}, &protocol::SlotRange::last);
  return previous_range->last >= range.last && previous_range->assignment == range.assignment &&
         std::ranges::none_of(changed_nodes_,
                              [&](NodeId node) { return range.assignment.NamesNode(node); });
}

}  // namespace slotkv::replication
