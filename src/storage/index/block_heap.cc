#include "storage/index/block_heap.h"

#include <utility>

namespace slotkv::storage {
namespace {

// Sizes below 2 KiB have a bin each. Above, each power of two has 16 bins.
constexpr size_t GetBinIndex(uint32_t granule_count) {
  if (granule_count < 128) return granule_count;
  const size_t shift = std::bit_width(granule_count) - 5;
  return 64 + shift * 16 + (granule_count >> shift);
}

}  // namespace

BlockHeap::BlockHeap(PartitionMemory memory, BlockRef begin, BlockRef end)
    : memory_(memory), begin_(end), end_(end) {
  static_assert(GetBinIndex(UINT32_MAX) + 1 < kBinCount);
  ExtendTo(begin);
}

BlockRef BlockHeap::Allocate(uint32_t granule_count) {
  const BlockRef free_ref = FindFreeBlock(granule_count);
  if (free_ref == 0) return 0;
  RemoveFromBin(free_ref);
  const uint32_t remainder = memory_.GetBlock(free_ref).granule_count - granule_count;
  if (remainder < kMinGranuleCount) return free_ref;
  // Taking the upper part keeps the memory next to the tables free for as long as possible.
  SetSize(free_ref, remainder);
  SetSize(free_ref + remainder, granule_count);
  AddToBin(free_ref);
  return free_ref + remainder;
}

void BlockHeap::Free(BlockRef block_ref) {
  const Block& block = memory_.GetBlock(block_ref);
  BlockRef end = block_ref + block.granule_count;
  if (end != end_ && memory_.GetBlock(end).state == BlockState::kFree) {
    RemoveFromBin(end);
    end += memory_.GetBlock(end).granule_count;
  }
  const BlockRef preceding = block_ref - block.preceding_granule_count;
  if (preceding != block_ref && memory_.GetBlock(preceding).state == BlockState::kFree) {
    RemoveFromBin(preceding);
    block_ref = preceding;
  }
  SetSize(block_ref, end - block_ref);
  AddToBin(block_ref);
}

void BlockHeap::AllocateAt(BlockRef block_ref, uint32_t granule_count) {
  RemoveFromBin(block_ref);
  granule_count = std::max(granule_count, kMinGranuleCount);
  const uint32_t free_granule_count = memory_.GetBlock(block_ref).granule_count;
  if (free_granule_count < size_t{granule_count} + kMinGranuleCount) return;
  SetSize(block_ref, granule_count);
  SetSize(block_ref + granule_count, free_granule_count - granule_count);
  AddToBin(block_ref + granule_count);
}

void BlockHeap::AbsorbSuccessor(BlockRef block_ref) {
  const uint32_t granule_count = memory_.GetBlock(block_ref).granule_count;
  SetSize(block_ref, granule_count + memory_.GetBlock(block_ref + granule_count).granule_count);
}

void BlockHeap::RemoveFirstBlock() {
  begin_ += memory_.GetBlock(begin_).granule_count;
  if (begin_ != end_) memory_.GetBlock(begin_).preceding_granule_count = 0;
}

void BlockHeap::ExtendTo(BlockRef begin) {
  memory_.GetBlock(begin).preceding_granule_count = 0;
  SetSize(begin, std::exchange(begin_, begin) - begin);
  Free(begin);
}

void BlockHeap::RemoveLastBlock() {
  end_ = last_block_;
  last_block_ -= memory_.GetBlock(last_block_).preceding_granule_count;
  cursor_ = std::min(cursor_, end_);
}

void BlockHeap::ExtendEnd(BlockRef end) {
  const BlockRef block_ref = std::exchange(end_, end);
  memory_.GetBlock(block_ref).preceding_granule_count =
      block_ref == begin_ ? 0 : block_ref - last_block_;
  SetSize(block_ref, end - block_ref);
  Free(block_ref);
}

void BlockHeap::SetSize(BlockRef block_ref, uint32_t granule_count) {
  memory_.GetBlock(block_ref).granule_count = granule_count;
  const BlockRef successor = block_ref + granule_count;
  if (cursor_ > block_ref && cursor_ < successor) cursor_ = block_ref;
  if (successor == end_) {
    last_block_ = block_ref;
  } else {
    memory_.GetBlock(successor).preceding_granule_count = granule_count;
  }
}

void BlockHeap::AddToBin(BlockRef block_ref) {
  Block& block = memory_.GetBlock(block_ref);
  block.state = BlockState::kFree;
  const size_t bin_index = GetBinIndex(block.granule_count);
  bins_[bin_index].PushBack(memory_, block_ref);
  nonempty_bins_[bin_index / 64] |= uint64_t{1} << (bin_index % 64);
}

void BlockHeap::RemoveFromBin(BlockRef block_ref) {
  const size_t bin_index = GetBinIndex(memory_.GetBlock(block_ref).granule_count);
  bins_[bin_index].Remove(memory_, block_ref);
  if (bins_[bin_index].GetBack() == 0) {
    nonempty_bins_[bin_index / 64] &= ~(uint64_t{1} << (bin_index % 64));
  }
}

// The back of a bin was freed last, so it is the most likely to be in the processor's cache.
BlockRef BlockHeap::FindFreeBlock(uint32_t granule_count) const {
  size_t bin_index = GetBinIndex(granule_count);
  const BlockRef candidate = bins_[bin_index].GetBack();
  if (candidate != 0 && memory_.GetBlock(candidate).granule_count >= granule_count) {
    return candidate;
  }
  for (++bin_index; bin_index < kBinCount; bin_index = RoundUp(bin_index + 1, 64)) {
    const uint64_t bits = nonempty_bins_[bin_index / 64] >> (bin_index % 64);
    if (bits != 0) return bins_[bin_index + std::countr_zero(bits)].GetBack();
  }
  return 0;
}

}  // namespace slotkv::storage
