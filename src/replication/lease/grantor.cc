#include "replication/lease/grantor.h"

#include <algorithm>
#include <tuple>

#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

// On a core that batches nothing, a grantee is late once it has delayed a commit for this long.
constexpr Duration kMinCommitTimeout = std::chrono::milliseconds(2);
// The holder sends the second renewal only if the reply to the first came before its lease ended.
constexpr uint64_t kProbationRenewalCount = 2;
// A lease that is requested this soon after another has ended probably replaces one that failed.
constexpr Duration kProbationPeriod = std::chrono::seconds(5);
// Bounds how long the first key of a long commit sweep stays invalidated.
constexpr size_t kMaxQueuedBytes = 64 * sizeof(GrantUpdate);
constexpr size_t kPrefetchDistance = 8;  // In updates.

Sequence ExpandSequence(const Replica& replica, uint32_t low_bits) {
  const Sequence commit_sequence = replica.commits.GetCommitSequence();
  return commit_sequence + static_cast<int32_t>(low_bits - commit_sequence);
}

Sequence GetConfirmedLimit(const Replica& replica, const Grantee& grantee) {
  return ExpandSequence(replica, grantee.confirmed_limit_bits);
}

Sequence GetSentLimit(const Replica& replica, const Grantee& grantee) {
  return ExpandSequence(replica, grantee.sent_limit_bits);
}

GrantUpdate MakeUpdate(const Replica& replica, const Grantee& grantee) {
  const Sequence limit = GetSentLimit(replica, grantee);
  return {.slot = replica.slot,
          .uncommitted_count = static_cast<uint32_t>(limit - replica.commits.GetCommitSequence()),
          .limit = {replica.GetEpoch(), limit}};
}

}  // namespace

void Grantor::HandleMessage(const io::PeerSender& sender, const ReadLeaseMessage& message,
                            std::string_view payload) {
  Lease& lease = GetOrCreateLease({sender.member.node, sender.loop});
  if (message.request_index != 0 &&
      !(gate_.IsEnabled() && RenewLease(lease, sender.member, message.lease_id))) {
    SendMessage(*lease.peer, ReadLeaseMessage{.header = {MessageType::kLeaseReply, kRefusedFlag},
                                              .incarnation = sender.member.incarnation,
                                              .lease_id = message.lease_id});
    return;
  }
  if (lease.serial == 0 || lease.holder != sender.member ||
      (lease.id != message.lease_id && !SLOTKV_PLANTED_BUG("confirm_under_earlier_lease"))) {
    return;
  }
  if ((message.header.flags & kRefusedFlag) != 0) {
    SLOTKV_PROBE("replication.read_lease_released");
    lease.expiry = std::min(lease.expiry, core_.host.GetTime());
    return EndLease(lease);
  }
  ConfirmUpdates(lease, message.update_index);
  if (message.header.type != MessageType::kLeaseRequest) return;
  GrantSlots(lease, ByteReader(payload));
  SendUpdates(lease, MessageType::kLeaseReply, message.request_index);
}

void Grantor::AnnounceCommit(Replica& replica) {
  if (!HasLeases()) return;
  for (Grantee& grantee : replica.grantees.GetMutable()) {
    Lease* const lease = FindLease(grantee);
    if (lease == nullptr || grantee.is_revoked) continue;
    grantee.is_late = 0;
    QueueUpdate(*lease, MakeUpdate(replica, grantee));
  }
  // The grantees that were late need a timeout again.
  if (is_blocked_[replica.slot]) StartCommitTimeout(replica, replica.GetQuorumSequence());
}

void Grantor::RevokeGrants(Replica& replica) {
  for (Grantee& grantee : replica.grantees.GetMutable()) {
    Lease* const lease = FindLease(grantee);
    if (lease == nullptr || grantee.is_revoked) continue;
    SLOTKV_PROBE("replication.grant_revoked");
    grantee.is_revoked = 1;
    is_blocked_[replica.slot] = true;
    QueueUpdate(*lease, {.slot = replica.slot}, /*needs_reply=*/true);
  }
}

bool Grantor::AwaitsGrantees(const Replica& replica) const {
  const auto has_lease = [this](const Grantee& grantee) { return FindLease(grantee) != nullptr; };
  return std::ranges::any_of(*replica.grantees, has_lease) &&
         !SLOTKV_PLANTED_BUG("answer_seal_before_release");
}

