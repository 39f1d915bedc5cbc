#pragma once

#include <string_view>

#include "tests/simulation/cluster/cluster.h"
#include "tests/simulation/cluster/history.h"

namespace slotkv::simulation {

// The value of --fault that replaces the workload and the faults by RunResendTrial().
inline constexpr std::string_view kLostReplyFault = "lost_reply";
// The same for RunStalledWriterTrial().
inline constexpr std::string_view kStalledWriterFault = "stalled_writer";

// First checks that equal RESP writes of several connections all succeed. A client then misses the
// replies of a pipeline, another deletes the keys, a random fault follows, and the first resends
// the pipeline, which must revive no key. Requires: the cluster is settled.
void RunResendTrial(RunContext& context, History& history, Cluster& cluster);

// A client sends more writes than the resend guard holds, and then more input than its node can
// buffer, without reading. Another deletes the keys. The first resends the writes if its connection
// fails, which must revive no key. Requires: the cluster is settled.
void RunStalledWriterTrial(RunContext& context, History& history, Cluster& cluster);

}  // namespace slotkv::simulation
