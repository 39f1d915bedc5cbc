// The voters of a node's ClusterClock. No I/O.
#pragma once

#include <span>

#include "control/membership/data_nodes.h"
#include "replication/lease/cluster_clock.h"

namespace slotkv::control {

// Makes those nodes the voters that have or get replicas. A spare node could otherwise have the
// weight of a whole rack. `peers` are the heartbeat peers, in ascending order.
void SetClockVoters(const protocol::SlotMap& map, const DataNodes& data_nodes, NodeId self,
                    std::span<const NodeId> peers, replication::ClusterClock& clock);

}  // namespace slotkv::control
