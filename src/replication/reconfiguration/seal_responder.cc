#include "replication/reconfiguration/seal_responder.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/stream/follower_messages.h"

namespace slotkv::replication {
namespace {

// Without entries, tells the pending leader that the requested one is not retained.
void SendFetchReplies(const CoreServices& core, Replica& replica,
                      std::span<const protocol::LogEntry> entries) {
  const LogPosition committed = replica.GetLogState().committed;
  if (entries.empty()) {
    SendMessage(*replica.GetLeaderPeer(),
                AppendMessage{MakeHeader(MessageType::kFetchReply, replica)});
  }
  for (const protocol::LogEntry& entry : entries) {
    const uint8_t flags = &entry == &entries.back() ? kEndOfBatchFlag : 0;
    SendEntry(core, *replica.GetLeaderPeer(), MakeHeader(MessageType::kFetchReply, replica, flags),
              committed, entry);
  }
}

}  // namespace

SealReply SealResponder::MakeSealReply(const Replica& replica,
                                       const protocol::Configuration& active) const {
  const storage::SlotLogState log = replica.GetLogState();
  SealReply reply{MakeHeader(MessageType::kSealReply, replica), log.last, log.committed};
  if (SLOTKV_PLANTED_BUG("seal_omits_uncommitted_entries")) reply.last = log.committed;
  const Instant now = core_.host.GetTime();
  reply.stamp = core_.clocks.ReadClock(replica.slot, now);
  reply.unix_time_ms = core_.host.GetUnixTimeMs();
  Instant earlier_expiry = std::max(*replica.earlier_lease_expiry, now);
  if (replica.promise.epoch > active.epoch) {
    reply.header.flags = kPromisedFlag;
    earlier_expiry =
        std::max(earlier_expiry, leases_.GetGivenSupportExpiry(replica.promise.leader));
  }
  if (!replica.IsVerified()) reply.header.flags |= kUnverifiedFlag;
  reply.earlier_lease_ns = (earlier_expiry - now).count();
  if (const NodeId old_leader = active.GetLeader().node; old_leader != kNoNode) {
    const Duration remaining = leases_.GetGivenSupportExpiry(old_leader) - now;
    reply.remaining_support_ns = std::max(remaining, Duration::zero()).count();
  }
  return reply;
}

void SealResponder::HandleSeal(Replica& replica, uint8_t flags) {
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
  if (!assignment.pending || assignment.pending->epoch != replica.GetEpoch()) return;
  if (DeferSealIfGranted(replica)) return;
  SealReply reply = MakeSealReply(replica, assignment.active);
  if (*replica.commit_offer_epoch == assignment.active.epoch)
    reply.header.flags |= kCommitOfferedFlag;
  handover_.PassLease(replica, (flags & kSharedLeaseFlag) != 0, reply);
  SendMessage(*replica.GetLeaderPeer(), reply);
  // A passed lease redirects the writes that were held.
  write_admission_.ReleaseHeldWrites(replica);
}

void SealResponder::HandleFetch(Replica& replica, const FetchRequest& request) {
  const storage::SlotLogState log = replica.GetLogState();
  if (request.first_sequence == 0 || request.first_sequence > log.last.sequence) return;
  if (request.first_sequence > log.committed.sequence) {
    SendFetchReplies(core_, replica, ListUncommittedEntries(replica, request.first_sequence));
    return;
  }
  if (is_answering_fetch_[replica.slot]) return;
  is_answering_fetch_.set(replica.slot);
  SLOTKV_PROBE("replication.fetch_from_retained_log");
  replica.partition.ReadRetainedEntries(
      replica.slot, request.first_sequence, kCatchUpBatchBytes,
      [this, header = request.header](std::span<const protocol::LogEntry> entries) {
        is_answering_fetch_.reset(header.slot);
        Replica* const replica = core_.replicas.FindReplica(header.slot);
        if (replica == nullptr) return;
        if (replica->GetEpoch() != header.epoch || replica->GetLeaderPeer() == nullptr) return;
        SendFetchReplies(core_, *replica, entries);
      });
}

bool SealResponder::DeferSealIfGranted(const Replica& replica) {
  has_deferred_seal_[replica.slot] = grantor_.AwaitsGrantees(replica);
  return has_deferred_seal_[replica.slot];
}

bool SealResponder::TakeDeferredSeal(SlotId slot) {
  const bool has_deferred_seal = has_deferred_seal_[slot];
  has_deferred_seal_.reset(slot);
  return has_deferred_seal;
}

}  // namespace slotkv::replication
