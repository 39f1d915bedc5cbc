// Work lists of slots. They replace per-slot timers: a slot with nothing to do is in none.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>
#include <vector>

#include "base/types.h"

namespace slotkv::replication {

// A FIFO queue that holds each slot at most once. It allocates only to exceed its largest size.
class SlotQueue {
 public:
  size_t GetSize() const { return size_; }
  bool IsEmpty() const { return size_ == 0; }

  // Does nothing if `slot` is queued already.
  void Push(SlotId slot) {
    if (is_queued_[slot]) return;
    if (size_ == ring_.size()) {
      std::ranges::rotate(ring_, ring_.begin() + static_cast<ptrdiff_t>(head_));
      head_ = 0;
      ring_.resize(std::max<size_t>(2 * size_, 16));
    }
    is_queued_[slot] = true;
    ring_[(head_ + size_++) & (ring_.size() - 1)] = slot;
  }

  // Requires: the queue is not empty.
  SlotId Pop() {
    const SlotId slot = ring_[head_];
    head_ = (head_ + 1) & (ring_.size() - 1);
    --size_;
    is_queued_[slot] = false;
    return slot;
  }

 private:
  std::vector<SlotId> ring_;  // Its size is zero or a power of two.
  size_t head_ = 0;
  size_t size_ = 0;
  std::bitset<kSlotCount> is_queued_;
};

// Slots that share one timer. When it expires, a sweep visits each slot that is queued then.
class SlotSweep {
 public:
  void Push(SlotId slot) { queue_.Push(slot); }
  bool IsEmpty() const { return queue_.IsEmpty(); }

  // Makes the next sweep start no later than `time`.
  void LimitStartTime(Instant time) { start_time_ = std::min(start_time_, time); }
  bool HasStartTime() const { return start_time_ != Instant::max(); }

  // Returns when PopDue() next has a result.
  Instant GetDueTime() const { return remaining_count_ > 0 ? Instant::min() : start_time_; }

  std::optional<SlotId> PopDue(Instant now) {
    if (remaining_count_ == 0 && now >= start_time_) {
      remaining_count_ = queue_.GetSize();
      start_time_ = Instant::max();
    }
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    return queue_.Pop();
  }

  // Leaves the rest of the current sweep to the next one.
  void Interrupt() { remaining_count_ = 0; }

 private:
  SlotQueue queue_;
  size_t remaining_count_ = 0;  // Of the current sweep.
  Instant start_time_ = Instant::max();
};

}  // namespace slotkv::replication
