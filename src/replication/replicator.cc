#include "replication/replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

// A core with outstanding writes polls at every tick, unless its process is paused.
constexpr Duration kPauseThreshold = 5 * kRetryTickInterval;
// After a pause, appended writes outlast their deadlines by this long to learn their outcomes.
constexpr Duration kOutcomeTimeout = std::chrono::seconds(2);

}  // namespace

Replicator::Replicator(ReplicatorOptions options, ReplicatorHost& host, LeaseTable& leases,
                       ReadGate& read_gate)
    : options_(std::move(options)), host_(host), leases_(leases), read_gate_(read_gate) {}

void Replicator::AddRecoveredSlots(const storage::RecoveryReport& report) {
  const uint64_t time_ms = host_.GetUnixTimeMs();
  if (report.forgotten_timestamp_ms != 0) {
    forgotten_retry_expiry_ =
        std::max(forgotten_retry_expiry_, GetRetryExpiry(host_, report.forgotten_timestamp_ms));
  }
  origins_.RecordRecovery(report);
  // The replicas of a partition that was set aside are unknown, so they count as one.
  if (!report.damage.ok()) damaged_replica_count_.Add();
  for (const SlotId slot : report.slots) {
    replicas_.GetOrCreateReplica(slot).RestoreRequests(
        request_table_.CreateHistory(RepairTimestamp(report.forgotten_timestamp_ms, time_ms)));
    if (replicas_.FindReplica(slot)->partition.IsDamaged(slot)) OnDamage(slot);
  }
  clock_updater_.RestoreClocks(report.clocks);
  for (const auto& [slot, type, request] : report.recent_requests) {
    if (Replica* const replica = replicas_.FindReplica(slot)) {
      replica->RecordRequest(request_table_,
                             {request.nonce, RepairTimestamp(request.timestamp_ms, time_ms)}, type);
    }
  }
}

void Replicator::PreviewMessages(std::span<const std::string_view> messages) const {
  std::array<SlotId, kPrefetchBatchSize> slots;
  size_t count = 0;
  for (const std::string_view message : messages) {
    if (message.size() < sizeof(MessageHeader)) continue;
    const auto header = LoadFixed<MessageHeader>(message.data());
    if (header.epoch != 0) slots[count++] = header.slot % kSlotCount;
  }
  PrefetchReplicas(replicas_, std::span(slots).first(count), PrefetchScope::kCommit);
}

bool Replicator::HandleMessage(const io::PeerSender& sender, std::string_view message) {
  if (message.size() < sizeof(MessageHeader)) return true;
  const auto header = LoadFixed<MessageHeader>(message.data());
  leaderless_sessions_.RecordMessage(sender.member);
  if (header.type >= MessageType::kStreamBlock && header.type <= MessageType::kStampEcho) {
    return HandleStreamMessage(sender, header.type, message);
  }
  if (header.type >= MessageType::kLeaseRequest && header.type <= MessageType::kRelease) {
    if (message.size() >= sizeof(ReadLeaseMessage)) {
      dispatcher_.DispatchReadLeaseMessage(sender, LoadFixed<ReadLeaseMessage>(message.data()));
    }
    return true;
  }
  if (header.type >= MessageType::kLeaderProbe && header.type <= MessageType::kForwardedEntry) {
    leaderless_sessions_.HandleMessage(sender, header, message);
    return true;
  }
  if (header.type == MessageType::kRepairRequest || header.type == MessageType::kRepairReply) {
    record_repairer_.HandleMessage(sender.member, header, message);
    return true;
  }
  if (header.type == MessageType::kDeliveryQuery || header.type == MessageType::kDeliveryReport) {
    HandleDeliveryMessage(message);
    return true;
  }
  if (header.type == MessageType::kDigestRequest || header.type == MessageType::kDigestReply) {
    content_verifier_.HandleMessage(sender, message);
    return true;
  }
  if (header.type == MessageType::kCacheStateRequest) {
    SendCacheState(options_, host_.GetTime() >= forgotten_retry_expiry_,
                   peers_.GetPeer({sender.member.node, sender.loop}));
    return true;
  }
  if (header.type == MessageType::kCacheStateReply) {
    peers_.GetPeer({sender.member.node, sender.loop})
        .cache_state.RecordReply(CacheState{header.flags}, host_.GetTime());
    return true;
  }
  if (header.type != MessageType::kPressure) {
    return dispatcher_.DispatchSlotMessage(sender.member, header, message);
  }
  pressure_exchange_.HandleAnnouncement(sender, header);
  return true;
}

bool Replicator::HandleStreamMessage(const io::PeerSender& sender, MessageType type,
                                     std::string_view message) {
  Peer& peer = peers_.GetPeer({sender.member.node, sender.loop});
  if (type == MessageType::kStreamBlock) {
    return stream_receiver_.HandleBlock(peer, sender.member, message);
  }
  if (type == MessageType::kStampEcho) {
    stream_sender_.HandleStampEcho(sender.member, ByteReader(message).ReadFixed<StampEcho>());
    return true;
  }
  if (message.size() < sizeof(StreamRange)) return true;
  const auto range = LoadFixed<StreamRange>(message.data());
  if (type == MessageType::kDurableRange) {
    stream_sender_.HandleDurableRange(peer, sender.member, range);
  } else {
    stream_receiver_.HandleCommittedRange(peer, range);
  }
  return true;
}

