#pragma once

#include <array>

#include "storage/index/block_list.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// A best-fit allocator of contiguous blocks with boundary tags and segregated free lists. Adjacent
// free blocks coalesce, so no memory is bound to a size class. Every operation takes constant time.
// The heap's lower boundary moves, to trade memory with the tables, and its upper boundary with the
// loan. Threads: the owner core.
class BlockHeap {
 public:
  static constexpr uint32_t kMinGranuleCount = sizeof(Block) / kGranuleBytes;

  BlockHeap(PartitionMemory memory, BlockRef begin, BlockRef end);

  // Returns a block whose `state` the caller sets, or null if no free block is large enough.
  BlockRef Allocate(uint32_t granule_count);
  void Free(BlockRef block_ref);

  // Allocates the first `granule_count` granules of the free block `block_ref`, or all of it.
  void AllocateAt(BlockRef block_ref, uint32_t granule_count);
  // Extends the allocated block `block_ref` over the allocated block that follows it.
  void AbsorbSuccessor(BlockRef block_ref);

  // Moves the lower boundary past the first block, which must be allocated.
  void RemoveFirstBlock();
  // Moves the lower boundary down by at least kMinGranuleCount.
  void ExtendTo(BlockRef begin);

  // Requires: the heap is not empty.
  BlockRef GetLastBlock() const { return last_block_; }
  // Moves the upper boundary to the start of the last block, which must be allocated.
  void RemoveLastBlock();
  // Moves the upper boundary up by at least kMinGranuleCount.
  void ExtendEnd(BlockRef end);
  // Moves both boundaries down to `offset`. Requires: the heap is empty.
  void MoveEmptyHeap(BlockRef offset) { begin_ = end_ = cursor_ = offset; }

  // The cursor is a block, or GetEnd(). It stays valid when blocks coalesce or are removed.
  BlockRef GetCursor() const { return std::max(cursor_, begin_); }
  void SetCursor(BlockRef block_ref) { cursor_ = block_ref; }

  BlockRef GetBegin() const { return begin_; }
  BlockRef GetEnd() const { return end_; }
  size_t GetBytes() const { return (end_ - begin_) * kGranuleBytes; }

 private:
  static constexpr size_t kBinCount = 576;

  void SetSize(BlockRef block_ref, uint32_t granule_count);
  void AddToBin(BlockRef block_ref);
  void RemoveFromBin(BlockRef block_ref);
  BlockRef FindFreeBlock(uint32_t granule_count) const;

  PartitionMemory memory_;
  BlockRef begin_;
  BlockRef end_;
  BlockRef last_block_ = 0;
  BlockRef cursor_ = 0;
  std::array<uint64_t, kBinCount / 64> nonempty_bins_{};
  std::array<BlockList, kBinCount> bins_;
};

}  // namespace slotkv::storage
