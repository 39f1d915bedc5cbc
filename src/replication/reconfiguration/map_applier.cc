#include "replication/reconfiguration/map_applier.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/routing_table.h"
#include "replication/lease/grantee.h"

namespace slotkv::replication {
namespace {

using protocol::SlotAssignment;

// Most steps take less time than a read of the clock.
constexpr size_t kStepsPerYieldCheck = 16;

SlotRoute::Access GetLeaderAccess(const Replica& replica) {
  if (!replica.IsServing()) return SlotRoute::Access::kReadOnly;
  return replica.GetLeadership()->GetQuorum().NeedsBothFollowers() &&
                 !SLOTKV_PLANTED_BUG("joint_lease_from_one_follower")
             ? SlotRoute::Access::kJointReadWrite
             : SlotRoute::Access::kReadWrite;
}

// Returns whether the slot may now continue while a former voter and a present one are paused. That
// needs two further nodes. Without a pending configuration, this node has missed the change.
bool MayOutdateWitnesses(const protocol::SlotMap& map, const SlotAssignment& assignment) {
  return map.nodes.size() > protocol::kReplicaCount &&
         !(assignment.pending &&
           std::ranges::is_permutation(assignment.pending->voters, assignment.active.voters));
}

}  // namespace

void MapApplier::ApplyMapToSlot(SlotId slot) {
  const SlotAssignment& assignment = core_.cluster.GetAssignment(slot);
  const NodeId node = core_.cluster.GetSelf().node;
  const bool is_named =
      SLOTKV_PLANTED_BUG("drop_replica_early")
          ? protocol::ContainsNode(assignment.target, node) ||
                assignment.GetLatestConfiguration().HasVoter(core_.cluster.GetSelf())
          : assignment.NamesNode(node);
  if (!is_named && core_.replicas.FindReplica(slot) == nullptr) {
    UpdateRoute(slot, assignment);
    return;
  }

  leases_.leaderless_sessions.ApplyAssignment(slot, assignment);
  Replica& replica = core_.replicas.GetOrCreateReplica(slot);
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  replica.SetPlacement(assignment, node, is_named,
                       core_.peers.FindPeer(configuration.GetLeader().node, slot));
  if (!is_named || configuration.HasVoter(core_.cluster.GetSelf())) {
    log_.learner_space.CancelReservation(replica);
  }
  if (configuration.epoch != replica.GetEpoch()) {
    if (MayOutdateWitnesses(core_.cluster.GetMap(), assignment)) {
      read_gate_.RaiseMinClaimVersion(configuration.epoch);
    }
    LeaveEpoch(replica, assignment);
    BeginEpoch(replica, assignment);
  }
  if (!assignment.pending) LeaseHandover::EndHandover(replica);
  if (replica.IsLeader()) UpdateLeadership(replica, assignment);
  core_.grants.ScheduleGrantRequest(slot);
  UpdateRoute(slot, assignment);
  if (read_gate_.GetRoute(slot).kind != SlotRoute::Kind::kServe)
    leases_.append_times.ClearSlot(slot);
  roles_.write_admission.ReleaseHeldWrites(replica);
  if (!is_named && !log_.disposal.IsNeededAsSpare(replica)) DropReplicaIfIdle(replica);
}

bool MapApplier::AdvanceToEpoch(SlotId slot, Epoch epoch, NodeId source) {
  const Replica* const replica = core_.replicas.FindReplica(slot);
  if (replica != nullptr ? epoch <= replica->GetEpoch() : !core_.replicas.OwnsSlot(slot))
    return true;
  if (!core_.cluster.HasMap() || epoch > core_.cluster.GetMap().version) {
    SLOTKV_PROBE("replication.message_awaits_map");
    core_.host.RequestMap(epoch, source);
    return false;
  }
  ApplyMapToSlot(slot);
  return true;
}

bool MapApplier::ContinueApplication(absl::FunctionRef<bool()> should_yield) {
  if (!is_applying_) {
    if (next_map_ == nullptr) return false;
    BeginNextMap();
  }
  for (size_t step_count = 1; next_slot_ < kSlotCount; ++step_count) {
    if (step_count % kStepsPerYieldCheck == 0 && should_yield()) return true;
    if (next_slot_ == run_end_) {
      BeginNextRun();
    } else if (const auto slot = static_cast<SlotId>(next_slot_++); core_.replicas.OwnsSlot(slot)) {
      ApplyMapToSlot(slot);
    }
  }
  is_applying_ = false;
  previous_map_.reset();
  core_.host.OnMapApplied(core_.cluster.GetMap().version);
  core_.poll_timer.RequestPoll(Instant::min());
  return next_map_ != nullptr;
}

void MapApplier::BeginNextMap() {
  previous_map_ = cluster_.ReplaceMap(std::move(next_map_), core_.options.node);
  is_applying_ = true;
  run_end_ = 0;
  next_slot_ = range_index_ = previous_range_index_ = 0;
  core_.poll_timer.ResumeInputAtPoll();
  core_.poll_timer.RequestPoll(Instant::min());

  changed_nodes_.clear();
  if (previous_map_ == nullptr) return;
  for (const auto& [node, info] : core_.cluster.GetMap().nodes) {
    const protocol::NodeInfo* const previous_info = previous_map_->FindNode(node);
    if (previous_info == nullptr || previous_info->incarnation != info.incarnation ||
        previous_info->state != info.state) {
      changed_nodes_.push_back(node);
      if (previous_map_->IsUp(node)) roles_.transfers.RecordAbsence(node);
    }
  }
}

void MapApplier::BeginNextRun() {
  run_end_ = kSlotCount;
  const auto intersect_range = [this](const protocol::SlotMap& map,
                                      size_t& index) -> const SlotAssignment& {
    while (map.ranges[index].last < next_slot_) ++index;
    run_end_ = std::min(run_end_, map.ranges[index].last + size_t{1});
    return map.ranges[index].assignment;
  };
  const SlotAssignment& assignment = intersect_range(core_.cluster.GetMap(), range_index_);
  const bool is_unchanged =
      previous_map_ == nullptr
          ? assignment == SlotAssignment{}
          : assignment == intersect_range(*previous_map_, previous_range_index_);
  if (is_unchanged && std::ranges::none_of(changed_nodes_, [&](NodeId node) {
        return assignment.NamesNode(node);
      })) {
    next_slot_ = run_end_;
  }
}

void MapApplier::BeginEpoch(Replica& replica, const SlotAssignment& assignment) {
  replica.AbortCopy();
  replica.BeginEpoch(assignment, core_.cluster.GetSelf());
  if (replica.IsLeader()) roles_.reconfigurator.BeginReconfiguration(replica, assignment);
  log_.outcomes.RequestTakeoverNotice(replica);
}

void MapApplier::UpdateLeadership(Replica& replica, const SlotAssignment& assignment) {
  roles_.log_sender.UpdateFollowers(replica, assignment);
  roles_.successor_warmer.UpdateSuccessor(replica, assignment);
  const bool awaits_activation =
      replica.GetLeadership()->GetPhase() == Leadership::Phase::kAwaitingActivation ||
      replica.IsServingProvisionally();
  if (awaits_activation && !assignment.pending) {
    roles_.reconfigurator.Activate(replica);
  }
}

bool MapApplier::SucceedsItself(const SlotAssignment& assignment) const {
  return assignment.pending && assignment.pending->GetLeader() == core_.cluster.GetSelf() &&
         (assignment.active.GetLeader() == core_.cluster.GetSelf() ||
          SLOTKV_PLANTED_BUG("read_across_skipped_leader")) &&
         assignment.recovery_sources.empty();
}

void MapApplier::LeaveEpoch(Replica& replica, const SlotAssignment& assignment) {
  if (!SLOTKV_PLANTED_BUG("keep_grant_in_new_epoch")) core_.grants.ReleaseGrant(replica.slot);
  leases_.grantor.RevokeGrants(replica);
  roles_.seal_responder.TakeDeferredSeal(replica.slot);
  if (leases_.handover.LeaveEpochWithLease(replica, assignment)) return;
  if (read_gate_.GetRoute(replica.slot).kind == SlotRoute::Kind::kServe &&
      (!replica.IsLeader() || !SucceedsItself(assignment))) {
    read_gate_.SetRoute(replica.slot, SlotRoute::Kind::kHold, {});
  }
}

std::array<NodeId, 2> MapApplier::GetSupporters(const Leadership& leadership,
                                                const SlotAssignment& assignment) const {
  std::array<NodeId, 2> nodes{core_.cluster.GetSelf().node, core_.cluster.GetSelf().node};
  size_t count = 0;
  for (const Progress& progress : leadership.GetFollowers()) {
    const bool is_active_voter = assignment.active.HasVoter(progress.GetMember()) ||
                                 SLOTKV_PLANTED_BUG("count_joining_voter");
    const bool is_latest_voter = progress.IsVoter() || SLOTKV_PLANTED_BUG("count_leaving_voter");
    if (count < nodes.size() &&
        ((is_active_voter && is_latest_voter) || SLOTKV_PLANTED_BUG("count_learner_support"))) {
      nodes[count++] = progress.GetMember().node;
    }
  }
  return nodes;
}

void MapApplier::UpdateRoute(SlotId slot, const SlotAssignment& assignment) {
  const Replica* const replica = core_.replicas.FindReplica(slot);
  if (replica != nullptr && assignment.pending &&
      replica->promise.epoch == assignment.pending->epoch) {
    const NodeId successor = replica->promise.leader;
    return read_gate_.SetRoute(slot, SlotRoute::Kind::kRedirect, {successor, successor});
  }
  if (replica != nullptr && replica->handover_lease->state != HandoverLease::State::kNone) {
    return leases_.handover.UpdateExpiringRoute(*replica);
  }
  const NodeId leader = protocol::GetRoutedLeader(core_.cluster.GetMap(), assignment);
  if (replica != nullptr && replica->IsLeader()) {
    const auto supporters = GetSupporters(*replica->GetLeadership(), assignment);
    const bool keeps_reading = read_gate_.GetRoute(slot).kind == SlotRoute::Kind::kServe &&
                               supporters.front() != core_.cluster.GetSelf().node;
    if (replica->IsServing() || keeps_reading) {
      read_gate_.SetRoute(slot, SlotRoute::Kind::kServe, supporters, GetLeaderAccess(*replica));
    } else {
      read_gate_.SetRoute(slot, SlotRoute::Kind::kHold, {});
    }
  } else if (core_.cluster.GetMap().FindNode(leader) == nullptr ||
             leader == core_.cluster.GetSelf().node ||
             (replica != nullptr && assignment.pending &&
              leader != assignment.active.GetLeader().node)) {
    // A pending leader may not have this map yet, and would send the client back.
    read_gate_.SetRoute(slot, SlotRoute::Kind::kHold, {});
  } else {
    read_gate_.SetRoute(slot, SlotRoute::Kind::kRedirect, {leader, leader});
  }
}

void MapApplier::DropReplicaIfIdle(Replica& replica) {
  if (replica.IsInstalling() || !replica.held_writes->IsEmpty() ||
      !replica.appended_writes->IsEmpty()) {
    core_.sweeps.ScheduleRetry(replica);
    return;
  }
  SLOTKV_PROBE("replication.replica_dropped");
  replica.partition.DropSlot(replica.slot);
  core_.replicas.RemoveReplica(replica.slot);
}

}  // namespace slotkv::replication
