#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/log/segment_table.h"
#include "storage/space_usage.h"

namespace slotkv::storage {

// Makes every change to a partition's index, and updates the segments' live bytes and the
// LivenessMap with it.
class Contents {
 public:
  Contents(PartitionContext& context, SegmentTable& segments);

  static size_t GetMemoryBytes(size_t partition_count);

  // Applies the record at `location`, in an unsealed log segment, and lists it in that segment's
  // footer. Returns whether it deleted a key that existed and had not expired by `expired_by_ms`.
  bool ApplyRecord(TableId table, ReplicaGeneration generation, const protocol::Mutation& mutation,
                   Location location, CachePriority priority, uint64_t expired_by_ms = 0);
  // Returns the footer entry of the record at `location`, in the log segment `segment`.
  FooterEntry MakeFooterEntry(SlotId slot, ReplicaGeneration generation,
                              const protocol::Mutation& mutation, SegmentIndex segment,
                              Location location) const;

  // Announces the first few keys of `mutations` to the index.
  void PrefetchKeys(TableId table, std::string_view mutations) const;
  // Returns how many keys and expiry times the puts of `mutations` have that `table` lacks.
  size_t CountAbsentKeys(TableId table, std::string_view mutations) const;

  SpaceUsage GetSpaceUsage(SlotId slot) const;

  void Set(TableId table, const IndexKey& key, Location location,
           const std::optional<std::string_view>& value,
           CachePriority priority = CachePriority::kStandby);
  bool Erase(TableId table, const IndexKey& key);
  // In both, `from` and `to` differ only in their offsets.
  void Relocate(TableId table, const IndexKey& key, Location from, Location to);
  bool RelocateValue(const ValueHandle& handle, Location from, Location to);
  void DropTable(TableId table);
  void PromoteStagingTable(SlotId slot);

  // The live bytes of dropped tables remain until the index has no more garbage.
  void ScheduleCollection();
  // Starts a compaction of the index soon, if it needs one.
  void ScheduleCompaction();
  bool IsCollecting() const { return collection_timer_->IsActive(); }

 private:
  size_t GetTableIndex(TableId table) const;
  // Each returns the amount by which it has changed PartitionStats::live_bytes.
  uint64_t AddLiveBytes(Location location);
  uint64_t SubtractLiveBytes(Location location);
  void MoveLiveBytes(Location from, Location to);
  void CollectGarbage();
  void ScheduleCompaction(Duration delay);

  PartitionContext& context_;
  SegmentTable& segments_;
  const std::unique_ptr<io::Timer> collection_timer_;
  const std::unique_ptr<io::Timer> compaction_timer_;
  std::vector<Location> dropped_locations_;
  // The live bytes, by GetTableIndex(). They take 256 KiB per node, as part of its fixed overhead.
  std::pmr::vector<uint64_t> table_bytes_;
};

}  // namespace slotkv::storage
