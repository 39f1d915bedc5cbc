#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::io {

// Decides whether an idle loop polls or sleeps (journal/event-loop.md).
//
// A leaky bucket gains `interval` for each round of events and drains in real time. The loop polls
// while the bucket is more than half full, so a steady rate above one round per `interval` never
// pays for a wake-up, while heartbeats and short bursts cause no polling at all.
class SpinPolicy {
 public:
  explicit SpinPolicy(Duration interval) : interval_(interval) {}

  void RecordTraffic(Instant time) {
    last_traffic_time_ = time;
    empty_time_ = std::min(std::max(empty_time_, time) + interval_, time + kCapacity * interval_);
  }

  // A slow sched_yield() means that another thread needs this CPU. A sleeping loop leaves it to
  // that thread and preempts it on an event, while a polling loop would wait for its time slice.
  void RecordYield(Instant start, Instant end) {
    if (end - start < kContendedYieldDuration) return;
    suppression_end_ =
        end + std::min<Duration>(kSuppressionFactor * (end - start), kMaxSuppression);
  }

  bool ShouldSpin(Instant time, bool has_disk_operations) const {
    if (time < suppression_end_) return false;
    return empty_time_ - time > kCapacity / 2 * interval_ ||
           (has_disk_operations && time - last_traffic_time_ < interval_);
  }

 private:
  static constexpr int kCapacity = 32;
  static constexpr int kSuppressionFactor = 50;
  static constexpr std::chrono::microseconds kContendedYieldDuration{500};
  static constexpr std::chrono::milliseconds kMaxSuppression{200};

  Duration interval_;
  Instant last_traffic_time_;
  Instant empty_time_;
  Instant suppression_end_;
};

}  // namespace slotkv::io
