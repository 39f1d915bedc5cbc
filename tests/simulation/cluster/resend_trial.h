#pragma once

#include <string_view>

#include "tests/simulation/cluster/cluster.h"
#include "tests/simulation/cluster/history.h"

namespace slotkv::simulation {

// The value of --fault that replaces the workload and the faults by RunResendTrial().
inline constexpr std::string_view kLostReplyFault = "lost_reply";

// First checks that equal RESP writes of several connections all succeed. A client then misses the
// replies of a pipeline, another deletes the keys, a random fault follows, and the first resends
// the pipeline, which must revive no key. Requires: the cluster is settled.
void RunResendTrial(RunContext& context, History& history, Cluster& cluster);

}  // namespace slotkv::simulation
