#include "storage/read/slot_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <list>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMaxRetainedReadCount = 256;
// Bounds the tasks that check, send and append one batch of a scan.
constexpr size_t kMaxScanBytes = 16 * kKiB;
constexpr size_t kMaxUrgentScanBytes = 128 * kKiB;
constexpr size_t kMaxKeyPutBytes =
    sizeof(protocol::MutationHeader) + sizeof(uint64_t) + protocol::kMaxKeyBytes;

IoClass GetIoClass(const ScanQuery& query) {
  if (query.is_for_client) return IoClass::kScan;
  return query.is_urgent ? IoClass::kRejoin : IoClass::kCatchUp;
}

// Returns the limit on the total size of the records of one step.
size_t GetMaxStepBytes(const ScanQuery& query, const Geometry& geometry) {
  // A step for expired keys passes on no value, so only the quota limits its parallel reads.
  if (query.expired_by_ms != 0) return SIZE_MAX;
  const size_t bytes = std::min<size_t>(query.is_urgent ? kMaxUrgentScanBytes : kMaxScanBytes,
                                        geometry.max_record_bytes);
  if (query.includes_values || query.max_put_bytes == SIZE_MAX) return bytes;
  // A SCAN runs one step at a time, which should fill the device's queue. Until a record is read,
  // all of it counts against `max_put_bytes`, and reaching that limit would end the page.
  return std::max(bytes, query.max_put_bytes / 8 * 7);
}

bool Matches(const ScanQuery& query, std::string_view key) {
  return key.size() <= query.max_key_size && key.starts_with(query.key_prefix);
}

// Only its record shows whether a key that is not inline matches.
bool MayMatch(const ScanQuery& query, const IndexKey& key, const KeyHasher& hasher) {
  return key.IsInline()
             ? Matches(query, key.GetInlineKey())
             : hasher.MayMatch(hasher.ComputeCode(key), query.key_prefix, query.max_key_size);
}

// Returns the shortest prefix of `hash` that exceeds `previous_hash`. Clients see cursors, and the
// whole hash of a known key could reveal the seed.
uint64_t FindSeparator(uint64_t previous_hash, uint64_t hash) {
  return hash & -std::bit_floor((previous_hash ^ hash) | 1);
}

}  // namespace

template <typename Request>
void SlotReader::Submit(IoClass io_class, Request request) {
  auto owner = std::make_unique<Request>(std::move(request));
  Request* const pointer = owner.get();
  reader_.Submit({io_class, [this, pointer] { return Select(*pointer); },
                  [this, owner = std::move(owner)](std::span<const std::span<char>> results) {
                    Finish(*owner, results);
                  }});
}

void SlotReader::ReadRetainedEntries(SlotId slot, Sequence first_sequence, size_t max_bytes,
                                     IoClass io_class,
                                     Callback<void(std::span<const protocol::LogEntry>)> on_done) {
  Submit(io_class, RetainedRead{slot, slots_.GetGeneration(slot), first_sequence, max_bytes,
                                std::move(on_done)});
}

void SlotReader::ScanSlot(SlotId slot, ScanCursor cursor, ScanSource source,
                          Partition::ScanCallback on_done) {
  QuerySlot(slot, cursor, {.source = source},
            [on_done = std::move(on_done)](const ScanResult& result) mutable {
              on_done(result.status, result.puts, result.next_cursor);
            });
}

void SlotReader::QuerySlot(SlotId slot, ScanCursor cursor, const ScanQuery& query,
                           Callback<void(const ScanResult&)> on_done) {
  Submit(
      GetIoClass(query),
      Scan{slot, slots_.GetGeneration(slot), query, {.next_cursor = cursor}, std::move(on_done)});
}

