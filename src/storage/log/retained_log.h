#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "storage/format/geometry.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

// Remembers where the newest committed entries of a partition were written. It is a ring in commit
// order, with one node per frame. An entry's last node links back to the previous entry of its
// slot. If its sequence is a multiple of kSkipDistance, one more node follows, which links to the
// previous such entry.
class RetainedLog {
 public:
  static constexpr size_t kBytesPerEntry = 12;

  // The consecutive entries of one slot. A default value has none.
  struct Chain {
    Sequence last_sequence = 0;
    uint64_t last_id = 0;
    uint64_t skip_id = 0;  // Of the newest entry whose sequence is a multiple of kSkipDistance.
  };

  // One frame of an entry.
  struct Fragment {
    Location frame;
    SegmentOrdinal ordinal = 0;  // The frame is gone once its segment has another one.
  };
  using Entry = absl::InlinedVector<Fragment, 1>;

  RetainedLog(size_t capacity, const Geometry& geometry)
      : capacity_(capacity), geometry_(geometry) {
    nodes_.reserve(capacity);
  }

  // Restarts `chain` unless `sequence` follows its last one.
  void Add(Chain& chain, Sequence sequence, std::span<const Fragment> fragments);

  // Returns up to `max_count` entries from `first_sequence` on, or none if that one is forgotten.
  std::vector<Entry> Find(const Chain& chain, Sequence first_sequence, size_t max_count) const;
  // Returns the ordinal of the segment with the oldest entry, or zero if that is unknown.
  SegmentOrdinal GetOldestOrdinal() const;

 private:
  static constexpr Sequence kSkipDistance = 256;

  // IDs count from 1. The offset and the size are in units of kRecordAlignment.
  struct [[gnu::packed]] Node {
    // Bit fields would be assembled in memory, by loads that wait for all earlier stores.
    static uint64_t PackFrame(Location frame, bool is_first_fragment) {
      return frame.offset / kRecordAlignment << 24 | frame.size / kRecordAlignment << 1 |
             static_cast<uint64_t>(is_first_fragment);
    }
    Location GetFrame() const {
      return {(frame_bits >> 24) * kRecordAlignment,
              static_cast<uint32_t>((frame_bits >> 1 & 0x7FFFFF) * kRecordAlignment)};
    }
    // Otherwise the previous node is of the same entry.
    bool IsFirstFragment() const { return (frame_bits & 1) != 0; }

    uint64_t frame_bits;  // Zero if the node is only a link.
    uint32_t distance;    // The link, as a difference of IDs. Zero for none.
  };
  static_assert(kMaxPartitionBytes / kRecordAlignment <= uint64_t{1} << 40);
  static_assert(sizeof(Node) == kBytesPerEntry);

  // The latest use of a segment in which a frame was added.
  struct SegmentUse {
    SegmentOrdinal ordinal = 0;
    uint64_t first_id = 0;
  };

  // Adds a node with a link to `linked_id`.
  void AddNode(uint64_t frame_bits, uint64_t linked_id);
  // Returns zero if node `id` has no link.
  uint64_t GetLinkedId(uint64_t id) const {
    return GetNode(id).distance == 0 ? 0 : id - GetNode(id).distance;
  }
  bool Contains(uint64_t id) const { return id > 0 && last_id_ - id < capacity_; }
  const Node& GetNode(uint64_t id) const { return nodes_[(id - 1) % capacity_]; }
  // Returns the entry whose last node is `id`, or no fragments if one is known to be gone.
  Entry GetEntry(uint64_t id) const;

  const size_t capacity_;
  const Geometry& geometry_;
  std::vector<Node> nodes_;
  std::vector<SegmentUse> segment_uses_;  // By segment index.
  uint64_t last_id_ = 0;
};

}  // namespace slotkv::storage
