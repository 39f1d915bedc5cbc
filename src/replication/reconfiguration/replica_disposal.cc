#include "replication/reconfiguration/replica_disposal.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {
namespace {

// Exceeds the time after which a leader repeats a refused entry or copy.
constexpr Duration kSpaceReservationPeriod = std::chrono::seconds(1);

// Returns whether `slot` is served by live voters, so that no forced recovery is in prospect.
bool IsSlotStable(const protocol::SlotMap& map, SlotId slot) {
  const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
  return !assignment.pending && std::ranges::all_of(assignment.active.voters, [&](Member voter) {
    return map.IsLive(voter);
  });
}

bool IsFullyReplicated(const protocol::SlotMap& map, SlotId slot) {
  const size_t live_count = std::ranges::count_if(map.GetAssignment(slot).active.voters,
                                                  [&](Member voter) { return map.IsLive(voter); });
  return live_count == protocol::kReplicaCount;
}

bool HasDownNode(const protocol::SlotMap& map, const protocol::Configuration& configuration) {
  return std::ranges::any_of(configuration.voters, [&](Member voter) {
    return map.HasState(voter.node, protocol::NodeState::kDown);
  });
}

// Returns whether `replica` may hold commits that the active voters lack. Outside a forced
// recovery, those are of a later configuration, which a merge of forked maps has replaced.
bool MayHoldUnrecoveredCommits(const protocol::SlotAssignment& assignment, const Replica& replica) {
  return !assignment.recovery_sources.empty() &&
         (assignment.IsRecoveryForced() ||
          replica.GetLogState().last.epoch > assignment.active.epoch);
}

void DropContents(Replica& replica) {
  replica.AbortCopy();
  replica.partition.DropSlot(replica.slot);
  replica.ResetContents({});
  WriteOutcomes::AbandonAppendedWrites(replica);
}

}  // namespace

bool ReplicaDisposal::IsNeededAsSpare(const Replica& replica) const {
  const LogPosition last = replica.GetLogState().last;
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
  return last.sequence > 0 &&
         (!IsFullyReplicated(core_.cluster.GetMap(), replica.slot) ||
          assignment.active.epoch < last.epoch || !assignment.recovery_sources.empty());
}

bool ReplicaDisposal::IsBlockingActivation(const Replica& replica) const {
  const auto& pending = core_.cluster.GetAssignment(replica.slot).pending;
  // The controller can drop one of three voters instead. It replaces one of two by a learner.
  return pending && (pending->voters.size() < protocol::kReplicaCount || replica.IsLeader());
}

bool ReplicaDisposal::MustYieldSpace(const Replica& replica) const {
  if (replica.IsInConfiguration()) return false;
  const auto expiry =
      space_reservation_expiries_.find(core_.replicas.GetPartitionIndex(replica.slot));
  return expiry != space_reservation_expiries_.end() && core_.host.GetTime() < expiry->second &&
         !IsBlockingActivation(replica);
}

void ReplicaDisposal::EvictAnotherReplica(const Replica& blocked) {
  space_reservation_expiries_[core_.replicas.GetPartitionIndex(blocked.slot)] =
      core_.host.GetTime() + kSpaceReservationPeriod;
  Replica* victim = nullptr;
  for (Replica* const replica : core_.replicas.ListBySlot()) {
    if (replica == nullptr || &replica->partition != &blocked.partition) continue;
    if (victim != nullptr && replica->IsInConfiguration()) continue;
    if (!IsEvictable(*replica)) continue;
    victim = replica;
    if (!victim->IsInConfiguration()) break;
  }
  if (victim == nullptr) return;
  if (victim->IsInConfiguration()) SLOTKV_PROBE("replication.third_voter_evicted");
  victim->MarkEvicted();
  core_.sweeps.ScheduleRetry(*victim);
}

void ReplicaDisposal::DropIfUnconfigured(Replica& replica) {
  // The map can be newer than the replica's state. An even newer one cannot have been activated
  // with this node as a voter, since that needs its acknowledgement in the new epoch.
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
  const NodeId node = core_.cluster.GetSelf().node;
  if (replica.IsInConfiguration() || replica.IsInstalling() || assignment.active.HasNode(node) ||
      assignment.GetLatestConfiguration().HasNode(node) ||
      protocol::ContainsNode(assignment.recovery_sources, node)) {
    return;
  }
  SLOTKV_PROBE("replication.learner_dropped_for_space");
  if (replica.GetLogState().last.sequence > 0) learner_space_.RecordDroppedContents(replica);
  DropContents(replica);
}

