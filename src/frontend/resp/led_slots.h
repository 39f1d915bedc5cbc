#pragma once

#include <bitset>

#include "protocol/slot_map.h"

namespace slotkv::frontend {

// The slots for which CLUSTER SLOTS names one node.
struct LedSlots {
  LedSlots(const protocol::SlotMap& map, NodeId node);

  std::bitset<kSlotCount> slots;
  std::bitset<kMaxNodeCount> leaders;  // The nodes that lead any slot.
  bool has_pending_change = false;     // A slot of any node is being handed to another one.
  uint64_t hash = 0;                   // Of the leader of every slot.
  uint64_t leaders_hash = 0;           // Of the set of nodes that lead slots. Zero if it is empty.
};

}  // namespace slotkv::frontend
