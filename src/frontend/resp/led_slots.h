#pragma once

#include <bitset>

#include "protocol/slot_map.h"

namespace slotkv::frontend {

// The slots for which CLUSTER SLOTS names one node.
struct LedSlots {
  LedSlots(const protocol::SlotMap& map, NodeId node);

  std::bitset<kSlotCount> slots;
  uint64_t hash = 0;          // Of `slots`.
  uint64_t leaders_hash = 0;  // Of the set of nodes that lead slots. Zero if it is empty.
};

}  // namespace slotkv::frontend
