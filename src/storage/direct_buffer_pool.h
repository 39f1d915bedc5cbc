#pragma once

#include <memory>
#include <vector>

#include "storage/direct_buffer.h"
#include "storage/format/geometry.h"

namespace slotkv::storage {

// Provides a partition's large I/O buffers from one huge page, as long as that has room, and from
// the heap otherwise. A transfer from ordinary pages takes one entry of the device's queue for each
// 4 KiB, so a few of them fill it (journal/decisions/storage/cleaner-pipeline.md).
// Buffers may outlive the pool. Threads: one, which also destroys the buffers.
class DirectBufferPool {
 public:
  DirectBufferPool(const Geometry& geometry, const MemoryBudget& budget);

  // For `Geometry::max_batch_bytes`.
  DirectBuffer AcquireBatchBuffer();
  DirectBuffer Acquire(size_t size);

 private:
  using FreeList = std::shared_ptr<std::vector<char*>>;

  static DirectBuffer TakeBuffer(const FreeList& free_list, size_t size);

  const size_t batch_bytes_;
  const size_t transfer_bytes_;
  // Both are null without a huge page.
  FreeList batch_buffers_;
  FreeList transfer_buffers_;
};

}  // namespace slotkv::storage
