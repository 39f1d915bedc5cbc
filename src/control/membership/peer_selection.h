// Which nodes watch each other. Pure functions.
#pragma once

#include <absl/container/btree_map.h>

#include "control/membership/data_nodes.h"

namespace slotkv::control {

// For each peer, whether it is a voter of a slot that this node leads.
using PeerSelection = absl::btree_map<NodeId, bool>;

// Returns the nodes with which `self` shares a slot, its neighbors in the order of node IDs and, if
// it has replicas, at most 16 other nodes with replicas.
PeerSelection SelectPeers(const protocol::SlotMap& map, const DataNodes& data_nodes, Member self);

// Returns the nodes that are first in line for the controller role: the controller's successors in
// the order of node IDs that are up.
std::vector<NodeId> ListStandbys(const protocol::SlotMap& map);

}  // namespace slotkv::control
