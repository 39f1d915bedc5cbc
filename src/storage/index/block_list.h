#pragma once

#include "storage/index/layout.h"

namespace slotkv::storage {

// An intrusive doubly linked list of heap blocks, whose sizes must not change while they are in it.
class BlockList {
 public:
  // Returns null if the list is empty.
  BlockRef GetFront() const { return front_; }
  BlockRef GetBack() const { return back_; }
  size_t GetBytes() const { return granule_count_ * kGranuleBytes; }

  // Inserts `block_ref` after `previous`, or at the front if that is null.
  void Insert(PartitionMemory memory, BlockRef previous, BlockRef block_ref) {
    Block& block = memory.GetBlock(block_ref);
    block.previous = previous;
    block.next = previous == back_ ? 0 : GetNextLink(memory, previous);
    GetNextLink(memory, block.previous) = block_ref;
    GetPreviousLink(memory, block.next) = block_ref;
    granule_count_ += block.granule_count;
  }

  void PushBack(PartitionMemory memory, BlockRef block) { Insert(memory, back_, block); }

  void Remove(PartitionMemory memory, BlockRef block_ref) {
    const Block& block = memory.GetBlock(block_ref);
    GetNextLink(memory, block.previous) = block.next;
    GetPreviousLink(memory, block.next) = block.previous;
    granule_count_ -= block.granule_count;
  }

 private:
  BlockRef& GetNextLink(PartitionMemory memory, BlockRef block) {
    return block == 0 ? front_ : memory.GetBlock(block).next;
  }
  BlockRef& GetPreviousLink(PartitionMemory memory, BlockRef block) {
    return block == 0 ? back_ : memory.GetBlock(block).previous;
  }

  BlockRef front_ = 0;
  BlockRef back_ = 0;
  uint32_t granule_count_ = 0;
};

}  // namespace slotkv::storage
