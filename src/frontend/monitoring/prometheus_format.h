#pragma once

#include <string>

#include "frontend/node_state.h"

namespace slotkv::frontend {

// Returns the statistics of `node` in version 0.0.4 of the Prometheus text format. They hold no key
// and no secret. Threads: the control loop.
std::string FormatPrometheusMetrics(NodeState& node);

}  // namespace slotkv::frontend
