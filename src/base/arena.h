#pragma once

#include <cstddef>
#include <span>

namespace slotkv {

// Owns zero-filled, page-aligned memory that is backed by transparent huge pages.
class Arena {
 public:
  // Arenas of at least this size are pre-faulted, so that no request pays for a page fault.
  static constexpr size_t kHugePageBytes = size_t{2} << 20;

  explicit Arena(size_t size);  // Throws std::bad_alloc if the kernel refuses the mapping.
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  std::span<char> GetBytes() const { return bytes_; }

 private:
  std::span<char> mapping_;
  std::span<char> bytes_;
};

}  // namespace slotkv
