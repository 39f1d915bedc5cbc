#include "frontend/monitoring/hot_key_table.h"

#include <utility>

#include "base/checksum.h"

namespace slotkv::frontend {
namespace {

// Fewer samples of a key say too little about its rate.
constexpr uint32_t kMinSampleCount = 3;

}  // namespace

void HotKeyTable::RecordSample(std::string_view key, SlotId slot, bool is_write, Instant now) {
  AdvanceWindow(now);
  // The seed changes, so that two hot keys do not share a bucket for more than a window.
  Bucket& bucket = buckets_[ComputeChecksum(key, window_index_) % kBucketCount];
  if (const uint64_t hash = ComputeChecksum(key); bucket.candidate.hash != hash) {
    if (bucket.vote_count > 0) {
      --bucket.vote_count;
      return;
    }
    bucket.candidate = {.hash = hash, .slot = slot, .key = KeyPrefix(key)};
  }
  ++bucket.vote_count;
  ++(is_write ? bucket.candidate.write_count : bucket.candidate.read_count);
}

std::vector<HotKey> HotKeyTable::ListHotKeys(Instant now) {
  AdvanceWindow(now);
  return {previous_keys_.begin(), previous_keys_.begin() + previous_key_count_};
}

void HotKeyTable::AdvanceWindow(Instant now) {
  const int64_t index = now.time_since_epoch() / kWindow;
  if (index <= window_index_) return;
  const bool is_adjacent = index == window_index_ + 1;
  window_index_ = index;
  previous_key_count_ = 0;
  for (Bucket& bucket : buckets_) {
    const HotKey candidate = std::exchange(bucket, {}).candidate;
    if (!is_adjacent || candidate.GetSampleCount() < kMinSampleCount) continue;
    if (previous_key_count_ < kMaxKeyCount) {
      previous_keys_[previous_key_count_++] = candidate;
      continue;
    }
    HotKey& coldest = *std::ranges::min_element(previous_keys_, {}, &HotKey::GetSampleCount);
    if (coldest.GetSampleCount() < candidate.GetSampleCount()) coldest = candidate;
  }
}

}  // namespace slotkv::frontend
