#pragma once

#include <bitset>

#include "protocol/slot_map.h"

namespace slotkv::frontend {

// The slots for which CLUSTER SLOTS names one node.
struct LedSlots {
  LedSlots(const protocol::SlotMap& map, NodeId node);

  std::bitset<kSlotCount> slots;
  uint64_t hash = 0;        // Of `slots`.
  size_t leader_count = 0;  // Of all nodes that lead slots.
};

}  // namespace slotkv::frontend
