#include "replication/lease/grantee.h"

#include <algorithm>

#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

constexpr size_t kReleasedSlotsPerPoll = 512;
// After a leader has refused a lease or not answered, or the lease has been too costly.
constexpr Duration kLeaseRetryDelay = std::chrono::seconds(1);
// With more invalidated entries, all keys of the slot are invalidated instead.
constexpr Sequence kMaxHashedEntryCount = 32;

// Returns whether the log is the leader's, and nothing is about to replace the contents.
bool CanServeReads(const Replica& replica) {
  return replica.HasLeaderPeer() && !replica.RequestsRemoval() && !replica.NeedsCopy() &&
         !replica.HasIncomingCopy() &&
         replica.commits.GetMatchedSequence() == replica.GetLogState().last.sequence;
}

}  // namespace

void GrantHolder::KeepLeases() {
  // The first map schedules a request for each of its slots.
  if (!demand_.RecordHedgingClient(core_.host.GetTime()) || !core_.cluster.HasMap()) return;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (core_.replicas.FindReplica(slot) != nullptr) request_sweep_.Push(slot);
  }
  request_sweep_.StartEarly();
}

void GrantHolder::SendGrantRequest(SlotId slot) {
  const Replica* const replica = core_.replicas.FindReplica(slot);
  const Instant now = core_.host.GetTime();
  Lease* const lease = replica == nullptr ? nullptr : GetOrRequestLease(*replica, now);
  if (lease == nullptr) return gate_.RecordRefusal(slot, now);
  RenewLeaseForReads(*lease);
  if (has_grant_[slot]) return;
  AppendFixed(lease->requested_slots, slot);
  SendLeaseMessage(*lease, {MessageType::kLeaseRequest});
}

void GrantHolder::ScheduleGrantRequest(SlotId slot) {
  if (demand_.NeedsStandingLeases()) request_sweep_.ScheduleSlot(slot, kRetryTickInterval);
}

void GrantHolder::HandleMessage(const io::PeerSender& sender, const ReadLeaseMessage& message,
                                std::string_view payload) {
  const auto entry = leases_.find({sender.member.node, sender.loop});
  if (entry == leases_.end()) return;
  Lease& lease = entry->second;
  // A link connects the newest processes of two nodes, whose IDs and indexes start again from 1.
  if (lease.phase != Lease::Phase::kActive ||
      (message.lease_id != lease.id && !SLOTKV_PLANTED_BUG("apply_update_of_earlier_lease")) ||
      (sender.member != lease.grantor && !SLOTKV_PLANTED_BUG("renew_read_lease_by_any_process")) ||
      (message.incarnation != core_.cluster.GetSelf().incarnation &&
       !SLOTKV_PLANTED_BUG("answer_for_earlier_process"))) {
    return;
  }
  const bool is_after_gap = message.update_index > lease.update_index + 1 &&
                            !SLOTKV_PLANTED_BUG("ignore_lost_grant_update");
  if ((message.header.flags & kRefusedFlag) != 0 || is_after_gap ||
      payload.size() % sizeof(GrantUpdate) != 0) {
    return EndLease(lease, core_.host.GetTime());
  }
  if (message.update_index <= lease.update_index && !SLOTKV_PLANTED_BUG("repeat_grant_update")) {
    return;
  }
  lease.update_index = std::max(lease.update_index, message.update_index);
  lease.update_count += payload.size() / sizeof(GrantUpdate);
  ApplyUpdates(lease, ByteReader(payload));
  if (message.header.type == MessageType::kInvalidate) {
    SendLeaseMessage(lease, {MessageType::kInvalidateReply});
  }
  if (message.request_index == lease.request_index) ExtendLease(lease, message.reply_time);
}

void GrantHolder::InvalidateOfferedEntries(const Replica& replica, Sequence sequence) {
  offered_positions_[replica.slot] = {replica.GetEpoch(), sequence};
  if (has_grant_[replica.slot] && sequence > gate_.GetInvalidatedSequence(replica.slot)) {
    InvalidateEntries(replica, sequence);
  }
}

void GrantHolder::ReleaseGrant(SlotId slot) {
  Lease* const lease = FindGrantLease(slot);
  if (lease == nullptr) return;
  has_grant_[slot] = false;
  --lease->grant_count;
  gate_.EndGrant(slot);
  ScheduleGrantRequest(slot);
}

void GrantHolder::Poll(Instant now) {
  demand_.EndIfIdle(now);
  if (request_sweep_.IsInProgress() || request_sweep_.IsAboutToStart(now)) {
    RequestMissingGrants(now);
  }
  request_sweep_.RequestPoll();
  if (now >= poll_time_) {
    poll_time_ = Instant::max();
    for (auto& [endpoint, lease] : leases_) {
      if (lease.phase == Lease::Phase::kActive) ScheduleLeasePoll(PollActiveLease(lease, now));
      if (lease.phase == Lease::Phase::kEnding) ScheduleLeasePoll(PollEndingLease(lease, now));
    }
  }
  core_.poll_timer.RequestPoll(poll_time_);
}

