#include "server/store_limits.h"

#include "server/node_identity.h"

namespace slotkv::server {

storage::StoreOptions BuildStoreOptions(const NodeOptions& options, const MemoryBudget& budget,
                                        size_t partition_count) {
  return {.partition_count = partition_count,
          .memory_bytes = budget.store_bytes,
          .outside_memory_bytes = options.memory_bytes - budget.store_bytes,
          .disk_bytes = options.disk_bytes,
          .reserved_disk_bytes = options.map_file_bytes,
          .max_entry_bytes = options.max_entry_bytes,
          .max_uncommitted_bytes = options.max_uncommitted_bytes,
          .max_extra_index_bytes = options.max_extra_index_bytes,
          .scrub_period = options.scrub_period};
}

absl::Status CheckStoreLimits(const NodeOptions& options, size_t core_count,
                              const std::optional<storage::Geometry>& stored) {
  const absl::StatusOr<MemoryBudget> budget = DivideMemory(options, core_count);
  if (!budget.ok()) return budget.status();
  const absl::StatusOr<size_t> partition_count =
      stored ? size_t{stored->partition_count}
             : ChoosePartitionCount({.partition_count = options.partition_count,
                                     .core_count = core_count,
                                     .store_bytes = budget->store_bytes});
  if (!partition_count.ok()) return partition_count.status();
  const storage::StoreOptions store_options = BuildStoreOptions(options, *budget, *partition_count);
  const absl::StatusOr<storage::Geometry> geometry =
      storage::PredictGeometry(store_options, stored);
  if (!geometry.ok()) return geometry.status();
  return storage::CheckMemoryLimit(store_options, *geometry, core_count);
}

}  // namespace slotkv::server
