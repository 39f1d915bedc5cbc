#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "storage/geometry.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

// Remembers where the newest committed entries of a partition were written. It is a ring in commit
// order, in which each entry links back to earlier ones of its slot.
class RetainedLog {
 public:
  static constexpr size_t kBytesPerEntry = 24;

  // The consecutive entries of one slot. A default value has none.
  struct Chain {
    Sequence last_sequence = 0;
    uint64_t last_id = 0;
    uint64_t skip_id = 0;  // Of the newest entry whose sequence is a multiple of kSkipDistance.
  };

  struct Entry {
    Location frame;
    SegmentOrdinal ordinal = 0;  // The frame is gone once its segment has another one.
  };

  explicit RetainedLog(size_t capacity) : capacity_(capacity) { nodes_.reserve(capacity); }

  // Restarts `chain` unless `sequence` follows its last one.
  void Add(Chain& chain, Sequence sequence, const Entry& entry);

  // Returns up to `max_count` entries from `first_sequence` on, or none if that one is forgotten.
  std::vector<Entry> Find(const Chain& chain, Sequence first_sequence, size_t max_count) const;

 private:
  static constexpr Sequence kSkipDistance = 256;

  // IDs count from 1. The distances are differences of IDs, and zero if there is no such entry.
  struct Node {
    uint64_t offset;
    uint32_t size;
    SegmentOrdinal ordinal;
    uint32_t previous_distance;
    uint32_t skip_distance;
  };
  static_assert(sizeof(Node) == kBytesPerEntry);

  bool Contains(uint64_t id) const { return id > 0 && last_id_ - id < capacity_; }

  const size_t capacity_;
  std::vector<Node> nodes_;
  uint64_t last_id_ = 0;
};

}  // namespace slotkv::storage
