#pragma once

#include <cstring>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace slotkv {

// A contiguous byte queue that keeps its capacity.
class ByteQueue {
 public:
  std::string_view GetContents() const { return {bytes_.data() + begin_, end_ - begin_}; }

  // Returns the free space, which has at least `size` bytes.
  std::span<char> Reserve(size_t size) {
    if (bytes_.size() - end_ < size) {
      if (begin_ > 0) std::memmove(bytes_.data(), bytes_.data() + begin_, end_ - begin_);
      end_ -= std::exchange(begin_, 0);
      if (bytes_.size() < 2 * end_ + size) bytes_.resize(2 * end_ + size);
    }
    return std::span(bytes_).subspan(end_);
  }

  void Commit(size_t size) { end_ += size; }

  void Append(std::string_view bytes) {
    StoreBytes(Reserve(bytes.size()).data(), bytes);
    Commit(bytes.size());
  }

  // The consumed bytes stay valid until the next Reserve() or Append().
  void Consume(size_t size) {
    begin_ += size;
    if (begin_ == end_) begin_ = end_ = 0;
  }

 private:
  std::vector<char> bytes_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace slotkv
