#pragma once

#include <cstdint>

#include "base/types.h"

namespace slotkv::replication {

// Measures how long one log takes to make durable what is already durable on a quorum. It counts
// retry ticks instead of time, so that a pause of the observer does not count as lag.
class LagTracker {
 public:
  static constexpr uint8_t kMaxLagTickCount = 10;

  // Returns whether the log still lacks an entry that a quorum had kMaxLagTickCount ticks ago.
  bool Tick(Sequence durable_sequence, Sequence quorum_sequence) {
    if (durable_sequence >= awaited_sequence_) {
      awaited_sequence_ = quorum_sequence;
      tick_count_ = 0;
    } else if (tick_count_ < kMaxLagTickCount) {
      ++tick_count_;
    }
    return tick_count_ == kMaxLagTickCount;
  }
  // Returns for how many ticks the log has lacked the awaited entry.
  uint8_t GetTickCount() const { return tick_count_; }

 private:
  Sequence awaited_sequence_ = 0;
  uint8_t tick_count_ = 0;
};

}  // namespace slotkv::replication
