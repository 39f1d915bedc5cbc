#pragma once

#include <optional>

#include "server/memory_budget.h"
#include "storage/format/geometry.h"
#include "storage/store.h"

namespace slotkv::server {

// Leaves the secrets zero.
storage::StoreOptions BuildStoreOptions(const NodeOptions& options, const MemoryBudget& budget,
                                        size_t partition_count);

// Fails if a start would refuse the memory, disk or partition count of `options`, in a directory
// with the geometry `stored`, or in a new one.
absl::Status CheckStoreLimits(const NodeOptions& options, size_t core_count,
                              const std::optional<storage::Geometry>& stored);

}  // namespace slotkv::server
