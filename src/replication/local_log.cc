#include "replication/local_log.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/eviction.h"
#include "replication/grantee.h"

namespace slotkv::replication {
namespace {

using protocol::KeyStatus;

// A pause for exhausted uncommitted memory also delays the commit notices behind it, so it is
// short.
constexpr Duration kMaxBacklogPause = std::chrono::milliseconds(20);

Epoch GetUncommittedEpoch(const Replica& replica, Sequence sequence) {
  return replica.partition.GetUncommittedEntry(replica.slot, sequence).position.epoch;
}

// Finishes the writes whose outcome the commit of `position` decides.
void FinishAppendedWrites(Replica& replica, LogPosition position, uint32_t deleted_key_count) {
  while (!replica.appended_writes.IsEmpty()) {
    const LogPosition awaited = replica.appended_writes.GetFirst().position;
    if (awaited.epoch >= position.epoch && awaited.sequence > position.sequence) return;
    WriteOperation& operation = replica.appended_writes.Pop();
    if (awaited == position) {
      operation.deleted_key_count = deleted_key_count;
      FinishWrite(operation, KeyStatus::kOk);
    } else {
      SLOTKV_PROBE("replication.appended_write_superseded");
      FinishWrite(operation, KeyStatus::kUnknownOutcome);
    }
  }
}

void KeepForOutgoingCopies(Leadership& leadership, std::string_view mutations) {
  for (Progress& progress : leadership.followers) {
    OutgoingCopy* const copy = progress.copy.get();
    if (copy == nullptr || copy->phase == OutgoingCopy::Phase::kAwaitingInstall) continue;
    if (mutations.empty() || SLOTKV_PLANTED_BUG("copy_misses_concurrent_writes")) continue;
    copy->recent_entries.emplace_back(mutations);
    copy->recent_bytes += mutations.size();
  }
}

storage::Admission CheckReplicatedWrite(const Context& context, Replica& replica,
                                        std::string_view mutations) {
  if (!mutations.empty() && MustYieldSpace(context, replica)) return storage::Admission::kDiskFull;
  const storage::Admission admission =
      replica.partition.CheckAdmission(replica.slot, mutations, storage::WriteOrigin::kFollower);
  if ((admission != storage::Admission::kDiskFull && admission != storage::Admission::kBacklog) ||
      !IsBlockingActivation(context, replica)) {
    return admission;
  }
  SLOTKV_PROBE("replication.pending_voter_beyond_capacity");
  return replica.partition.CheckAdmission(replica.slot, mutations,
                                          storage::WriteOrigin::kPendingVoter);
}

}  // namespace

bool HoldsCommittedPosition(const Replica& replica, LogPosition position) {
  const storage::SlotLogState log = replica.GetLogState();
  return position.sequence <= log.committed.sequence ||
         (position.sequence <= log.last.sequence &&
          GetUncommittedEpoch(replica, position.sequence) == position.epoch);
}

void ResetMatch(Replica& replica) {
  const storage::SlotLogState log = replica.GetLogState();
  replica.commit_sequence = std::max(replica.commit_sequence, log.committed.sequence);
  // Only the leader of an epoch creates entries of it.
  replica.matched_sequence =
      log.last.epoch == replica.epoch ? log.last.sequence : replica.commit_sequence;
  replica.acknowledged_sequence = 0;
}

void ResetReplica(Replica& replica, RequestHistory requests) {
  replica.requests = requests;
  replica.commit_sequence = 0;
  ResetMatch(replica);
  replica.is_damaged = false;
  replica.is_evicted = false;
  // A copy may contain these writes, but it does not tell.
  while (!replica.appended_writes.IsEmpty()) {
    FinishWrite(replica.appended_writes.Pop(), KeyStatus::kUnknownOutcome);
  }
}

void AdvanceMatch(Replica& replica, LogPosition position) {
  if (position.sequence <= replica.matched_sequence) return;
  // Two logs that hold entries of one epoch are equal up to the earlier of these entries.
  const Sequence sequence = std::min(position.sequence, replica.GetLogState().last.sequence);
  if (sequence > replica.matched_sequence &&
      GetUncommittedEpoch(replica, sequence) == position.epoch) {
    replica.matched_sequence = sequence;
  }
}

void LearnCommit(Context& context, Replica& replica, LogPosition position) {
  AdvanceMatch(replica, position);
  const Sequence sequence = std::min(position.sequence, replica.matched_sequence);
  if (sequence <= replica.commit_sequence) return;
  replica.commit_sequence = sequence;
  ApplyCommittedEntries(context, replica);
}

void ApplyCommittedEntries(Context& context, Replica& replica) {
  const storage::SlotLogState log = replica.GetLogState();
  const Sequence last_sequence = std::min(replica.commit_sequence, log.durable_sequence);
  const bool is_leader = replica.leadership != nullptr;
  const bool should_cache = is_leader || replica.is_preferred_leader || replica.grant != nullptr;
  for (Sequence sequence = log.committed.sequence + 1; sequence <= last_sequence; ++sequence) {
    const protocol::LogEntry entry = replica.partition.GetUncommittedEntry(replica.slot, sequence);
    context.request_table.Record(replica.requests, entry.request);
    if (is_leader) KeepForOutgoingCopies(*replica.leadership, entry.mutations);
    // A paused leader applies its writes long after another has committed them. A key that has
    // expired since then still counts as deleted.
    const Instant write_time = replica.appended_writes.IsEmpty()
                                   ? Instant::max()
                                   : replica.appended_writes.GetFirst().deadline - kHoldTimeout;
    const uint32_t deleted_key_count =
        replica.partition.CommitNextEntry(replica.slot, should_cache, write_time);
    FinishAppendedWrites(replica, entry.position, deleted_key_count);
  }
  if (replica.grant != nullptr) RevalidateAppliedEntries(replica);
}

AcceptResult AdmitReplicatedWrite(Context& context, Replica& replica, std::string_view mutations) {
  const storage::Admission admission = CheckReplicatedWrite(context, replica, mutations);
  switch (admission) {
    case storage::Admission::kAdmitted:
      context.backlog_start_time.reset();
      return AcceptResult::kAppended;
    case storage::Admission::kBusy:
      SLOTKV_PROBE("replication.follower_busy");
      return AcceptResult::kPostponed;
    case storage::Admission::kBacklog: {
      const Instant now = context.host.GetTime();
      if (!context.backlog_start_time) context.backlog_start_time = now;
      if (now - *context.backlog_start_time > kMaxBacklogPause) break;
      context.should_resume_input = true;
      context.RequestPoll(now + kCongestionPollInterval);
      return AcceptResult::kPostponed;
    }
    case storage::Admission::kDiskFull:
    case storage::Admission::kIndexFull:
      break;
  }
  // On a full partition, the backlog may be the slot's own entries, which await the activation.
  const bool lacks_space = admission != storage::Admission::kBacklog ||
                           replica.partition.GetPressure() != storage::Pressure{};
  if (lacks_space && IsBlockingActivation(context, replica)) EvictAnotherReplica(context, replica);
  if (lacks_space && !context.map->GetAssignment(replica.slot).active.HasVoter(context.self)) {
    context.Report(protocol::SlotReport::Type::kNoSpace, replica, context.self);
  }
  SLOTKV_PROBE("replication.follower_refused");
  return AcceptResult::kRefused;
}

AcceptResult AcceptEntry(Context& context, Replica& replica, const AppendMessage& message,
                         std::string_view mutations) {
  LearnCommit(context, replica, message.committed);
  if (message.previous_sequence > replica.matched_sequence) return AcceptResult::kGap;
  if (message.entry_epoch == 0 || message.previous_sequence < replica.matched_sequence) {
    return AcceptResult::kAlreadyHeld;
  }

  const LogPosition position{message.entry_epoch, message.previous_sequence + 1};
  AcceptResult result = AcceptResult::kAlreadyHeld;
  const bool has_sequence = position.sequence <= replica.GetLogState().last.sequence;
  // An equal entry must stay: it, or one after it, may be part of a commit's quorum.
  if (!has_sequence || GetUncommittedEpoch(replica, position.sequence) != position.epoch) {
    result = AdmitReplicatedWrite(context, replica, mutations);
    if (result != AcceptResult::kAppended) return result;
    if (has_sequence) SLOTKV_PROBE("replication.suffix_replaced");
    replica.partition.Append(replica.slot, {position, message.request, mutations});
  }
  replica.matched_sequence = position.sequence;
  LearnCommit(context, replica, message.committed);
  return result;
}

bool SendEntry(Peer& peer, MessageHeader header, LogPosition committed,
               const protocol::LogEntry& entry) {
  const AppendMessage message{.header = header,
                              .committed = committed,
                              .previous_sequence = entry.position.sequence - 1,
                              .entry_epoch = entry.position.epoch,
                              .request = entry.request};
  return SendMessage(peer, message, entry.mutations);
}

}  // namespace slotkv::replication