void Grantor::Poll(Instant now, absl::FunctionRef<void(Replica&)> on_release) {
  if (leases_.empty()) return;
  if (now >= min_expiry_) EndExpiredLeases(now);
  core_.poll_timer.RequestPoll(min_expiry_);
  ContinueSweep(core_, release_sweep_, now, on_release);
  HandleCommitTimeouts(now);
  // The updates of one commit sweep share a message. The rest of that sweep requests a poll.
  if (core_.sweeps.IsCommitSweepInProgress()) return;
  for (Lease* const lease : queued_leases_) {
    if (!lease->queued_updates.empty()) SendUpdates(*lease, MessageType::kRevalidate);
  }
  queued_leases_.clear();
}

Grantor::Lease* Grantor::FindLease(const Grantee& grantee) const {
  if (grantee.lease_serial == 0) return nullptr;
  Lease* const lease = leases_[grantee.lease_index];
  return lease->serial == grantee.lease_serial ? lease : nullptr;
}

Grantor::Lease& Grantor::GetOrCreateLease(io::PeerEndpoint endpoint) {
  Lease& lease = leases_by_endpoint_[endpoint];
  if (lease.peer == nullptr) {
    lease.peer = &core_.peers.GetPeer(endpoint);
    lease.index = leases_.size();
    leases_.push_back(&lease);
  }
  return lease;
}

bool Grantor::RenewLease(Lease& lease, Member sender, uint64_t lease_id) {
  const Instant now = core_.host.GetTime();
  const bool is_valid = now < lease.expiry;
  if (sender == lease.holder && lease_id == lease.id) {
    if (!is_valid && !SLOTKV_PLANTED_BUG("renew_expired_read_lease")) return false;
    lease.is_on_probation &= ++lease.renewal_count < kProbationRenewalCount;
  } else if (std::tie(sender.incarnation, lease_id) <
                 std::tie(lease.holder.incarnation, lease.id) ||
             (sender != lease.holder && is_valid)) {
    return false;
  } else {
    // A holder requests a lease only after it has ended the grants of the previous one.
    EndLease(lease);
    lease.is_on_probation =
        sender == lease.holder &&
        (lease.renewal_count < kProbationRenewalCount || now < lease.expiry + kProbationPeriod);
    lease.holder = sender;
    lease.id = lease_id;
    lease.renewal_count = 0;
    lease.update_index = 0;
  }
  if (lease.serial == 0) {
    lease.serial = last_serial_ = std::max(last_serial_ + 1, 1U);
    ++active_lease_count_;
  }
  lease.expiry = now + kReadLeaseDuration;
  min_expiry_ = std::min(min_expiry_, lease.expiry);
  core_.poll_timer.RequestPoll(min_expiry_);
  return true;
}

void Grantor::EndLease(Lease& lease) {
  if (std::exchange(lease.serial, 0) == 0) return;
  --active_lease_count_;
  lease.queued_updates.clear();
  lease.needs_reply = false;
  lease.unconfirmed_updates = {};
  if (is_blocked_.none()) return;
  SLOTKV_PROBE("replication.grantee_expired");
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (is_blocked_[slot]) release_sweep_.Push(slot);
  }
  if (!HasLeases()) is_blocked_.reset();
  release_sweep_.StartEarly();
}

void Grantor::EndExpiredLeases(Instant now) {
  min_expiry_ = Instant::max();
  for (Lease* const lease : leases_) {
    if (now >= lease->expiry) {
      EndLease(*lease);
    } else {
      min_expiry_ = std::min(min_expiry_, lease->expiry);
    }
  }
}

Grantee* Grantor::AddGrantee(Replica& replica, const Lease& lease) {
  if (!replica.IsServing() || replica.IsServingProvisionally()) return nullptr;
  Grantees& grantees = replica.grantees.GetMutable();
  for (Grantee& grantee : grantees) {
    if (FindLease(grantee) != &lease) continue;
    if (!SLOTKV_PLANTED_BUG("forget_invalidations_of_earlier_grant")) return &grantee;
    grantee = {};
  }
  // A seal need not include a learner, which could therefore read on.
  Leadership& leadership = *replica.GetLeadership();
  Progress* const progress = leadership.FindProgress(lease.holder);
  if (progress == nullptr || (!progress->IsVoter() && !SLOTKV_PLANTED_BUG("grant_to_learner")) ||
      progress->GetMode() != Progress::Mode::kStreaming) {
    return nullptr;
  }
  const size_t voter_index =
      std::ranges::count_if(leadership.GetFollowers().data(), progress, &Progress::IsVoter);
  Grantee& grantee = grantees[std::min(voter_index, grantees.size() - 1)];
  // It belongs to a voter whose process the map has replaced.
  if (FindLease(grantee) != nullptr) return nullptr;
  const auto limit_bits = static_cast<uint32_t>(replica.commits.GetCommitSequence());
  grantee = {.lease_serial = lease.serial,
             .lease_index = lease.index,
             .confirmed_limit_bits = limit_bits,
             .sent_limit_bits = limit_bits};
  return &grantee;
}

