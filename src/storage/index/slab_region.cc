#include "storage/index/slab_region.h"

#include "base/arena.h"
#include "base/check.h"

namespace slotkv::storage {

SlabRegion::SlabRegion(std::span<char> bytes) : bytes_(bytes) {
  pools_.reserve(bytes.size() / kSlabBytes + 1);
  Clear();
}

size_t SlabRegion::AllocateSlab(PoolId pool) {
  if (free_slabs_.empty()) {
    SLOTKV_CHECK(GetEnd() + kSlabBytes <= limit_,
                 "an insert that CanInsert() did not cover exceeds {} bytes", limit_);
    pools_.push_back(pool);
    return pools_.size() - 1;
  }
  const size_t index = free_slabs_.back();
  free_slabs_.pop_back();
  pools_[index] = pool;
  return index;
}

void SlabRegion::Clear() {
  pools_.assign(1, kUnusableSlab);
  free_slabs_.clear();
  ClearBoundary();
}

void SlabRegion::SetBoundaryBelowLastSlabs(PoolId pool, size_t slab_count) {
  size_t index = pools_.size();
  while (slab_count > 0) slab_count -= pools_[--index] == pool ? 1 : 0;
  boundaries_[pool] = index * kSlabBytes;
}

size_t SlabRegion::CountBytesAboveBoundary() const {
  size_t bytes = 0;
  for (size_t index = 0; index < pools_.size(); ++index) {
    if (IsSlabAboveBoundary(index)) bytes += kSlabBytes;
  }
  return bytes;
}

void SlabRegion::FreeSlabsAboveBoundary() {
  free_slabs_.clear();
  for (size_t index = pools_.size() - 1; index > 0; --index) {
    if (pools_[index] != kFreeSlab && !IsSlabAboveBoundary(index)) continue;
    pools_[index] = kFreeSlab;
    if (index + 1 == pools_.size()) {
      pools_.pop_back();
    } else {
      free_slabs_.push_back(index);
    }
  }
  ClearBoundary();
}

void SlabRegion::ReleaseUnusedBytes(size_t bytes) {
  Arena::ReleasePages(bytes_.subspan(GetEnd(), bytes - bytes % kSlabBytes));
  pools_.resize(pools_.size() + bytes / kSlabBytes, kUnusableSlab);
  released_end_ = GetEnd();
}

}  // namespace slotkv::storage
