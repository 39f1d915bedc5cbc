#pragma once

#include <bitset>
#include <memory>

#include "protocol/slot_map.h"

namespace slotkv::frontend {

using SlotSet = std::bitset<kSlotCount>;

// Returns the slots for which `map` routes clients to `node`.
std::shared_ptr<const SlotSet> ListLedSlots(const protocol::SlotMap& map, NodeId node);

}  // namespace slotkv::frontend
