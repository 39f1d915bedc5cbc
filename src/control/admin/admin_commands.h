// The administration requests that change the map, as pure functions. See admin.h.
#pragma once

#include <absl/status/statusor.h>

#include <nlohmann/json.hpp>
#include <set>

#include "protocol/slot_map.h"

namespace slotkv::control {

// Applies `request` to `map`, whose version is the one that will publish the change, and returns
// the reply without its "version". After an error, the caller discards `map`.
using MapCommand = absl::StatusOr<nlohmann::json> (*)(const nlohmann::json& request,
                                                      protocol::SlotMap& map);

// Returns null if there is no such command.
MapCommand FindMapCommand(std::string_view name);

// Returns the nodes that are not up, and whose writes "force-recover" would discard.
std::set<NodeId> ListLostNodes(const protocol::SlotMap& map);

}  // namespace slotkv::control
