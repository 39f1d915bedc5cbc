#pragma once

#include "tests/simulation/cluster/cluster.h"

namespace slotkv::simulation {

// Gives two groups of nodes the chance to continue from the same slot map. One group runs with etcd
// while the other is cut off. It then loses power, etcd returns to its earlier state, and the other
// group runs, perhaps with one node of the first on an old or empty disk. Finally all nodes return.
// Returns when that is. Requires: no other fault is in progress, and no disk awaits its repair.
Instant StartEtcdFork(RunContext& context, Cluster& cluster);

}  // namespace slotkv::simulation
