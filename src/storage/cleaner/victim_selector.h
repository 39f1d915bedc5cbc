#pragma once

#include <array>
#include <optional>
#include <vector>

#include "storage/cleaner/survivor_writer.h"

namespace slotkv::storage {

// Chooses the segments to clean, from the state of the segments at its construction.
class VictimSelector {
 public:
  VictimSelector(const PartitionContext& context, const SegmentTable& segments,
                 const SurvivorWriter& survivors);

  // Returns the segments with the best ratios of benefit to cost that free at least `min_bytes`
  // each: as many as free `total_bytes`, provided that their survivors fit in one segment.
  std::vector<SegmentIndex> FindBest(uint64_t min_bytes, uint64_t total_bytes) const;
  // Returns the segment that keeps tombstones alive the longest, if at least `min_bytes` of them
  // exist and it can be cleaned.
  std::optional<SegmentIndex> FindOldest(uint64_t min_bytes) const;

  // A tombstone in `index` whose origin is below the result may be dropped: every other segment was
  // started after the delete, so none holds an older version of its key.
  SegmentOrdinal GetTombstoneHorizon(SegmentIndex index) const {
    return lowest_births_[index == oldest_ ? 1 : 0];
  }
  // Returns the charges of what a pass over `index` copies, at most.
  uint64_t GetKeptBytes(SegmentIndex index) const;
  uint64_t GetReclaimableBytes(SegmentIndex index) const;

 private:
  bool CanClean(SegmentIndex index) const;

  const Geometry& geometry_;
  const SegmentTable& segments_;
  const SurvivorWriter& survivors_;
  std::optional<SegmentIndex> oldest_;
  std::array<SegmentOrdinal, 2> lowest_births_ = {UINT32_MAX, UINT32_MAX};
};

// Returns whether recovery depends only on the footer of `index`, so that the cleaner may free it.
bool IsOutsideReplayWindow(const SegmentTable& segments, SegmentIndex index);

}  // namespace slotkv::storage
