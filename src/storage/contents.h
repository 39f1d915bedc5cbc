#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/segment_table.h"

namespace slotkv::storage {

// Makes every change to a partition's index, and keeps the segments' live bytes in step with it.
class Contents {
 public:
  Contents(PartitionContext& context, SegmentTable& segments);

  // Applies the record at `location`, in an unsealed log segment, and lists it in that segment's
  // footer. Returns whether it deleted a key that existed and had not expired by `write_time`.
  bool ApplyRecord(TableId table, ReplicaGeneration generation, const protocol::Mutation& mutation,
                   Location location, bool should_cache, Instant write_time = Instant::max());
  // Returns the footer entry of the record at `location`, in the log segment `segment`.
  FooterEntry MakeFooterEntry(SlotId slot, ReplicaGeneration generation,
                              const protocol::Mutation& mutation, SegmentIndex segment,
                              Location location) const;

  // Announces the first few keys of `mutations` to the index.
  void PrefetchKeys(TableId table, std::string_view mutations) const;
  // Returns how many keys and expiry times the puts of `mutations` have that `table` lacks.
  size_t CountAbsentKeys(TableId table, std::string_view mutations) const;

  void Set(TableId table, const IndexKey& key, Location location,
           std::optional<std::string_view> value);
  bool Erase(TableId table, const IndexKey& key);
  void Relocate(TableId table, const IndexKey& key, Location from, Location to);
  void DropTable(TableId table);
  void PromoteStagingTable(SlotId slot);

  // The live bytes of dropped tables remain until the index has no more garbage.
  void ScheduleCollection();
  bool IsCollecting() const { return collection_timer_->IsActive(); }

 private:
  void AddLiveBytes(Location location);
  void SubtractLiveBytes(Location location);
  void CollectGarbage();

  PartitionContext& context_;
  SegmentTable& segments_;
  const std::unique_ptr<io::Timer> collection_timer_;
  std::vector<Location> dropped_locations_;
};

}  // namespace slotkv::storage
