#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::simulation {

// A device that transfers bytes in order, at a limited rate.
class Throttle {
 public:
  // Zero removes the limit. Transfers that are queued keep their times.
  void SetRate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // Queues `size` bytes, and returns the time until they are transferred.
  Duration QueueTransfer(size_t size, Instant now) {
    if (bytes_per_second_ == 0) return {};
    const auto transfer_ns = static_cast<int64_t>(size * std::nano::den / bytes_per_second_);
    idle_time_ = std::max(idle_time_, now) + Duration(transfer_ns);
    return idle_time_ - now;
  }

 private:
  uint64_t bytes_per_second_ = 0;
  Instant idle_time_;  // When the queue becomes empty.
};

}  // namespace slotkv::simulation
