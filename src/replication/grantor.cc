#include "replication/grantor.h"

#include <algorithm>
#include <tuple>

#include "replication/log_sender.h"

namespace slotkv::replication {
namespace {

// A grantee's acknowledgement of a durable entry usually invalidates it too. A commit waits at most
// this long for that, before the grantee is asked with a message of its own.
constexpr Duration kInvalidationDelay = std::chrono::milliseconds(2);

Grantee* FindGrantee(Replica& replica, Member member) {
  const auto grantee = std::ranges::find(replica.grantees, member, &Grantee::member);
  return grantee == replica.grantees.end() ? nullptr : &*grantee;
}

// A holder requests a lease only after it has ended the grants of the previous one.
bool HasLease(const Grantee& grantee, Instant now) {
  return grantee.lease->holder == grantee.member && grantee.lease->id == grantee.lease_id &&
         now < grantee.lease->expiry;
}

void SendToGrantee(const Replica& replica, const Grantee& grantee, MessageType type,
                   Sequence sequence = 0) {
  SendMessage(*grantee.peer,
              ReadLeaseMessage{MakeHeader(type, replica), grantee.lease_id, grantee.grant_id,
                               sequence, grantee.member.incarnation});
}

void RequestInvalidation(const Replica& replica, Grantee& grantee, Sequence sequence) {
  if (grantee.is_revoked ||
      sequence <= std::max(grantee.invalidated_sequence, grantee.requested_sequence)) {
    return;
  }
  SLOTKV_PROBE("replication.invalidation_requested");
  grantee.requested_sequence = sequence;
  SendToGrantee(replica, grantee, MessageType::kInvalidate, sequence);
}

bool IsAwaited(const Grantee& grantee) {
  return grantee.is_revoked || grantee.invalidated_sequence < grantee.requested_sequence;
}

void ScheduleGranteeTimeout(Context& context, const Replica& replica, Instant now) {
  SlotSweep& sweep = context.read_leases.grantee_timeout_sweep;
  for (const Grantee& grantee : replica.grantees) {
    if (!IsAwaited(grantee)) continue;
    sweep.Push(replica.slot);
    sweep.LimitStartTime(
        HasLease(grantee, now) ? std::min(grantee.lease->expiry, now + kRetryTickInterval) : now);
    context.RequestPoll(sweep.GetDueTime());
  }
}

// Returns false if the lease of `request` has ended, or another process may still hold one.
bool RenewLease(GivenLease& lease, Member sender, const ReadLeaseMessage& request, Instant now) {
  const bool is_valid = now < lease.expiry;
  if (sender == lease.holder && request.lease_id == lease.id) {
    if (!is_valid && !SLOTKV_PLANTED_BUG("renew_expired_read_lease")) return false;
  } else if (std::tie(sender.incarnation, request.lease_id) <
                 std::tie(lease.holder.incarnation, lease.id) ||
             (sender != lease.holder && is_valid)) {
    return false;
  }
  lease = {sender, request.lease_id, now + kReadLeaseDuration};
  return true;
}

// Returns null if the request is refused.
const Grantee* AddGrantee(Context& context, const io::PeerSender& sender,
                          const ReadLeaseMessage& request) {
  Replica* const replica = context.FindReplica(request.header.slot);
  const auto lease = context.read_leases.given.find({sender.member.node, sender.loop});
  if (replica == nullptr || !replica->IsServing() || replica->epoch != request.header.epoch ||
      lease == context.read_leases.given.end()) {
    return nullptr;
  }
  // A seal need not include a learner, which could therefore read on.
  const Progress* const progress = FindProgress(*replica->leadership, sender.member);
  if (progress == nullptr || (!progress->is_voter && !SLOTKV_PLANTED_BUG("grant_to_learner")) ||
      progress->mode != Progress::Mode::kStreaming) {
    return nullptr;
  }
  const Grantee grantee{.member = sender.member,
                        .peer = progress->peer,
                        .lease = &lease->second,
                        .lease_id = request.lease_id,
                        .grant_id = request.grant_id,
                        .invalidated_sequence = replica->commit_sequence,
                        .durable_sequence = progress->durable_sequence};
  if (!HasLease(grantee, context.host.GetTime())) return nullptr;
  Grantee* const previous = FindGrantee(*replica, sender.member);
  if (previous == nullptr) return &replica->grantees.emplace_back(grantee);
  if (previous->grant_id < grantee.grant_id) *previous = grantee;
  return previous->grant_id == grantee.grant_id ? previous : nullptr;
}

}  // namespace

void HandleLeaseRequest(Context& context, const io::PeerSender& sender,
                        const ReadLeaseMessage& request) {
  const io::PeerEndpoint endpoint{sender.member.node, sender.loop};
  const bool is_renewed = context.read_gate.GetFollowerGate().IsEnabled() &&
                          RenewLease(context.read_leases.given[endpoint], sender.member, request,
                                     context.host.GetTime());
  ReadLeaseMessage reply = request;
  reply.header = {MessageType::kLeaseReply, is_renewed ? uint8_t{0} : kRefusedFlag};
  SendMessage(context.GetPeer(endpoint), reply);
}

void HandleGrantRequest(Context& context, const io::PeerSender& sender,
                        const ReadLeaseMessage& request) {
  ReadLeaseMessage reply = request;
  reply.header.type = MessageType::kGrantReply;
  const Grantee* const grantee = AddGrantee(context, sender, request);
  if (grantee != nullptr) {
    reply.sequence = grantee->invalidated_sequence;
  } else {
    reply.header.flags = kRefusedFlag;
  }
  SendMessage(context.GetPeer({sender.member.node, sender.loop}), reply);
  // A commit may await an invalidation that was requested under the previous grant.
  if (grantee != nullptr) AdvanceCommit(context, *context.FindReplica(request.header.slot));
}

bool HandleInvalidateReply(Replica& replica, Member sender, const ReadLeaseMessage& reply) {
  Grantee* const grantee = FindGrantee(replica, sender);
  if (grantee == nullptr || grantee->is_revoked || grantee->grant_id != reply.grant_id) {
    return false;
  }
  grantee->invalidated_sequence = std::max(grantee->invalidated_sequence, reply.sequence);
  return true;
}

bool HandleRelease(Replica& replica, Member sender, const ReadLeaseMessage& release) {
  return std::erase_if(replica.grantees, [&](const Grantee& grantee) {
           return grantee.member == sender && (grantee.grant_id <= release.grant_id ||
                                               SLOTKV_PLANTED_BUG("release_later_grant"));
         }) > 0;
}

bool RecordGranteeProgress(Replica& replica, Member sender, const AppendReply& reply) {
  Grantee* const grantee = FindGrantee(replica, sender);
  if (grantee == nullptr || grantee->is_revoked) return false;
  grantee->durable_sequence = std::max(grantee->durable_sequence, reply.durable_sequence);
  if ((reply.header.flags & kInvalidatedFlag) != 0) {
    grantee->invalidated_sequence = std::max(grantee->invalidated_sequence, reply.durable_sequence);
  }
  return true;
}

Sequence LimitCommitToGrantees(Context& context, Replica& replica, Sequence sequence) {
  Sequence invalidated_sequence = sequence;
  // Reads of an invalidated key wait for the commit, so the requests follow the slowest grantee.
  Sequence ready_sequence = sequence;
  for (const Grantee& grantee : replica.grantees) {
    invalidated_sequence = std::min(invalidated_sequence, grantee.invalidated_sequence);
    ready_sequence =
        std::min(ready_sequence, std::max(grantee.durable_sequence, grantee.invalidated_sequence));
  }
  if (invalidated_sequence == sequence || SLOTKV_PLANTED_BUG("commit_before_invalidation")) {
    return sequence;
  }
  for (Grantee& grantee : replica.grantees) RequestInvalidation(replica, grantee, ready_sequence);
  context.Schedule(context.read_leases.invalidation_sweep, replica.slot, kInvalidationDelay);
  return invalidated_sequence;
}

void RequestOverdueInvalidations(Context& context, Replica& replica) {
  if (!replica.IsServing()) return;
  const Sequence sequence = GetQuorumSequence(replica);
  if (sequence <= replica.commit_sequence) return;
  // The others keep serving these keys for as long as a stalled grantee delays the commit.
  for (Grantee& grantee : replica.grantees) {
    if (grantee.durable_sequence < sequence) RequestInvalidation(replica, grantee, sequence);
  }
  ScheduleGranteeTimeout(context, replica, context.host.GetTime());
}

bool TickGrantees(Context& context, Replica& replica) {
  const Instant now = context.host.GetTime();
  const size_t removed_count = std::erase_if(replica.grantees, [now](const Grantee& grantee) {
    return !HasLease(grantee, now) ||
           (IsAwaited(grantee) && SLOTKV_PLANTED_BUG("skip_read_lease_wait"));
  });
  if (removed_count > 0) SLOTKV_PROBE("replication.grantee_expired");
  for (const Grantee& grantee : replica.grantees) {
    if (!IsAwaited(grantee)) continue;
    SendToGrantee(replica, grantee,
                  grantee.is_revoked ? MessageType::kRevoke : MessageType::kInvalidate,
                  grantee.requested_sequence);
  }
  ScheduleGranteeTimeout(context, replica, now);
  return removed_count > 0;
}

void RevokeGrants(Context& context, Replica& replica) {
  if (replica.grantees.empty()) return;
  const Instant now = context.host.GetTime();
  std::erase_if(replica.grantees,
                [now](const Grantee& grantee) { return !HasLease(grantee, now); });
  for (Grantee& grantee : replica.grantees) {
    SLOTKV_PROBE("replication.grant_revoked");
    grantee.is_revoked = true;
    SendToGrantee(replica, grantee, MessageType::kRevoke);
  }
  ScheduleGranteeTimeout(context, replica, now);
}

}  // namespace slotkv::replication
