#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "base/types.h"

namespace slotkv {

// The number of items whose cache misses a staged prefetch overlaps.
inline constexpr size_t kPrefetchBatchSize = 32;

// A write needs exclusive ownership of the line, which is slow if another core or a device has read
// it since.
enum class Access : uint8_t { kRead, kWrite };

template <Access kAccess = Access::kRead>
void PrefetchLine(const void* address) {
  __builtin_prefetch(address, kAccess == Access::kWrite);
  // Otherwise GCC finds that a function which only prefetches has no effect, and drops its calls.
  asm volatile("");
}

// Requires: `size` is positive.
template <Access kAccess = Access::kRead>
void PrefetchBytes(const void* start, size_t size) {
  const auto* const bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset, kAccess == Access::kWrite);
  }
  PrefetchLine<kAccess>(bytes + size - 1);
}

template <Access kAccess = Access::kRead, typename T>
void PrefetchObject(const T* object) {
  if (object != nullptr) PrefetchBytes<kAccess>(object, sizeof(T));
}

// Prefetches the start of a buffer. The hardware follows a longer sequential access by itself.
template <Access kAccess = Access::kRead>
void PrefetchBuffer(const void* start, size_t size) {
  if (size > 0) PrefetchBytes<kAccess>(start, std::min(size, kKiB));
}

// For a writer that appends `size` bytes at the start of `free_space`: prefetches as many bytes for
// the appends that follow.
inline void PrefetchForAppend(std::span<const char> free_space, size_t size) {
  constexpr size_t kDistanceBytes = 2 * kKiB;
  if (free_space.size() < kDistanceBytes + kKiB) return;
  PrefetchBuffer<Access::kWrite>(free_space.data() + kDistanceBytes, size);
}

// For a writer that fills `elements` in order, between other work, and has reached `index`. The
// hardware does not follow so slow a stream, and a store that misses delays all later stores.
template <typename T>
void PrefetchNextElements(std::span<T> elements, size_t index) {
  constexpr size_t kElementBytes = sizeof(std::array<T, 1>);
  constexpr size_t kDistance = 4 * kCacheLineBytes / kElementBytes + 1;
  PrefetchLine<Access::kWrite>(elements.data() + std::min(index + kDistance, elements.size()));
}

}  // namespace slotkv
