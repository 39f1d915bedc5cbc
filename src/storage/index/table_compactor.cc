#include "storage/index/table_compactor.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kSlackDivisor = 16;  // The part of the used memory that stays free.
constexpr int kLeavesPerStep = 8;

}  // namespace

void TableCompactor::RunStep() {
  if (phase_ != Phase::kIdle && !region_.HasBoundary()) return RecordFailure();
  if (!std::ranges::all_of(allocators_, &TableAllocator::SortFreeObjects)) return;
  switch (phase_) {
    case Phase::kIdle:
      SetBoundaries();
      for (TableAllocator* const allocator : allocators_) allocator->MarkFreeObjectsUnsorted();
      table_index_ = 0;
      cursor_ = {};
      phase_ = Phase::kMoving;
      return;
    case Phase::kMoving:
      return MoveLeaves();
    case Phase::kAwaitingReaders:
      if (!grace_periods_.Poll(reader_batch_)) return;
      SLOTKV_PROBE("index.compacted");
      for (TableAllocator* const allocator : allocators_) allocator->DropObjectsAboveBoundary();
      region_.FreeSlabsAboveBoundary();
      if (boundary_ != 0) retry_boundary_ = 0;
      failure_surplus_bytes_ = 0;
      phase_ = Phase::kIdle;
      return;
  }
}

bool TableCompactor::ShouldFreeSurplus() const {
  const bool is_tight = region_.GetEnd() > tight_end_;
  return (is_tight || retry_boundary_ != 0) &&
         GetSurplusBytes() >= failure_surplus_bytes_ + min_gain_bytes_ / (is_tight ? 4 : 1);
}

void TableCompactor::SetBoundaries() {
  if (ShouldFreeSurplus() && (retry_boundary_ != 0 || !ShouldShrink())) {
    SLOTKV_PROBE("index.surplus_freed");
    boundary_ = 0;
    for (TableAllocator* const allocator : allocators_) allocator->SetBoundariesBelowSurplus();
  } else {
    boundary_ = ChooseBoundary();
    region_.SetBoundary(boundary_);
  }
}

size_t TableCompactor::ChooseBoundary() const {
  const size_t used_bytes = GetUsedBytes();
  const bool is_retry = used_bytes + min_gain_bytes_ > failure_used_bytes_;
  return RoundUp(std::max({used_bytes + used_bytes / kSlackDivisor + kSlabOverheadBytes,
                           region_.GetMinBoundary(), is_retry ? retry_boundary_ : 0}),
                 kSlabBytes);
}

void TableCompactor::MoveLeaves() {
  for (int step = 0; step < kLeavesPerStep && table_index_ < table_count_; ++step) {
    move_leaf_(table_index_, cursor_);
    if (!cursor_.is_done) continue;
    ++table_index_;
    cursor_ = {};
  }
  if (table_index_ < table_count_) return;
  // A staging or a dropped table may still have objects there.
  if (allocators_[0]->GetFreeBytesAboveBoundary() + allocators_[1]->GetFreeBytesAboveBoundary() !=
      region_.CountBytesAboveBoundary()) {
    return RecordFailure();
  }
  reader_batch_ = grace_periods_.GetOpenBatch();
  phase_ = Phase::kAwaitingReaders;
}

void TableCompactor::RecordFailure() {
  SLOTKV_PROBE("index.compaction_failed");
  region_.ClearBoundary();
  phase_ = Phase::kIdle;
  if (boundary_ == 0) {
    failure_surplus_bytes_ = GetSurplusBytes();
    return;
  }
  failure_surplus_bytes_ = 0;
  failure_used_bytes_ = GetUsedBytes();
  retry_boundary_ = boundary_ + (region_.GetEnd() - boundary_) / 4;
}

}  // namespace slotkv::storage
