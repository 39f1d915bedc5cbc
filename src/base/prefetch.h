#pragma once

#include <cstddef>

#include "base/types.h"

namespace slotkv {

// The number of items whose cache misses a staged prefetch overlaps.
inline constexpr size_t kPrefetchBatchSize = 32;

// Requires: `size` is positive.
inline void PrefetchBytes(const void* start, size_t size) {
  const auto* const bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
}

template <typename T>
void PrefetchObject(const T* object) {
  if (object != nullptr) PrefetchBytes(object, sizeof(T));
}

}  // namespace slotkv
