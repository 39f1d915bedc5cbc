#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::replication {

// What an entry costs the rate limit beside its mutations.
inline constexpr size_t kEntryOverheadBytes = 512;

// A token bucket, kept as the time at which the next batch may start.
class TransferRateLimiter {
 public:
  explicit TransferRateLimiter(size_t bytes_per_second)
      : bytes_per_second_(static_cast<int64_t>(bytes_per_second)) {}

  Instant GetNextTime() const { return next_time_; }
  Duration GetDelay(Instant now) const { return std::max(next_time_, now) - now; }

  void ConsumeBytes(Instant now, size_t bytes) {
    next_time_ =
        std::min(std::max(next_time_, now - kMaxBurst) + GetDuration(bytes), now + kMaxDelay);
  }

  // Adds `bytes` to what the rate allows.
  void AddBytes(Instant now, size_t bytes) {
    if (next_time_ > now) next_time_ -= GetDuration(bytes);
  }

  void PostponeNextTime(Instant now, Duration delay) {
    if (delay <= Duration::zero()) return;
    next_time_ = std::max(next_time_, now + std::min(delay, kMaxDelay));
  }

 private:
  // The longest that one batch, or one receiver, delays the next batch.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(500);
  // Makes up for the late timers of a busy core.
  static constexpr Duration kMaxBurst = std::chrono::milliseconds(2);

  Duration GetDuration(size_t bytes) const {
    return Duration(std::chrono::seconds(1)) *
           std::min(static_cast<int64_t>(bytes), bytes_per_second_) / bytes_per_second_;
  }

  int64_t bytes_per_second_;
  Instant next_time_ = Instant::min();
};

}  // namespace slotkv::replication
