#include "replication/lease/grantee.h"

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

// Requires: replica.HasGrant().
Grant& GetGrant(const Replica& replica) { return *replica.GetGrant(); }

// Returns whether the log is the leader's, and nothing is about to replace the contents.
bool CanServeReads(const Replica& replica) {
  return replica.GetLeaderPeer() != nullptr && !replica.RequestsRemoval() && !replica.NeedsCopy() &&
         !replica.HasIncomingCopy() &&
         replica.commits.GetMatchedSequence() == replica.GetLogState().last.sequence;
}

// Requires: `sequence` is at most the replica's matched sequence.
void InvalidateEntries(Replica& replica, Sequence sequence) {
  Grant& grant = GetGrant(replica);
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
  Grant& grant = GetGrant(replica);
  if (grant.is_active) return true;
  if (!CanServeReads(replica) || (replica.commits.GetMatchedSequence() < commit_sequence &&
                                  !SLOTKV_PLANTED_BUG("accept_grant_behind_commit"))) {
    return false;
  }
  SLOTKV_PROBE("replication.grant_activated");
  // A delayed reply under an earlier grant can report any entry of this log as invalidated.
  InvalidateEntries(replica, SLOTKV_PLANTED_BUG("forget_invalidations_of_earlier_grant")
                                 ? std::min(commit_sequence, replica.commits.GetMatchedSequence())
                                 : replica.commits.GetMatchedSequence());
  GrantHolder::RevalidateAppliedEntries(replica);
  grant.is_active = true;
  grant.gate.BeginGrant(replica.slot, grant.lease.shared);
  return true;
}

// Returns false if the replica cannot do what `message` asks, and must release its grant.
bool ContinueGrant(Replica& replica, const ReadLeaseMessage& message) {
  if (message.header.type == MessageType::kGrantReply) {
    return (message.header.flags & kRefusedFlag) == 0 && ActivateGrant(replica, message.sequence);
  }
  if (message.header.type == MessageType::kRevoke || !GetGrant(replica).is_active ||
      message.sequence > replica.commits.GetMatchedSequence()) {
    return false;
  }
  InvalidateEntries(replica, message.sequence);
  ReadLeaseMessage reply = message;
  reply.header.type = MessageType::kInvalidateReply;
  SendMessage(*GetGrant(replica).lease.peer, reply);
  return true;
}

}  // namespace

void GrantHolder::SendGrantRequest(SlotId slot) {
  Replica* const replica = core_.replicas.FindReplica(slot);
  const Instant now = core_.host.GetTime();
  HeldLease* const lease = replica != nullptr && !replica->IsLeader() && CanServeReads(*replica) &&
                                   core_.cluster.GetMap().IsCurrent(replica->GetLeader())
                               ? GetOrRequestLease(*replica, now)
                               : nullptr;
  if (lease == nullptr) return gate_.RecordRefusal(slot, now);
  RenewLeaseForReads(*lease);
  if (replica->HasGrant() && GetGrant(*replica).is_active && &GetGrant(*replica).lease == lease) {
    return;
  }
  ReleaseGrant(*replica);
  replica->ExchangeGrant(std::make_unique<Grant>(*lease, gate_, ++last_id_));
  lease->slots.Push(slot);
  SendMessage(*lease->peer,
              ReadLeaseMessage{MakeHeader(MessageType::kGrantRequest, *replica), lease->id,
                               GetGrant(*replica).id, 0, core_.cluster.GetSelf().incarnation});
}

void GrantHolder::HandleLeaseReply(const io::PeerSender& sender, const ReadLeaseMessage& reply) {
  const auto entry = held_leases_.find({sender.member.node, sender.loop});
  if (entry == held_leases_.end()) return;
  HeldLease& lease = entry->second;
  // A later process of the leader's node knows nothing about the grants of this lease.
  if (lease.phase != Phase::kActive || reply.lease_id != lease.id ||
      (sender.member != lease.grantor && !SLOTKV_PLANTED_BUG("renew_read_lease_by_any_process")) ||
      reply.sequence != lease.request_count) {
    return;
  }
  if ((reply.header.flags & kRefusedFlag) != 0) {
    return EndLease(lease, core_.host.GetTime());
  }
  lease.is_awaiting_reply = false;
  lease.deadline = lease.request_time + kUsableReadLeaseDuration;
  core_.peer_clocks.RecordSample(sender.member,
                                 {lease.request_time, reply.reply_time, core_.host.GetTime()});
  lease.shared.expiry.store(lease.deadline);
  gate_.GetSignal().NotifyChange(lease.first_slot);
  RenewLeaseForReads(lease);
}

void GrantHolder::HandleGrantorMessage(const io::PeerSender& sender,
                                       const ReadLeaseMessage& message) {
  Replica* const replica = core_.replicas.FindReplica(message.header.slot);
  if (replica != nullptr && replica->HasGrant() && GetGrant(*replica).id == message.grant_id) {
    if (sender.member != GetGrant(*replica).lease.grantor || ContinueGrant(*replica, message))
      return;
    GetGrant(*replica).gate.RecordRefusal(replica->slot, core_.host.GetTime());
    ReleaseGrant(*replica);
  } else if ((message.header.flags & kRefusedFlag) == 0) {
    // The grant has ended. The leader may have missed its release.
    ReadLeaseMessage release = message;
    release.header.type = MessageType::kRelease;
    SendMessage(core_.peers.GetPeer({sender.member.node, sender.loop}), release);
  }
}

