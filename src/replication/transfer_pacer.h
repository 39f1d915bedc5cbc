#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::replication {

// Spaces out the batches of catch-ups, copies and cache warm-ups. See journal/migration.md.
class TransferPacer {
 public:
  // The longest that one batch, or one receiver, delays the next batch.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(500);

  explicit TransferPacer(size_t bytes_per_second)
      : bytes_per_second_(static_cast<int64_t>(bytes_per_second)) {}

  // Returns when the next batch may start.
  Instant GetNextTime() const { return next_time_; }
  Duration GetDelay(Instant now) const { return std::max(next_time_, now) - now; }

  // Accounts for a batch of `bytes` that starts at `now`.
  void Charge(Instant now, size_t bytes) {
    Postpone(now, GetDelay(now) + GetDuration(kBatchOverheadBytes + bytes));
  }

  // Corrects the size of a batch that was charged before its size was known.
  void CorrectCharge(size_t charged_bytes, size_t bytes) {
    next_time_ += GetDuration(bytes) - GetDuration(charged_bytes);
  }

  void Postpone(Instant now, Duration delay) {
    next_time_ = std::max(next_time_, now + std::min(delay, kMaxDelay));
  }

 private:
  static constexpr size_t kBatchOverheadBytes = 256;

  Duration GetDuration(size_t bytes) const {
    return Duration(std::chrono::seconds(1)) * static_cast<int64_t>(bytes) / bytes_per_second_;
  }

  int64_t bytes_per_second_;
  Instant next_time_ = Instant::min();
};

}  // namespace slotkv::replication
