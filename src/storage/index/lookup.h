// The inputs and results of index lookups.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/prefetch.h"
#include "base/types.h"

namespace slotkv::storage {

inline constexpr uint64_t kRecordAlignment = 8;
inline constexpr uint64_t kMaxPartitionBytes = uint64_t{1} << 42;

// A record in a partition's file. Both fields are multiples of kRecordAlignment.
struct Location {
  uint64_t offset = 0;      // Below kMaxPartitionBytes.
  uint32_t size = 0;        // Above zero and below 2 MiB.
  bool has_expiry = false;  // Whether the record has an expiry time.

  bool operator==(const Location&) const = default;
};

struct Lookup {
  enum class Result : uint8_t {
    kAbsent,
    kCached,     // `value` is set.
    kOnFlash,    // `location` is set.
    kContended,  // The version checks failed repeatedly. Never the result on the owner core.
  };

  // Requires: the result is not kContended.
  bool IsExpired(uint64_t time_ms) const {
    return expiry_time_ms != 0 && expiry_time_ms <= time_ms;
  }

  std::string_view key;  // Input.
  SlotId slot = 0;       // Input.
  Result result = Result::kAbsent;
  std::string_view value;
  Location location;
  uint64_t expiry_time_ms = 0;  // Zero for none. A key stays in the index past this time.
};

// A loop that copies the values of `lookups` in order calls this before it copies value `index`.
// The TLB miss of one value, the cache misses of another and the copy of a third then overlap
// (journal/decisions/frontend/read-throughput.md).
inline void PrefetchValuesAhead(std::span<const Lookup> lookups, size_t index) {
  const auto visit_ahead = [&](size_t distance, auto prefetch) {
    const size_t end = std::min(lookups.size(), index + distance + 1);
    for (size_t next = index == 0 ? 0 : index + distance; next < end; ++next) {
      // The copy of an empty value may have a null address.
      const std::string_view value = lookups[next].value;
      if (lookups[next].result == Lookup::Result::kCached && !value.empty()) prefetch(value);
    }
  };
  // The value's header, which has its hit count, ends in this line.
  visit_ahead(24, [](std::string_view value) { PrefetchBytes(value.data() - 1, 1); });
  visit_ahead(12, [](std::string_view value) { PrefetchBuffer(value.data(), value.size()); });
}

}  // namespace slotkv::storage
