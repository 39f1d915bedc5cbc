#include "base/transient_allocator.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.h"

namespace slotkv {
namespace {

constexpr size_t kMinBlocksPerChunk = 4;
constexpr size_t kPrefetchDistanceBytes = kKiB;

int GetStepShift(size_t size) { return std::bit_width(std::max<size_t>(size, 257) - 1) - 3; }

size_t GetSizeClassIndex(size_t capacity) {
  const int shift = GetStepShift(capacity);
  return size_t{4} * (shift - 6) + (capacity >> shift);
}

}  // namespace

TransientAllocator::TransientAllocator(size_t region_bytes, size_t max_unused_bytes,
                                       std::pmr::memory_resource* resource)
    : resource_(resource),
      max_unused_bytes_(max_unused_bytes),
      chunk_bytes_(std::bit_floor(region_bytes / kChunkCount)),
      region_(static_cast<char*>(resource->allocate(kChunkCount * chunk_bytes_, kCacheLineBytes))) {
  ASAN_POISON_MEMORY_REGION(region_, kChunkCount * chunk_bytes_);
  free_chunks_.reserve(kChunkCount);
  for (uint8_t index = kChunkCount - 1; index > 0; --index) free_chunks_.push_back(index);
}

TransientAllocator::~TransientAllocator() {
  ASAN_UNPOISON_MEMORY_REGION(region_, kChunkCount * chunk_bytes_);
  resource_->deallocate(region_, kChunkCount * chunk_bytes_, kCacheLineBytes);
}

size_t TransientAllocator::RoundUpToSizeClass(size_t size) {
  const size_t mask = (size_t{1} << GetStepShift(size)) - 1;
  return (size + mask) & ~mask;
}

size_t TransientAllocator::GetCapacity(size_t size) const {
  const size_t capacity = RoundUpToSizeClass(size);
  return capacity <= max_unused_bytes_ ? capacity : size;
}

TransientAllocator::Block TransientAllocator::Allocate(size_t size) {
  const size_t aligned_size = RoundUp(size, kCacheLineBytes);
  if (aligned_size > chunk_bytes_ / kMinBlocksPerChunk ||
      (open_chunk_offset_ + aligned_size > chunk_bytes_ && !OpenNextChunk())) {
    return {AllocateFromHeap(size), {this, size}};
  }
  ++reference_counts_[open_chunk_];
  char* const block = region_ + open_chunk_ * chunk_bytes_ + open_chunk_offset_;
  open_chunk_offset_ += aligned_size;
  if (open_chunk_offset_ + kPrefetchDistanceBytes <= chunk_bytes_) {
    PrefetchBuffer<Access::kWrite>(block + kPrefetchDistanceBytes, aligned_size);
  }
  ASAN_UNPOISON_MEMORY_REGION(block, aligned_size);
  return {block, {this, size}};
}

void TransientAllocator::Free(char* block, size_t size) {
  const size_t offset = reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region_);
  if (offset < kChunkCount * chunk_bytes_) {
    ASAN_POISON_MEMORY_REGION(block, RoundUp(size, kCacheLineBytes));
    return ReleaseChunk(offset >> std::countr_zero(chunk_bytes_));
  }
  const size_t capacity = RoundUpToSizeClass(size);
  if (capacity > max_unused_bytes_) return HeapDeleter()(block);
  ShrinkToLimit(capacity);
  const size_t index = GetSizeClassIndex(capacity);
  if (index >= size_classes_.size()) size_classes_.resize(index + 1);
  size_classes_[index].capacity = capacity;
  size_classes_[index].unused_blocks.emplace_back(block);
  ASAN_POISON_MEMORY_REGION(block, capacity);
  unused_bytes_ += capacity;
}

bool TransientAllocator::OpenNextChunk() {
  if (reference_counts_[open_chunk_] > 1 && free_chunks_.empty()) return false;
  ReleaseChunk(open_chunk_);
  open_chunk_ = free_chunks_.back();
  free_chunks_.pop_back();
  reference_counts_[open_chunk_] = 1;
  open_chunk_offset_ = 0;
  return true;
}

void TransientAllocator::ReleaseChunk(size_t chunk_index) {
  if (--reference_counts_[chunk_index] == 0) free_chunks_.push_back(chunk_index);
}

char* TransientAllocator::AllocateFromHeap(size_t size) {
  const size_t index = GetSizeClassIndex(RoundUpToSizeClass(size));
  if (index >= size_classes_.size() || size_classes_[index].unused_blocks.empty()) {
    return static_cast<char*>(::operator new(GetCapacity(size)));
  }
  auto& [capacity, blocks] = size_classes_[index];
  char* const block = blocks.back().release();
  blocks.pop_back();
  unused_bytes_ -= capacity;
  ASAN_UNPOISON_MEMORY_REGION(block, capacity);
  if (!blocks.empty()) PrefetchBuffer<Access::kWrite>(blocks.back().get(), capacity);
  return block;
}

// Takes each size class in turn.
void TransientAllocator::EvictBlock() {
  eviction_index_ = (eviction_index_ + 1) % size_classes_.size();
  auto& [capacity, blocks] = size_classes_[eviction_index_];
  if (blocks.empty()) return;
  blocks.pop_back();
  unused_bytes_ -= capacity;
}

}  // namespace slotkv
