#include "replication/grantee.h"

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::replication {
namespace {

using Phase = HeldLease::Phase;

constexpr size_t kMaxReleasesPerPoll = 64;
// After a leader has refused a lease or not answered, as one that predates these messages does.
constexpr Duration kLeaseRetryDelay = std::chrono::seconds(1);
// Invalidating with the acknowledgement costs no message, but a key is then unreadable until the
// slowest disk has the entry. After a read has had to wait, this many acknowledgements leave the
// invalidation to the leader's request, which comes one round trip before the commit.
constexpr uint16_t kLateAcknowledgementCount = 1024;

void ScheduleLeasePoll(Context& context, Instant time) {
  context.read_leases.held_poll_time = std::min(context.read_leases.held_poll_time, time);
  context.RequestPoll(time);
}

void SendLeaseRequest(const Context& context, HeldLease& lease, Instant now) {
  lease.is_awaiting_reply = true;
  lease.request_time = now;
  SendMessage(*lease.peer, ReadLeaseMessage{.header = {MessageType::kLeaseRequest},
                                            .lease_id = lease.id,
                                            .sequence = ++lease.request_count,
                                            .incarnation = context.self.incarnation});
}

void EndLease(Context& context, HeldLease& lease, Instant now) {
  SLOTKV_PROBE("replication.read_lease_ended");
  if (lease.shared.expiry.exchange(Instant::min()) == Instant::min()) {
    lease.retry_time = now + kLeaseRetryDelay;
  }
  lease.phase = SLOTKV_PLANTED_BUG("keep_grants_of_ended_lease") ? Phase::kNone : Phase::kEnding;
  ScheduleLeasePoll(context, now);
}

// Returns null if no lease from the replica's leader is available now.
HeldLease* GetOrRequestLease(Context& context, const Replica& replica, Instant now) {
  const protocol::NodeInfo& leader = *context.map->FindNode(replica.leader.node);
  HeldLease& lease =
      context.read_leases
          .held[{replica.leader.node,
                 protocol::GetOwnerCore(replica.slot, leader.partition_count, leader.core_count)}];
  if (lease.phase == Phase::kNone && now >= lease.retry_time) {
    lease.phase = Phase::kActive;
    lease.peer = replica.leader_peer;
    lease.grantor = replica.leader;
    lease.id = ++context.read_leases.last_id;
    lease.deadline = now + kUsableReadLeaseDuration;
    lease.use_time = now;
    SendLeaseRequest(context, lease, now);
    ScheduleLeasePoll(context, now + kReadLeaseRenewalInterval);
  }
  return lease.phase == Phase::kActive && lease.grantor == replica.leader && now < lease.deadline
             ? &lease
             : nullptr;
}

// Returns whether the log is the leader's, and nothing is about to replace the contents.
bool CanServeReads(const Replica& replica) {
  return replica.leader_peer != nullptr && !replica.RequestsRemoval() && !replica.NeedsCopy() &&
         replica.incoming_copy.phase == IncomingCopy::Phase::kNone &&
         replica.matched_sequence == replica.GetLogState().last.sequence;
}

// Requires: `sequence` is at most the replica's matched sequence.
void InvalidateEntries(Replica& replica, Sequence sequence) {
  Grant& grant = *replica.grant;
  if (sequence <= grant.invalidated_sequence) return;
  const Sequence applied_sequence = replica.GetLogState().committed.sequence;
  for (Sequence next = std::max(grant.invalidated_sequence, applied_sequence) + 1; next <= sequence;
       ++next) {
    ByteReader reader(replica.partition.GetUncommittedEntry(replica.slot, next).mutations);
    while (!reader.IsAtEnd()) {
      const FollowerGate::Bucket bucket =
          FollowerGate::GetBucket(protocol::ReadMutation(reader).key);
      grant.gate.Invalidate(bucket);
      grant.invalidations.push_back({next, bucket});
    }
  }
  grant.invalidated_sequence = sequence;
  grant.gate.SetInvalidatedSequence(replica.slot, sequence);
}

// Returns false if the replica lacks an entry that the leader committed before the grant.
bool ActivateGrant(Replica& replica, Sequence commit_sequence) {
  Grant& grant = *replica.grant;
  if (grant.is_active) return true;
  if (!CanServeReads(replica) || (replica.matched_sequence < commit_sequence &&
                                  !SLOTKV_PLANTED_BUG("accept_grant_behind_commit"))) {
    return false;
  }
  SLOTKV_PROBE("replication.grant_activated");
  // A delayed reply under an earlier grant can report any entry of this log as invalidated.
  InvalidateEntries(replica, SLOTKV_PLANTED_BUG("forget_invalidations_of_earlier_grant")
                                 ? std::min(commit_sequence, replica.matched_sequence)
                                 : replica.matched_sequence);
  RevalidateAppliedEntries(replica);
  grant.is_active = true;
  grant.gate.BeginGrant(replica.slot, grant.lease.shared);
  return true;
}

// Returns false if the replica cannot do what `message` asks, and must release its grant.
bool ContinueGrant(Replica& replica, const ReadLeaseMessage& message) {
  if (message.header.type == MessageType::kGrantReply) {
    return (message.header.flags & kRefusedFlag) == 0 && ActivateGrant(replica, message.sequence);
  }
  if (message.header.type == MessageType::kRevoke || !replica.grant->is_active ||
      message.sequence > replica.matched_sequence) {
    return false;
  }
  InvalidateEntries(replica, message.sequence);
  ReadLeaseMessage reply = message;
  reply.header.type = MessageType::kInvalidateReply;
  SendMessage(*replica.grant->lease.peer, reply);
  return true;
}

// Returns when to poll the lease again.
Instant PollActiveLease(Context& context, HeldLease& lease, Instant now) {
  if (lease.shared.is_used.exchange(false, std::memory_order_relaxed)) lease.use_time = now;
  if (now >= lease.deadline || now >= lease.use_time + kReadLeaseIdleTimeout) {
    EndLease(context, lease, now);
    return now;
  }
  // With one request at a time, a follower that does not hear its leader loses the lease.
  // Renewing slightly early lets the leases of a core share one wake-up.
  if (!lease.is_awaiting_reply && now >= lease.request_time + kReadLeaseRenewalInterval / 2) {
    SendLeaseRequest(context, lease, now);
  }
  return std::min(lease.deadline, now + kReadLeaseRenewalInterval);
}

}  // namespace

void SendGrantRequest(Context& context, SlotId slot) {
  FollowerGate& gate = context.read_gate.GetFollowerGate();
  Replica* const replica = context.FindReplica(slot);
  const Instant now = context.host.GetTime();
  HeldLease* const lease = replica != nullptr && replica->leadership == nullptr &&
                                   CanServeReads(*replica) &&
                                   context.map->IsCurrent(replica->leader)
                               ? GetOrRequestLease(context, *replica, now)
                               : nullptr;
  if (lease == nullptr) return gate.RecordRefusal(slot, now);
  if (replica->grant != nullptr && replica->grant->is_active && &replica->grant->lease == lease) {
    return;
  }
  ReleaseGrant(*replica);
  replica->grant = std::make_unique<Grant>(*lease, gate, ++context.read_leases.last_id);
  lease->slots.Push(slot);
  SendMessage(*lease->peer,
              ReadLeaseMessage{MakeHeader(MessageType::kGrantRequest, *replica), lease->id,
                               replica->grant->id, 0, context.self.incarnation});
}

void HandleLeaseReply(Context& context, const io::PeerSender& sender,
                      const ReadLeaseMessage& reply) {
  const auto entry = context.read_leases.held.find({sender.member.node, sender.loop});
  if (entry == context.read_leases.held.end()) return;
  HeldLease& lease = entry->second;
  // A later process of the leader's node knows nothing about the grants of this lease.
  if (lease.phase != Phase::kActive || reply.lease_id != lease.id ||
      (sender.member != lease.grantor && !SLOTKV_PLANTED_BUG("renew_read_lease_by_any_process")) ||
      reply.sequence != lease.request_count) {
    return;
  }
  if ((reply.header.flags & kRefusedFlag) != 0) {
    return EndLease(context, lease, context.host.GetTime());
  }
  lease.is_awaiting_reply = false;
  lease.deadline = lease.request_time + kUsableReadLeaseDuration;
  lease.shared.expiry.store(lease.deadline);
}

void HandleGrantorMessage(Context& context, const io::PeerSender& sender,
                          const ReadLeaseMessage& message) {
  Replica* const replica = context.FindReplica(message.header.slot);
  if (replica != nullptr && replica->grant != nullptr && replica->grant->id == message.grant_id) {
    if (sender.member != replica->grant->lease.grantor || ContinueGrant(*replica, message)) return;
    replica->grant->gate.RecordRefusal(replica->slot, context.host.GetTime());
    ReleaseGrant(*replica);
  } else if ((message.header.flags & kRefusedFlag) == 0) {
    // The grant has ended. The leader may have missed its release.
    ReadLeaseMessage release = message;
    release.header.type = MessageType::kRelease;
    SendMessage(context.GetPeer({sender.member.node, sender.loop}), release);
  }
}

bool InvalidateBeforeAcknowledgement(Replica& replica, Sequence sequence) {
  Grant& grant = *replica.grant;
  if (!grant.is_active || sequence <= grant.invalidated_sequence) return true;
  if (grant.gate.TakeContention(replica.slot)) {
    grant.late_acknowledgement_count = kLateAcknowledgementCount;
  }
  if (grant.late_acknowledgement_count > 0) {
    --grant.late_acknowledgement_count;
    return false;
  }
  InvalidateEntries(replica, sequence);
  return true;
}

void RevalidateAppliedEntries(Replica& replica) {
  Grant& grant = *replica.grant;
  const Sequence applied_sequence = replica.GetLogState().committed.sequence;
  auto* end = grant.invalidations.begin();
  for (; end != grant.invalidations.end() && end->sequence <= applied_sequence; ++end) {
    grant.gate.Revalidate(end->bucket);
  }
  grant.invalidations.erase(grant.invalidations.begin(), end);
  grant.gate.SetAppliedSequence(replica.slot, applied_sequence);
}

void ReleaseGrant(Replica& replica) {
  const std::unique_ptr<Grant> grant = std::move(replica.grant);
  if (grant == nullptr) return;
  if (grant->is_active) grant->gate.EndGrant(replica.slot);
  for (const Grant::Invalidation& invalidation : grant->invalidations) {
    grant->gate.Revalidate(invalidation.bucket);
  }
  SendMessage(*grant->lease.peer, ReadLeaseMessage{MakeHeader(MessageType::kRelease, replica),
                                                   grant->lease.id, grant->id});
}

void PollHeldLeases(Context& context, Instant now) {
  Instant& poll_time = context.read_leases.held_poll_time;
  if (now < poll_time) return;
  poll_time = Instant::max();
  size_t release_count = 0;
  for (auto& [endpoint, lease] : context.read_leases.held) {
    if (lease.phase == Phase::kActive) {
      const Instant next_time = PollActiveLease(context, lease, now);
      poll_time = std::min(poll_time, next_time);
    }
    if (lease.phase != Phase::kEnding) continue;
    for (; !lease.slots.IsEmpty() && release_count < kMaxReleasesPerPoll; ++release_count) {
      Replica* const replica = context.FindReplica(lease.slots.Pop());
      if (replica != nullptr && replica->grant != nullptr && &replica->grant->lease == &lease) {
        ReleaseGrant(*replica);
      }
    }
    if (lease.slots.IsEmpty()) {
      lease.phase = Phase::kNone;
    } else {
      poll_time = now;
    }
  }
}

}  // namespace slotkv::replication
