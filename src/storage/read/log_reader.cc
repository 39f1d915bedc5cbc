#include "storage/read/log_reader.h"

#include <algorithm>

namespace slotkv::storage {

void LogReader::Start() {
  if (segments_.unsealed_log.empty()) {
    start_address_ = MakeLogAddress(segments_.header.last_ordinal + 1, 0);
    return;
  }
  const ManifestEntry& entry = segments_[segments_.unsealed_log.back()].entry;
  start_address_ = MakeLogAddress(entry.ordinal, entry.body_bytes);
}

std::optional<LogCursor> LogReader::FindLogCursor(SlotId slot, Sequence sequence) const {
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr) return std::nullopt;
  const auto entries = retained_.Find(slots_.GetRetainedChain(*state), sequence, 1);
  if (entries.empty()) return std::nullopt;
  const Geometry& geometry = context_.geometry;
  const auto [frame, ordinal] = entries.front().front();
  const SegmentIndex index = geometry.GetSegmentIndex(frame.offset);
  if (segments_.GetOrdinal(index) != ordinal) return std::nullopt;
  const uint64_t offset = frame.offset - geometry.GetSegmentOffset(index);
  const uint64_t batch_offset = offset - std::min<uint64_t>(offset, geometry.max_batch_bytes);
  return LogCursor{MakeLogAddress(ordinal, batch_offset - batch_offset % geometry.block_bytes)};
}

uint64_t LogReader::CountLogBytes(LogCursor cursor) const {
  uint64_t byte_count = 0;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    byte_count += CountRemainingBytes(index, cursor);
  }
  return byte_count;
}

void LogReader::ReadLog(LogCursor cursor, IoClass io_class, Partition::LogCallback on_done) {
  cursor.address -= cursor.address % context_.geometry.block_bytes;  // A client may supply it.
  auto owner = std::make_unique<Read>(Read{cursor, std::move(on_done)});
  Read& read = *owner;
  reader_.Submit({io_class, [this, &read] { return SelectLocations(read); },
                  [this, owner = std::move(owner)](std::span<const std::span<char>> results) {
                    FinishRead(*owner, results.empty() ? std::span<char>() : results.front());
                  }});
}

uint32_t LogReader::CountRemainingBytes(SegmentIndex index, LogCursor cursor) const {
  const ManifestEntry& entry = segments_[index].entry;
  if (entry.kind != SegmentKind::kSealedLog && entry.kind != SegmentKind::kUnsealedLog) return 0;
  const LogAddress end_address = MakeLogAddress(entry.ordinal, entry.body_bytes);
  return end_address - std::clamp(std::max(cursor.address, start_address_),
                                  MakeLogAddress(entry.ordinal, 0), end_address);
}

std::vector<Location> LogReader::SelectLocations(Read& read) const {
  std::optional<SegmentIndex> first_index;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    if (CountRemainingBytes(index, read.cursor) > 0 &&
        (!first_index || segments_.GetOrdinal(index) < segments_.GetOrdinal(*first_index))) {
      first_index = index;
    }
  }
  if (!first_index) return {};
  const ManifestEntry& entry = segments_[*first_index].entry;
  const uint32_t remaining_bytes = CountRemainingBytes(*first_index, read.cursor);
  const uint32_t offset = entry.body_bytes - remaining_bytes;
  read.cursor.address = MakeLogAddress(entry.ordinal, offset);
  read.offset = context_.geometry.GetSegmentOffset(*first_index) + offset;
  const uint32_t size =
      RoundUp(std::max<size_t>(context_.budget.transfer_bytes, read.cursor.batch_bytes),
              context_.geometry.block_bytes);
  return {{read.offset, std::min(size, remaining_bytes)}};
}

void LogReader::FinishRead(Read& read, std::span<char> bytes) const {
  if (bytes.empty()) return read.on_done({});
  const uint32_t block_bytes = context_.geometry.block_bytes;
  std::vector<SlotEntry> entries;
  size_t offset = 0;
  uint32_t next_batch_bytes = 0;
  while (offset < bytes.size()) {
    const std::string_view remainder(bytes.data() + offset, bytes.size() - offset);
    const Salt salt = segments_.GetSalt(read.offset + offset);
    const std::optional<BatchHeader> header = ParseBatchHeader(remainder, salt);
    // A block without a header is padding, or is corrupt.
    const uint32_t size =
        header ? RoundUp(sizeof(BatchHeader) + header->frames_bytes, block_bytes) : block_bytes;
    if (size > remainder.size() && (offset > 0 || size > read.cursor.batch_bytes)) {
      next_batch_bytes = size;
      break;
    }
    if (header && GetBatchFrames(remainder, *header)) {
      CollectEntries(bytes.subspan(offset + sizeof(BatchHeader), header->frames_bytes),
                     salt.Advance(sizeof(BatchHeader)), entries);
    } else if (header) {
      context_.on_corrupt_bytes(salt.offset);
    }
    offset += std::min<size_t>(size, remainder.size());
  }
  read.on_done({entries, {read.cursor.address + offset, next_batch_bytes}, bytes.size()});
}

void LogReader::CollectEntries(std::span<char> frames, Salt salt,
                               std::vector<SlotEntry>& entries) const {
  for (std::string_view remainder(frames.data(), frames.size()); !remainder.empty();) {
    const size_t offset = frames.size() - remainder.size();
    const std::optional<Frame> frame = ConsumeFrame(remainder, salt.Advance(offset));
    if (!frame) return;
    const FrameHeader& header = frame->header;
    if (!IsCommittedEntry(header.mark)) continue;
    if (const auto mutations = ExtractMutations(*frame, &frames[offset], salt.Advance(offset))) {
      entries.push_back({header.mark.slot, frame->MakeEntry(*mutations)});
    }
  }
}

bool LogReader::IsCommittedEntry(const SlotMark& mark) const {
  constexpr uint8_t kWholeEntry = kFirstFragment | kLastFragment;
  const SlotState* const state = slots_.Find(mark.slot);
  return mark.type == FrameType::kEntry && (mark.flags & kWholeEntry) == kWholeEntry &&
         state != nullptr && mark.generation == state->generation &&
         mark.position.sequence <= state->committed.sequence &&
         mark.position.sequence > slots_.GetMaxDiscardedSequence(mark.slot);
}

}  // namespace slotkv::storage
