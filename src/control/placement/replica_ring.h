// The placement with the fewest streams. Nodes form a ring, in which those of one rack are as far
// apart as possible. Half of the slots that a node leads have its two successors as followers, and
// the others its two predecessors. So each core replicates with four peers in a cluster of any
// size, and four nodes share the load of one that fails.
#pragma once

#include <vector>

#include "control/placement/placement_planner.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns the slots of `blocks` with targets on the ring of `nodes`, each of which gets an equal
// share. A slot keeps as many of its replicas as it can. The result obeys the rack rule if any
// placement with equal shares does. Requires: at least three `nodes`.
std::vector<Block> PlaceBlocksOnRing(const protocol::SlotMap& map, const std::vector<NodeId>& nodes,
                                     std::vector<Block> blocks);

}  // namespace slotkv::control
