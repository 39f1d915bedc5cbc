#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace slotkv::protocol {

// A message costs a node as much as about this many keys.
inline constexpr size_t kKeysPerMessageCost = 20;

// Decides when a reply is late, and limits the load that hedges add.
//
// The delay is a multiple of the median wait for a reply, for each order of magnitude of the batch
// size. A minority of slow nodes does not move that median, and an overload of all nodes does.
class HedgePolicy {
 public:
  static constexpr Duration kMinDelay = std::chrono::microseconds(150);
  static constexpr int kDelayPerMedianWait = 4;
  // Hedges cost at most this fraction of the first attempts, after a burst of kMaxCredit.
  static constexpr int64_t kLoadDivisor = 10;
  static constexpr int64_t kMaxCredit = 8000 * kLoadDivisor;

  // Returns how long after its last send a batch of `item_count` keys is late.
  Duration GetDelay(size_t item_count) const {
    return std::max(delays_[std::bit_width(item_count)], GetMinDelay(item_count));
  }

  // Half of the nodes of a batch of `item_count` keys had replied `wait` after its last send. Its
  // delay was `initial_delay`. Concurrent batches are late together, and then at most double that.
  void RecordWait(size_t item_count, Duration wait, Duration initial_delay) {
    const Duration delay = GetDelay(item_count);
    delays_[std::bit_width(item_count)] =
        wait > delay / kDelayPerMedianWait
            ? std::clamp(2 * initial_delay, delay, delay + delay / 16)
            : delay - delay / 17;
  }

  void RecordFirstAttempts(size_t message_count, size_t key_count) {
    credit_ = std::min(credit_ + ComputeCost(message_count, key_count), kMaxCredit);
  }
  void RecordHedges(size_t message_count, size_t key_count) {
    credit_ = std::max(credit_ - kLoadDivisor * ComputeCost(message_count, key_count), -kMaxCredit);
  }
  // Half of the credit is reserved for the hedges that save the most time.
  bool AllowsHedge(bool is_urgent) const { return credit_ > (is_urgent ? 0 : kMaxCredit / 2); }

 private:
  static Duration GetMinDelay(size_t item_count) {
    return std::max<Duration>(kMinDelay, std::chrono::microseconds(item_count));
  }
  static int64_t ComputeCost(size_t message_count, size_t key_count) {
    return static_cast<int64_t>(kKeysPerMessageCost * message_count + key_count);
  }

  int64_t credit_ = kMaxCredit;
  std::array<Duration, 33> delays_{};  // By the bit width of the item count.
};

}  // namespace slotkv::protocol