void ReplicaDisposal::DropOutdatedContents(Replica& replica, LogPosition committed) {
  // A segment with a corrupt footer is freed only once no replica from before the damage remains.
  // Dropping each at the refusal of its own copy would take minutes.
  if (replica.IsDamaged() && !replica.IsEvicted() && replica.partition.GetPressure().is_repairing) {
    SLOTKV_PROBE("replication.damaged_partition_evicted");
    for (Replica* const other : core_.replicas.ListBySlot()) {
      if (other != nullptr && &other->partition == &replica.partition && other->IsDamaged()) {
        other->MarkEvicted();
      }
    }
  }
  DropIfUnconfigured(replica);
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
  if (!assignment.GetLatestConfiguration().HasVoter(core_.cluster.GetSelf())) return;
  // If a voter that is down is lost, the drop would leave all earlier writes on one disk.
  if (HasDownNode(core_.cluster.GetMap(), assignment.active)) return;
  // If this log lacks `committed`, the other active voters hold every commit, and this node has not
  // acknowledged the start of the pending epoch.
  if (!IsBlockingActivation(replica) || assignment.pending->epoch != replica.GetEpoch() ||
      MayHoldUnrecoveredCommits(assignment, replica) || replica.GetLogState().last.sequence == 0 ||
      replica.partition.GetPressure() == storage::Pressure{} ||
      replica.HoldsCommittedPosition(committed) || CanFreeOtherReplica(replica) ||
      !ConfirmOtherHolders(replica)) {
    return;
  }
  SLOTKV_PROBE("replication.outdated_voter_dropped_for_space");
  stop_reads_(replica.slot);
  WriteOutcomes::AbandonAppendedWrites(replica);
  replica.InstallPlaceholder(std::min(replica.GetLogState().last.epoch, assignment.active.epoch));
}

void ReplicaDisposal::HandleHolderRequest(const Replica& replica, NodeId requester,
                                          LogPosition last) const {
  const LogPosition own_last = replica.GetLogState().last;
  const Epoch active_epoch = core_.cluster.GetAssignment(replica.slot).active.epoch;
  Peer* const peer = core_.peers.FindPeer(requester, replica.slot);
  if (peer != nullptr && own_last.sequence > 0 && !replica.MayHaveDiverged() &&
      (own_last.epoch >= active_epoch || own_last >= last)) {
    SendMessage(*peer, MakeHeader(MessageType::kHolderReply, replica));
  }
}

void ReplicaDisposal::RecordHolder(const Replica& replica, NodeId holder) {
  protocol::NodeList& holders = GetConfirmedHolders(replica);
  if (!protocol::ContainsNode(holders, holder)) holders.push_back(holder);
}

protocol::NodeList& ReplicaDisposal::GetConfirmedHolders(const Replica& replica) {
  ConfirmedHolders& holders = confirmed_holders_[replica.slot];
  if (std::exchange(holders.epoch, replica.GetEpoch()) != replica.GetEpoch()) holders.nodes.clear();
  return holders.nodes;
}

bool ReplicaDisposal::ConfirmOtherHolders(const Replica& replica) {
  bool are_all_confirmed = true;
  for (const Member voter : core_.cluster.GetAssignment(replica.slot).active.voters) {
    if (voter.node == core_.cluster.GetSelf().node || voter.node == replica.GetLeader().node ||
        protocol::ContainsNode(GetConfirmedHolders(replica), voter.node)) {
      continue;
    }
    are_all_confirmed = false;
    if (Peer* const peer = core_.peers.FindPeer(voter.node, replica.slot)) {
      SendMessage(*peer, HolderRequest{MakeHeader(MessageType::kHolderRequest, replica),
                                       replica.GetLogState().last});
    }
  }
  return are_all_confirmed;
}

void ReplicaDisposal::TickEviction(Replica& replica) {
  if (IsSlotStable(core_.cluster.GetMap(), replica.slot)) DropIfUnconfigured(replica);
}

bool ReplicaDisposal::IsEvictable(const Replica& replica) const {
  if (replica.IsEvicted() || !IsSlotStable(core_.cluster.GetMap(), replica.slot)) return false;
  if (!replica.IsInConfiguration()) return replica.GetLogState().last.sequence > 0;
  return IsFullyReplicated(core_.cluster.GetMap(), replica.slot);
}

bool ReplicaDisposal::CanFreeOtherReplica(const Replica& blocked) const {
  return std::ranges::any_of(core_.replicas.ListBySlot(), [&](const Replica* replica) {
    return replica != nullptr && &replica->partition == &blocked.partition && IsEvictable(*replica);
  });
}

}  // namespace slotkv::replication
