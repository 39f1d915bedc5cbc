// The tree along which a new map spreads, so that no node sends it to all others.
//
// The nodes, in the order of their IDs, form a tree whose first level has kRelayFanOut nodes. The
// controller sends to that level, and a node that adopts another node's map sends to its children.
// The children of a node that is down take its position. Heartbeats repair any other gap.
#pragma once

#include <vector>

#include "protocol/slot_map.h"

namespace slotkv::control {

inline constexpr size_t kRelayFanOut = 16;

// Returns the nodes to which `sender` passes `map`. `is_root` is true if `sender` committed it.
std::vector<NodeId> ListRelayTargets(const protocol::SlotMap& map, NodeId sender, bool is_root);

}  // namespace slotkv::control
