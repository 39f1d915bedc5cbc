#pragma once

#include <absl/status/statusor.h>

#include <cstddef>

#include "server/node.h"
#include "storage/index/index.h"

namespace slotkv::server {

// The division of a node's memory limit among its components.
struct MemoryBudget {
  size_t store_bytes = 0;
  // The part of `store_bytes` that TLS needs. The index gives it up only after recovery, so data
  // that was stored without TLS always loads.
  size_t tls_bytes = 0;
  // The part that the index gives up likewise, for forwarded requests and for what no budget
  // covers: fragmented slot maps, and free chunks of the heap.
  size_t margin_bytes = 0;
  size_t frontend_bytes = 0;
  size_t connection_reserve_bytes = 0;  // See FrontendOptions.
  size_t request_table_bytes = 0;       // Per core.
  size_t resend_guard_bytes = 0;        // Per core. A part of `margin_bytes`.
  size_t link_window_bytes = 0;         // Per peer link.
  // A small node takes memory only for the slots that it holds.
  bool should_prefault_replicas = false;
};

// Fails, naming the minimum, if `options.memory_bytes` does not cover the fixed costs.
absl::StatusOr<MemoryBudget> DivideMemory(const NodeOptions& options, size_t core_count);

// Takes one partition's share of `tls_bytes` and `margin_bytes` from its recovered `index`.
// Threads: the owner core.
void ShrinkIndex(const MemoryBudget& budget, size_t partition_count,
                 storage::PartitionIndex& index);

}  // namespace slotkv::server
