#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "base/types.h"

namespace slotkv::io {

// The header of an allocation. `capacity` bytes follow it, of which [begin, end) are in use.
struct Buffer {
  Buffer* next = nullptr;
  size_t capacity = 0;
  size_t begin = 0;
  size_t end = 0;

  char* GetData() { return reinterpret_cast<char*>(this + 1); }
  std::string_view GetContents() { return {GetData() + begin, end - begin}; }
  size_t GetFreeBytes() const { return capacity - end; }
};

// Recycles the stream buffers of one loop. The buffer that was released last, and is the most
// likely to be in the CPU cache, is reused first.
class BufferPool {
 public:
  static constexpr size_t kMinBufferBytes = 2 * kKiB;
  static constexpr size_t kMaxPooledBytes = 768 * kKiB;

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  // Returns an empty buffer with a capacity of at least `size`, which the caller must release.
  Buffer* Acquire(size_t size);
  void Release(Buffer* buffer);

  size_t GetPooledBytes() const { return pooled_bytes_; }

 private:
  // Capacities are the powers of two from 2 KiB to 512 KiB. Larger buffers are not pooled.
  static constexpr size_t kSizeClassCount = 9;

  Buffer* PopFreeBuffer(size_t size_class);
  void ShrinkTo(size_t pooled_bytes);

  std::array<Buffer*, kSizeClassCount> free_lists_{};
  size_t pooled_bytes_ = 0;
  size_t eviction_class_ = 0;
};

}  // namespace slotkv::io
