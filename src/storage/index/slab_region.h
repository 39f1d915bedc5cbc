#pragma once

#include <array>
#include <numeric>
#include <vector>

#include "storage/index/layout.h"

namespace slotkv::storage {

// A multiple of the size of every type of object.
inline constexpr size_t kSlabBytes =
    std::lcm(sizeof(Leaf), std::lcm(PageFormat{EntrySize::kNarrow, PageSize::kLarge}.GetBytes(),
                                    PageFormat{EntrySize::kWide, PageSize::kLarge}.GetBytes()));
// The null slab, and a partly used one for each type of object in each of two allocators.
inline constexpr size_t kSlabOverheadBytes = 7 * kSlabBytes;

// Identifies one type of object in one allocator.
using PoolId = uint8_t;
inline constexpr PoolId kPoolCount = 6;

// The memory of a partition's tables: slabs, from the start of the partition's memory
// up to a limit that the caller moves. The first slab stays zero, so that a null reference resolves
// to an empty leaf or page. Threads: the owner core.
class SlabRegion {
 public:
  explicit SlabRegion(std::span<char> bytes);

  // Returns the index of a slab that no pool had. Requires: the memory below the limit suffices.
  size_t AllocateSlab(PoolId pool);
  // Frees every slab. Requires: no call of ReleaseUnusedBytes().
  void Clear();
  // Gives the whole slabs in `bytes` of the unused memory back to the kernel, for good.
  // Requires: the memory below the limit suffices.
  void ReleaseUnusedBytes(size_t bytes);

  // A pool's boundary is the offset above which TableCompactor is freeing all of its slabs. Whoever
  // allocates above one clears all.
  // For every pool. Requires: it is a multiple of kSlabBytes from GetMinBoundary() to GetEnd().
  void SetBoundary(size_t boundary) { boundaries_.fill(boundary); }
  // Requires: `pool` has `slab_count` slabs or more, above zero.
  void SetBoundaryBelowLastSlabs(PoolId pool, size_t slab_count);
  void ClearBoundary() { SetBoundary(kNoBoundary); }
  bool HasBoundary() const { return std::ranges::min(boundaries_) != kNoBoundary; }
  bool HasBoundary(PoolId pool) const { return boundaries_[pool] != kNoBoundary; }
  bool IsAboveBoundary(PoolId pool, size_t offset) const { return offset >= boundaries_[pool]; }
  size_t GetMinBoundary() const { return released_end_; }
  // Returns the size of the slabs above their pools' boundaries.
  size_t CountBytesAboveBoundary() const;
  // Makes those slabs available to every pool, and cuts off the free slabs at the end.
  void FreeSlabsAboveBoundary();

  // Returns the end of the last slab.
  size_t GetEnd() const { return pools_.size() * kSlabBytes; }
  // Returns what GetEnd() is after slabs of `bytes` have been allocated.
  size_t GetEndAfterAllocation(size_t bytes) const {
    return GetEnd() + bytes - std::min(bytes, free_slabs_.size() * kSlabBytes);
  }
  size_t GetLimit() const { return limit_; }
  void SetLimit(size_t limit) { limit_ = limit; }

 private:
  static constexpr size_t kNoBoundary = SIZE_MAX;
  // In `pools_`.
  static constexpr PoolId kFreeSlab = kPoolCount;
  static constexpr PoolId kUnusableSlab = kPoolCount + 1;

  bool IsSlabAboveBoundary(size_t index) const {
    return pools_[index] < kPoolCount && IsAboveBoundary(pools_[index], index * kSlabBytes);
  }

  const std::span<char> bytes_;
  std::vector<PoolId> pools_;         // By slab.
  std::vector<uint32_t> free_slabs_;  // Descending.
  std::array<size_t, kPoolCount> boundaries_{};
  size_t released_end_ = 0;
  size_t limit_ = kSlabBytes;
};

}  // namespace slotkv::storage
