#pragma once

#include <array>
#include <functional>

#include "storage/index/grace_periods.h"
#include "storage/index/table_allocator.h"

namespace slotkv::storage {

// Shrinks a SlabRegion after many keys have been removed, so that the cache can have the memory.
// It chooses a boundary, sorts the free objects by their side of it, and moves every object in use
// below it. If that leaves all slabs above the boundary free, it cuts them off after a grace
// period. If it fails, some pools may lack the slabs that others have in surplus. The same steps,
// with a boundary for each pool, then free those for any pool. Threads: the owner core.
class TableCompactor {
 public:
  // Calls TableEditor::MoveBelowBoundary() for one of the partition's live tables.
  using MoveFunction = std::function<void(size_t table_index, ScanCursor& cursor)>;

  // A compaction must free `min_gain_bytes`. Once the region ends above `tight_end`, a quarter of
  // that is worth freeing for other pools.
  TableCompactor(SlabRegion& region, std::array<TableAllocator*, 2> allocators, size_t table_count,
                 MoveFunction move_leaf, EpochDomain& domain, size_t min_gain_bytes,
                 size_t tight_end)
      : region_(region),
        allocators_(allocators),
        table_count_(table_count),
        move_leaf_(std::move(move_leaf)),
        grace_periods_(domain),
        min_gain_bytes_(min_gain_bytes),
        tight_end_(tight_end) {}

  bool HasWork() const { return phase_ != Phase::kIdle || ShouldShrink() || ShouldFreeSurplus(); }
  // Does a bounded amount of work. Requires: HasWork().
  void RunStep();
  // Requires: the region is about to be cleared.
  void Cancel() {
    phase_ = Phase::kIdle;
    retry_boundary_ = 0;
  }

 private:
  enum class Phase : uint8_t { kIdle, kMoving, kAwaitingReaders };

  size_t GetUsedBytes() const {
    return allocators_[0]->GetUsedBytes() + allocators_[1]->GetUsedBytes();
  }
  size_t GetSurplusBytes() const {
    return allocators_[0]->GetSurplusBytes() + allocators_[1]->GetSurplusBytes();
  }
  bool ShouldShrink() const { return ChooseBoundary() + min_gain_bytes_ <= region_.GetEnd(); }
  bool ShouldFreeSurplus() const;
  size_t ChooseBoundary() const;
  void SetBoundaries();
  void MoveLeaves();
  void RecordFailure();

  SlabRegion& region_;
  const std::array<TableAllocator*, 2> allocators_;
  const size_t table_count_;
  const MoveFunction move_leaf_;
  GracePeriods grace_periods_;
  const size_t min_gain_bytes_;
  const size_t tight_end_;

  Phase phase_ = Phase::kIdle;
  size_t boundary_ = 0;  // Zero while the pools' surplus is being freed.
  size_t table_index_ = 0;
  ScanCursor cursor_;
  uint64_t reader_batch_ = 0;
  // The slabs below a boundary may have too few objects of one type. The next attempt then takes a
  // higher one, unless the tables have shrunk further.
  size_t failure_used_bytes_ = 0;
  size_t retry_boundary_ = 0;
  size_t failure_surplus_bytes_ = 0;  // When an attempt to free it has failed.
};

}  // namespace slotkv::storage
