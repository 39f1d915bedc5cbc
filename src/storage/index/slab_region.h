#pragma once

#include <numeric>
#include <utility>

#include "storage/index/layout.h"

namespace slotkv::storage {

// A multiple of the size of every type of object.
inline constexpr size_t kSlabBytes =
    std::lcm(sizeof(Leaf), std::lcm(PageFormat{EntrySize::kNarrow, PageSize::kLarge}.GetBytes(),
                                    PageFormat{EntrySize::kWide, PageSize::kLarge}.GetBytes()));
// The null slab, and a partly used one for each type of object in each of two allocators.
inline constexpr size_t kSlabOverheadBytes = 7 * kSlabBytes;

// The memory of a partition's tables: slabs, from the start of the partition's memory
// up to a limit that the caller moves. The first slab stays zero, so that a null reference resolves
// to an empty leaf or page. Threads: the owner core.
class SlabRegion {
 public:
  explicit SlabRegion(std::span<char> bytes) : bytes_(bytes) {}

  // Returns the index of a new slab. Requires: the memory below the limit suffices.
  size_t AllocateSlab();
  // Frees every slab. Requires: no call of ReleaseUnusedBytes().
  void Clear() {
    slab_count_ = 1;
    ClearBoundary();
  }
  // Gives the whole slabs in `bytes` of the unused memory back to the kernel, for good.
  // Requires: the memory below the limit suffices.
  void ReleaseUnusedBytes(size_t bytes);

  // The boundary is the offset above which TableCompactor is freeing all slabs. Whoever allocates
  // above it clears it. Requires: it is a multiple of kSlabBytes from GetMinBoundary() to GetEnd().
  void SetBoundary(size_t boundary) { boundary_ = boundary; }
  void ClearBoundary() { boundary_ = kNoBoundary; }
  bool HasBoundary() const { return boundary_ != kNoBoundary; }
  bool IsAboveBoundary(size_t offset) const { return offset >= boundary_; }
  size_t GetMinBoundary() const { return released_end_; }
  void TruncateAtBoundary() { slab_count_ = std::exchange(boundary_, kNoBoundary) / kSlabBytes; }

  // Returns the end of the last slab.
  size_t GetEnd() const { return slab_count_ * kSlabBytes; }
  size_t GetLimit() const { return limit_; }
  void SetLimit(size_t limit) { limit_ = limit; }

 private:
  static constexpr size_t kNoBoundary = SIZE_MAX;

  const std::span<char> bytes_;
  size_t slab_count_ = 1;
  size_t boundary_ = kNoBoundary;
  size_t released_end_ = 0;
  size_t limit_ = kSlabBytes;
};

}  // namespace slotkv::storage
