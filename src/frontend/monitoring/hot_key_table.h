#pragma once

#include <array>
#include <vector>

#include "frontend/monitoring/slow_log.h"

namespace slotkv::frontend {

struct HotKey {
  uint32_t GetSampleCount() const { return read_count + write_count; }

  uint64_t hash = 0;
  uint32_t read_count = 0;  // Samples in one window.
  uint32_t write_count = 0;
  SlotId slot = 0;
  KeyPrefix key;
};

// Finds the most frequent of one core's sampled keys in each window, by a majority vote in each of
// kBucketCount hash buckets. Counts are never too high. Does not allocate while recording.
// Threads: that core.
class HotKeyTable {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(2);
  static constexpr size_t kMaxKeyCount = 16;

  void RecordSample(std::string_view key, SlotId slot, bool is_write, Instant now);
  // Returns the hot keys of the window before the one that contains `now`.
  std::vector<HotKey> ListHotKeys(Instant now);

 private:
  static constexpr size_t kBucketCount = 256;

  struct Bucket {
    uint32_t vote_count = 0;  // The samples of `candidate` less those of other keys.
    HotKey candidate;
  };

  void AdvanceWindow(Instant now);

  int64_t window_index_ = 0;
  std::array<Bucket, kBucketCount> buckets_;
  std::array<HotKey, kMaxKeyCount> previous_keys_;
  size_t previous_key_count_ = 0;
};

}  // namespace slotkv::frontend