void Grantor::GrantSlots(Lease& lease, ByteReader slots) {
  while (!slots.IsAtEnd()) {
    const auto slot = slots.ReadFixed<SlotId>();
    if (!slots.IsValid() || slot >= kSlotCount) return;
    Replica* const replica = lease.is_on_probation ? nullptr : core_.replicas.FindReplica(slot);
    const Grantee* const grantee = replica == nullptr ? nullptr : AddGrantee(*replica, lease);
    QueueUpdate(lease, grantee == nullptr ? GrantUpdate{slot} : MakeUpdate(*replica, *grantee));
  }
}

Sequence Grantor::RaiseLimits(Replica& replica, Sequence quorum_sequence) {
  if (quorum_sequence <= replica.commits.GetCommitSequence()) return quorum_sequence;
  Grantees& grantees = replica.grantees.GetMutable();
  const auto durable_sequences = replica.GetVoterSequences();
  std::array<Lease*, std::tuple_size_v<Grantees>> leases{};
  Sequence confirmed_sequence = quorum_sequence;
  Sequence ready_sequence = quorum_sequence;  // Each grantee can confirm it in one round trip.
  for (size_t index = 0; index < grantees.size(); ++index) {
    const Grantee& grantee = grantees[index];
    leases[index] = grantee.is_revoked ? nullptr : FindLease(grantee);
    if (leases[index] == nullptr ||
        (grantee.is_late && SLOTKV_PLANTED_BUG("skip_read_lease_wait"))) {
      continue;
    }
    confirmed_sequence = std::min(confirmed_sequence, GetConfirmedLimit(replica, grantee));
    ready_sequence = std::min(
        ready_sequence, grantee.is_late
                            ? GetConfirmedLimit(replica, grantee)
                            : std::max(durable_sequences[index], GetSentLimit(replica, grantee)));
  }
  for (size_t index = 0; index < grantees.size(); ++index) {
    Grantee& grantee = grantees[index];
    if (leases[index] == nullptr) continue;
    const Sequence limit = grantee.is_late ? quorum_sequence : ready_sequence;
    if (limit > GetSentLimit(replica, grantee)) {
      SLOTKV_PROBE("replication.invalidation_requested");
      grantee.sent_limit_bits = static_cast<uint32_t>(limit);
      QueueUpdate(*leases[index], MakeUpdate(replica, grantee), /*needs_reply=*/true);
    }
    const bool is_awaited =
        grantee.confirmed_limit_bits != grantee.sent_limit_bits ||
        std::max(durable_sequences[index], GetSentLimit(replica, grantee)) < quorum_sequence;
    if (is_awaited && !grantee.is_late) StartCommitTimeout(replica, quorum_sequence);
  }
  is_blocked_[replica.slot] = confirmed_sequence < quorum_sequence;
  return SLOTKV_PLANTED_BUG("commit_before_invalidation") ? quorum_sequence : confirmed_sequence;
}

void Grantor::ConfirmUpdates(Lease& lease, uint64_t update_index) {
  FifoQueue<UnconfirmedUpdate>& updates = lease.unconfirmed_updates;
  while (!updates.IsEmpty() && updates.GetFirst().update_index <= update_index) {
    if (updates.GetSize() > kPrefetchDistance) {
      if (const Replica* const later =
              core_.replicas.FindReplica(updates[kPrefetchDistance].slot)) {
        PrefetchObject<Access::kWrite>(&*later->grantees);
      }
    }
    const UnconfirmedUpdate update = updates.Pop();
    Replica* const replica = core_.replicas.FindReplica(update.slot);
    if (replica == nullptr) continue;
    for (Grantee& grantee : replica->grantees.GetMutable()) {
      if (grantee.lease_serial != lease.serial) continue;
      // The revocation is the last update of a grant, and the slot has no later grant before it.
      if (update.limit == LogPosition{}) {
        grantee = {};
        release_sweep_.Push(update.slot);
      } else {
        grantee.confirmed_limit_bits = static_cast<uint32_t>(update.limit.sequence);
        core_.sweeps.AddToCommitSweep(update.slot);
      }
    }
  }
  core_.sweeps.StartCommitSweep();
  release_sweep_.StartEarly();
}

