#include "replication/transfer/transfer_queue.h"

#include <algorithm>
#include <optional>

#include "base/instrumentation.h"
#include "replication/lease/read_gate.h"
#include "replication/resend/origin_store.h"
#include "replication/stream/follower_messages.h"
#include "replication/transfer/copy_sender.h"
#include "replication/transfer/succession.h"

namespace slotkv::replication {

struct Transfer {
  TransferQueue::Kind kind;
  TransferQueue::PeerQueue& queue;
  Peer& peer;
  SlotId slot;
  Member member;
  Instant step_time;         // When it last sent something, or started.
  Sequence write_limit = 0;  // Writes are held once the log has reached it.
  bool is_reading = false;   // Storage has a callback that refers to this object.
  std::optional<CopySender> copy;
  Instant hold_resume_time = Instant::min();  // Until then, it holds no write.
  std::optional<uint64_t> key_sum;            // Of `copy`. See RecoveryCopies.
  uint64_t max_key_count = 0;  // The slot's keys when `copy` began, plus those that it has scanned.
};

namespace {

using Mode = Progress::Mode;
using std::chrono::milliseconds;

// The rate limit of an idle core. The cores of a node share its disk.
constexpr size_t kNodeBytesPerSecond = 128 * kMiB;
constexpr size_t kMinCoreBytesPerSecond = 32 * kMiB;
// The limit grows by this multiple of the core's writes. Waiting slots fall further behind, so at a
// multiple of m, an absence of T takes T * (exp(1 / m) - 1) to replay.
constexpr size_t kWriteRateMultiple = 2;

constexpr std::array<size_t, 3> kMaxActiveCounts = {64, 32, 1};  // For each peer, by Kind.
// Storage serves reads in order, so the first limit bounds how long an urgent one waits.
constexpr size_t kMaxRateLimitedReadCount = 32;
constexpr size_t kMaxReadCount = 96;
constexpr size_t kMaxStepsPerPoll = 32;
constexpr size_t kRateLimitedBatchBytes = 16 * kKiB;

// A slot's writers can get ahead of its catch-up by one entry for this much of the link window.
// A replay can get as far ahead of the follower's acknowledgements.
constexpr size_t kWindowBytesPerEntry = kKiB;
// A copy grants the writers one entry for this much, or for each key if that is more.
constexpr size_t kCopiedBytesPerEntry = 512;
// The grant is this many times as large while holding the writers would not speed up the copy.
constexpr size_t kOverwriteGrantMultiple = 8;
// What a copy costs apart from its keys, in retained entries.
constexpr size_t kCopyOverheadEntryCount = 8;

constexpr Duration kLinkPollInterval = milliseconds(1);
// For this long, a rate-limited step leaves most of the link window to the writers.
constexpr Duration kMaxLinkYield = milliseconds(10);
// No write waits longer than this for a transfer, or for one that has taken no step for this long.
constexpr Duration kStallTimeout = milliseconds(1000);
constexpr Duration kCopyReplyTimeout = milliseconds(3000);

Sequence GetMaxWriteLimit(const CoreServices& core, const Replica& replica) {
  return replica.GetLogState().last.sequence + 1 +
         core.options.link_window_bytes / kWindowBytesPerEntry;
}

bool HasReachedWriteLimit(const Transfer& transfer, const Replica& replica) {
  return !SLOTKV_PLANTED_BUG("writes_outpace_catch_up") &&
         (replica.GetLogState().last.sequence >= transfer.write_limit ||
          (transfer.copy && transfer.copy->IsBufferFull()));
}

// A slow follower can take steps, but so few that the held writes would time out.
void PauseHoldIfWriteIsOverdue(const CoreServices& core, Transfer& transfer, Instant now) {
  Replica* const replica = core.replicas.FindReplica(transfer.slot);
  if (replica != nullptr && !replica->held_writes->IsEmpty() &&
      now - (replica->held_writes->GetFirst().deadline - kHoldTimeout) >= kStallTimeout) {
    SLOTKV_PROBE("replication.catch_up_hold_paused");
    transfer.hold_resume_time = now + kStallTimeout;
  }
}

uint64_t GetKeyCount(const CoreServices& core, SlotId slot) {
  return core.options.index->GetPartition(core.replicas.GetPartitionIndex(slot)).GetKeyCount(slot);
}

// Writes delay a copy only if they compete for its link or its receiver, or add keys to scan.
size_t GetGrantMultiple(const CoreServices& core, const Transfer& transfer) {
  return transfer.copy->IsLimitedByScan() &&
                 GetKeyCount(core, transfer.slot) <= transfer.max_key_count
             ? kOverwriteGrantMultiple
             : 1;
}

// A copy reads no overwritten value, and no cached one from flash.
bool IsCopyCheaper(const CoreServices& core, const Replica& replica, const Progress& progress) {
  if (progress.GetNextSequence() == 1) return true;
  const Sequence lag = replica.GetLogState().committed.sequence + 1 - progress.GetNextSequence();
  // A busy slot's writers get this far ahead during an installation, or before a promotion.
  const bool has_caught_up = progress.HasNeededCopy() || progress.AreCommitsSent();
  const size_t tolerance =
      has_caught_up ? 2 * core.options.link_window_bytes / kWindowBytesPerEntry : 0;
  return lag > GetKeyCount(core, replica.slot) + kCopyOverheadEntryCount + tolerance;
}

}  // namespace

TransferQueue::TransferQueue(const CoreServices& core, const RequestTable& request_table,
                             SuccessorWarmer& successor_warmer)
    : core_(core),
      request_table_(request_table),
      successor_warmer_(successor_warmer),
      rate_limiter_(
          std::max(kNodeBytesPerSecond / core.options.core_count, kMinCoreBytesPerSecond)) {}

TransferQueue::~TransferQueue() = default;

void TransferQueue::SendMissingEntries(Replica& replica, Progress& progress) {
  progress.StartStreaming(progress.GetNextSequence());
  const storage::SlotLogState log = replica.GetLogState();
  if (progress.GetNextSequence() <= log.committed.sequence) {
    return QueueReplay(replica, progress);
  }
  progress.RecordCommitsSent();
  replica.GetLeadership()->RequireCommitNotice(log.last.sequence);
  while (progress.GetNextSequence() <= log.last.sequence) {
    if (progress.GetPeer().IsLinkFull()) {
      SLOTKV_PROBE("replication.link_full");
      return QueueReplay(replica, progress);
    }
    const protocol::LogEntry entry =
        replica.partition.GetUncommittedEntry(replica.slot, progress.GetNextSequence());
    if (!SendNextEntry(core_, replica, progress, log.committed, entry)) return;
  }
}

void TransferQueue::QueueReplay(const Replica& replica, Progress& progress) {
  progress.StartReplay();
  // A learner that has caught up once is about to be a voter.
  const bool is_urgent = progress.IsVoter() || !replica.IsServing() || progress.AreCommitsSent();
  if (!is_urgent && !IsCopyCheaper(core_, replica, progress) &&
      sequential_replayer_.AddSlot(replica, progress)) {
    return;
  }
  Enqueue(replica.slot, progress.GetPeer(), is_urgent ? Kind::kUrgentCatchUp : Kind::kCatchUp);
}

void TransferQueue::QueueCopy(const Replica& replica, Progress& progress) {
  if (progress.GetMode() == Mode::kCopying) return;
  Transfer* const replay = progress.GetTransfer();
  progress.StartCopy();
  if (progress.IsVoter()) {
    core_.reports.AddReport(protocol::SlotReport::Type::kVoterLagging, replica,
                            progress.GetMember());
  }
  core_.sweeps.ScheduleRetry(replica);
  const bool blocks_commits = progress.IsVoter() && replica.GetLeadership()->GetVoterCount() == 2;
  const Kind kind = blocks_commits ? Kind::kUrgentCatchUp : Kind::kCatchUp;
  // The slot keeps its turn. Slots that become ready out of order fragment the slot map.
  if (replay != nullptr && replay->kind == kind && !replay->is_reading) {
    progress.SetTransfer(*replay);
    return BeginCopy(*replay, progress);
  }
  Enqueue(replica.slot, progress.GetPeer(), kind);
}

void TransferQueue::QueueWarmUp(const Replica& replica, const Progress& successor) {
  Enqueue(replica.slot, successor.GetPeer(), Kind::kWarmUp);
}

bool TransferQueue::ShouldHoldWrites(const Replica& replica, const Progress& progress) const {
  const Transfer* const transfer = progress.GetTransfer();
  if (transfer == nullptr || !HasReachedWriteLimit(*transfer, replica)) return false;
  const Instant now = core_.host.GetTime();
  // A copy would have to start again, so it also outlasts a brief stall of its link.
  const bool is_held = (transfer->copy || transfer->peer.link.IsResponsive()) &&
                       now - transfer->step_time < kStallTimeout &&
                       now >= transfer->hold_resume_time &&
                       core_.cluster.GetMap().IsUp(progress.GetMember().node);
  if (is_held) SLOTKV_PROBE("replication.write_held_for_catch_up");
  return is_held;
}

void TransferQueue::RecordReceivedBytes(size_t bytes) {
  rate_limiter_.ConsumeBytes(core_.host.GetTime(), bytes);
}

Duration TransferQueue::GetDelay() const { return rate_limiter_.GetDelay(core_.host.GetTime()); }

void TransferQueue::HandleCopyReply(Replica& replica, Progress& progress, const CopyReply& reply) {
  if (progress.GetMode() != Mode::kCopying || progress.GetTransfer() == nullptr) return;
  Transfer& transfer = *progress.GetTransfer();
  if (transfer.copy->GetId() != reply.copy_id) return;
  core_.poll_timer.RequestPoll(Instant::min());
  if ((reply.header.flags & kRefusedFlag) != 0) return progress.AbortTransfer();
  if (IsRateLimited(transfer)) {
    rate_limiter_.PostponeNextTime(core_.host.GetTime(), Duration(reply.delay_ns));
  }
  if (const std::optional<Sequence> installed =
          transfer.copy->AcknowledgeChunk(reply.chunk_index)) {
    if (const uint64_t timestamp_ms = transfer.copy->GetOmittedTimestampMs(); timestamp_ms != 0) {
      successor_warmer_.PostponeSuccession(replica.slot, timestamp_ms);
    }
    transfer.copy.reset();
    progress.FinishCopy(*installed);
    SendProbe(replica, progress);
  }
}

void TransferQueue::Poll(Instant now) {
  rate_limiter_.AddBytes(now, kWriteRateMultiple * std::exchange(appended_cost_bytes_, 0));
  sequential_replayer_.Poll(
      now, [this](SlotId slot, Peer& peer) { Enqueue(slot, peer, Kind::kCatchUp); });
  if (queues_.empty()) return;
  for (Transfer& transfer : transfers_) PauseHoldIfWriteIsOverdue(core_, transfer, now);
  RemoveEndedTransfers(now);
  StartWaitingTransfers(now);
  size_t step_count = 0;
  auto next = transfers_.begin();
  for (size_t count = transfers_.size(); count > 0 && step_count < kMaxStepsPerPoll; --count) {
    const auto transfer = next++;
    const Instant step_time = GetStepTime(*transfer, now);
    core_.poll_timer.RequestPoll(std::min(step_time, now + kRetryTickInterval));
    Progress* const progress = step_time <= now ? FindFollower(*transfer) : nullptr;
    if (progress == nullptr) continue;
    ++step_count;
    transfers_.splice(transfers_.end(), transfers_, transfer);
    TakeStep(*transfer, *core_.replicas.FindReplica(transfer->slot), *progress);
  }
}

void TransferQueue::Enqueue(SlotId slot, Peer& peer, Kind kind) {
  queues_[{peer.endpoint, kind}].waiting_slots.Push(slot);
  core_.poll_timer.RequestPoll(Instant::min());
}

void TransferQueue::RemoveEndedTransfers(Instant now) {
  transfers_.remove_if([&](const Transfer& transfer) {
    if (Progress* const progress = FindFollower(transfer)) {
      const std::optional<CopySender>& copy = transfer.copy;
      if (copy && copy->AwaitsReply() && now - transfer.step_time > kCopyReplyTimeout) {
        SLOTKV_PROBE("replication.copy_timed_out");
      } else if (copy && copy->HasBufferOverflowed() &&
                 !ShouldHoldWrites(*core_.replicas.FindReplica(transfer.slot), *progress)) {
        SLOTKV_PROBE("replication.copy_outrun");
      } else {
        return false;
      }
      progress->AbortTransfer();
    }
    if (!transfer.is_reading) --transfer.queue.active_count;
    return !transfer.is_reading;
  });
}

void TransferQueue::StartWaitingTransfers(Instant now) {
  for (auto& [key, queue] : queues_) {
    const auto [endpoint, kind] = key;
    while (!queue.waiting_slots.IsEmpty() &&
           queue.active_count < kMaxActiveCounts[static_cast<size_t>(kind)]) {
      StartTransfer(queue, core_.peers.GetPeer(endpoint), kind, now);
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.active_count == 0; });
}

void TransferQueue::StartTransfer(PeerQueue& queue, Peer& peer, Kind kind, Instant now) {
  Replica* const replica = core_.replicas.FindReplica(queue.waiting_slots.Pop());
  if (replica == nullptr || !replica->IsLeader()) return;
  for (Progress& progress : replica->GetLeadership()->GetFollowers()) {
    const bool is_waiting = progress.IsCatchingUp() && progress.GetTransfer() == nullptr;
    if (&progress.GetPeer() != &peer || (kind != Kind::kWarmUp && !is_waiting)) continue;
    ++queue.active_count;
    transfers_.push_back({kind, queue, peer, replica->slot, progress.GetMember(), now,
                          GetMaxWriteLimit(core_, *replica)});
    if (kind == Kind::kWarmUp) continue;
    progress.SetTransfer(transfers_.back());
    if (progress.GetMode() == Mode::kCopying) BeginCopy(transfers_.back(), progress);
  }
}

void TransferQueue::BeginCopy(Transfer& transfer, Progress& progress) {
  SLOTKV_PROBE("replication.copy_started");
  transfer.key_sum.reset();
  transfer.max_key_count = GetKeyCount(core_, transfer.slot);
  progress.SetCopy(transfer.copy.emplace(core_, request_table_, transfer.peer, next_copy_id_++));
}

Progress* TransferQueue::FindFollower(const Transfer& transfer) const {
  Replica* const replica = core_.replicas.FindReplica(transfer.slot);
  if (replica == nullptr || !replica->IsLeader()) return nullptr;
  Progress* const progress = replica->GetLeadership()->FindProgress(transfer.member);
  if (progress == nullptr) return nullptr;
  const bool is_current = transfer.kind == Kind::kWarmUp
                              ? progress == SuccessorWarmer::FindColdSuccessor(*replica)
                              : progress->GetTransfer() == &transfer;
  return is_current ? progress : nullptr;
}

// A transfer for which writes wait is not rate-limited.
bool TransferQueue::IsRateLimited(const Transfer& transfer) const {
  return transfer.kind == Kind::kWarmUp ||
         (transfer.kind == Kind::kCatchUp &&
          !HasReachedWriteLimit(transfer, *core_.replicas.FindReplica(transfer.slot)));
}

Instant TransferQueue::GetStepTime(const Transfer& transfer, Instant now) const {
  if (transfer.is_reading || (transfer.copy && transfer.copy->AwaitsReply())) return Instant::max();
  const bool is_rate_limited = IsRateLimited(transfer);
  if (read_count_ >= (is_rate_limited ? kMaxRateLimitedReadCount : kMaxReadCount)) {
    return Instant::max();
  }
  if (is_rate_limited && now < rate_limiter_.GetNextTime()) return rate_limiter_.GetNextTime();
  const bool yields_link = is_rate_limited && now - transfer.step_time < kMaxLinkYield;
  const size_t max_backlog_bytes = core_.options.link_window_bytes / (yields_link ? 4 : 1);
  const bool must_wait =
      transfer.peer.link.GetBacklogBytes() > max_backlog_bytes || IsReplayWindowFull(transfer);
  return must_wait ? now + kLinkPollInterval : now;
}

// The buffers of a link hold so many small entries that a replay would end, and release the
// writers, long before a slow follower has caught up.
bool TransferQueue::IsReplayWindowFull(const Transfer& transfer) const {
  const Progress* const progress = FindFollower(transfer);
  return progress != nullptr && progress->GetMode() == Mode::kReplaying &&
         progress->GetNextSequence() > progress->GetDurableSequence() +
                                           core_.options.link_window_bytes / kWindowBytesPerEntry;
}

void TransferQueue::TakeStep(Transfer& transfer, Replica& replica, Progress& progress) {
  if (transfer.kind == Kind::kWarmUp) {
    RecordStep(transfer,
               successor_warmer_.SendCachedValues(replica, progress) + kEntryOverheadBytes, 0);
  } else if (transfer.copy) {
    ContinueCopy(transfer, replica, progress);
  } else if (progress.GetNextSequence() > replica.GetLogState().committed.sequence) {
    SendMissingEntries(replica, progress);
  } else if (!progress.IsVoter() && replica.IsServing() &&
             IsCopyCheaper(core_, replica, progress)) {
    QueueCopy(replica, progress);
  } else {
    ReplayEntries(transfer, replica, progress);
  }
}

void TransferQueue::ReplayEntries(Transfer& transfer, Replica& replica, Progress& progress) {
  BeginRead(transfer);
  replica.partition.ReadRetainedEntries(
      replica.slot, progress.GetNextSequence(),
      IsRateLimited(transfer) ? kRateLimitedBatchBytes : kCatchUpBatchBytes,
      [this, &transfer](std::span<const protocol::LogEntry> entries) {
        Progress* const progress = EndRead(transfer);
        if (progress == nullptr) return;
        Replica& replica = *core_.replicas.FindReplica(transfer.slot);
        if (entries.empty()) return QueueCopy(replica, *progress);
        SLOTKV_PROBE("replication.catch_up_from_retained_log");
        const LogPosition committed = replica.GetLogState().committed;
        size_t cost_bytes = 0;
        for (const protocol::LogEntry& entry : entries) {
          if (!SendNextEntry(core_, replica, *progress, committed, entry)) return;
          cost_bytes += entry.mutations.size() + kEntryOverheadBytes;
        }
        // Half of the entries, also if each read returns only one.
        RecordStep(transfer, cost_bytes, (entries.size() + progress->GetNextSequence() % 2) / 2);
        if (progress->GetNextSequence() > committed.sequence) {
          SendMissingEntries(replica, *progress);
        }
      });
}

void TransferQueue::ContinueCopy(Transfer& transfer, Replica& replica, Progress& progress) {
  CopySender& copy = *transfer.copy;
  if (copy.GetCursor().is_done) {
    if (!copy.SendBufferedMutations(replica)) return progress.AbortTransfer();
    return RecordStep(transfer, 0, 0);
  }
  BeginRead(transfer);
  const storage::ScanQuery query{
      .source = SelectScanSource(core_.cluster.GetAssignment(replica.slot), replica),
      .is_urgent = replica.GetLeadership()->GetVoterCount() < protocol::kReplicaCount ||
                   !IsRateLimited(transfer)};
  replica.partition.QuerySlot(
      replica.slot, copy.GetCursor(), query, [this, &transfer](const storage::ScanResult& result) {
        Progress* const progress = EndRead(transfer);
        if (progress == nullptr) return;
        const Replica& replica = *core_.replicas.FindReplica(transfer.slot);
        const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
        if (assignment.IsRecoveryForced()) {
          transfer.key_sum = transfer.key_sum.value_or(0) + SumKeyChecksums(result.puts);
        }
        transfer.max_key_count += result.entry_count;
        const size_t grant_multiple = GetGrantMultiple(core_, transfer);
        if (!result.status.ok() ||
            (result.next_cursor.is_done &&
             !recovery_copies_.AdmitCopy(assignment, replica, transfer.key_sum)) ||
            !transfer.copy->SendScannedValues(replica, result.puts, result.next_cursor)) {
          return progress->AbortTransfer();
        }
        const size_t cost_bytes = result.puts.size() + kEntryOverheadBytes;
        RecordStep(transfer, cost_bytes,
                   grant_multiple *
                       std::max<size_t>(cost_bytes / kCopiedBytesPerEntry, result.entry_count));
      });
}

void TransferQueue::BeginRead(Transfer& transfer) {
  transfer.is_reading = true;
  ++read_count_;
}

Progress* TransferQueue::EndRead(Transfer& transfer) {
  transfer.is_reading = false;
  --read_count_;
  core_.poll_timer.RequestPoll(Instant::min());
  // The results of concurrent reads must not pile up in the link. The read is repeated later.
  return transfer.peer.IsLinkFull() ? nullptr : FindFollower(transfer);
}

void TransferQueue::RecordStep(Transfer& transfer, size_t cost_bytes, size_t entry_count) {
  transfer.step_time = core_.host.GetTime();
  if (IsRateLimited(transfer)) rate_limiter_.ConsumeBytes(transfer.step_time, cost_bytes);
  const Replica& replica = *core_.replicas.FindReplica(transfer.slot);
  // The writers can have passed the limit of a stalled transfer.
  const Sequence limit = std::max(transfer.write_limit, replica.GetLogState().last.sequence);
  transfer.write_limit = std::min(limit + entry_count, GetMaxWriteLimit(core_, replica));
}

}  // namespace slotkv::replication
