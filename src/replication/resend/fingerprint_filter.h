#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <vector>

#include "base/checksum.h"
#include "protocol/write_origin.h"

namespace slotkv::replication {

// A Bloom filter of the fingerprints for which an OriginTable has no room. It takes its memory only
// while it is not empty. Half of the bits of a write also depend on its connection. Beside
// it are the short fingerprints of the writes for which a log or a copy had no room.
class FingerprintFilter {
 public:
  explicit FingerprintFilter(size_t memory_bytes)
      : bit_count_(std::max<size_t>(memory_bytes, 1) * 8) {}

  void AddWrite(const protocol::WriteOrigin& origin) {
    bits_.resize(bit_count_);
    for (const uint64_t id : {kAnyConnection, origin.connection_id}) {
      for (const size_t index : ComputeIndexes(origin, id)) bits_[index] = true;
    }
    slots_[origin.GetSlot()] = true;
  }
  void AddShortFingerprint(uint32_t fingerprint) {
    const auto slot = static_cast<SlotId>(fingerprint >> protocol::WriteOrigin::kShortSlotShift);
    if (short_fingerprints_.size() >= bit_count_ / kBitsPerShortFingerprint) return AddSlot(slot);
    short_fingerprints_.insert(fingerprint);
  }
  // Adds every fingerprint of `slot`.
  void AddSlot(SlotId slot) { slots_[slot] = whole_slots_[slot] = true; }
  void AddAllSlots() { slots_ = whole_slots_.set(); }
  void Clear() { *this = FingerprintFilter(bit_count_ / 8); }

  // These two ignore the short fingerprints.
  bool HasSlot(SlotId slot) const { return slots_[slot]; }
  bool HasAnySlot() const { return slots_.any(); }
  const absl::btree_set<uint32_t>& GetShortFingerprints() const { return short_fingerprints_; }
  bool MayContain(const protocol::WriteOrigin& origin) const {
    return MayBelongTo(origin, kAnyConnection);
  }
  // Requires: MayContain(origin).
  bool MayBelongTo(const protocol::WriteOrigin& origin, uint64_t connection_id) const {
    if (short_fingerprints_.contains(origin.GetShortFingerprint())) return true;
    return slots_[origin.GetSlot()] &&
           (whole_slots_[origin.GetSlot()] ||
            std::ranges::all_of(ComputeIndexes(origin, connection_id),
                                [&](size_t index) { return bits_[index]; }));
  }

 private:
  static constexpr uint64_t kAnyConnection = 0;
  static constexpr size_t kBitsPerShortFingerprint = 64;  // A B-tree node can be half empty.

  std::array<size_t, 3> ComputeIndexes(const protocol::WriteOrigin& origin,
                                       uint64_t connection_id) const {
    const std::array key{origin.fingerprint & ~protocol::WriteOrigin::kNoEffectBit, connection_id};
    std::array<size_t, 3> indexes{};
    for (size_t seed = 0; seed < indexes.size(); ++seed) {
      indexes[seed] = ComputeChecksum(AsBytes(key), seed) % bit_count_;
    }
    return indexes;
  }

  size_t bit_count_;
  std::vector<bool> bits_;
  std::bitset<kSlotCount> slots_;  // Those with any fingerprint.
  std::bitset<kSlotCount> whole_slots_;
  absl::btree_set<uint32_t> short_fingerprints_;
};

}  // namespace slotkv::replication
