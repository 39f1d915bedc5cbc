#pragma once

#include <bitset>
#include <cstdint>
#include <string>
#include <vector>

#include "base/types.h"
#include "benchmarks/load/workload.h"

namespace slotkv::bench {

// The keys of a workload. A key has an index below `key_count`, and an ID that determines its
// bytes. Keys are printable, and contain a brace only in the shape kHashTag. Threads: immutable.
class KeySpace {
 public:
  // Throws std::invalid_argument if `slots` or `hot_slots` is invalid.
  explicit KeySpace(const Workload& workload);

  uint64_t GetKeyId(uint32_t key_index) const {
    return first_id_ + (id_offsets_.empty() ? key_index : id_offsets_[key_index]);
  }
  // Returns the ID of a key that no workload writes.
  uint64_t GetAbsentKeyId(uint32_t number) const;

  // Writes the `key_bytes` bytes of the key to `destination`.
  void FormatKey(uint64_t key_id, char* destination) const;

  const std::vector<uint32_t>& GetHotKeyIndexes() const { return hot_key_indexes_; }

  // Returns a hash that is equal for two key spaces only if they have the same keys.
  uint64_t GetFingerprint() const { return fingerprint_; }

 private:
  using SlotSet = std::bitset<kSlotCount>;

  bool IsInSlots(uint64_t key_id, const SlotSet& slots) const;

  KeyShape shape_;
  uint32_t key_bytes_;
  uint64_t first_id_;
  SlotSet slots_;
  std::vector<uint32_t> id_offsets_;  // By key index. Empty if every slot is in use.
  std::vector<uint32_t> hot_key_indexes_;
  uint64_t fingerprint_;
};

}  // namespace slotkv::bench
