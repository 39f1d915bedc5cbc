// The age of the entries that a leader has appended and not applied.
//
// The followers may commit an entry that is older than kFollowerCommitDelay, and return its value.
// A leader therefore reads a slot with such an *overdue* entry only if a follower has just reported
// that they have not done so. See follower_committer.h.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <vector>

#include "base/prefetch.h"
#include "base/types.h"

namespace slotkv::replication {

// Each time is a lower bound, and Instant::max() if there is no such entry.
// Threads: every core reads; the AppendTimeTracker of a slot's owner core writes.
class AppendTimeTable {
 public:
  Instant GetOldestAppendTime(SlotId slot) const { return slots_[slot].oldest_time.load(); }
  // Of all slots. It reads one cache line per core.
  Instant ComputeOldestAppendTime() const;

 private:
  friend class AppendTimeTracker;

  struct SlotTimes {
    std::atomic<Instant> oldest_time{Instant::max()};
    // The entry whose time replaces `oldest_time` once those before it are applied, or zero.
    Sequence next_sequence = 0;
    Instant next_time;
  };
  struct alignas(kCacheLineBytes) CoreTimes {
    std::atomic<Instant> oldest_time{Instant::max()};
  };

  std::array<SlotTimes, kSlotCount> slots_;
  std::deque<CoreTimes> cores_;
};

// Threads: one owner core. It must be constructed before the loops start.
class AppendTimeTracker {
 public:
  explicit AppendTimeTracker(AppendTimeTable& table)
      : table_(table), core_times_(table.cores_.emplace_back()) {}

  void PrefetchSlot(SlotId slot) const { PrefetchObject<Access::kWrite>(&table_.slots_[slot]); }
  // Call it before the entry at `sequence` is sent to a follower. `now` may be slightly old.
  void RecordAppend(SlotId slot, Sequence sequence, Instant now);
  // Call it after the entries through `applied_sequence` are in the index.
  void RecordApplied(SlotId slot, Sequence applied_sequence, Sequence last_sequence);
  // Requires: the node serves no reads of `slot` as its leader.
  void ClearSlot(SlotId slot) { SetOldestTime(slot, Instant::max()); }

 private:
  // The slots whose oldest times are in the same millisecond.
  struct Bucket {
    Instant start_time;
    uint32_t slot_count = 0;
  };

  void SetOldestTime(SlotId slot, Instant time);
  std::vector<Bucket>::iterator GetOrCreateBucket(Instant time);

  AppendTimeTable& table_;
  AppendTimeTable::CoreTimes& core_times_;
  std::vector<Bucket> buckets_;  // Sorted by time. None is empty.
};

}  // namespace slotkv::replication
