// Chooses the target nodes of slots. Changes nothing in a map except its targets.
//
// A node is eligible if it is up and not draining. Eligible nodes get equal shares of replicas and
// of leaders, as far as the rack rule allows: a slot's replicas are in three different racks, or in
// two if only two have eligible nodes. Slots move in long ranges, so that a node of a large cluster
// shares slots with about 32 others. The result depends only on the map.
#pragma once

#include <set>

#include "protocol/slot_map.h"

namespace slotkv::control {

// Places slots [0, map.initial_slot_count) on map.initial_nodes, then clears both fields.
// Requires: those nodes are registered.
void PlaceInitialSlots(protocol::SlotMap& map);

// Retargets the replicas of `nodes`, and no others. A replica stays if no node is eligible for it.
void EvacuateNodes(protocol::SlotMap& map, const std::set<NodeId>& nodes);

// Evacuates draining nodes, repairs violations of the rack rule, and moves replicas and leaders
// from eligible nodes above their share to those below it. A node that is down keeps its replicas.
void RebalanceSlots(protocol::SlotMap& map);

}  // namespace slotkv::control
