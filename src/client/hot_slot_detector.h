#pragma once

#include <algorithm>
#include <bitset>
#include <vector>

#include "base/types.h"

namespace slotkv::client {

// Finds the slots whose lookups would unbalance the cluster. All clients of one application see
// about the same skew, so each decides alone. A slot is hot in the period in which it passes both
// thresholds, and in the next one.
class HotSlotDetector {
 public:
  // Below this count per period, a client's lookups are too few to matter or to estimate a share.
  static constexpr uint32_t kMinLookupCount = 64;
  // The other threshold is the mean share of a node, divided by this.
  static constexpr uint64_t kNodeShareDivisor = 2;

  // Counts one lookup, and returns whether its slot is hot.
  bool RecordLookup(SlotId slot, size_t node_count) {
    ++total_count_;
    const uint32_t count = ++counts_[slot];
    if (count % kMinLookupCount == 0 && count * kNodeShareDivisor * node_count >= total_count_) {
      is_hot_[slot] = stays_hot_[slot] = true;
    }
    return is_hot_[slot];
  }

  void BeginPeriod() {
    is_hot_ = stays_hot_;
    stays_hot_.reset();
    std::ranges::fill(counts_, 0);
    total_count_ = 0;
  }

 private:
  std::vector<uint32_t> counts_ = std::vector<uint32_t>(kSlotCount);
  uint64_t total_count_ = 0;
  std::bitset<kSlotCount> is_hot_;
  std::bitset<kSlotCount> stays_hot_;
};

}  // namespace slotkv::client