GrantHolder::Lease* GrantHolder::FindGrantLease(SlotId slot) const {
  return has_grant_[slot] ? static_cast<Lease*>(&gate_.GetLease(slot)) : nullptr;
}

void GrantHolder::ApplyUpdates(Lease& lease, ByteReader updates) {
  while (!updates.IsAtEnd()) {
    std::array<GrantUpdate, kPrefetchBatchSize> batch;
    std::array<SlotId, kPrefetchBatchSize> slots;
    size_t count = 0;
    while (count < batch.size() && !updates.IsAtEnd()) {
      batch[count] = updates.ReadFixed<GrantUpdate>();
      const SlotId slot = batch[count].slot;
      if (slot >= kSlotCount || core_.replicas.FindReplica(slot) == nullptr) continue;
      gate_.PrefetchSlot(slot);
      slots[count++] = slot;
    }
    PrefetchReplicas(core_.replicas, std::span(slots).first(count), PrefetchScope::kLog);
    for (const GrantUpdate& update : std::span(batch).first(count)) {
      if (update.uncommitted_count == 0) continue;
      core_.replicas.GetPartition(update.slot)
          .Prefetch(update.slot, storage::PrefetchStage::kEntry);
    }
    for (const GrantUpdate& update : std::span(batch).first(count)) {
      if (ApplyUpdate(lease, *core_.replicas.FindReplica(update.slot), update)) continue;
      if (FindGrantLease(update.slot) == &lease) ReleaseGrant(update.slot);
      gate_.RecordRefusal(update.slot, core_.host.GetTime());
    }
  }
  core_.sweeps.StartCommitSweep();
}

bool GrantHolder::ApplyUpdate(Lease& lease, Replica& replica, const GrantUpdate& update) {
  const auto [epoch, limit] = update.limit;
  if (update.IsRefusal() || epoch != replica.GetEpoch() || !replica.IsFollowerOf(lease.grantor) ||
      update.uncommitted_count > limit || !CanServeReads(replica)) {
    return false;
  }
  const Sequence matched_sequence = replica.commits.GetMatchedSequence();
  if (limit > matched_sequence && !SLOTKV_PLANTED_BUG("accept_grant_behind_commit")) return false;
  const bool is_new = FindGrantLease(replica.slot) != &lease;
  if (is_new && FollowerGate::IsGranted(gate_.GetVersion(replica.slot))) return false;

  const Sequence invalidated_sequence =
      std::min(std::max(limit, GetOfferedSequence(replica)), matched_sequence);
  if (is_new || invalidated_sequence != gate_.GetInvalidatedSequence(replica.slot)) {
    InvalidateEntries(replica, invalidated_sequence);
  }
  if (replica.RecordCommit({epoch, limit - update.uncommitted_count})) {
    core_.sweeps.AddToCommitSweep(replica.slot);
  }
  if (is_new) {
    SLOTKV_PROBE("replication.grant_activated");
    has_grant_[replica.slot] = true;
    ++lease.grant_count;
    gate_.BeginGrant(replica.slot, lease);
  }
  return true;
}

Sequence GrantHolder::GetOfferedSequence(const Replica& replica) {
  if (offered_positions_.empty() || SLOTKV_PLANTED_BUG("revalidate_offered_entry")) return 0;
  const auto entry = offered_positions_.find(replica.slot);
  if (entry == offered_positions_.end()) return 0;
  const LogPosition position = entry->second;
  if (position.epoch == replica.GetEpoch() && position > replica.GetLogState().committed) {
    return position.sequence;
  }
  offered_positions_.erase(entry);
  return 0;
}

void GrantHolder::InvalidateEntries(const Replica& replica, Sequence limit) {
  const Sequence applied_sequence = replica.GetLogState().committed.sequence;
  FollowerGate::KeyMask mask =
      limit > applied_sequence + kMaxHashedEntryCount ? FollowerGate::kAllKeys : 0;
  for (Sequence sequence = applied_sequence + 1;
       sequence <= limit && mask != FollowerGate::kAllKeys; ++sequence) {
    ByteReader reader(replica.partition.GetUncommittedEntry(replica.slot, sequence).mutations);
    while (!reader.IsAtEnd()) mask |= FollowerGate::GetKeyMask(protocol::ReadMutation(reader).key);
  }
  gate_.SetInvalidatedEntries(replica.slot, applied_sequence, limit, mask);
}

GrantHolder::Lease* GrantHolder::GetOrRequestLease(const Replica& replica, Instant now) {
  if (!CanServeReads(replica) || !core_.cluster.GetMap().IsCurrent(replica.GetLeader())) {
    return nullptr;
  }
  Lease& lease = leases_[replica.GetLeaderPeer()->endpoint];
  if (lease.phase == Lease::Phase::kNone && now >= lease.retry_time) {
    lease.phase = Lease::Phase::kActive;
    lease.peer = replica.GetLeaderPeer();
    lease.grantor = replica.GetLeader();
    lease.first_slot = replica.slot;
    lease.id = ++last_lease_id_;
    lease.update_index = 0;
    lease.deadline = now + kUsableReadLeaseDuration;
    SendRenewal(lease, now);
    ScheduleLeasePoll(now + kReadLeaseRenewalInterval);
  }
  if (lease.phase != Lease::Phase::kActive || lease.grantor != replica.GetLeader() ||
      now >= lease.deadline) {
    return nullptr;
  }
  lease.use_time = now;
  return &lease;
}

