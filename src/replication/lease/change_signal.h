#pragma once

#include <atomic>
#include <bit>
#include <utility>
#include <vector>

#include "base/types.h"

namespace slotkv::replication {

// Wakes the cores whose reads wait for a change of a slot. A core subscribes and then checks the
// slot's state; the owner changes that state and then notifies. Both use sequentially consistent
// atomics, so no change is missed. Without subscribers, a notification writes no shared memory.
// Threads: every core.
class ChangeSignal {
 public:
  // Runs on the owner core of `slot`, and wakes `core`.
  using WakeFunction = Callback<void(SlotId slot, LoopIndex core) const>;

  // Call it before the loops start.
  void Connect(size_t core_count, WakeFunction wake_core) {
    subscribers_ = std::vector<std::atomic<uint64_t>>(RoundUp(core_count, kWordBits) / kWordBits);
    wake_core_ = std::move(wake_core);
  }

  // Makes the next notification wake `core`, once.
  void Subscribe(LoopIndex core) {
    subscribers_[core / kWordBits].fetch_or(uint64_t{1} << core % kWordBits);
  }

  void NotifyChange(SlotId slot) {
    for (size_t index = 0; index < subscribers_.size(); ++index) {
      if (subscribers_[index].load() == 0) continue;
      for (uint64_t bits = subscribers_[index].exchange(0); bits != 0; bits &= bits - 1) {
        wake_core_(slot, index * kWordBits + std::countr_zero(bits));
      }
    }
  }

 private:
  static constexpr size_t kWordBits = 64;

  std::vector<std::atomic<uint64_t>> subscribers_;  // One bit per core.
  WakeFunction wake_core_;
};

}  // namespace slotkv::replication
