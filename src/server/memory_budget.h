#pragma once

#include <absl/status/statusor.h>

#include <cstddef>

#include "server/node.h"

namespace slotkv::server {

// The division of a node's memory limit among its components.
struct MemoryBudget {
  size_t store_bytes = 0;
  size_t frontend_bytes = 0;
  size_t connection_reserve_bytes = 0;  // See FrontendOptions.
  size_t request_table_bytes = 0;       // Per core.
  size_t link_window_bytes = 0;         // Per peer link.
};

// Fails, naming the minimum, if `options.memory_bytes` does not cover the fixed costs.
absl::StatusOr<MemoryBudget> DivideMemory(const NodeOptions& options, size_t core_count);

}  // namespace slotkv::server
