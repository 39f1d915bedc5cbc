#include "replication/lease/grantor.h"

#include <algorithm>
#include <tuple>

#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

// A grantee's acknowledgement of a durable entry usually invalidates it too. A commit waits at most
// this long for that, before the grantee is asked with a message of its own.
constexpr Duration kInvalidationDelay = std::chrono::milliseconds(2);
// The holder sends the second renewal only if the reply to the first came before its lease ended.
constexpr uint64_t kProbationRenewalCount = 2;
// A lease that is requested this soon after another has ended probably replaces one that failed.
constexpr Duration kProbationPeriod = std::chrono::seconds(5);

Grantee* FindGrantee(std::vector<Grantee>& grantees, Member member) {
  const auto grantee = std::ranges::find(grantees, member, &Grantee::member);
  return grantee == grantees.end() ? nullptr : &*grantee;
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
  GivenLease next{sender, request.lease_id, now + kReadLeaseDuration};
  if (sender == lease.holder && request.lease_id == lease.id) {
    next.renewal_count = lease.renewal_count + 1;
    next.is_on_probation = lease.is_on_probation && next.renewal_count < kProbationRenewalCount;
  } else if (sender == lease.holder) {
    next.is_on_probation =
        lease.renewal_count < kProbationRenewalCount || now < lease.expiry + kProbationPeriod;
  }
  lease = next;
  return true;
}

}  // namespace

void Grantor::HandleLeaseRequest(const io::PeerSender& sender, const ReadLeaseMessage& request) {
  const io::PeerEndpoint endpoint{sender.member.node, sender.loop};
  const bool is_renewed = gate_.IsEnabled() && RenewLease(given_leases_[endpoint], sender.member,
                                                          request, core_.host.GetTime());
  ReadLeaseMessage reply = request;
  reply.header = {MessageType::kLeaseReply, is_renewed ? uint8_t{0} : kRefusedFlag};
  reply.reply_time = core_.host.GetTime();
  SendMessage(core_.peers.GetPeer(endpoint), reply);
}

bool Grantor::HandleGrantRequest(const io::PeerSender& sender, const ReadLeaseMessage& request) {
  ReadLeaseMessage reply = request;
  reply.header.type = MessageType::kGrantReply;
  const Grantee* const grantee = AddGrantee(sender, request);
  if (grantee != nullptr) {
    reply.sequence = grantee->invalidated_sequence;
  } else {
    reply.header.flags = kRefusedFlag;
  }
  SendMessage(core_.peers.GetPeer({sender.member.node, sender.loop}), reply);
  return grantee != nullptr;
}

bool Grantor::HandleInvalidateReply(Replica& replica, Member sender,
                                    const ReadLeaseMessage& reply) {
  Grantee* const grantee = FindGrantee(replica.grantees.GetMutable(), sender);
  if (grantee == nullptr || grantee->is_revoked || grantee->grant_id != reply.grant_id) {
    return false;
  }
  grantee->invalidated_sequence = std::max(grantee->invalidated_sequence, reply.sequence);
  return true;
}

bool Grantor::HandleRelease(Replica& replica, Member sender, const ReadLeaseMessage& release) {
  return std::erase_if(replica.grantees.GetMutable(), [&](const Grantee& grantee) {
           return grantee.member == sender && (grantee.grant_id <= release.grant_id ||
                                               SLOTKV_PLANTED_BUG("release_later_grant"));
         }) > 0;
}

bool Grantor::RecordGranteeProgress(Replica& replica, Member sender, const AppendReply& reply) {
  Grantee* const grantee = FindGrantee(replica.grantees.GetMutable(), sender);
  if (grantee == nullptr || grantee->is_revoked) return false;
  grantee->durable_sequence = std::max(grantee->durable_sequence, reply.durable_sequence);
  if ((reply.header.flags & kInvalidatedFlag) != 0) {
    grantee->invalidated_sequence = std::max(grantee->invalidated_sequence, reply.durable_sequence);
  }
  return true;
}

void Grantor::RequestInvalidations(Replica& replica) {
  Sequence sequence = replica.GetQuorumSequence();
  if (sequence <= replica.commits.GetCommitSequence()) return;
  // Reads of an invalidated key wait for the commit, so the requests follow the slowest grantee.
  for (const Grantee& grantee : *replica.grantees) {
    sequence = std::min(sequence, std::max(grantee.durable_sequence, grantee.invalidated_sequence));
  }
  for (Grantee& grantee : replica.grantees.GetMutable())
    RequestInvalidation(replica, grantee, sequence);
  invalidation_sweep_.ScheduleSlot(replica.slot, kInvalidationDelay);
}

