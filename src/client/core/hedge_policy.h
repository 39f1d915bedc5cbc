#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace slotkv::client {

// Decides when a batch of gets also goes to other replicas. For each order of magnitude of the
// batch size, the delay settles where about 3% of the batches are hedged in vain, which is the 97th
// percentile of the latency without stalls. A hedge that overtakes a stalled node does not count,
// or frequent stalls would raise the delay to their own duration.
class HedgePolicy {
 public:
  static constexpr Duration kInitialDelay = std::chrono::milliseconds(1);
  static constexpr Duration kMinDelay = std::chrono::microseconds(50);
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(15);

  HedgePolicy() { delays_.fill(kInitialDelay); }

  // Returns the delay for a new batch.
  Duration RecordBatch(size_t item_count) {
    credit_ = std::min(credit_ + 1, kMaxCredit);
    Duration& delay = delays_[std::bit_width(item_count)];
    delay = std::max(delay - delay / 256, kMinDelay);
    return delay;
  }

  // Returns false if hedges have recently added too much load.
  bool ClaimHedge() {
    if (credit_ < kHedgeCost) return false;
    credit_ -= kHedgeCost;
    return true;
  }

  // Call it for a hedged batch that has finished while a node that it awaited is still silent.
  void RecordUsefulHedge() { credit_ += kHedgeCost; }

  // Call it for any other batch that took longer than its `delay`.
  void RecordLateBatch(size_t item_count, Duration delay) {
    Duration& next_delay = delays_[std::bit_width(item_count)];
    // Concurrent batches are late together. Each counts, but one event at most doubles the delay.
    const Duration limit = std::clamp(2 * delay, next_delay, kMaxDelay);
    next_delay = std::min(next_delay + next_delay / 8, limit);
  }

 private:
  // At most one batch in this many is hedged in vain, after a burst of 100.
  static constexpr int kHedgeCost = 10;
  static constexpr int kMaxCredit = 100 * kHedgeCost;

  std::array<Duration, 33> delays_;  // By the bit width of the item count.
  int credit_ = kMaxCredit;
};

}  // namespace slotkv::client
