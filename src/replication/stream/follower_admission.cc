#include "replication/stream/follower_admission.h"

#include "base/instrumentation.h"

namespace slotkv::replication {

AcceptResult FollowerAdmission::AdmitReplicatedWrite(Replica& replica, std::string_view mutations,
                                                     bool is_committed,
                                                     storage::Reservation& reservation) {
  reservation = ReserveSpace(replica, mutations);
  // Committed data is freed once it is written. Until then, the next write gets kBusy.
  if (reservation.admission == storage::Admission::kBacklog && is_committed &&
      replica.partition.GetPressure() == storage::Pressure{}) {
    reservation = replica.partition.ReserveSpace(replica.slot, mutations,
                                                 storage::WriteOrigin::kPendingVoter);
  }
  const storage::Admission admission = reservation.admission;
  switch (admission) {
    case storage::Admission::kAdmitted:
      learner_space_.ReleaseReceivedBytes(replica, mutations.size());
      return AcceptResult::kAppended;
    case storage::Admission::kBusy:
      SLOTKV_PROBE("replication.follower_busy");
      return AcceptResult::kPostponed;
    case storage::Admission::kBacklog:
      if (!core_.sweeps.HasPendingCommits()) break;
      core_.poll_timer.ResumeInputAtPoll();
      return AcceptResult::kPostponed;
    case storage::Admission::kDiskFull:
    case storage::Admission::kIndexFull:
      break;
  }
  // On a full partition, the backlog may be the slot's own entries, which await the activation.
  const bool lacks_space = admission != storage::Admission::kBacklog ||
                           replica.partition.GetPressure() != storage::Pressure{};
  if (lacks_space && disposal_.IsBlockingActivation(replica)) {
    // The abort of a copy frees its space at once, so the partition alone would not look full.
    voter_health_.RecordRefusal(admission);
    disposal_.EvictAnotherReplica(replica);
  }
  if (lacks_space &&
      !core_.cluster.GetAssignment(replica.slot).active.HasVoter(core_.cluster.GetSelf())) {
    core_.reports.AddReport(protocol::SlotReport::Type::kNoSpace, replica, core_.cluster.GetSelf());
  }
  SLOTKV_PROBE("replication.follower_refused");
  return AcceptResult::kRefused;
}

bool FollowerAdmission::MayExceedLimits(const Replica& replica,
                                        storage::Admission admission) const {
  if (disposal_.IsBlockingActivation(replica)) return true;
  if (admission == storage::Admission::kDiskFull ||
      replica.partition.GetPressure() != storage::Pressure{}) {
    return false;
  }
  // A pending configuration commits nothing until each voter holds the whole log.
  if (replica.IsLatestVoter() && core_.cluster.GetAssignment(replica.slot).pending) return true;
  // Entries that a later leader did not adopt stay until one of its own, or a copy, replaces them.
  const storage::SlotLogState log = replica.GetLogState();
  return admission == storage::Admission::kBacklog && log.last != log.committed &&
         log.last.epoch < replica.GetEpoch();
}

storage::Reservation FollowerAdmission::ReserveSpace(Replica& replica,
                                                     std::string_view mutations) const {
  if (!mutations.empty() && disposal_.MustYieldSpace(replica)) {
    return {storage::Admission::kDiskFull};
  }
  const storage::Reservation reservation =
      replica.partition.ReserveSpace(replica.slot, mutations, storage::WriteOrigin::kFollower);
  if (reservation.IsGranted() || !MayExceedLimits(replica, reservation.admission)) {
    return reservation;
  }
  SLOTKV_PROBE("replication.pending_voter_beyond_capacity");
  return replica.partition.ReserveSpace(replica.slot, mutations,
                                        storage::WriteOrigin::kPendingVoter);
}

}  // namespace slotkv::replication
