#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/types.h"

namespace slotkv::bulk {

// Decides how long a dump scans between two sweeps. A short pause starves the scans, and after a
// long one the nodes have discarded changes. Threads: one at a time.
class SweepSchedule {
 public:
  static constexpr Duration kMinPause = std::chrono::milliseconds(10);
  static constexpr Duration kNormalPause = std::chrono::milliseconds(500);
  // The next sweep must read the writes of the pause too. Without this limit, sweeps that are less
  // than twice as fast as the writers would grow until the streams expire.
  static constexpr Duration kMaxPause = std::chrono::seconds(1);

  // Records that a stream has expired since the previous sweep.
  void RecordExpiry() { has_expiry_ = true; }

  // Ends a sweep, and returns the pause after it. The scans get at least `scan_duration`, up to
  // kMaxPause, unless streams have expired recently.
  Duration FinishSweep(Duration scan_duration) {
    if (std::exchange(has_expiry_, false)) {
      pause_ = std::max(pause_ / 2, kMinPause);
      recovery_count_ = std::min(2 * recovery_count_, kMaxRecoveryCount);
      clean_count_ = 0;
    } else if (++clean_count_ >= recovery_count_) {
      pause_ = std::min(2 * pause_, kNormalPause);
      clean_count_ = 0;
    }
    return pause_ == kNormalPause ? std::clamp(scan_duration, kNormalPause, kMaxPause) : pause_;
  }

 private:
  static constexpr uint64_t kMaxRecoveryCount = uint64_t{1} << 32;

  Duration pause_ = kNormalPause;
  bool has_expiry_ = false;
  uint64_t clean_count_ = 0;  // Of the sweeps since `pause_` has changed.
  // The `clean_count_` at which `pause_` doubles. A fault expires streams once, but logs that are
  // too short do so whenever the pause has grown, so each expiry doubles this.
  uint64_t recovery_count_ = 8;
};

}  // namespace slotkv::bulk
