#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <vector>

#include "storage/cleaner/segment_walker.h"

namespace slotkv::storage {

// Fills a partition's cache after recovery. It reads the segments sequentially, oldest first. A
// scan of the index then finds the few records that this has missed: those of unsealed segments,
// and those that the cleaner has moved meanwhile.
class CacheWarmer {
 public:
  CacheWarmer(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
              ExtentReader& reader);

  // See Partition::WarmCache(). `serving_bytes` is the size of the records of `serving_slots`.
  void Start(const std::bitset<kSlotCount>& serving_slots, uint64_t serving_bytes);

 private:
  struct MissingValue {
    SlotId slot;
    IndexEntry entry;
  };

  CachePriority GetPriority(SlotId slot) const {
    return serving_slots_[slot] ? CachePriority::kServing : CachePriority::kStandby;
  }
  bool CanCacheMore() const;
  void Step();

  // Each takes one step, and returns whether its phase has work left.
  bool WalkSegments();
  bool ScanIndex();

  void CacheItems(std::span<const SegmentWalker::Item> items);
  std::vector<Location> SelectMissingValues();
  void CacheMissingValues(std::span<const std::span<char>> records);
  void CacheValue(SlotId slot, const IndexEntry& entry, std::string_view value);

  PartitionContext& context_;
  const SegmentTable& segments_;
  SlotTable& slots_;
  ExtentReader& reader_;
  const std::unique_ptr<io::Timer> timer_;
  SegmentWalker walker_;
  std::bitset<kSlotCount> serving_slots_;
  bool is_cache_full_ = false;  // A value of a serving slot did not fit.

  std::deque<SegmentIndex> unread_segments_;

  size_t state_index_ = 0;  // Of the slot that is being scanned, in SlotTable::GetStates().
  ScanCursor cursor_;
  std::deque<MissingValue> missing_values_;
  std::vector<MissingValue> selected_values_;  // Those that are being read.
  bool is_reading_ = false;
};

}  // namespace slotkv::storage
