#include "replication/transfer/copy_sender.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/resend/origin_store.h"

namespace slotkv::replication {
namespace {

constexpr uint64_t kMaxUnacknowledgedChunkCount = 32;

}  // namespace

bool CopySender::AwaitsReply() const {
  return end_sequence_ ||
         sent_chunk_count_ - acknowledged_chunk_count_ >= kMaxUnacknowledgedChunkCount;
}

bool CopySender::IsLimitedByScan() const {
  return sent_chunk_count_ - acknowledged_chunk_count_ < kMaxUnacknowledgedChunkCount / 2 &&
         peer_.link.GetBacklogBytes() <= peer_.link_window_bytes / 8;
}

void CopySender::BufferMutations(std::string_view mutations) {
  if (end_sequence_ || mutations.empty() || SLOTKV_PLANTED_BUG("copy_misses_concurrent_writes")) {
    return;
  }
  const size_t max_chunk_bytes = peer_.link_window_bytes / 16;
  if (buffered_chunks_.empty() ||
      buffered_chunks_.back().size() + mutations.size() > max_chunk_bytes) {
    buffered_chunks_.emplace_back();
  }
  buffered_chunks_.back().append(mutations);
  buffered_bytes_ += mutations.size();
}

bool CopySender::SendBufferedMutations(const Replica& replica) {
  for (bool is_first = true; !buffered_chunks_.empty(); buffered_chunks_.pop_front()) {
    const bool has_room = peer_.link.GetBacklogBytes() <= peer_.link_window_bytes;
    if (!std::exchange(is_first, false) && !has_room) return true;
    SLOTKV_PROBE("replication.copy_forwarded_entry");
    if (!SendChunk(replica, MessageType::kCopyChunk, buffered_chunks_.front())) return false;
    buffered_bytes_ -= buffered_chunks_.front().size();
  }
  if (!cursor_.is_done) return true;
  end_sequence_ = replica.GetLogState().committed.sequence;
  const size_t max_bytes = std::max<size_t>(peer_.link_window_bytes, 64 * kKiB);
  const std::string requests = request_table_.Export(replica.GetRequests(), max_bytes);
  if (requests.size() > max_bytes) omitted_timestamp_ms_ = LoadFixed<uint64_t>(requests.data());
  const std::string origins =
      core_.origins.GetTable().ExportSlot(replica.slot, max_bytes / 2, core_.host.GetTime());
  std::string payload;
  AppendFixed(payload, static_cast<uint32_t>(origins.size()));
  return SendChunk(replica, MessageType::kCopyEnd, payload.append(origins).append(requests));
}

bool CopySender::SendScannedValues(const Replica& replica, std::string_view puts,
                                   storage::ScanCursor next_cursor) {
  cursor_ = next_cursor;
  return SendChunk(replica, MessageType::kCopyChunk, puts) && SendBufferedMutations(replica);
}

std::optional<Sequence> CopySender::AcknowledgeChunk(uint64_t chunk_index) {
  if (chunk_index >= sent_chunk_count_) return std::nullopt;
  acknowledged_chunk_count_ = std::max(acknowledged_chunk_count_, chunk_index + 1);
  return acknowledged_chunk_count_ == sent_chunk_count_ ? end_sequence_ : std::nullopt;
}

bool CopySender::SendChunk(const Replica& replica, MessageType type, std::string_view payload) {
  const CopyChunk chunk{MakeHeader(type, replica, kEndOfBatchFlag), id_, sent_chunk_count_++,
                        replica.GetLogState().committed, core_.ReadSlotClock(replica.slot)};
  return SendMessage(peer_, chunk, payload);
}

// A forced recovery drops corrupt records, but only if no follower can become a voter from the log.
// It bypasses the cache, so that all of its copies omit the same records.
storage::ScanSource SelectScanSource(const protocol::SlotAssignment& assignment,
                                     const Replica& replica) {
  if (!assignment.IsRecoveryForced()) return storage::ScanSource::kCacheOrFlash;
  return std::ranges::all_of(replica.GetLeadership()->GetFollowers(), &Progress::HasNeededCopy)
             ? storage::ScanSource::kIntactFlash
             : storage::ScanSource::kFlash;
}

}  // namespace slotkv::replication
