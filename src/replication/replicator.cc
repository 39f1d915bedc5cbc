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

Replicator::Replicator(ReplicatorOptions options, ReplicatorHost& host, LeaseTable& lease_table,
                       ReadGate& read_gate)
    : options_(std::move(options)), host_(host), lease_table_(lease_table), read_gate_(read_gate) {}

void Replicator::AddRecoveredSlots(const storage::RecoveryReport& report) {
  const uint64_t time_ms = host_.GetUnixTimeMs();
  if (report.forgotten_timestamp_ms != 0) {
    dispatcher_.forgotten_retry_expiry = std::max(
        dispatcher_.forgotten_retry_expiry, GetRetryExpiry(host_, report.forgotten_timestamp_ms));
  }
  origins_.RecordRecovery(report);
  // The replicas of a partition that was set aside are unknown, so they count as one.
  if (!report.damage.ok()) damaged_replica_count_.Add();
  for (const SlotId slot : report.slots) {
    replicas_.GetOrCreateReplica(slot).RestoreRequests(
        log_.request_table.CreateHistory(RepairTimestamp(report.forgotten_timestamp_ms, time_ms)));
    if (replicas_.FindReplica(slot)->partition.IsDamaged(slot)) OnDamage(slot);
  }
  log_.clock_updater.RestoreClocks(report.clocks);
  for (const auto& [slot, type, request] : report.recent_requests) {
    if (Replica* const replica = replicas_.FindReplica(slot)) {
      replica->RecordRequest(log_.request_table,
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

void Replicator::Poll() {
  poll_timer_.BeginPoll();
  const Instant now = host_.GetTime();
  if (now - std::exchange(last_poll_time_, now) > kPauseThreshold) resume_time_ = now;
  poll_timer_.ResumeInputIfRequested();

  // A commit takes nine dependent cache misses, which a step waits for only once.
  ContinueSweepInSteps(core_, sweeps_.commit_sweep_, now, kPrefetchBatchSize, PrefetchScope::kLog,
                       [this](std::span<const SlotId> slots) { AdvanceLogs(slots); });
  leases_.grantor.Poll(now, [this](Replica& replica) { dispatcher_.ResumeAfterGrantees(replica); });
  grants_.Poll(now);
  leases_.leaderless_sessions.Poll(now);
  roles_.expiry_sweeper.RetryRefusedDeletes();
  roles_.slot_tasks.Poll(now);
  if (window_.BeginFlushIfDue(now)) roles_.write_admission.AdmitBlock(now);
  roles_.write_admission.Poll(now);
  if (!roles_.write_admission.HasDeferredPuts()) EndWindowFlush(now);
  roles_.committer.SendDueCommitNotices(now);
  roles_.reconfigurator.Poll(now);
  if (sweeps_.retry_sweep_.IsAboutToStart(now)) {
    roles_.stream_sender.Tick();
    stream_receiver_.Tick();
    peers_.VisitPeers([this](const Peer& peer) {
      if (peer.incoming->is_active)
        leases_.leaderless_sessions.SuspectNodeIfSilent(peer.endpoint.node);
    });
  }
  ContinueSweep(core_, sweeps_.retry_sweep_, now,
                [this, now](Replica& replica) { Tick(replica, now); });
  stream_receiver_.Poll();
  roles_.stream_sender.Poll(now);
  roles_.transfers.Poll(now);
  roles_.expiry_sweeper.Poll(now);
  log_.clock_updater.Poll(now);
  if (cluster_.HasMap()) log_.pressure_exchange.Update();
  origins_.Poll(now);
  reports_.SubmitIfDue(now);

  poll_timer_.RequestPoll(log_.pressure_exchange.GetDueTime());
}

void Replicator::RequestGrant(SlotId slot) {
  leases_.leaderless_sessions.SendClaimedRequests();
  if (!leases_.leaderless_sessions.HasGrant(slot)) grants_.SendGrantRequest(slot);
}

void Replicator::SubmitWrite(WriteOperation& operation, Instant now) {
  roles_.write_admission.QueueWrite(operation, now);
  if (operation.is_delayable) {
    window_.AddEntry(operation.mutations.size());
  } else if (const Duration interval = host_.GetBatchInterval(); interval > Duration::zero()) {
    // A follower with the same load syncs within one more interval.
    window_.AddUrgentWrite(operation.mutations.size(), 2 * interval);
  } else {
    has_urgent_write_ = true;
  }
}

void Replicator::FlushWrites(Instant now) {
  if (!std::exchange(has_urgent_write_, false)) return;
  EndWindowFlush(now);
  roles_.write_admission.AdmitBlock(now);
  // Otherwise the poll that appends them flushes.
  if (!roles_.write_admission.HasDeferredPuts()) roles_.stream_sender.FlushIfDue(now);
}

void Replicator::EndWindowFlush(Instant now) {
  if (!window_.IsFlushing()) return;
  SLOTKV_PROBE("replication.window_flushed");
  window_.EndFlush();
  roles_.stream_sender.OnWindowFlushed(now);
  for (storage::Partition* const partition : options_.partitions) {
    if (partition != nullptr) partition->SyncDelayedEntries();
  }
}

void Replicator::OnDurable(std::span<const SlotId> slots) {
  if (!cluster_.HasMap()) return;
  sweeps_.OnDurable(slots);
  stream_receiver_.OnDurable();
  roles_.stream_sender.OnDurable();
}

void Replicator::AdvanceLogs(std::span<const SlotId> slots) {
  absl::InlinedVector<Replica*, kPrefetchBatchSize> replicas;
  for (const SlotId slot : slots) {
    Replica* const replica = replicas_.FindReplica(slot);
    if (replica == nullptr || replica->IsInstalling()) continue;
    replicas.push_back(replica);
    if (!leases_.grantor.HasLeases()) continue;
    if (replica->IsLeader()) {
      PrefetchObject<Access::kWrite>(&*replica->grantees);
    } else {
      read_gate_.GetFollowerGate().PrefetchSlot(slot);
    }
  }
  // A leader with grantees is visited up to four times for one commit.
  const auto has_no_commit = [this](Replica* replica) {
    return replica->IsServing() && !roles_.committer.RaiseCommitSequence(*replica);
  };
  replicas.erase(std::remove_if(replicas.begin(), replicas.end(), has_no_commit), replicas.end());
  PrefetchNextCommits(replicas);
  for (Replica* const replica : replicas) {
    if (replica->IsServing()) {
      roles_.committer.ApplyCommittedEntries(*replica);
    } else {
      AdvanceNonServingLog(*replica);
    }
  }
}

void Replicator::AdvanceNonServingLog(Replica& replica) {
  if (replica.IsLeader()) {
    roles_.committer.AdvanceCommit(replica);
  } else if (replica.HasLeaderPeer() && !replica.NeedsCopy()) {
    roles_.follower.AcknowledgeDurableEntries(replica);
  }
  log_.local_log.ApplyCommittedEntries(replica);
  if (replica.IsLeader()) leases_.handover.ReadUnderReceivedLease(replica);
}

void Replicator::OnWritable() {
  host_.ResumePeerInput();
  roles_.write_admission.OnWritable();
}

void Replicator::OnDamage(SlotId slot) {
  Replica* const replica = replicas_.FindReplica(slot);
  if (replica == nullptr) return;
  if (!replica->IsDamaged()) {
    replica->MarkDamaged();
    damaged_replica_count_.Add();
    roles_.record_repairer.BeginRepair(*replica);
    spdlog::error(
        "slot {} has a corrupt record on this node's disk; it will be repaired from a peer", slot);
  }
  grants_.ReleaseGrant(slot);
  sweeps_.ScheduleRetry(*replica);
}

void Replicator::OnFailure(const absl::Status& status) { host_.OnStorageFailure(status); }

void Replicator::Tick(Replica& replica, Instant now) {
  if (!replica.IsVerified()) log_.content_verifier.RequestDigests(replica);
  log_.voter_health.RecordSlotProgress(replica, now);
  if (now >= resume_time_ + kOutcomeTimeout) WriteOutcomes::ExpireAppendedWrites(replica, now);
  WriteAdmission::ExpireHeldWrites(replica, now);
  log_.outcomes.RequestTakeoverNotice(replica);
  bool needs_tick = !replica.held_writes->IsEmpty() || !replica.appended_writes->IsEmpty();
  needs_tick |= CopyReceiver::TickIncomingCopy(replica);
  bool has_new_route = false;
  if (replica.IsLeader()) {
    if (!replica.IsServing() || replica.IsServingProvisionally()) {
      has_new_route = roles_.reconfigurator.TickReconfiguration(replica);
      needs_tick = true;
    }
    if (replica.GetLeadership()->IsReplicating())
      needs_tick |= roles_.log_sender.TickFollowers(replica);
    if (replica.GetLeadership()->succession->successor != Member{}) {
      needs_tick = true;
      if (const Progress* const successor = roles_.successor_warmer.TickSuccession(replica)) {
        roles_.transfers.QueueWarmUp(replica, *successor);
      }
    }
    replica.GetLeadership()->uncommitted_keys.FreeIndex();
  } else if (replica.HasLeaderPeer() && Follower::TickFollower(replica, now)) {
    needs_tick = true;
    leases_.leaderless_sessions.SuspectNodeIfSilent(replica.GetLeader().node);
  }
  const bool is_repairing = replica.IsDamaged() && roles_.record_repairer.Tick(replica);
  if (replica.IsEvicted()) log_.disposal.TickEviction(replica);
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
