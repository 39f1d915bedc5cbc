#pragma once

#include <atomic>
#include <span>

#include "base/counter.h"
#include "base/types.h"

namespace slotkv::io {

// What one core publishes about its reads of a device. Threads: that core writes, and all read.
struct alignas(kCacheLineBytes) LookupActivity {
  static constexpr Duration kUnknownLatency = std::chrono::seconds(1);

  Counter fast_count;
  Counter slow_count;
  std::atomic<Instant> last_time{Instant::min()};
  std::atomic<Instant> last_small_time{Instant::min()};
  std::atomic<Duration> min_latency{kUnknownLatency};
};

// One core's view of the lookups of all cores on one device
// (journal/decisions/storage/io-scheduler.md). It writes only its own activity, and reads the
// others' at most once per millisecond. Threads: its core.
class LookupMonitor {
 public:
  static constexpr double kMaxBackgroundRate = 512 * kMiB;

  LookupMonitor(std::span<LookupActivity> activities, size_t core)
      : activities_(activities), own_activity_(activities[core]) {}

  void RecordLookupStart(Instant now, bool is_bulk);
  void RecordLookupLatency(Duration latency);
  // For every successful read, whether it is a lookup or not.
  void RecordReadLatency(Duration latency);

  // Updates the results of the methods below, unless they are recent.
  void SampleCores(Instant now);
  bool HasLookups() const { return has_lookups_; }
  bool HasSmallLookups() const { return has_small_lookups_; }  // Those that are not bulk.
  // Returns the time in the device that 99% of lookups should stay within.
  Duration GetLatencyLimit() const;
  // Returns the bytes per second of background I/O at which they just do.
  double GetBackgroundRate() const { return background_rate_; }

 private:
  std::span<LookupActivity> activities_;
  LookupActivity& own_activity_;
  Instant next_sample_time_ = Instant::min();
  uint64_t fast_count_ = 0;
  uint64_t slow_count_ = 0;
  Duration min_latency_ = LookupActivity::kUnknownLatency;
  double background_rate_ = kMaxBackgroundRate;
  bool has_lookups_ = false;
  bool has_small_lookups_ = false;
};

}  // namespace slotkv::io