void Grantor::RequestOverdueInvalidations(Replica& replica) {
  if (!replica.IsServing()) return;
  const Sequence sequence = replica.GetQuorumSequence();
  if (sequence <= replica.commits.GetCommitSequence()) return;
  // The others keep serving these keys for as long as a stalled grantee delays the commit.
  for (Grantee& grantee : replica.grantees.GetMutable()) {
    if (grantee.durable_sequence < sequence) RequestInvalidation(replica, grantee, sequence);
  }
  ScheduleGranteeTimeout(replica, core_.host.GetTime());
}

bool Grantor::TickGrantees(Replica& replica) {
  const Instant now = core_.host.GetTime();
  const size_t removed_count =
      std::erase_if(replica.grantees.GetMutable(), [now](const Grantee& grantee) {
        return !HasLease(grantee, now) ||
               (IsAwaited(grantee) && SLOTKV_PLANTED_BUG("skip_read_lease_wait"));
      });
  if (removed_count > 0) SLOTKV_PROBE("replication.grantee_expired");
  for (const Grantee& grantee : *replica.grantees) {
    if (!IsAwaited(grantee)) continue;
    SendToGrantee(replica, grantee,
                  grantee.is_revoked ? MessageType::kRevoke : MessageType::kInvalidate,
                  grantee.requested_sequence);
  }
  ScheduleGranteeTimeout(replica, now);
  return removed_count > 0;
}

void Grantor::RevokeGrants(Replica& replica) {
  if (replica.grantees->empty()) return;
  const Instant now = core_.host.GetTime();
  std::erase_if(replica.grantees.GetMutable(),
                [now](const Grantee& grantee) { return !HasLease(grantee, now); });
  for (Grantee& grantee : replica.grantees.GetMutable()) {
    SLOTKV_PROBE("replication.grant_revoked");
    grantee.is_revoked = true;
    SendToGrantee(replica, grantee, MessageType::kRevoke);
  }
  ScheduleGranteeTimeout(replica, now);
}

void Grantor::Poll(Instant now, absl::FunctionRef<void(Replica&)> on_expiry) {
  ContinueSweep(core_, invalidation_sweep_, now,
                [this](Replica& replica) { RequestOverdueInvalidations(replica); });
  ContinueSweep(core_, grantee_timeout_sweep_, now, [&](Replica& replica) {
    if (TickGrantees(replica)) on_expiry(replica);
  });
}

void Grantor::ScheduleGranteeTimeout(const Replica& replica, Instant now) {
  for (const Grantee& grantee : *replica.grantees) {
    if (!IsAwaited(grantee)) continue;
    grantee_timeout_sweep_.Push(replica.slot);
    grantee_timeout_sweep_.LimitStartTime(
        HasLease(grantee, now) ? std::min(grantee.lease->expiry, now + kRetryTickInterval) : now);
  }
}

const Grantee* Grantor::AddGrantee(const io::PeerSender& sender, const ReadLeaseMessage& request) {
  Replica* const replica = core_.replicas.FindReplica(request.header.slot);
  const auto lease = given_leases_.find({sender.member.node, sender.loop});
  if (replica == nullptr || !replica->IsServing() || replica->IsServingProvisionally() ||
      replica->GetEpoch() != request.header.epoch || lease == given_leases_.end() ||
      lease->second.is_on_probation) {
    return nullptr;
  }
  // A seal need not include a learner, which could therefore read on.
  const Progress* const progress = replica->GetLeadership()->FindProgress(sender.member);
  if (progress == nullptr || (!progress->IsVoter() && !SLOTKV_PLANTED_BUG("grant_to_learner")) ||
      progress->GetMode() != Progress::Mode::kStreaming) {
    return nullptr;
  }
  const Grantee grantee{.member = sender.member,
                        .peer = &progress->GetPeer(),
                        .lease = &lease->second,
                        .lease_id = request.lease_id,
                        .grant_id = request.grant_id,
                        .invalidated_sequence = replica->commits.GetCommitSequence(),
                        .durable_sequence = progress->GetDurableSequence()};
  if (!HasLease(grantee, core_.host.GetTime())) return nullptr;
  Grantee* const previous = FindGrantee(replica->grantees.GetMutable(), sender.member);
  if (previous == nullptr) return &replica->grantees.GetMutable().emplace_back(grantee);
  if (previous->grant_id < grantee.grant_id) *previous = grantee;
  return previous->grant_id == grantee.grant_id ? previous : nullptr;
}

}  // namespace slotkv::replication
