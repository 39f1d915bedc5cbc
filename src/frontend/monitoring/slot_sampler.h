#pragma once

#include <array>
#include <atomic>

#include "base/types.h"
#include "frontend/monitoring/random_stride.h"

namespace slotkv::frontend {

// Counts a random sample of one core's requests by slot.
// Threads: one core records; any thread reads.
class SlotSampler {
 public:
  static constexpr uint32_t kMeanStride = 32;  // Requests per sample.

  // Records `request_count` requests. `find_slot(index)` returns the slot of one of them, or
  // kSlotCount if this node did not serve it.
  template <typename SlotFinder>
  void RecordRequests(size_t request_count, SlotFinder find_slot) {
    stride_.VisitSamples(request_count, [&](size_t index) {
      const size_t slot = find_slot(index);
      if (slot == kSlotCount) return;
      Increment(slot_counts_[slot]);
      Increment(total_count_);
    });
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

  RandomStride<kMeanStride> stride_;
  std::atomic<uint32_t> total_count_{0};
  std::array<std::atomic<uint32_t>, kSlotCount> slot_counts_{};
};

// The samplers of one core.
struct RequestSamplers {
  SlotSampler reads;
  SlotSampler writes;
};

}  // namespace slotkv::frontend
