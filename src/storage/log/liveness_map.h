#pragma once

#include <array>
#include <cstdint>
#include <memory_resource>
#include <optional>
#include <vector>

#include "storage/index/lookup.h"

namespace slotkv::storage {

// Tells of most records whether they are dead, without an index lookup. The file is divided into
// granules. Each has one bit, which is set while the record at its first byte is live. A record
// that contains no such byte has no bit. Granules grow with the file, so that the map's memory is
// bounded.
class LivenessMap {
 public:
  LivenessMap(uint64_t file_bytes, size_t max_memory_bytes,
              std::pmr::memory_resource* resource = std::pmr::new_delete_resource());

  // Returns the memory of a map with these parameters.
  static size_t GetMemoryBytes(uint64_t file_bytes, size_t max_memory_bytes);

  // Each call of MarkLive() is matched by at most one of MarkDead(). They commute, so the late
  // report of a dropped table does not cancel a second MarkLive() of the same record.
  void MarkLive(Location record) {
    if (const auto bit_index = FindBit(record)) FlipBit(*bit_index);
  }
  // The bit is at a random address, so it is flipped later, in a batch whose cache misses overlap.
  void MarkDead(Location record);

  // Returns false if `record` is live or has no bit. Requires: it is marked live at most once.
  bool IsKnownDead(Location record);

 private:
  static constexpr size_t kMaxDeferredCount = 64;

  std::optional<uint64_t> FindBit(Location record) const {
    const uint64_t bit_index = (record.offset + record.size - 1) >> granule_shift_;
    return bit_index << granule_shift_ >= record.offset ? std::optional(bit_index) : std::nullopt;
  }
  void FlipBit(uint64_t bit_index) { words_[bit_index / 64] ^= uint64_t{1} << bit_index % 64; }
  void FlipDeferredBits();

  const int granule_shift_;
  std::pmr::vector<uint64_t> words_;
  std::array<uint64_t, kMaxDeferredCount> deferred_bits_{};
  size_t deferred_count_ = 0;
};

}  // namespace slotkv::storage
