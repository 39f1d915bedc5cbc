// Work lists of slots. They replace per-slot timers: a slot with nothing to do is in none.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>

#include "base/fifo_queue.h"
#include "base/types.h"

namespace slotkv::replication {

// A FIFO queue that holds each slot at most once. It allocates only to exceed its largest size.
class SlotQueue {
 public:
  size_t GetSize() const { return slots_.GetSize(); }
  bool IsEmpty() const { return slots_.IsEmpty(); }

  // Does nothing if `slot` is queued already.
  void Push(SlotId slot) {
    if (is_queued_[slot]) return;
    is_queued_[slot] = true;
    slots_.Push(slot);
  }

  // Both require that the queue is not empty.
  SlotId GetFirst() { return slots_.GetFirst(); }
  SlotId Pop() {
    const SlotId slot = slots_.Pop();
    is_queued_[slot] = false;
    return slot;
  }

 private:
  FifoQueue<SlotId> slots_;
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