void Grantor::StartCommitTimeout(const Replica& replica, Sequence sequence) {
  if (has_timeout_[replica.slot]) return;
  has_timeout_[replica.slot] = true;
  // A follower with the same load delays both its sync and its acknowledgement.
  const Instant now = core_.host.GetTime();
  const Instant time =
      now + kMinCommitTimeout + core_.window.GetMaxDelay(now) + 2 * core_.host.GetBatchInterval();
  timeouts_.Push({time, replica.slot, {replica.GetEpoch(), sequence}});
  core_.poll_timer.RequestPoll(time);
}

void Grantor::HandleCommitTimeouts(Instant now) {
  for (size_t count = 1; !timeouts_.IsEmpty(); ++count) {
    const CommitTimeout timeout = timeouts_.GetFirst();
    const bool is_blocked = is_blocked_[timeout.slot];
    if (is_blocked &&
        (now < timeout.time || (count % kYieldStepSize == 0 && core_.host.ShouldYield()))) {
      return core_.poll_timer.RequestPoll(timeout.time);
    }
    timeouts_.Pop();
    has_timeout_[timeout.slot] = false;
    Replica* const replica = is_blocked ? core_.replicas.FindReplica(timeout.slot) : nullptr;
    if (replica == nullptr || !replica->IsServing()) continue;
    if (replica->GetEpoch() == timeout.position.epoch) {
      MarkLateGrantees(*replica, timeout.position.sequence);
    }
    if (RaiseLimits(*replica, replica->GetQuorumSequence()) >
        replica->commits.GetCommitSequence()) {
      core_.sweeps.AddToCommitSweep(timeout.slot);
      core_.sweeps.StartCommitSweep();
    }
  }
}

// A grantee stays late until the next commit, and the limit of a late one is never lowered. So two
// slow grantees cannot withdraw each other's confirmations for ever.
void Grantor::MarkLateGrantees(Replica& replica, Sequence sequence) {
  Grantees& grantees = replica.grantees.GetMutable();
  const auto durable_sequences = replica.GetVoterSequences();
  Sequence late_limit = UINT64_MAX;
  for (size_t index = 0; index < grantees.size(); ++index) {
    Grantee& grantee = grantees[index];
    const Sequence limit = GetConfirmedLimit(replica, grantee);
    if (FindLease(grantee) != nullptr && limit < sequence &&
        (limit < GetSentLimit(replica, grantee) || durable_sequences[index] < sequence)) {
      SLOTKV_PROBE("replication.grantee_late");
      grantee.is_late = 1;
      late_limit = std::min(late_limit, limit);
    }
  }
  for (Grantee& grantee : grantees) {
    Lease* const lease = FindLease(grantee);
    // The reply to an unconfirmed update would raise the confirmed limit again.
    if (lease == nullptr || grantee.is_late || GetSentLimit(replica, grantee) <= late_limit ||
        grantee.confirmed_limit_bits != grantee.sent_limit_bits) {
      continue;
    }
    SLOTKV_PROBE("replication.invalidation_withdrawn");
    Grantee lowered = grantee;
    lowered.confirmed_limit_bits = lowered.sent_limit_bits = static_cast<uint32_t>(late_limit);
    QueueUpdate(*lease, MakeUpdate(replica, lowered));
    if (!SLOTKV_PLANTED_BUG("commit_withdrawn_invalidation")) grantee = lowered;
  }
}

void Grantor::QueueUpdate(Lease& lease, const GrantUpdate& update, bool needs_reply) {
  if (lease.queued_updates.empty()) {
    queued_leases_.push_back(&lease);
    core_.poll_timer.RequestPoll(Instant::min());
  } else if (lease.queued_updates.size() >= kMaxQueuedBytes) {
    SendUpdates(lease, MessageType::kRevalidate);
  }
  AppendFixed(lease.queued_updates, update);
  if (!needs_reply) return;
  lease.needs_reply = true;
  lease.unconfirmed_updates.Push({lease.update_index + 1, update.slot, update.limit});
}

void Grantor::SendUpdates(Lease& lease, MessageType type, uint64_t request_index) const {
  const ReadLeaseMessage message{
      .header = {std::exchange(lease.needs_reply, false) ? MessageType::kInvalidate : type},
      .incarnation = lease.holder.incarnation,
      .lease_id = lease.id,
      .update_index = ++lease.update_index,
      .request_index = request_index,
      .reply_time = request_index == 0 ? Instant() : core_.host.GetTime()};
  SendMessage(*lease.peer, message, lease.queued_updates);
  lease.queued_updates.clear();
}

}  // namespace slotkv::replication
