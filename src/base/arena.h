#pragma once

#include <cstddef>
#include <span>

namespace slotkv {

// Owns zero-filled, page-aligned memory that is backed by transparent huge pages.
class Arena {
 public:
  // Arenas of at least this size are pre-faulted, so that no request pays for a page fault.
  static constexpr size_t kHugePageBytes = size_t{2} << 20;

  enum class Pages : bool {
    kHuge,
    kOnDemand,  // Ordinary pages, faulted in when they are first used.
  };

  // Throws std::bad_alloc if the kernel refuses the mapping.
  explicit Arena(size_t size, Pages pages = Pages::kHuge);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  std::span<char> GetBytes() const { return bytes_; }
  // Both act on the whole pages within parts of an arena. Released pages lose their contents.
  static void FaultInPages(std::span<const std::span<char>> parts);
  static void ReleasePages(std::span<char> bytes);

 private:
  std::span<char> mapping_;
  std::span<char> bytes_;
};

}  // namespace slotkv
