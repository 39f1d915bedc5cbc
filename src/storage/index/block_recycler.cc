#include "storage/index/block_recycler.h"

#include <algorithm>
#include <bit>

namespace slotkv::storage {
namespace {

constexpr size_t kBytesPerItem = 256;
constexpr size_t kPollsPerRing = 32;
constexpr size_t kMaxItemCount = 4096;

}  // namespace

BlockRecycler::BlockRecycler(PartitionMemory memory, GracePeriods& grace_periods, size_t max_bytes)
    : memory_(memory),
      grace_periods_(grace_periods),
      ring_(std::bit_floor(std::clamp(max_bytes / kBytesPerItem, kPollsPerRing, kMaxItemCount))) {}

void BlockRecycler::Add(BlockRef block_ref) {
  Block& block = memory_.GetBlock(block_ref);
  const uint16_t index = GetItemIndex(end_sequence_++);
  block.key_size_code = Block::kRecycledSizeCode;
  block.recycler_index = index;
  const uint16_t list_index = GetListIndex({block.state, block.granule_count});
  ring_[index] = {block_ref, list_index};
  granule_count_ += block.granule_count;
  ItemList& list = lists_[list_index];
  (list.first_index == kNoIndex ? list.first_index : ring_[list.last_index].next_index) = index;
  list.last_index = index;
  if (GetItemIndex(end_sequence_ * kPollsPerRing) == 0) PollReaders();
}

BlockRef BlockRecycler::Allocate(Request request) {
  uint16_t& index = lists_[GetListIndex(request)].first_index;
  if (index == kNoIndex) return 0;
  const uint64_t sequence = first_sequence_ + GetItemIndex(index - first_sequence_);
  if (sequence >= expired_sequence_) return 0;
  Item& item = ring_[index];
  index = item.next_index;
  return TakeBlock(item);
}

BlockRef BlockRecycler::RemoveOldest() {
  const uint16_t index = GetItemIndex(first_sequence_++);
  Item& item = ring_[index];
  ItemList& list = lists_[item.list_index];
  if (list.first_index == index) list.first_index = item.next_index;
  return TakeBlock(item);
}

void BlockRecycler::Remove(BlockRef block_ref) {
  TakeBlock(ring_[memory_.GetBlock(block_ref).recycler_index]);
}

BlockRef BlockRecycler::TakeBlock(Item& item) {
  if (item.block != 0) granule_count_ -= item.list_index % kSizeCount;
  return std::exchange(item.block, 0);
}

void BlockRecycler::PollReaders() {
  while (expired_sequence_ < end_sequence_ && grace_periods_.Poll(closed_batch_)) {
    expired_sequence_ = std::exchange(closed_sequence_, end_sequence_);
    if (expired_sequence_ < end_sequence_) closed_batch_ = grace_periods_.GetOpenBatch();
  }
}

}  // namespace slotkv::storage
