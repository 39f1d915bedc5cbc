#include "replication/stream/local_log.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/entry_codec.h"
#include "replication/lease/grantee.h"
#include "replication/lease/read_gate.h"
#include "replication/resend/origin_store.h"
#include "replication/transfer/copy_sender.h"

namespace slotkv::replication {
namespace {

void KeepForOutgoingCopies(const Leadership& leadership, std::string_view mutations) {
  for (const Progress& progress : leadership.GetFollowers()) {
    if (CopySender* const copy = progress.GetCopy()) copy->BufferMutations(mutations);
  }
}

}  // namespace

void LocalLog::LearnCommit(Replica& replica, LogPosition position) {
  if (replica.RecordCommit(position)) ApplyCommittedEntries(replica);
}

void LocalLog::ApplyCommittedEntries(Replica& replica) {
  const storage::SlotLogState log = replica.GetLogState();
  const Sequence last_sequence =
      std::min(replica.commits.GetCommitSequence(), log.durable_sequence);
  if (last_sequence < replica.commits.GetCommitSequence()) core_.sweeps.AwaitDurability(replica);
  const bool is_leader = replica.IsLeader();
  const auto priority = is_leader || replica.IsPreferredLeader() ? storage::CachePriority::kServing
                                                                 : storage::CachePriority::kStandby;
  for (Sequence sequence = log.committed.sequence + 1; sequence <= last_sequence; ++sequence) {
    if (last_sequence - log.committed.sequence > storage::Partition::kPrefetchedEntryCount &&
        (sequence - log.committed.sequence) % kPrefetchBatchSize == 1) {
      replica.partition.PrefetchEntries(
          replica.slot, std::min<size_t>(last_sequence - sequence + 1, kPrefetchBatchSize));
    }
    const protocol::LogEntry entry = replica.partition.GetUncommittedEntry(replica.slot, sequence);
    entry.VisitRequests([&](protocol::RequestId request) {
      if (SLOTKV_PLANTED_BUG("forget_absorbed_requests") && request != entry.request) return;
      replica.RecordRequest(request_table_, request, entry.type);
    });
    if (is_leader && !replica.IsCompact()) {
      KeepForOutgoingCopies(*replica.GetLeadership(), entry.mutations);
    }
    // A paused leader applies its writes long after another has committed them. A key that has
    // expired since then still counts as deleted.
    const uint64_t expired_by_ms =
        replica.appended_writes->IsEmpty() ? 0 : replica.appended_writes->GetFirst().expired_by_ms;
    const uint32_t deleted_key_count =
        replica.partition.CommitNextEntry(replica.slot, priority, expired_by_ms);
    outcomes_.FinishAppendedWrites(replica, entry.position, deleted_key_count);
  }
  core_.grants.RevalidateAppliedEntries(replica);
}

void LocalLog::CompareLogs(Replica& replica, const AppendMessage& message,
                           std::string_view payload) {
  if (!replica.MayHaveDiverged() && replica.GetLogState().last.epoch == replica.GetEpoch()) return;
  replica.CompareWithLeaderLog(message.committed);
  if (message.entry_epoch != 0) {
    const protocol::LogEntry entry = DecodeEntry(message, payload);
    replica.CompareWithLeaderLog(entry.position);
    if (const Epoch epoch = entry.GetPreviousEpoch(); epoch != 0) {
      replica.CompareWithLeaderLog({epoch, message.previous_sequence});
    }
  }
  if (replica.MayHaveDiverged()) core_.grants.ReleaseGrant(replica.slot);
}

AcceptResult LocalLog::AcceptEntry(Replica& replica, Member sender, const AppendMessage& message,
                                   std::string_view payload) {
  LearnCommit(replica, message.committed);
  if (message.previous_sequence > replica.commits.GetMatchedSequence()) return AcceptResult::kGap;
  if (message.entry_epoch == 0 ||
      message.previous_sequence < replica.commits.GetMatchedSequence()) {
    return AcceptResult::kAlreadyHeld;
  }

  const protocol::LogEntry entry = DecodeEntry(message, payload);
  const LogPosition position = entry.position;
  AcceptResult result = AcceptResult::kAlreadyHeld;
  const bool has_sequence = position.sequence <= replica.GetLogState().last.sequence;
  // An equal entry must stay: it, or one after it, may be part of a commit's quorum.
  if (!has_sequence || replica.GetUncommittedEpoch(position.sequence) != position.epoch) {
    const bool is_committed = position.sequence <= message.committed.sequence;
    auto reservation = storage::Reservation::MakeUnchecked();
    result = entry.IsEpochStart() ? AcceptResult::kAppended
                                  : follower_admission_.AdmitReplicatedWrite(
                                        replica, entry.mutations, is_committed, reservation);
    if (result != AcceptResult::kAppended) return result;
    if (has_sequence) SLOTKV_PROBE("replication.suffix_replaced");
    core_.origins.RecordEntry(replica, entry);
    if (entry.NeedsTimeStamp()) {
      clock_updater_.AcceptStamp(replica, position.sequence, message.stamp, sender, has_sequence);
    }
    replica.partition.Append(replica.slot, entry, reservation);
    if (entry.is_delayable) core_.window.AddEntry(entry.mutations.size());
    if (has_sequence) clock_updater_.StoreClock(replica);
  }
  replica.commits.RecordMatch(position.sequence);
  LearnCommit(replica, message.committed);
  return result;
}

}  // namespace slotkv::replication
