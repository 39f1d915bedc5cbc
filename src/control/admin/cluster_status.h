#pragma once

#include <absl/functional/function_ref.h>

#include <nlohmann/json.hpp>

#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns the state of a node and any impairment, as in "suspended (disk_full)".
std::string DescribeNodeState(const protocol::NodeInfo& info);

// Returns a sentence with the cause and the remedy, or "" if `node` is up and not impaired.
std::string DescribeNodeProblem(NodeId node, const protocol::NodeInfo& info);

// Returns the fields of the reply to "status" (see admin.h) that follow from `map`. A node for
// which `is_unreachable` holds does not count as live, even if the map has it up.
nlohmann::json DescribeCluster(const protocol::SlotMap& map,
                               absl::FunctionRef<bool(NodeId)> is_unreachable);

// Returns a sentence for each node that is up and has the client address of another such node.
std::map<NodeId, std::string> ListAddressConflicts(const protocol::SlotMap& map);

}  // namespace slotkv::control
