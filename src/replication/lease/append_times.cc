#include "replication/lease/append_times.h"

#include <algorithm>

namespace slotkv::replication {

Instant AppendTimeTable::ComputeOldestAppendTime() const {
  Instant time = Instant::max();
  for (const CoreTimes& core : cores_) time = std::min(time, core.oldest_time.load());
  return time;
}

void AppendTimeTracker::RecordAppend(SlotId slot, Sequence sequence, Instant now) {
  AppendTimeTable::SlotTimes& times = table_.slots_[slot];
  if (times.oldest_time.load(std::memory_order_relaxed) == Instant::max()) {
    SetOldestTime(slot, now);
  } else if (times.next_sequence == 0) {
    times.next_sequence = sequence;
    times.next_time = now;
  }
}

void AppendTimeTracker::RecordApplied(SlotId slot, Sequence applied_sequence,
                                      Sequence last_sequence) {
  const AppendTimeTable::SlotTimes& times = table_.slots_[slot];
  if (applied_sequence == last_sequence) {
    ClearSlot(slot);
  } else if (times.next_sequence != 0 && applied_sequence + 1 >= times.next_sequence) {
    SetOldestTime(slot, times.next_time);
  }
}

void AppendTimeTracker::SetOldestTime(SlotId slot, Instant time) {
  AppendTimeTable::SlotTimes& times = table_.slots_[slot];
  const Instant previous_time = times.oldest_time.load(std::memory_order_relaxed);
  times.oldest_time.store(time, std::memory_order_release);
  times.next_sequence = 0;
  if (time != Instant::max()) ++GetOrCreateBucket(time)->slot_count;
  if (previous_time != Instant::max()) {
    const auto bucket = GetOrCreateBucket(previous_time);
    if (--bucket->slot_count == 0) buckets_.erase(bucket);
  }
  const Instant core_time = buckets_.empty() ? Instant::max() : buckets_.front().start_time;
  if (core_time != core_times_.oldest_time.load(std::memory_order_relaxed)) {
    core_times_.oldest_time.store(core_time, std::memory_order_release);
  }
}

std::vector<AppendTimeTracker::Bucket>::iterator AppendTimeTracker::GetOrCreateBucket(
    Instant time) {
  const Instant start_time = std::chrono::floor<std::chrono::milliseconds>(time);
  const auto bucket = std::ranges::lower_bound(buckets_, start_time, {}, &Bucket::start_time);
  if (bucket != buckets_.end() && bucket->start_time == start_time) return bucket;
  return buckets_.insert(bucket, {start_time});
}

}  // namespace slotkv::replication
