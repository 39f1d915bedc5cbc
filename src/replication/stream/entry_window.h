#pragma once

#include <cstdint>

#include "base/fifo_queue.h"
#include "base/types.h"

namespace slotkv::replication {

// Numbers the entries that one core of a process sends to one core of another node.
using StreamIndex = uint64_t;

// The entries of one stream that await the same event, in the order of their indexes.
class EntryWindow {
 public:
  struct Entry {
    StreamIndex index = 0;
    LogPosition position;
    SlotId slot = 0;
    uint16_t tick_count = 0;  // Of the window, when the entry was added.
    uint32_t cost_bytes = 0;  // What it takes of the stream's credit.
  };

  size_t GetSize() const { return entries_.GetSize(); }
  size_t GetCostBytes() const { return cost_bytes_; }
  bool IsEmpty() const { return entries_.IsEmpty(); }
  const Entry& operator[](size_t offset) const { return entries_[offset]; }
  // Returns whether the window still has an entry with at most this index.
  bool HasEntryThrough(StreamIndex index) const { return !IsEmpty() && entries_[0].index <= index; }
  // Returns whether `entry` has waited for a whole tick.
  bool IsOverdue(const Entry& entry) const { return GetAge(entry) > 1; }

  // Requires: `index` exceeds that of every entry.
  void Push(StreamIndex index, SlotId slot, LogPosition position, uint32_t cost_bytes = 0) {
    Entry& entry = entries_.Emplace();
    entry.index = index;
    entry.position.epoch = position.epoch;
    entry.slot = slot;
    entry.position.sequence = position.sequence;
    entry.tick_count = tick_count_;
    entry.cost_bytes = cost_bytes;
    cost_bytes_ += cost_bytes;
  }
  Entry Pop() {
    cost_bytes_ -= entries_[0].cost_bytes;
    return entries_.Pop();
  }
  void FreeLargeBuffer() {
    if (IsEmpty() && entries_.GetCapacity() * sizeof(Entry) > kSmallBufferBytes) entries_ = {};
  }

  // Calls `visit(slot)` for the entries that were added since the last tick, and forgets the ones
  // that have waited for kMaxTickCount ticks.
  template <typename Visitor>
  void Tick(Visitor visit) {
    for (size_t count = GetSize(); count > 0 && entries_[count - 1].tick_count == tick_count_;) {
      visit(entries_[--count].slot);
    }
    ++tick_count_;
    while (!IsEmpty() && GetAge(entries_[0]) > kMaxTickCount) Pop();
  }

 private:
  static constexpr uint32_t kMaxTickCount = 30;
  static constexpr size_t kSmallBufferBytes = 4 * kKiB;

  uint16_t GetAge(const Entry& entry) const { return tick_count_ - entry.tick_count; }

  FifoQueue<Entry> entries_;
  uint16_t tick_count_ = 0;
  size_t cost_bytes_ = 0;
};

}  // namespace slotkv::replication
