#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <vector>

namespace slotkv {

// Allocates the blocks of writes in flight, which are freed in about the order of their allocation.
// A steady stream of them does not call the system's allocator.
//
// Small blocks are consecutive in the chunks of a fixed region, which saves cache and TLB misses. A
// chunk is reused once all of its blocks are free. Large blocks, and all blocks while no chunk is
// free, come from the heap and are recycled by size class. Threads: one.
class TransientAllocator {
 public:
  struct Deleter {
    void operator()(char* block) const { allocator->Free(block, size); }

    TransientAllocator* allocator;
    size_t size;
  };
  using Block = std::unique_ptr<char, Deleter>;  // Must not outlive its allocator.

  // The region comes from `resource`. A block above `max_unused_bytes` is not recycled.
  TransientAllocator(size_t region_bytes, size_t max_unused_bytes,
                     std::pmr::memory_resource* resource = std::pmr::new_delete_resource());
  TransientAllocator(const TransientAllocator&) = delete;
  TransientAllocator& operator=(const TransientAllocator&) = delete;
  ~TransientAllocator();

  // Returns the size of the class of `size`: a multiple of 64 bytes, with four per power of two.
  static size_t RoundUpToSizeClass(size_t size);
  // Returns the memory that a block of `size` bytes takes at most.
  size_t GetCapacity(size_t size) const;

  // Returns uninitialized memory that is aligned like that of `operator new`. Requires: `size` > 0.
  Block Allocate(size_t size);

  // Frees unused heap blocks until they and `other_bytes` take at most `max_unused_bytes`.
  void ShrinkToLimit(size_t other_bytes) {
    while (unused_bytes_ > 0 && unused_bytes_ + other_bytes > max_unused_bytes_) EvictBlock();
  }

 private:
  static constexpr size_t kChunkCount = 32;

  struct HeapDeleter {
    void operator()(char* block) const { ::operator delete(block); }
  };
  struct SizeClass {
    size_t capacity = 0;
    std::vector<std::unique_ptr<char, HeapDeleter>> unused_blocks;
  };

  void Free(char* block, size_t size);
  // Returns false if no chunk is free.
  bool OpenNextChunk();
  void ReleaseChunk(size_t chunk_index);
  char* AllocateFromHeap(size_t size);
  void EvictBlock();

  std::pmr::memory_resource* const resource_;
  const size_t max_unused_bytes_;
  const size_t chunk_bytes_;  // A power of two.
  char* const region_;
  // The blocks of each chunk, and one more for the open chunk.
  std::array<uint32_t, kChunkCount> reference_counts_{1};
  std::vector<uint8_t> free_chunks_;
  size_t open_chunk_ = 0;
  size_t open_chunk_offset_ = 0;

  std::vector<SizeClass> size_classes_;
  size_t eviction_index_ = 0;
  size_t unused_bytes_ = 0;
};

}  // namespace slotkv
