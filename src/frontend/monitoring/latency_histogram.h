#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/counter.h"
#include "base/types.h"

namespace slotkv::frontend {

// Bucket `i` counts the latencies above 2^(i-1) us and up to 2^i us. The last one has no bound.
// Threads: one core records; any thread reads.
struct LatencyHistogram {
  static constexpr size_t kBucketCount = 24;

  static constexpr uint64_t GetUpperBoundUs(size_t bucket) { return uint64_t{1} << bucket; }

  void Record(Duration latency, uint64_t count) {
    const uint64_t latency_ns = std::max<int64_t>(latency.count(), 1);
    buckets[std::min<size_t>(std::bit_width((latency_ns - 1) / 1000), kBucketCount - 1)].Add(count);
    total_ns.Add(latency_ns * count);
  }

  Counter total_ns;
  std::array<Counter, kBucketCount> buckets;
};

}  // namespace slotkv::frontend
