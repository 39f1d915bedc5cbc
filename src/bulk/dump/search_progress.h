#pragma once

#include <chrono>
#include <cstdint>
#include <utility>

namespace slotkv::bulk {

// Decides when a dump abandons its searches of the voters' logs and takes new bases instead. Proof
// that a cursor has expired takes a read of three whole logs, which can cost far more than a base.
class SearchProgress {
 public:
  static constexpr std::chrono::seconds kInterval{10};

  // Records a read of `slot_count` streams that advanced their cursors by `entry_count` in total.
  // Returns whether it ends kInterval of reads that yielded less than one entry per stream.
  bool RecordRead(std::chrono::nanoseconds duration, uint64_t entry_count, uint64_t slot_count) {
    duration_ += duration;
    entry_count_ += entry_count;
    if (duration_ < kInterval) return false;
    duration_ = {};
    return std::exchange(entry_count_, 0) < slot_count;
  }

 private:
  std::chrono::nanoseconds duration_{};
  uint64_t entry_count_ = 0;
};

}  // namespace slotkv::bulk
