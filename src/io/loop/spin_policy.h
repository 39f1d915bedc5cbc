#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::io {

// Decides whether an idle loop polls or sleeps (journal/decisions/frontend/event-loop.md).
//
// The loop polls while its rounds of events are on average less than `interval` apart, or those
// with reads less than kReadIntervalFactor times that. So steady traffic never pays for a wake-up,
// while heartbeats and short bursts cause no polling at all.
class SpinPolicy {
 public:
  explicit SpinPolicy(Duration interval)
      : interval_(interval), traffic_(interval), reads_(kReadIntervalFactor * interval) {}

  void RecordTraffic(Instant time) {
    last_traffic_time_ = time;
    traffic_.AddEvent(time);
  }
  void RecordReads(Instant time) { reads_.AddEvent(time); }

  // A slow sched_yield() means that another thread needs this CPU. A sleeping loop leaves it to
  // that thread and preempts it on an event, while a polling loop would wait for its time slice.
  void RecordYield(Instant start, Instant end) {
    if (end - start < kContendedYieldDuration) return;
    suppression_end_ =
        end + std::min<Duration>(kSuppressionFactor * (end - start), kMaxSuppression);
  }

  bool ShouldSpin(Instant time, bool has_disk_operations) const {
    if (time < suppression_end_) return false;
    return traffic_.IsHalfFull(time) || reads_.IsHalfFull(time) ||
           (has_disk_operations && time - last_traffic_time_ < interval_);
  }

 private:
  // Gains `interval` for each event, and drains in real time.
  class LeakyBucket {
   public:
    explicit LeakyBucket(Duration interval) : interval_(interval) {}

    void AddEvent(Instant time) {
      empty_time_ = std::min(std::max(empty_time_, time) + interval_, time + kCapacity * interval_);
    }
    bool IsHalfFull(Instant time) const { return empty_time_ - time > kCapacity / 2 * interval_; }

   private:
    static constexpr int kCapacity = 32;

    Duration interval_;
    Instant empty_time_;
  };

  static constexpr int kReadIntervalFactor = 32;
  static constexpr int kSuppressionFactor = 50;
  static constexpr std::chrono::microseconds kContendedYieldDuration{500};
  static constexpr std::chrono::milliseconds kMaxSuppression{200};

  Duration interval_;
  LeakyBucket traffic_;
  LeakyBucket reads_;
  Instant last_traffic_time_;
  Instant suppression_end_;
};

}  // namespace slotkv::io
