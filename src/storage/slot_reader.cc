#include "storage/slot_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMaxRetainedReadCount = 256;
// Bounds the tasks that check, send and append one batch of a scan.
constexpr size_t kMaxScanBytes = 16 * kKiB;

// Moves the encoding of `mutation` down to `destination`, and returns the address that follows it.
// Results are assembled inside the read buffer, so that a large value is in memory only once.
char* MoveMutation(char* destination, const protocol::Mutation& mutation) {
  const std::string_view bytes = GetEncodedBytes(mutation);
  std::memmove(destination, bytes.data(), bytes.size());
  return destination + bytes.size();
}

}  // namespace

template <typename Request>
void SlotReader::Submit(Request request) {
  auto owner = std::make_unique<Request>(std::move(request));
  Request* const pointer = owner.get();
  reader_.Submit({IoClass::kCatchUp, [this, pointer] { return Select(*pointer); },
                  [this, owner = std::move(owner)](std::span<const std::span<char>> results) {
                    Finish(*owner, results);
                  }});
}

void SlotReader::ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                                     Callback<void(std::span<const protocol::LogEntry>)> on_done) {
  Submit(RetainedRead{slot, slots_.GetGeneration(slot), first_sequence, max_bytes,
                      std::move(on_done)});
}

void SlotReader::ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source,
                          Partition::ScanCallback on_done) {
  Submit(Scan{slot, slots_.GetGeneration(slot), cursor, source, std::move(on_done)});
}

std::vector<Location> SlotReader::Select(RetainedRead& read) const {
  const SlotState* const state = slots_.Find(read.slot);
  if (state == nullptr) return {};
  ExtentReader::Quota quota(context_);
  size_t total_bytes = 0;
  for (const auto& [frame, ordinal] :
       retained_.Find(state->retained, read.first_sequence, kMaxRetainedReadCount)) {
    total_bytes += frame.size;
    if (segments_.GetOrdinal(context_.geometry.GetSegmentIndex(frame.offset)) != ordinal ||
        (total_bytes > read.max_bytes && !read.frames.empty()) || !quota.Consume(frame.size)) {
      break;
    }
    read.frames.push_back(frame);
  }
  return read.frames;
}

void SlotReader::Finish(RetainedRead& read, std::span<const std::span<char>> frames) const {
  if (slots_.GetGeneration(read.slot) != read.generation) return read.on_done({});
  std::vector<protocol::LogEntry> entries;
  for (size_t i = 0; i < frames.size(); ++i) {
    const Salt salt = segments_.GetSalt(read.frames[i].offset);
    std::string_view bytes(frames[i].data(), frames[i].size());
    const auto frame = ConsumeFrame(bytes, salt);
    if (!frame || frame->header.mark.slot != read.slot ||
        frame->header.mark.position.sequence != read.first_sequence + i) {
      break;
    }
    char* end = frames[i].data();
    if (!VisitRecords(frame->records, salt.Advance(sizeof(FrameHeader)),
                      [&](const protocol::Mutation& mutation, Location) {
                        end = MoveMutation(end, mutation);
                      })) {
      break;
    }
    entries.push_back(
        {frame->header.mark.position, frame->header.request, {frames[i].data(), end}});
  }
  read.on_done(entries);
}

std::vector<Location> SlotReader::Select(Scan& scan) const {
  std::vector<IndexEntry> candidates;
  context_.index.Scan({scan.slot}, scan.cursor, candidates);
  std::vector<std::pair<uint64_t, size_t>> hashes;
  hashes.reserve(candidates.size());
  for (const IndexEntry& entry : candidates) {
    hashes.emplace_back(hasher_.ComputeHash(entry.key), hashes.size());
  }
  std::ranges::sort(hashes);
  ExtentReader::Quota quota(context_);
  const size_t max_bytes = std::min<size_t>(kMaxScanBytes, context_.geometry.max_record_bytes);
  size_t total_bytes = 0;
  for (const auto& [hash, index] : hashes) {
    const IndexEntry& entry = candidates[index];
    const bool is_first = total_bytes == 0;
    total_bytes += entry.location.size;
    if (!quota.Consume(entry.location.size) || (total_bytes > max_bytes && !is_first)) {
      scan.cursor = {.next_hash = hash};
      break;
    }
    const auto put = scan.source == ScanSource::kCacheOrFlash
                         ? context_.index.FindCachedPut(scan.slot, entry.key)
                         : std::nullopt;
    if (put) {
      protocol::AppendMutation(scan.cached_puts, *put);
    } else {
      scan.entries.push_back(entry);
    }
  }
  std::ranges::sort(scan.entries, {},
                    [](const IndexEntry& entry) { return entry.location.offset; });
  std::vector<Location> locations;
  locations.reserve(scan.entries.size());
  for (const IndexEntry& entry : scan.entries) locations.push_back(entry.location);
  return locations;
}

void SlotReader::Finish(Scan& scan, std::span<const std::span<char>> records) const {
  if (slots_.GetGeneration(scan.slot) != scan.generation) {
    return scan.on_done(
        absl::AbortedError(fmt::format("slot {} was replaced or dropped during a scan", scan.slot)),
        {}, scan.cursor);
  }
  char* const begin = records.empty() ? nullptr : records.front().data();
  char* end = begin;
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& [key, location] = scan.entries[i];
    const auto mutation =
        ParseRecord({records[i].data(), records[i].size()},
                    segments_.GetSalt(location.offset).generation, location.offset);
    if (!mutation) {
      SLOTKV_PROBE("storage.scan_damage");
      context_.ReportDamage({scan.slot}, key, location);
      return scan.on_done(
          absl::DataLossError(fmt::format("the record of slot {} at offset {} is corrupt",
                                          scan.slot, location.offset)),
          {}, scan.cursor);
    }
    end = MoveMutation(end, *mutation);
  }
  std::string_view puts(begin, end);
  if (!scan.cached_puts.empty()) puts = scan.cached_puts.append(puts);
  scan.on_done(absl::OkStatus(), puts, scan.cursor);
}

}  // namespace slotkv::storage
