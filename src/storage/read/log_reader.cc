#include "storage/read/log_reader.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

// Makes `entry` refer to new elements of `copies`.
void CopyContents(protocol::LogEntry& entry, std::deque<std::string>& copies) {
  entry.mutations = copies.emplace_back(entry.mutations);
  entry.absorbed_requests = copies.emplace_back(entry.absorbed_requests);
}

}  // namespace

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
  SubmitRead(std::make_unique<Read>(Read{cursor, std::move(on_done)}), io_class);
}

void LogReader::SubmitRead(std::unique_ptr<Read> owner, IoClass io_class) {
  Read& read = *owner;
  auto on_read = [this, io_class, &read,
                  owner = std::move(owner)](std::span<const std::span<char>> results) mutable {
    const std::span<char> bytes = results.empty() ? std::span<char>() : results.front();
    if (bytes.empty() && !read.result) return read.on_done({});
    ParseBatches(read, bytes);
    const bool is_first_extent = !read.result;
    if (is_first_extent) read.result = {{}, read.cursor, bytes.size()};
    if (bytes.empty() || !read.partial_entry) {
      // A slot may have got other contents since the first extent.
      std::vector<SlotEntry> entries;
      for (const auto& [mark, entry] : read.entries) {
        if (is_first_extent || IsCommittedEntry(mark)) entries.push_back({mark.slot, entry});
      }
      read.result->entries = entries;
      return read.on_done(*read.result);
    }
    if (is_first_extent) {
      for (auto& [mark, entry] : read.entries) CopyContents(entry, read.copies);
    }
    SubmitRead(std::move(owner), io_class);
  };
  reader_.Submit({io_class, [this, &read] { return SelectLocations(read); }, std::move(on_read)});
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

void LogReader::ParseBatches(Read& read, std::span<char> bytes) const {
  const uint32_t block_bytes = context_.geometry.block_bytes;
  std::optional<PartialEntry>& partial = read.partial_entry;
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
      // A corrupt batch or a cleaned segment may have had a fragment.
      if (partial && partial->end_address != header->previous_end) partial.reset();
      CollectEntries(bytes.subspan(offset + sizeof(BatchHeader), header->frames_bytes),
                     salt.Advance(sizeof(BatchHeader)), read);
      if (partial) partial->end_address = read.cursor.address + offset + size;
    } else if (header) {
      context_.on_corrupt_bytes(salt.offset);
    }
    offset += std::min<size_t>(size, remainder.size());
  }
  read.cursor = {read.cursor.address + offset, next_batch_bytes};
}

void LogReader::CollectEntries(std::span<char> frames, Salt salt, Read& read) const {
  std::optional<PartialEntry>& partial = read.partial_entry;
  for (std::string_view remainder(frames.data(), frames.size()); !remainder.empty();) {
    const size_t offset = frames.size() - remainder.size();
    const std::optional<Frame> frame = ConsumeFrame(remainder, salt.Advance(offset));
    if (!frame) return partial.reset();
    const SlotMark mark = frame->header.mark;
    if (mark.type != FrameType::kEntry) continue;
    const bool is_first = (mark.flags & kFirstFragment) != 0;
    const bool is_last = (mark.flags & kLastFragment) != 0;
    if (partial && (is_first || mark.slot != partial->slot || mark.position != partial->position)) {
      partial.reset();
    }
    if (!partial && (!is_first || read.result)) continue;
    const auto mutations = IsCommittedEntry(mark)
                               ? ExtractMutations(*frame, &frames[offset], salt.Advance(offset))
                               : std::nullopt;
    if (!mutations) {
      partial.reset();
    } else if (is_first && is_last) {
      read.entries.emplace_back(mark, frame->MakeEntry(*mutations));
    } else {
      if (is_first) partial = {mark.slot, mark.position};
      partial->mutations.append(*mutations);
      if (!is_last) continue;
      read.entries.emplace_back(mark, frame->MakeEntry(partial->mutations));
      CopyContents(read.entries.back().second, read.copies);
      partial.reset();
    }
  }
}

bool LogReader::IsCommittedEntry(const SlotMark& mark) const {
  const SlotState* const state = slots_.Find(mark.slot);
  return state != nullptr && mark.generation == state->generation &&
         mark.position.sequence <= state->committed.sequence &&
         !slots_.MayBeDiscarded(mark.slot, mark.position);
}

}  // namespace slotkv::storage