std::vector<Location> SlotReader::Select(RetainedRead& read) const {
  const SlotState* const state = slots_.Find(read.slot);
  if (state == nullptr) return {};
  ExtentReader::Quota quota(context_);
  size_t total_bytes = 0;
  for (const RetainedLog::Entry& entry : retained_.Find(
           slots_.GetRetainedChain(*state), read.first_sequence, kMaxRetainedReadCount)) {
    uint32_t entry_bytes = 0;
    for (const auto& [frame, ordinal] : entry) {
      if (segments_.GetOrdinal(context_.geometry.GetSegmentIndex(frame.offset)) != ordinal) {
        return read.frames;
      }
      entry_bytes += frame.size;
    }
    total_bytes += entry_bytes;
    const bool is_first = read.frames.empty();
    const bool is_adjacent = !is_first && read.frames.back().offset + read.frames.back().size ==
                                              entry.front().frame.offset;
    if ((total_bytes > read.max_bytes && !is_first) || !quota.Consume(entry_bytes, is_adjacent)) {
      break;
    }
    for (const RetainedLog::Fragment& fragment : entry) read.frames.push_back(fragment.frame);
  }
  return read.frames;
}

void SlotReader::Finish(RetainedRead& read, std::span<const std::span<char>> frames) const {
  if (slots_.GetGeneration(read.slot) != read.generation) return read.on_done({});
  std::vector<protocol::LogEntry> entries;
  std::list<std::string> joined_mutations;  // Of the entries with several frames.
  for (size_t i = 0; i < frames.size(); ++i) {
    const Salt salt = segments_.GetSalt(read.frames[i].offset);
    std::string_view bytes(frames[i].data(), frames[i].size());
    const auto frame = ConsumeFrame(bytes, salt);
    // No checksum covers a frame whose type reads as kMark.
    const bool is_expected =
        frame && bytes.empty() && frame->header.mark.type <= FrameType::kReloggedEntry &&
        frame->header.mark.slot == read.slot &&
        frame->header.mark.position.sequence == read.first_sequence + entries.size();
    std::optional<std::string_view> mutations =
        is_expected ? ExtractMutations(*frame, frames[i].data(), salt) : std::nullopt;
    if (!mutations) {
      context_.on_corrupt_bytes(salt.offset);
      break;
    }
    const uint8_t flags = frame->header.mark.flags & (kFirstFragment | kLastFragment);
    if (flags != (kFirstFragment | kLastFragment)) {
      SLOTKV_PROBE("storage.retained_fragment_read");
      if (flags == kFirstFragment) joined_mutations.emplace_back();
      mutations = joined_mutations.back().append(*mutations);
      if (flags != kLastFragment) continue;
    }
    entries.push_back(frame->MakeEntry(*mutations));
  }
  read.on_done(entries);
}

std::vector<Location> SlotReader::Select(Scan& scan) const {
  const ScanQuery& query = scan.query;
  ScanResult& result = scan.result;
  uint64_t previous_hash = result.next_cursor.next_hash;
  std::vector<IndexEntry> candidates;
  if (query.expired_by_ms == 0) {
    context_.index.Scan({scan.slot}, result.next_cursor, candidates);
  } else {
    context_.index.ScanExpiredKeys(scan.slot, query.expired_by_ms, result.next_cursor, candidates);
  }
  const size_t filtered_count = std::erase_if(candidates, [&](const IndexEntry& entry) {
    return !MayMatch(query, entry.key, hasher_) ||
           (!query.includes_uncached_keys && !context_.index.IsCached(scan.slot, entry.key));
  });
  std::vector<std::pair<uint64_t, size_t>> hashes;
  hashes.reserve(candidates.size());
  for (const IndexEntry& entry : candidates) {
    hashes.emplace_back(hasher_.ComputeHash(entry.key), hashes.size());
  }
  std::ranges::sort(hashes);
  ExtentReader::Quota quota(context_);
  const size_t max_bytes = GetMaxStepBytes(query, context_.geometry);
  size_t total_bytes = 0;
  size_t put_bytes = 0;
  const auto get_put_size = [&](size_t size) {
    return query.includes_values ? size : std::min(size, kMaxKeyPutBytes);
  };
  // Returns false if `hashes[position]` is left for the next step. A cursor cannot point between
  // equal hashes, so the first of those decides for all.
  const auto add_entry = [&](size_t position) {
    const uint64_t hash = hashes[position].first;
    const IndexEntry& entry = candidates[hashes[position].second];
    const std::optional<protocol::Mutation> put = FindPutInMemory(scan, entry);
    const size_t size = put ? put->GetEncodedSize() : entry.location.size;
    const size_t put_size = get_put_size(size);
    const size_t record_size = put ? GetRecordSize(*put) : size;
    if (position == 0 || hash != previous_hash) {
      if (result.entry_count >= query.max_entry_count) return false;
      size_t colliding_bytes = 0;
      while (++position < hashes.size() && hashes[position].first == hash) {
        colliding_bytes += get_put_size(candidates[hashes[position].second].location.size);
      }
      if (put_size + colliding_bytes > query.max_put_bytes - put_bytes) {
        result.next_put_bytes = put_size + colliding_bytes;
        return false;
      }
      if ((total_bytes > 0 && total_bytes + record_size + colliding_bytes > max_bytes) ||
          (!put && !quota.Consume(size))) {
        return false;
      }
    }
    total_bytes += record_size;
    put_bytes += put_size;
    if (put) {
      protocol::AppendMutation(scan.copied_puts, *put);
    } else {
      scan.entries.push_back(entry);
    }
    return true;
  };
  for (size_t position = 0; position < hashes.size(); ++position) {
    const uint64_t hash = hashes[position].first;
    if (!add_entry(position)) {
      result.next_cursor = {result.entry_count == 0 ? previous_hash
                                                    : FindSeparator(previous_hash, hash)};
      break;
    }
    ++result.entry_count;
    previous_hash = hash;
  }
  result.entry_count += filtered_count;
  std::ranges::sort(scan.entries, {},
                    [](const IndexEntry& entry) { return entry.location.offset; });
  std::vector<Location> locations;
  locations.reserve(scan.entries.size());
  for (const IndexEntry& entry : scan.entries) locations.push_back(entry.location);
  return locations;
}

