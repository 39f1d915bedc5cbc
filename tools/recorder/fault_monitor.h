#pragma once

#include <stop_token>
#include <string>

#include "tools/recorder/workload.h"

namespace slotkv::recorder {

// Polls the node at `address` until `stop` is requested, and records in `history` the faults that
// may delay expiry: each change of a leader, and each loss or recovery of the connection.
void MonitorFaults(const std::stop_token& stop, const std::string& address,
                   const Workload& workload, History& history);

}  // namespace slotkv::recorder
