#include "io/disk/lookup_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 1ms;
constexpr Duration kIdleTimeout = 250ms;

// A device gets half of the millisecond that a batch may take. One that is too slow for that gets a
// multiple of its fastest read.
constexpr Duration kMinLatencyLimit = 500us;
constexpr int kLatencyLimitFactor = 5;

constexpr double kMinBackgroundRate = 4 * kMiB;
// What one lookup adds to the logarithm of that rate. They cancel out when 1% of lookups are slow.
constexpr double kSlowLookupExponent = -0.1;
constexpr double kFastLookupExponent = 0.001;

}  // namespace

void LookupMonitor::RecordLookupStart(Instant now, bool is_bulk) {
  own_activity_.last_time.store(now, std::memory_order_relaxed);
  if (!is_bulk) own_activity_.last_small_time.store(now, std::memory_order_relaxed);
}

void LookupMonitor::RecordLookupLatency(Duration latency) {
  (latency > GetLatencyLimit() ? own_activity_.slow_count : own_activity_.fast_count).Add();
}

void LookupMonitor::RecordReadLatency(Duration latency) {
  if (latency >= min_latency_) return;
  min_latency_ = latency;
  own_activity_.min_latency.store(latency, std::memory_order_relaxed);
}

Duration LookupMonitor::GetLatencyLimit() const {
  return std::max(kMinLatencyLimit, kLatencyLimitFactor * min_latency_);
}

void LookupMonitor::SampleCores(Instant now) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  const uint64_t previous_fast_count = std::exchange(fast_count_, 0);
  const uint64_t previous_slow_count = std::exchange(slow_count_, 0);
  has_lookups_ = has_small_lookups_ = false;
  for (const LookupActivity& activity : activities_) {
    fast_count_ += activity.fast_count.Get();
    slow_count_ += activity.slow_count.Get();
    has_lookups_ |= now < activity.last_time.load() + kIdleTimeout;
    has_small_lookups_ |= now < activity.last_small_time.load() + kIdleTimeout;
    min_latency_ = std::min(min_latency_, activity.min_latency.load());
  }
  const double exponent =
      kFastLookupExponent * static_cast<double>(fast_count_ - previous_fast_count) +
      kSlowLookupExponent * static_cast<double>(slow_count_ - previous_slow_count);
  background_rate_ =
      std::clamp(background_rate_ * std::exp(exponent), kMinBackgroundRate, kMaxBackgroundRate);
}

}  // namespace slotkv::io
