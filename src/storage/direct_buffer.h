#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <string_view>
#include <vector>

namespace slotkv::storage {

class DirectBufferPool;

// Owns uninitialized memory that is aligned for direct I/O. Moving it does not move the bytes.
class DirectBuffer {
 public:
  DirectBuffer() = default;
  explicit DirectBuffer(size_t size)
      : data_(static_cast<char*>(::operator new(size, kAlignment))), size_(size) {}

  static DirectBuffer CreateZeroed(size_t size) {
    DirectBuffer buffer(size);
    std::memset(buffer.data(), 0, size);
    return buffer;
  }

  char* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  std::span<char> GetSpan() const { return {data(), size()}; }
  std::string_view GetView() const { return {data(), size()}; }

 private:
  friend DirectBufferPool;

  static constexpr std::align_val_t kAlignment{4096};

  struct Deleter {
    void operator()(char* data) const {
      if (free_list == nullptr) return ::operator delete(data, kAlignment);
      free_list->push_back(data);
    }

    std::shared_ptr<std::vector<char*>> free_list;  // Of a pool, whose memory it keeps allocated.
  };

  std::unique_ptr<char, Deleter> data_;
  size_t size_ = 0;
};

}  // namespace slotkv::storage