void GrantHolder::RequestMissingGrants(Instant now) {
  ContinueSweep(core_, request_sweep_, now, [&](const Replica& replica) {
    if (!demand_.NeedsStandingLeases() || has_grant_[replica.slot] || replica.IsLeader()) return;
    const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
    if (assignment.pending || !assignment.active.HasVoter(core_.cluster.GetSelf())) return;
    ScheduleGrantRequest(replica.slot);
    // It has the grant of a leaderless session.
    if (FollowerGate::IsGranted(gate_.GetVersion(replica.slot))) return;
    if (Lease* const lease = GetOrRequestLease(replica, now)) {
      AppendFixed(lease->requested_slots, replica.slot);
    }
  });
  for (auto& [endpoint, lease] : leases_) {
    if (!lease.requested_slots.empty()) SendLeaseMessage(lease, {MessageType::kLeaseRequest});
  }
}

void GrantHolder::SendLeaseMessage(Lease& lease, MessageHeader header,
                                   uint64_t request_index) const {
  const ReadLeaseMessage message{.header = header,
                                 .incarnation = core_.cluster.GetSelf().incarnation,
                                 .lease_id = lease.id,
                                 .update_index = lease.update_index,
                                 .request_index = request_index};
  SendMessage(*lease.peer, message, lease.requested_slots);
  lease.requested_slots.clear();
}

void GrantHolder::SendRenewal(Lease& lease, Instant now) const {
  lease.is_awaiting_reply = true;
  lease.request_time = now;
  lease.renewal_time.store(now);
  SendLeaseMessage(lease, {MessageType::kLeaseRequest}, ++lease.request_index);
}

void GrantHolder::RenewLeaseForReads(Lease& lease) const {
  if (!lease.is_awaiting_reply && lease.renewal_time.load() == Instant::max()) {
    SendRenewal(lease, core_.host.GetTime());
  }
}

void GrantHolder::ExtendLease(Lease& lease, Instant reply_time) {
  lease.is_awaiting_reply = false;
  lease.deadline = lease.request_time + kUsableReadLeaseDuration;
  core_.peer_clocks.RecordSample(lease.grantor,
                                 {lease.request_time, reply_time, core_.host.GetTime()});
  lease.expiry.store(lease.deadline);
  gate_.GetSignal().NotifyChange(lease.first_slot);
  RenewLeaseForReads(lease);
}

void GrantHolder::EndLease(Lease& lease, Instant now) {
  SLOTKV_PROBE("replication.read_lease_ended");
  if (lease.expiry.exchange(Instant::min()) == Instant::min() || demand_.IsSuspended()) {
    lease.retry_time = now + kLeaseRetryDelay;
  }
  lease.phase = SLOTKV_PLANTED_BUG("keep_grants_of_ended_lease") ? Lease::Phase::kNone
                                                                 : Lease::Phase::kEnding;
  lease.next_released_slot = 0;
  // The store of `expiry` has ended all reads under the lease.
  if (SLOTKV_PLANTED_BUG("read_under_released_lease")) lease.expiry.store(lease.deadline);
  SendLeaseMessage(lease, {MessageType::kInvalidateReply, kRefusedFlag});
  ScheduleLeasePoll(now);
}

void GrantHolder::ScheduleLeasePoll(Instant time) {
  poll_time_ = std::min(poll_time_, time);
  core_.poll_timer.RequestPoll(time);
}

Instant GrantHolder::PollActiveLease(Lease& lease, Instant now) {
  const size_t read_count = lease.read_count.exchange(0, std::memory_order_relaxed);
  if (read_count > 0) lease.use_time = now;
  const bool is_needed = now < lease.use_time + kReadLeaseIdleTimeout ||
                         (demand_.NeedsStandingLeases() && lease.grant_count > 0);
  if (now >= lease.deadline || !is_needed ||
      demand_.SuspendIfCostly(std::exchange(lease.update_count, 0), read_count, now)) {
    EndLease(lease, now);
    return now;
  }
  // With one request at a time, a follower that does not hear its leader loses the lease.
  // Renewing slightly early lets the leases of a core share one wake-up.
  if (!lease.is_awaiting_reply && now >= lease.request_time + kReadLeaseRenewalInterval / 2) {
    SendRenewal(lease, now);
  }
  return std::min(lease.deadline, now + kReadLeaseRenewalInterval);
}

Instant GrantHolder::PollEndingLease(Lease& lease, Instant now) {
  for (size_t count = 0; count < kReleasedSlotsPerPoll && lease.grant_count > 0; ++count) {
    const SlotId slot = lease.next_released_slot++;
    if (FindGrantLease(slot) == &lease) ReleaseGrant(slot);
  }
  if (lease.grant_count > 0) return now;
  lease.phase = Lease::Phase::kNone;
  return Instant::max();
}

}  // namespace slotkv::replication
