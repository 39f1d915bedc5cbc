#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <thread>

namespace slotkv {

// Spaces out batches of keys. Time that a batch leaves unused is not saved up.
class RateLimiter {
 public:
  // Sleeps until the previous batch has had its time, and charges `key_count` keys.
  void WaitForTurn(size_t key_count, double keys_per_second) {
    std::this_thread::sleep_until(next_time_);
    ChargeKeys(key_count, keys_per_second, Clock::now());
  }

  // The two halves of WaitForTurn(), for a caller that has another clock or other work.
  std::chrono::steady_clock::time_point GetNextTime() const { return next_time_; }
  void ChargeKeys(size_t key_count, double keys_per_second,
                  std::chrono::steady_clock::time_point now) {
    const std::chrono::duration<double> cost(static_cast<double>(key_count) / keys_per_second);
    next_time_ = std::max(next_time_, now - kMaxLateness) +
                 std::chrono::duration_cast<Clock::duration>(cost);
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::milliseconds kMaxLateness{1};  // Makes up for late wake-ups.

  Clock::time_point next_time_;
};

}  // namespace slotkv
