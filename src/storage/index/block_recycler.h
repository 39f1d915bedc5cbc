#pragma once

#include <array>
#include <utility>
#include <vector>

#include "storage/index/grace_periods.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// Passes the block of an overwritten value to a later replacement of the same size and eviction
// queue, after a grace period. The block keeps its position in that queue. Unlinking, freeing and
// allocating it would visit up to eight other blocks, each a cache and TLB miss
// (journal/decisions/storage/cache-replacement.md). Threads: the owner core.
class BlockRecycler {
 public:
  // The block that a replacement needs.
  struct Request {
    BlockState state;  // That of a cached value.
    uint32_t granule_count;
  };

  // `max_bytes` is about the size of the blocks that it will hold.
  BlockRecycler(PartitionMemory memory, GracePeriods& grace_periods, size_t max_bytes);

  static bool AcceptsSize(uint32_t granule_count) { return granule_count < kSizeCount; }
  size_t GetBytes() const { return granule_count_ * kGranuleBytes; }
  bool IsFull() const { return end_sequence_ - first_sequence_ == ring_.size(); }

  // Requires: !IsFull(), AcceptsSize(), and no entry refers to the block. Its state must not change
  // while Block::IsRecycled().
  void Add(BlockRef block_ref);
  // Returns a block that no reader uses, or null. The caller gives it a key.
  BlockRef Allocate(Request request);
  // After ResetPrediction(), the calls of PredictAllocation() return the blocks that as many calls
  // of Allocate() with `request` are likely to.
  void ResetPrediction(Request request) {
    ItemList& list = lists_[GetListIndex(request)];
    list.predicted_index = list.first_index;
  }
  BlockRef PredictAllocation(Request request) {
    uint16_t& index = lists_[GetListIndex(request)].predicted_index;
    return index == kNoIndex ? 0 : ring_[std::exchange(index, ring_[index].next_index)].block;
  }

  // Readers may still use the blocks of these two. RemoveOldest() frees one item of the ring, and
  // returns null if its block has left already. Requires: IsFull() or GetBytes() > 0.
  BlockRef RemoveOldest();
  void Remove(BlockRef block_ref);

 private:
  static constexpr uint32_t kSizeCount = 2 * kKiB / kGranuleBytes;
  static constexpr size_t kStateCount = 3;
  static constexpr uint16_t kNoIndex = UINT16_MAX;

  struct Item {
    BlockRef block = 0;  // Null once it is allocated or removed.
    uint16_t list_index = 0;
    uint16_t next_index = kNoIndex;
  };
  // The items of one state and size, oldest first.
  struct ItemList {
    uint16_t first_index = kNoIndex;
    uint16_t last_index = kNoIndex;
    uint16_t predicted_index = kNoIndex;
  };

  // No block has a size of zero, so the first list is always empty.
  static uint16_t GetListIndex(Request request) {
    const int state_index =
        static_cast<int>(request.state) - static_cast<int>(BlockState::kStandby);
    return AcceptsSize(request.granule_count) ? state_index * kSizeCount + request.granule_count
                                              : 0;
  }
  uint16_t GetItemIndex(uint64_t sequence) const { return sequence & (ring_.size() - 1); }
  BlockRef TakeBlock(Item& item);
  void PollReaders();

  PartitionMemory memory_;
  GracePeriods& grace_periods_;
  std::vector<Item> ring_;  // Its size is a power of two.
  std::array<ItemList, kStateCount * kSizeCount> lists_;
  size_t granule_count_ = 0;

  // Sequences count the calls of Add().
  uint64_t first_sequence_ = 0;
  uint64_t end_sequence_ = 0;
  uint64_t expired_sequence_ = 0;  // No reader uses the blocks before it.
  uint64_t closed_sequence_ = 0;   // The blocks before it expire with `closed_batch_`.
  uint64_t closed_batch_ = 0;
};

}  // namespace slotkv::storage
