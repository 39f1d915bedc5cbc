#include "replication/eviction.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/copy_receiver.h"
#include "replication/local_log.h"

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

bool IsEvictable(const Context& context, const Replica& replica) {
  if (replica.is_evicted || !IsSlotStable(*context.map, replica.slot)) return false;
  if (!replica.is_in_configuration) return replica.GetLogState().last.sequence > 0;
  return context.map->GetAssignment(replica.slot).active.voters.size() == protocol::kReplicaCount;
}

}  // namespace

bool IsBlockingActivation(const Context& context, const Replica& replica) {
  const auto& pending = context.map->GetAssignment(replica.slot).pending;
  // The controller can drop one of three voters instead. It replaces one of two by a learner.
  return pending &&
         (pending->voters.size() < protocol::kReplicaCount || replica.leadership != nullptr);
}

bool MustYieldSpace(const Context& context, const Replica& replica) {
  if (replica.is_in_configuration) return false;
  const auto expiry = context.space_reservation_expiries.find(context.GetPartitionIndex(replica));
  return expiry != context.space_reservation_expiries.end() &&
         context.host.GetTime() < expiry->second && !IsBlockingActivation(context, replica);
}

void EvictAnotherReplica(Context& context, const Replica& blocked) {
  context.space_reservation_expiries[context.GetPartitionIndex(blocked)] =
      context.host.GetTime() + kSpaceReservationPeriod;
  Replica* victim = nullptr;
  for (const std::unique_ptr<Replica>& replica : context.replicas) {
    if (replica == nullptr || &replica->partition != &blocked.partition) continue;
    if (victim != nullptr && replica->is_in_configuration) continue;
    if (!IsEvictable(context, *replica)) continue;
    victim = replica.get();
    if (!victim->is_in_configuration) break;
  }
  if (victim == nullptr) return;
  if (victim->is_in_configuration) SLOTKV_PROBE("replication.third_voter_evicted");
  victim->is_evicted = true;
  context.ScheduleRetry(*victim);
}

void DropIfUnconfigured(Context& context, Replica& replica) {
  // The map can be newer than the replica's state. An even newer one cannot have been activated
  // with this node as a voter, since that needs its acknowledgement in the new epoch.
  const protocol::SlotAssignment& assignment = context.map->GetAssignment(replica.slot);
  const NodeId node = context.self.node;
  if (replica.is_in_configuration || replica.IsInstalling() || assignment.active.HasNode(node) ||
      assignment.GetLatestConfiguration().HasNode(node) ||
      protocol::ContainsNode(assignment.recovery_sources, node)) {
    return;
  }
  SLOTKV_PROBE("replication.learner_dropped_for_space");
  AbortIncomingCopy(replica);
  replica.partition.DropSlot(replica.slot);
  ResetReplica(replica, {});
}

void TickEviction(Context& context, Replica& replica) {
  if (IsSlotStable(*context.map, replica.slot)) DropIfUnconfigured(context, replica);
}

}  // namespace slotkv::replication
