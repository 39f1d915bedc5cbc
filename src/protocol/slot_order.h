#pragma once

#include "base/types.h"

namespace slotkv::protocol {

// A permutation of the slots in which any run of indexes spreads over all nodes, although
// neighboring slots have the same leader. Saved scan states and dumps depend on it.
constexpr SlotId GetInterleavedSlot(size_t index) {
  constexpr size_t kStride = 10125;  // Odd, and near kSlotCount divided by the golden ratio.
  return static_cast<SlotId>(index * kStride % kSlotCount);
}

}  // namespace slotkv::protocol
