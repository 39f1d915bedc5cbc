#include "io/net/buffer_pool.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

namespace slotkv::io {
namespace {

size_t GetSizeClass(size_t size) {
  return std::bit_width((std::max<size_t>(size, 1) - 1) / BufferPool::kMinBufferBytes);
}

}  // namespace

BufferPool::~BufferPool() { ShrinkTo(0); }

Buffer* BufferPool::Acquire(size_t size) {
  const size_t size_class = GetSizeClass(size);
  const bool is_pooled = size_class < kSizeClassCount;
  const size_t capacity = is_pooled ? kMinBufferBytes << size_class : size;
  void* const memory = is_pooled && free_lists_[size_class] != nullptr
                           ? PopFreeBuffer(size_class)
                           : ::operator new(sizeof(Buffer) + capacity);
  return new (memory) Buffer{.capacity = capacity};
}

void BufferPool::Release(Buffer* buffer) {
  const size_t size_class = GetSizeClass(buffer->capacity);
  if (size_class >= kSizeClassCount) {
    ::operator delete(buffer);
    return;
  }
  ShrinkTo(kMaxPooledBytes - buffer->capacity);
  buffer->next = std::exchange(free_lists_[size_class], buffer);
  pooled_bytes_ += buffer->capacity;
  ASAN_POISON_MEMORY_REGION(buffer, sizeof(Buffer) + buffer->capacity);
}

Buffer* BufferPool::PopFreeBuffer(size_t size_class) {
  Buffer* const buffer = free_lists_[size_class];
  ASAN_UNPOISON_MEMORY_REGION(buffer, sizeof(Buffer) + (kMinBufferBytes << size_class));
  free_lists_[size_class] = buffer->next;
  pooled_bytes_ -= buffer->capacity;
  return buffer;
}

// Evicts from the size classes in rotation, so that the pool follows a changing workload.
void BufferPool::ShrinkTo(size_t pooled_bytes) {
  while (pooled_bytes_ > pooled_bytes) {
    eviction_class_ = (eviction_class_ + 1) % kSizeClassCount;
    if (free_lists_[eviction_class_] != nullptr) ::operator delete(PopFreeBuffer(eviction_class_));
  }
}

}  // namespace slotkv::io
