#include "replication/follower.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/eviction.h"
#include "replication/grantee.h"
#include "replication/grantor.h"
#include "replication/lease_handover.h"
#include "replication/local_log.h"
#include "replication/write_admission.h"

namespace slotkv::replication {
namespace {

Sequence GetAcknowledgeableSequence(const Replica& replica) {
  if (SLOTKV_PLANTED_BUG("acknowledge_before_sync")) return replica.matched_sequence;
  // Otherwise a voter that has requested its removal would be promoted again before its copy.
  if (replica.RequestsRemoval() && !replica.is_latest_voter) return 0;
  return std::min(replica.matched_sequence, replica.GetLogState().durable_sequence);
}

void SendAppendReply(Replica& replica, uint8_t flags) {
  AppendReply reply{MakeHeader(MessageType::kAppendReply, replica, flags)};
  if (replica.NeedsCopy()) {
    reply.header.flags = kNeedsCopyFlag;
  } else {
    reply.matched_sequence = replica.matched_sequence;
    reply.durable_sequence = replica.acknowledged_sequence = GetAcknowledgeableSequence(replica);
    if (replica.grant != nullptr &&
        InvalidateBeforeAcknowledgement(replica, reply.durable_sequence)) {
      reply.header.flags |= kInvalidatedFlag;
    }
  }
  SendMessage(*replica.leader_peer, reply);
}

void RefuseAppend(Context& context, Replica& replica, const AppendMessage& message) {
  // A full learner would never reach the later deletes of the log, which a copy already reflects.
  const bool needs_copy = !replica.is_in_configuration &&
                          message.previous_sequence < message.committed.sequence &&
                          replica.partition.GetPressure() != storage::Pressure{};
  if (needs_copy) DropIfUnconfigured(context, replica);
  SendAppendReply(replica, needs_copy ? kNeedsCopyFlag : kRefusedFlag);
}

// Without entries, tells the pending leader that the requested one is not retained.
void SendFetchReplies(Replica& replica, std::span<const protocol::LogEntry> entries) {
  const LogPosition committed = replica.GetLogState().committed;
  if (entries.empty()) {
    SendMessage(*replica.leader_peer, AppendMessage{MakeHeader(MessageType::kFetchReply, replica)});
  }
  for (const protocol::LogEntry& entry : entries) {
    const uint8_t flags = &entry == &entries.back() ? kEndOfBatchFlag : 0;
    SendEntry(*replica.leader_peer, MakeHeader(MessageType::kFetchReply, replica, flags), committed,
              entry);
  }
}

}  // namespace

bool HandleAppend(Context& context, Replica& replica, const AppendMessage& message,
                  std::string_view mutations) {
  if (replica.NeedsCopy()) {
    SendAppendReply(replica, 0);
    return true;
  }
  replica.silent_tick_count = 0;
  context.ScheduleRetry(replica);
  switch (AcceptEntry(context, replica, message, mutations)) {
    case AcceptResult::kAppended:
      AcknowledgeDurableEntries(replica);
      break;
    case AcceptResult::kAlreadyHeld:
      SendAppendReply(replica, 0);
      break;
    case AcceptResult::kGap:
      SendAppendReply(replica, kGapFlag);
      break;
    case AcceptResult::kRefused:
      RefuseAppend(context, replica, message);
      break;
    case AcceptResult::kPostponed:
      return false;
  }
  return true;
}

void AcknowledgeDurableEntries(Replica& replica) {
  if (GetAcknowledgeableSequence(replica) > replica.acknowledged_sequence) {
    SendAppendReply(replica, 0);
  }
}

SealReply MakeSealReply(const Context& context, const Replica& replica, NodeId old_leader) {
  const storage::SlotLogState log = replica.GetLogState();
  SealReply reply{MakeHeader(MessageType::kSealReply, replica), log.last, log.committed};
  if (SLOTKV_PLANTED_BUG("seal_omits_uncommitted_entries")) reply.last = log.committed;
  const Instant now = context.host.GetTime();
  reply.earlier_lease_ns = (std::max(replica.earlier_lease_expiry, now) - now).count();
  if (old_leader != kNoNode) {
    const Duration remaining = context.leases.GetGivenSupportExpiry(old_leader) - now;
    reply.remaining_support_ns = std::max(remaining, Duration::zero()).count();
  }
  return reply;
}

void HandleSeal(Context& context, Replica& replica) {
  const protocol::SlotAssignment& assignment = context.map->GetAssignment(replica.slot);
  if (!assignment.pending || assignment.pending->epoch != replica.epoch) return;
  replica.has_deferred_seal = AwaitsGrantees(replica);
  if (replica.has_deferred_seal) return;
  SealReply reply = MakeSealReply(context, replica, assignment.active.GetLeader().node);
  PassLease(context, replica, reply);
  SendMessage(*replica.leader_peer, reply);
  // A passed lease redirects the writes that were held.
  ReleaseHeldWrites(context, replica);
}

void HandleFetch(Context& context, Replica& replica, const FetchRequest& request) {
  const storage::SlotLogState log = replica.GetLogState();
  if (request.first_sequence == 0 || request.first_sequence > log.last.sequence) return;
  if (request.first_sequence > log.committed.sequence) {
    std::vector<protocol::LogEntry> entries;
    size_t byte_count = 0;
    for (Sequence sequence = request.first_sequence;
         sequence <= log.last.sequence && byte_count < kCatchUpBatchBytes; ++sequence) {
      entries.push_back(replica.partition.GetUncommittedEntry(replica.slot, sequence));
      byte_count += sizeof(AppendMessage) + entries.back().mutations.size();
    }
    SendFetchReplies(replica, entries);
    return;
  }
  if (std::exchange(replica.is_answering_fetch, true)) return;
  SLOTKV_PROBE("replication.fetch_from_retained_log");
  replica.partition.ReadRetainedEntries(
      replica.slot, request.first_sequence, kCatchUpBatchBytes,
      [&context, header = request.header](std::span<const protocol::LogEntry> entries) {
        Replica* const replica = context.FindReplica(header.slot);
        if (replica == nullptr) return;
        replica->is_answering_fetch = false;
        if (replica->epoch != header.epoch || replica->leader_peer == nullptr) return;
        SendFetchReplies(*replica, entries);
      });
}

bool TickFollower(Replica& replica) {
  const bool awaits_leader = replica.NeedsCopy()
                                 ? replica.incoming_copy.phase == IncomingCopy::Phase::kNone
                                 : replica.commit_sequence < replica.matched_sequence;
  if (!awaits_leader || replica.IsInstalling()) return false;
  if (std::exchange(replica.silent_tick_count, 1) > 0) SendAppendReply(replica, kAwaitsCommitFlag);
  return true;
}

}  // namespace slotkv::replication
