// The statistics of a node, as INFO reports them. Threads: the control loop.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "frontend/node_state.h"

namespace slotkv::frontend {

// The version of Redis whose replies this server follows. Clients select features by it.
inline constexpr std::string_view kRedisVersion = "7.2.0";

// Returns the sections that `section_names` name, in any case, or all of them if there are no
// names.
std::string FormatNodeInfo(NodeState& node, std::span<const std::string> section_names);

// Counts the keys of the slots whose active leader is this node.
uint64_t CountLedKeys(NodeState& node, bool only_expiring = false);

// Returns the contents of the Keyspace section.
std::string FormatKeyspaceField(uint64_t key_count, uint64_t expiring_key_count);

}  // namespace slotkv::frontend
