// Stands in for the fleet's nodes, so that a caller can be measured at their fan-out without 200
// processes that compete for its CPUs (journal/measurements/client/fleet-client.md).
#pragma once

#include "benchmarks/fleet/fleet_model.h"

namespace slotkv::bench::fleet {

// Answers gets on one polling thread for each CPU in the list `cpus`, or on one unpinned thread.
// They run until `await_stop` returns.
//
// A reply is delayed if a real node would need a confirmation, or would hold a key that is being
// written. With `has_late_messages`, 1% of the replies are also 0.43 ms late, a tenth of them 4.1
// ms.
void RunMockNodes(const Topology& topology, const std::string& cpus, bool has_late_messages,
                  void (*await_stop)());

}  // namespace slotkv::bench::fleet