std::optional<protocol::Mutation> SlotReader::FindPutInMemory(const Scan& scan,
                                                              const IndexEntry& entry) const {
  if (scan.query.source != ScanSource::kCacheOrFlash || !entry.key.IsInline()) {
    return std::nullopt;
  }
  if (scan.query.includes_values) return context_.index.FindCachedPut(scan.slot, entry.key);
  return protocol::Mutation{
      .key = entry.key.GetInlineKey(),
      .expiry_time_ms =
          entry.location.has_expiry ? context_.index.FindExpiry({scan.slot}, entry.key) : 0};
}

void SlotReader::Finish(Scan& scan, std::span<const std::span<char>> records) const {
  const ScanQuery& query = scan.query;
  if (slots_.GetGeneration(scan.slot) != scan.generation) {
    return scan.on_done({absl::AbortedError(
        fmt::format("slot {} was replaced or dropped during a scan", scan.slot))});
  }
  // A record whose read has failed is empty, and has no address in the buffer.
  const auto first_read = std::ranges::find_if_not(records, &std::span<char>::empty);
  char* const begin = first_read == records.end() ? nullptr : first_read->data();
  char* end = begin;
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& [key, location] = scan.entries[i];
    const auto mutation =
        ParseRecord({records[i].data(), records[i].size()},
                    segments_.GetSalt(location.offset).generation, location.offset);
    if (!mutation) {
      SLOTKV_PROBE("storage.scan_damage");
      context_.ReportDamage({scan.slot}, key, location);
      // A read error counts as recurring damage even if the key was overwritten during the retries.
      if (records[i].empty()) context_.listener->OnDamage(scan.slot);
      if (query.source != ScanSource::kIntactFlash) {
        scan.result.status.Update(absl::DataLossError(fmt::format(
            "the record of slot {} at offset {} is corrupt", scan.slot, location.offset)));
      }
      continue;
    }
    if (!Matches(query, mutation->key)) continue;
    if (query.includes_values) {
      end = MoveMutation(end, *mutation);
    } else {
      protocol::AppendMutation(scan.copied_puts,
                               {.key = mutation->key, .expiry_time_ms = mutation->expiry_time_ms});
    }
  }
  if (!scan.result.status.ok()) return scan.on_done({scan.result.status});
  scan.result.puts = {begin, end};
  if (!scan.copied_puts.empty()) scan.result.puts = scan.copied_puts.append(scan.result.puts);
  scan.on_done(scan.result);
}

}  // namespace slotkv::storage
