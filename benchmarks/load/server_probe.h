#pragma once

#include <map>
#include <string>
#include <vector>

#include "benchmarks/load/workload.h"

namespace slotkv::bench {

using ServerFields = std::map<std::string, double>;          // By field name.
using ServerSnapshot = std::map<std::string, ServerFields>;  // By node address.

// Returns the address of every node, followers included. Throws ConnectionError.
std::vector<std::string> ListServers(const Workload& workload);

// Returns the numeric fields of INFO, or of memcached's `stats`, of each node that answers.
ServerSnapshot ProbeServers(const std::vector<std::string>& addresses, const Workload& workload);

}  // namespace slotkv::bench
