#include "storage/index/slab_region.h"

#include "base/arena.h"
#include "base/check.h"

namespace slotkv::storage {

size_t SlabRegion::AllocateSlab() {
  SLOTKV_CHECK(GetEnd() + kSlabBytes <= limit_,
               "an insert that CanInsert() did not cover exceeds {} bytes", limit_);
  return slab_count_++;
}

void SlabRegion::ReleaseUnusedBytes(size_t bytes) {
  Arena::ReleasePages(bytes_.subspan(GetEnd(), bytes - bytes % kSlabBytes));
  slab_count_ += bytes / kSlabBytes;
  released_end_ = GetEnd();
}

}  // namespace slotkv::storage
