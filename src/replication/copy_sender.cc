#include "replication/copy_sender.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using Phase = OutgoingCopy::Phase;

constexpr size_t kMaxConcurrentCopies = 16;
// A scan's size is known only once it has completed.
constexpr size_t kExpectedBatchBytes = 16 * kKiB;
constexpr uint8_t kMaxSilentTicks = 30;

bool AwaitsReceiver(const OutgoingCopy& copy) {
  return copy.phase == Phase::kAwaitingReply || copy.phase == Phase::kAwaitingInstall;
}

void EndCopy(Context& context, Progress& progress) {
  progress.copy.reset();
  progress.mode = Progress::Mode::kProbing;
  if (context.has_queued_followers) context.RequestPoll(Instant::min());
}

// Returns false if the link has dropped a chunk.
bool SendBatch(Context& context, Replica& replica, Progress& progress, std::string_view puts) {
  OutgoingCopy& copy = *progress.copy;
  const LogPosition committed = replica.GetLogState().committed;
  const auto send_chunk = [&](MessageType type, uint8_t flags, std::string_view payload) {
    const CopyChunk chunk{MakeHeader(type, replica, flags), copy.id, copy.next_chunk_index++,
                          committed};
    return SendMessage(*progress.peer, chunk, payload);
  };

  if (!send_chunk(MessageType::kCopyChunk, 0, puts)) return false;
  for (const std::string& mutations : std::exchange(copy.recent_entries, {})) {
    SLOTKV_PROBE("replication.copy_forwarded_entry");
    if (!send_chunk(MessageType::kCopyChunk, 0, mutations)) return false;
  }
  copy.recent_bytes = 0;
  progress.silent_tick_count = 0;
  if (!copy.cursor.is_done) {
    copy.phase = Phase::kAwaitingReply;
    return send_chunk(MessageType::kCopyChunk, kEndOfBatchFlag, {});
  }
  copy.phase = Phase::kAwaitingInstall;
  return send_chunk(MessageType::kCopyEnd, 0, context.request_table.Export(replica.requests));
}

Progress* FindCopyProgress(Replica* replica, uint64_t copy_id) {
  if (replica == nullptr || replica->leadership == nullptr) return nullptr;
  for (Progress& progress : replica->leadership->followers) {
    if (progress.copy != nullptr && progress.copy->id == copy_id) return &progress;
  }
  return nullptr;
}

// A forced recovery drops corrupt records, but only if no follower can become a voter from the log.
// It bypasses the cache, so that all of its copies omit the same records.
storage::ScanSource SelectScanSource(const Context& context, const Replica& replica) {
  const protocol::SlotAssignment& assignment = context.map->GetAssignment(replica.slot);
  if (!assignment.IsRecoveryForced()) return storage::ScanSource::kCacheOrFlash;
  return std::ranges::all_of(replica.leadership->followers, &Progress::has_needed_copy)
             ? storage::ScanSource::kIntactFlash
             : storage::ScanSource::kFlash;
}

void ScanNextBatch(Context& context, Replica& replica, OutgoingCopy& copy) {
  copy.phase = Phase::kScanning;
  context.send_pacer.Charge(context.host.GetTime(), kExpectedBatchBytes);
  replica.partition.ScanSlot(
      replica.slot, copy.cursor, SelectScanSource(context, replica),
      [&context, slot = replica.slot, copy_id = copy.id](
          const absl::Status& status, std::string_view puts, storage::ScanCursor next_cursor) {
        context.send_pacer.CorrectCharge(kExpectedBatchBytes, puts.size());
        context.RequestPoll(context.send_pacer.GetNextTime());
        Replica* const replica = context.FindReplica(slot);
        Progress* const progress = FindCopyProgress(replica, copy_id);
        if (progress == nullptr) return;
        progress->copy->cursor = next_cursor;
        if (!status.ok() || !SendBatch(context, *replica, *progress, puts)) {
          EndCopy(context, *progress);
        }
      });
}

// Returns whether the slot commits nothing until the copy is done.
bool IsCopyUrgent(const Replica& replica, const Progress& progress) {
  return progress.is_voter && replica.leadership->voter_count == 2;
}

void ScheduleNextBatch(Context& context, Replica& replica, Progress& progress) {
  if (IsCopyUrgent(replica, progress)) {
    ScanNextBatch(context, replica, *progress.copy);
    return;
  }
  progress.copy->phase = Phase::kAwaitingTurn;
  context.paced_copy_slots.Push(replica.slot);
  context.RequestPoll(context.send_pacer.GetNextTime());
}

}  // namespace

