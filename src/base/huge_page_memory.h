#pragma once

#include <memory_resource>
#include <optional>

#include "base/arena.h"

namespace slotkv {

// Lets tables that are each smaller than a huge page share some. Their memory is never reused.
class HugePageMemory {
 public:
  // With a `size` of zero, and beyond `size`, the memory comes from the heap.
  explicit HugePageMemory(size_t size) {
    if (size > 0) resource_.emplace(arena_.emplace(size).GetBytes().data(), size);
  }

  std::pmr::memory_resource* GetResource() {
    return resource_ ? &*resource_ : std::pmr::new_delete_resource();
  }

 private:
  std::optional<Arena> arena_;
  std::optional<std::pmr::monotonic_buffer_resource> resource_;
};

}  // namespace slotkv
