#include "replication/stream/committer.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/stream/follower_messages.h"
#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

using Phase = Leadership::Phase;
using ReportType = protocol::SlotReport::Type;

}  // namespace

void Committer::AdvanceCommit(Replica& replica) {
  if (replica.IsServing()) {
    if (RaiseCommitSequence(replica)) ApplyCommittedEntries(replica);
  } else if (replica.GetLeadership()->GetPhase() == Phase::kStartingEpoch) {
    RequestActivationIfDurable(replica);
  }
}

bool Committer::RaiseCommitSequence(Replica& replica) {
  const storage::SlotLogState log = replica.GetLogState();
  const Sequence voter_sequence = replica.GetVoterSequence();
  // The index refers only to records on this node's disk, so its log is one of the two copies.
  const Sequence quorum_sequence = SLOTKV_PLANTED_BUG("acknowledge_at_one_replica")
                                       ? log.durable_sequence
                                       : std::min(log.durable_sequence, voter_sequence);
  replica.commits.LearnCommit(grantor_.RequestCommit(replica, quorum_sequence));
  if (log.durable_sequence < voter_sequence) core_.sweeps.AwaitDurability(replica);
  if (replica.commits.GetCommitSequence() <= log.committed.sequence) return false;

  append_times_.PrefetchSlot(replica.slot);
  return true;
}

void Committer::ApplyCommittedEntries(Replica& replica) {
  const storage::SlotLogState log = replica.GetLogState();
  local_log_.ApplyCommittedEntries(replica);
  append_times_.RecordApplied(replica.slot,
                              std::min(replica.commits.GetCommitSequence(), log.durable_sequence),
                              log.last.sequence);
  grantor_.AnnounceCommit(replica);
  stream_sender_.OnCommit();
  if (replica.IsCompact() ||
      log.committed.sequence >= replica.GetLeadership()->GetNoticeSequence()) {
    return;
  }
  commit_notice_sweep_.ScheduleSlot(replica.slot, kCommitNoticeDelay);
}

void Committer::SendDueCommitNotices(Instant now) {
  ContinueSweep(core_, commit_notice_sweep_, now, [](const Replica& replica) {
    if (!replica.IsServing()) return;
    for (const Progress& progress : replica.GetLeadership()->GetFollowers()) {
      if (progress.GetMode() == Progress::Mode::kStreaming) {
        SendCommitNotice(replica, progress.GetPeer());
      }
    }
  });
}

void Committer::RequestActivationIfDurable(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  const Sequence start_sequence = leadership.GetEpochStartSequence();
  if (replica.GetLogState().durable_sequence < start_sequence) {
    return core_.sweeps.AwaitDurability(replica);
  }
  if (leadership.clock_lead != Duration::zero() ||
      (!leadership.HaveFollowersStartedEpoch() &&
       !SLOTKV_PLANTED_BUG("start_epoch_on_leader_only"))) {
    return;
  }
  leadership.AwaitActivation();
  if (SLOTKV_PLANTED_BUG("commit_in_pending_epoch") &&
      leadership.GetAdoptedPosition().sequence > 0) {
    replica.commits.LearnCommit(start_sequence);
    local_log_.ApplyCommittedEntries(replica);
  }
  core_.reports.AddReport(ReportType::kActivate, replica, core_.cluster.GetSelf());
}

}  // namespace slotkv::replication