bool GrantHolder::InvalidateBeforeAcknowledgement(Replica& replica, Sequence sequence) {
  Grant& grant = GetGrant(replica);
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

void GrantHolder::RevalidateAppliedEntries(Replica& replica) {
  Grant& grant = GetGrant(replica);
  const Sequence applied_sequence = replica.GetLogState().committed.sequence;
  auto* end = grant.invalidations.begin();
  for (; end != grant.invalidations.end() && end->sequence <= applied_sequence; ++end) {
    grant.gate.Revalidate(end->bucket);
  }
  grant.invalidations.erase(grant.invalidations.begin(), end);
  grant.gate.SetAppliedSequence(replica.slot, applied_sequence);
}

void GrantHolder::ReleaseGrant(Replica& replica) {
  const std::unique_ptr<Grant> grant = replica.ExchangeGrant(nullptr);
  if (grant == nullptr) return;
  if (grant->is_active) grant->gate.EndGrant(replica.slot);
  for (const Grant::Invalidation& invalidation : grant->invalidations) {
    grant->gate.Revalidate(invalidation.bucket);
  }
  SendMessage(*grant->lease.peer, ReadLeaseMessage{MakeHeader(MessageType::kRelease, replica),
                                                   grant->lease.id, grant->id});
}

void GrantHolder::PollHeldLeases(Instant now) {
  if (now < poll_time_) return core_.poll_timer.RequestPoll(poll_time_);
  poll_time_ = Instant::max();
  size_t release_count = 0;
  for (auto& [endpoint, lease] : held_leases_) {
    if (lease.phase == Phase::kActive) {
      const Instant next_time = PollActiveLease(lease, now);
      poll_time_ = std::min(poll_time_, next_time);
    }
    if (lease.phase != Phase::kEnding) continue;
    for (; !lease.slots.IsEmpty() && release_count < kMaxReleasesPerPoll; ++release_count) {
      Replica* const replica = core_.replicas.FindReplica(lease.slots.Pop());
      if (replica != nullptr && replica->HasGrant() && &GetGrant(*replica).lease == &lease) {
        ReleaseGrant(*replica);
      }
    }
    if (lease.slots.IsEmpty()) {
      lease.phase = Phase::kNone;
    } else {
      poll_time_ = now;
    }
  }
  core_.poll_timer.RequestPoll(poll_time_);
}

void GrantHolder::ScheduleLeasePoll(Instant time) {
  poll_time_ = std::min(poll_time_, time);
  core_.poll_timer.RequestPoll(time);
}

void GrantHolder::SendLeaseRequest(HeldLease& lease, Instant now) const {
  lease.is_awaiting_reply = true;
  lease.request_time = now;
  lease.shared.renewal_time.store(now);
  SendMessage(*lease.peer, ReadLeaseMessage{.header = {MessageType::kLeaseRequest},
                                            .lease_id = lease.id,
                                            .sequence = ++lease.request_count,
                                            .incarnation = core_.cluster.GetSelf().incarnation});
}

void GrantHolder::RenewLeaseForReads(HeldLease& lease) const {
  if (!lease.is_awaiting_reply && lease.shared.renewal_time.load() == Instant::max()) {
    SendLeaseRequest(lease, core_.host.GetTime());
  }
}

void GrantHolder::EndLease(HeldLease& lease, Instant now) {
  SLOTKV_PROBE("replication.read_lease_ended");
  if (lease.shared.expiry.exchange(Instant::min()) == Instant::min()) {
    lease.retry_time = now + kLeaseRetryDelay;
  }
  lease.phase = SLOTKV_PLANTED_BUG("keep_grants_of_ended_lease") ? Phase::kNone : Phase::kEnding;
  ScheduleLeasePoll(now);
}

HeldLease* GrantHolder::GetOrRequestLease(const Replica& replica, Instant now) {
  const protocol::NodeInfo& leader = *core_.cluster.GetMap().FindNode(replica.GetLeader().node);
  HeldLease& lease = held_leases_[{
      replica.GetLeader().node,
      protocol::GetOwnerCore(replica.slot, leader.partition_count, leader.core_count)}];
  if (lease.phase == Phase::kNone && now >= lease.retry_time) {
    lease.phase = Phase::kActive;
    lease.peer = replica.GetLeaderPeer();
    lease.grantor = replica.GetLeader();
    lease.first_slot = replica.slot;
    lease.id = ++last_id_;
    lease.deadline = now + kUsableReadLeaseDuration;
    lease.use_time = now;
    SendLeaseRequest(lease, now);
    ScheduleLeasePoll(now + kReadLeaseRenewalInterval);
  }
  return lease.phase == Phase::kActive && lease.grantor == replica.GetLeader() &&
                 now < lease.deadline
             ? &lease
             : nullptr;
}

Instant GrantHolder::PollActiveLease(HeldLease& lease, Instant now) {
  if (lease.shared.is_used.exchange(false, std::memory_order_relaxed)) lease.use_time = now;
  if (now >= lease.deadline || now >= lease.use_time + kReadLeaseIdleTimeout) {
    EndLease(lease, now);
    return now;
  }
  // With one request at a time, a follower that does not hear its leader loses the lease.
  // Renewing slightly early lets the leases of a core share one wake-up.
  if (!lease.is_awaiting_reply && now >= lease.request_time + kReadLeaseRenewalInterval / 2) {
    SendLeaseRequest(lease, now);
  }
  return std::min(lease.deadline, now + kReadLeaseRenewalInterval);
}

}  // namespace slotkv::replication
