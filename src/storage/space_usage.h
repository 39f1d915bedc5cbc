// The space that a slot takes in its partition, and the space that the partition has.
#pragma once

#include <algorithm>
#include <cstdint>

namespace slotkv::storage {

// An amount of both resources that limit a partition.
struct Space {
  uint64_t disk_bytes = 0;
  uint64_t index_bytes = 0;

  Space operator+(Space other) const {
    return {disk_bytes + other.disk_bytes, index_bytes + other.index_bytes};
  }
  // Each difference is at least zero.
  Space operator-(Space other) const {
    return {disk_bytes - std::min(disk_bytes, other.disk_bytes),
            index_bytes - std::min(index_bytes, other.index_bytes)};
  }
  bool operator==(const Space&) const = default;

  // Returns the higher of the two ratios to `limit`.
  double GetFractionOf(Space limit) const {
    const auto get_ratio = [](uint64_t bytes, uint64_t limit_bytes) {
      return static_cast<double>(bytes) / static_cast<double>(std::max<uint64_t>(limit_bytes, 1));
    };
    return std::max(get_ratio(disk_bytes, limit.disk_bytes),
                    get_ratio(index_bytes, limit.index_bytes));
  }
};

struct SpaceUsage {
  Space slot;  // Of its committed contents. The index bytes are its share by key count.
  Space partition;
  Space limit;  // At which a leader refuses puts.
};

}  // namespace slotkv::storage