void RequestCopy(Context& context, Replica& replica, Progress& progress) {
  if (progress.mode == Progress::Mode::kCopyQueued || progress.copy != nullptr) return;
  progress.mode = Progress::Mode::kCopyQueued;
  progress.durable_sequence = 0;
  progress.caught_up_sequence = Progress::kNotCaughtUp;
  progress.is_reported_ready = false;
  progress.has_needed_copy = true;
  Peer& peer = *progress.peer;
  (IsCopyUrgent(replica, progress) ? peer.urgent_copy_slots : peer.copy_slots).Push(replica.slot);
  if (progress.is_voter) {
    context.Report(protocol::SlotReport::Type::kVoterLagging, replica, progress.member);
  }
  context.has_queued_followers = true;
  context.RequestPoll(Instant::min());
  context.ScheduleRetry(replica);
}

bool StartQueuedCopy(Context& context, Peer& peer) {
  const bool is_urgent = !peer.urgent_copy_slots.IsEmpty();
  SlotQueue& slots = is_urgent ? peer.urgent_copy_slots : peer.copy_slots;
  const size_t max_copy_count = is_urgent ? 2 * kMaxConcurrentCopies : kMaxConcurrentCopies;
  if (slots.IsEmpty() || context.outgoing_copy_count >= max_copy_count) return false;

  Replica* const replica = context.FindReplica(slots.Pop());
  if (replica == nullptr || replica->leadership == nullptr) return true;
  for (Progress& progress : replica->leadership->followers) {
    if (progress.peer != &peer || progress.mode != Progress::Mode::kCopyQueued) continue;
    SLOTKV_PROBE("replication.copy_started");
    progress.mode = Progress::Mode::kCopying;
    progress.copy =
        std::make_unique<OutgoingCopy>(context.next_copy_id++, context.outgoing_copy_count);
    ScheduleNextBatch(context, *replica, progress);
  }
  return true;
}

void ContinuePacedCopy(Context& context, Instant now) {
  if (context.paced_copy_slots.IsEmpty() || now < context.send_pacer.GetNextTime()) return;
  Replica* const replica = context.FindReplica(context.paced_copy_slots.Pop());
  if (replica == nullptr || replica->leadership == nullptr) return;
  for (Progress& progress : replica->leadership->followers) {
    if (progress.copy != nullptr && progress.copy->phase == Phase::kAwaitingTurn) {
      ScanNextBatch(context, *replica, *progress.copy);
    }
  }
}

bool HandleCopyReply(Context& context, Replica& replica, Progress& progress,
                     const CopyReply& reply) {
  OutgoingCopy* const copy = progress.copy.get();
  if (copy == nullptr || copy->id != reply.copy_id) return false;
  if ((reply.header.flags & kRefusedFlag) != 0) {
    // The probe of a later tick starts the next copy.
    progress.silent_tick_count = 0;
    EndCopy(context, progress);
    return false;
  }
  if (!AwaitsReceiver(*copy) || reply.chunk_index + 1 != copy->next_chunk_index) {
    return false;
  }
  context.send_pacer.Postpone(context.host.GetTime(), Duration(reply.delay_ns));
  if (copy->phase == Phase::kAwaitingReply) {
    ScheduleNextBatch(context, replica, progress);
    return false;
  }
  EndCopy(context, progress);
  return true;
}

void TickOutgoingCopy(Context& context, Progress& progress) {
  if (!AwaitsReceiver(*progress.copy)) return;
  if (++progress.silent_tick_count <= kMaxSilentTicks) return;
  SLOTKV_PROBE("replication.copy_timed_out");
  EndCopy(context, progress);
}

void LimitOutgoingCopyMemory(Context& context, Replica& replica, Progress& progress) {
  OutgoingCopy& copy = *progress.copy;
  if (copy.phase == Phase::kAwaitingTurn && copy.recent_bytes > context.options.link_window_bytes) {
    ScanNextBatch(context, replica, copy);
  }
  if (copy.recent_bytes <= 4 * context.options.link_window_bytes) return;
  SLOTKV_PROBE("replication.copy_outrun");
  EndCopy(context, progress);
}

}  // namespace slotkv::replication
