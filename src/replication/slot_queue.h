// Work lists of slots. They replace per-slot timers: a slot with nothing to do is in none.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>

#include "base/fifo_queue.h"
#include "base/types.h"
#include "replication/poll_timer.h"

namespace slotkv::replication {

// A FIFO queue that holds each slot at most once. It allocates only to exceed its largest size.
class SlotQueue {
 public:
  size_t GetSize() const { return slots_.GetSize(); }
  bool IsEmpty() const { return slots_.IsEmpty(); }
  bool Contains(SlotId slot) const { return is_queued_[slot]; }

  // Does nothing if `slot` is queued already.
  void Push(SlotId slot) {
    if (is_queued_[slot]) return;
    is_queued_[slot] = true;
    slots_.Push(slot);
  }

  std::span<const SlotId> PeekSlots(size_t max_count) const { return slots_.Peek(max_count); }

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
  explicit SlotSweep(PollTimer& timer) : timer_(timer) {}

  void Push(SlotId slot) { queue_.Push(slot); }
  bool IsEmpty() const { return queue_.IsEmpty(); }
  bool Contains(SlotId slot) const { return queue_.Contains(slot); }

  // Makes the next sweep start no later than `time`.
  void LimitStartTime(Instant time) {
    start_time_ = std::min(start_time_, time);
    RequestPoll();
  }
  // Makes the next sweep start after `delay`, unless it has a start time already.
  void ScheduleStart(Duration delay) {
    if (start_time_ == Instant::max()) LimitStartTime(timer_.GetTime() + delay);
  }
  // Also adds `slot` to it.
  void ScheduleSlot(SlotId slot, Duration delay) {
    Push(slot);
    ScheduleStart(delay);
  }
  // Makes a sweep that has queued slots start at the next poll.
  void StartEarly() {
    if (!IsEmpty()) LimitStartTime(Instant::min());
  }
  // Requests a poll for when PopDue() next has a result.
  void RequestPoll() { timer_.RequestPoll(remaining_count_ > 0 ? Instant::min() : start_time_); }

  // Returns up to `max_count` of the slots that remain in the current sweep.
  std::span<const SlotId> PeekDueSlots(size_t max_count) const {
    return queue_.PeekSlots(std::min(max_count, remaining_count_));
  }
  bool IsInProgress() const { return remaining_count_ > 0; }
  bool IsAboutToStart(Instant now) const { return remaining_count_ == 0 && now >= start_time_; }

  std::optional<SlotId> PopDue(Instant now) {
    if (IsAboutToStart(now)) {
      remaining_count_ = queue_.GetSize();
      start_time_ = Instant::max();
    }
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    return queue_.Pop();
  }

  // Moves `slot` to the end if the next sweep would begin with it.
  void RotatePast(SlotId slot) {
    if (remaining_count_ == 0 && !IsEmpty() && queue_.GetFirst() == slot) queue_.Push(queue_.Pop());
  }

  // Leaves the rest of the current sweep to the next one, which starts within `delay`.
  void Interrupt(Duration delay) {
    remaining_count_ = 0;
    ScheduleStart(delay);
  }

 private:
  PollTimer& timer_;
  SlotQueue queue_;
  size_t remaining_count_ = 0;  // Of the current sweep.
  Instant start_time_ = Instant::max();
};

}  // namespace slotkv::replication
