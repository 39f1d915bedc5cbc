#pragma once

#include <array>
#include <atomic>

#include "base/split_mix.h"
#include "base/types.h"

namespace slotkv::frontend {

// Counts a random sample of one core's requests by slot. A request outside the sample costs one
// subtraction per batch and touches no counter.
// Threads: one core records; any thread reads.
class SlotSampler {
 public:
  static constexpr uint32_t kMeanStride = 32;  // Requests per sample.

  // Records `request_count` requests. `find_slot(index)` returns the slot of one of them, or
  // kSlotCount if this node did not serve it.
  template <typename SlotFinder>
  void RecordRequests(size_t request_count, SlotFinder find_slot) {
    // A random stride cannot resonate with batches that have a fixed order.
    for (; skip_count_ < request_count; skip_count_ += DrawStride()) {
      const size_t slot = find_slot(skip_count_);
      if (slot == kSlotCount) continue;
      Increment(slot_counts_[slot]);
      Increment(total_count_);
    }
    skip_count_ -= request_count;
  }

  // These two counts wrap around.
  uint32_t GetSampleCount(SlotId slot) const {
    return slot_counts_[slot].load(std::memory_order_relaxed);
  }
  uint32_t GetTotalSampleCount() const { return total_count_.load(std::memory_order_relaxed); }

 private:
  static void Increment(std::atomic<uint32_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  size_t DrawStride() { return 1 + DrawSplitMix(random_state_) % (2 * kMeanStride - 1); }

  size_t skip_count_ = 0;  // The requests before the next sample.
  uint64_t random_state_ = 0;
  std::atomic<uint32_t> total_count_{0};
  std::array<std::atomic<uint32_t>, kSlotCount> slot_counts_{};
};

// The samplers of one core.
struct RequestSamplers {
  SlotSampler reads;
  SlotSampler writes;
};

}  // namespace slotkv::frontend