void Replicator::Poll() {
  poll_timer_.BeginPoll();
  const Instant now = host_.GetTime();
  if (now - std::exchange(last_poll_time_, now) > kPauseThreshold) resume_time_ = now;
  poll_timer_.ResumeInputIfRequested();

  ContinueSweep(
      core_, sweeps_.commit_sweep_, now, [this](Replica& replica) { AdvanceLog(replica); },
      PrefetchScope::kCommit);
  grantor_.Poll(now, [this](Replica& replica) { dispatcher_.ResumeAfterGrantees(replica); });
  grant_holder_.PollHeldLeases(now);
  leaderless_sessions_.Poll(now);
  expiry_sweeper_.RetryRefusedDeletes();
  slot_tasks_.Poll(now);
  write_admission_.Poll(now);
  committer_.SendDueCommitNotices(now);
  reconfigurator_.Poll(now);
  if (sweeps_.retry_sweep_.IsAboutToStart(now)) {
    stream_sender_.Tick();
    stream_receiver_.Tick();
  }
  ContinueSweep(core_, sweeps_.retry_sweep_, now,
                [this, now](Replica& replica) { Tick(replica, now); });
  stream_receiver_.Poll();
  stream_sender_.Poll(now);
  transfers_.Poll(now);
  expiry_sweeper_.Poll(now);
  clock_updater_.Poll(now);
  if (cluster_.HasMap()) pressure_exchange_.Update();
  origins_.Poll(now);
  reports_.SubmitIfDue(now);

  poll_timer_.RequestPoll(pressure_exchange_.GetDueTime());
}

void Replicator::RequestGrant(SlotId slot) {
  leaderless_sessions_.SendClaimedRequests();
  if (!leaderless_sessions_.HasGrant(slot)) grant_holder_.SendGrantRequest(slot);
}

void Replicator::PreviewWrites(std::span<const SlotId> slots) {
  for (const SlotId slot : slots) append_times_.PrefetchSlot(slot);
  PrefetchReplicas(replicas_, slots, PrefetchScope::kLog);
}

void Replicator::SubmitWrite(WriteOperation& operation, Instant now) {
  write_admission_.AdmitWrite(operation, now);
}

void Replicator::FlushWrites(Instant now) {
  // Otherwise the poll that appends them flushes.
  if (!write_admission_.HasDeferredPuts()) stream_sender_.FlushIfDue(now);
}

void Replicator::OnDurable(std::span<const SlotId> slots) {
  if (!cluster_.HasMap()) return;
  sweeps_.OnDurable(slots);
  stream_receiver_.OnDurable();
}

void Replicator::AdvanceLog(Replica& replica) {
  if (replica.IsInstalling()) return;
  if (replica.IsLeader()) {
    committer_.AdvanceCommit(replica);
  } else if (replica.HasLeaderPeer() && !replica.NeedsCopy()) {
    follower_.AcknowledgeDurableEntries(replica);
  }
  if (replica.IsServing()) return;
  local_log_.ApplyCommittedEntries(replica);
  if (replica.IsLeader()) handover_.ReadUnderReceivedLease(replica);
}

void Replicator::OnWritable() {
  host_.ResumePeerInput();
  write_admission_.OnWritable();
}

void Replicator::OnDamage(SlotId slot) {
  Replica* const replica = replicas_.FindReplica(slot);
  if (replica == nullptr) return;
  if (!replica->IsDamaged()) {
    replica->MarkDamaged();
    damaged_replica_count_.Add();
    record_repairer_.BeginRepair(*replica);
    spdlog::error(
        "slot {} has a corrupt record on this node's disk; it will be repaired from a peer", slot);
  }
  GrantHolder::ReleaseGrant(*replica);
  sweeps_.ScheduleRetry(*replica);
}

void Replicator::OnFailure(const absl::Status& status) { host_.OnStorageFailure(status); }

void Replicator::Tick(Replica& replica, Instant now) {
  if (!replica.IsVerified()) content_verifier_.RequestDigests(replica);
  voter_health_.RecordSlotProgress(replica, now);
  if (now >= resume_time_ + kOutcomeTimeout) WriteOutcomes::ExpireAppendedWrites(replica, now);
  WriteAdmission::ExpireHeldWrites(replica, now);
  outcomes_.RequestTakeoverNotice(replica);
  bool needs_tick = !replica.held_writes->IsEmpty() || !replica.appended_writes->IsEmpty();
  needs_tick |= CopyReceiver::TickIncomingCopy(replica);
  bool has_new_route = false;
  if (replica.IsLeader()) {
    if (!replica.IsServing() || replica.IsServingProvisionally()) {
      has_new_route = reconfigurator_.TickReconfiguration(replica);
      needs_tick = true;
    }
    if (replica.GetLeadership()->IsReplicating()) needs_tick |= log_sender_.TickFollowers(replica);
    if (replica.GetLeadership()->succession->successor != Member{}) {
      needs_tick = true;
      if (const Progress* const successor = successor_warmer_.TickSuccession(replica)) {
        transfers_.QueueWarmUp(replica, *successor);
      }
    }
    replica.GetLeadership()->uncommitted_keys.FreeIndex();
  } else if (replica.HasLeaderPeer()) {
    needs_tick |= Follower::TickFollower(replica, now);
  }
  const bool is_repairing = replica.IsDamaged() && record_repairer_.Tick(replica);
  if (replica.IsEvicted()) disposal_.TickEviction(replica);
  if (replica.RequestsRemoval()) {
    if (replica.IsInConfiguration() && !is_repairing) {
      reports_.AddReport(protocol::SlotReport::Type::kDamaged, replica, cluster_.GetSelf());
    }
    needs_tick = true;
  }
  if (needs_tick) sweeps_.ScheduleRetry(replica);
  if (has_new_route || (!replica.IsNamed() && cluster_.HasMap()))
    map_applier_.ApplyMapToSlot(replica.slot);
}

}  // namespace slotkv::replication
