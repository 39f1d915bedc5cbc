#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>

#include "base/types.h"

namespace slotkv::frontend {

// The SCAN cursors that this process has issued. A position within a slot is valid only in the key
// order of one process, and a cursor has too few bits to name both. So a cursor that is not in the
// table restarts its slot, which repeats keys but misses none. Threads: all.
class CursorTable {
 public:
  // How many leading bits of a hash a cursor holds.
  static constexpr int kHashBits = 24;

  static SlotId GetSlot(uint64_t cursor) { return cursor % kSlotCount; }
  // Returns whether `cursor` was issued with `tag`, of which it holds the low 15 bits.
  static bool HasTag(uint64_t cursor, uint64_t tag);

  // `order_id` identifies the process. The result is below 2^53, since some JavaScript clients keep
  // a cursor in a double.
  uint64_t IssueCursor(SlotId slot, uint64_t next_hash, uint64_t order_id,
                       std::optional<uint64_t> tag = std::nullopt);
  // Returns the hash at which the slot of `cursor` continues. Its entry may then be replaced.
  uint64_t RedeemCursor(uint64_t cursor);

 private:
  static constexpr size_t kSetSize = 8;
  static constexpr size_t kSetCount = 512;

  std::span<std::atomic<uint64_t>> GetSet(uint64_t cursor);

  std::atomic<uint64_t> issued_count_{0};
  std::array<std::atomic<uint64_t>, kSetSize * kSetCount> entries_{};
};

}  // namespace slotkv::frontend
