#include "server/memory_budget.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "frontend/connection/memory_limits.h"
#include "replication/clock/slot_clock_table.h"
#include "replication/write/cut_gate.h"
#include "storage/slot_table.h"

namespace slotkv::server {
namespace {

// Every client connects to every node, so even a small node must accept those of a large fleet.
constexpr size_t kMinConnectionCount = 4096;
constexpr size_t kMinBytesForConnectionReserve = 16 * kMiB;
// What the process leaves unused of NodeOptions::process_overhead_bytes. It covers the reserve for
// plaintext connections.
constexpr size_t kSpareOverheadBytes = 3 * kMiB;
// A smaller index consists mostly of the first leaves of its slots.
constexpr size_t kMinIndexBytesForMargin = 6 * kMiB;
constexpr size_t kSlotClockBytes =
    replication::SlotClockTable::kMemoryBytes + kSlotCount * sizeof(storage::LoggedClock);

size_t ComputeConnectionReserve(const NodeOptions& options, size_t frontend_bytes) {
  // TLS connections are larger, so a small node accepts fewer of them.
  const size_t limit_bytes =
      std::max(kMinConnectionCount * frontend::kConnectionBytes, options.memory_bytes / 16);
  const size_t required_bytes =
      std::min(limit_bytes, std::min(options.max_connection_count, kMinConnectionCount) *
                                frontend::GetIdleConnectionBytes(options.security.clients.tls));
  const size_t shared_bytes = frontend::MemoryLimits(frontend_bytes, 1).budget_bytes / 2;
  return required_bytes - std::min(required_bytes, shared_bytes);
}

}  // namespace

absl::StatusOr<MemoryBudget> DivideMemory(const NodeOptions& options, size_t core_count) {
  // Each core adds an io_uring, receive buffers and a stack.
  const size_t fixed_bytes = options.process_overhead_bytes * (10 + core_count) / 10;
  if (options.memory_bytes <= 2 * fixed_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("memory is {} MiB, but a node with {} cores needs more than {} MiB",
                    options.memory_bytes / kMiB, core_count, 2 * fixed_bytes / kMiB));
  }
  const size_t available_bytes = options.memory_bytes - fixed_bytes;

  MemoryBudget budget;
  budget.frontend_bytes = std::max(std::min(available_bytes / 6, 6 * kMiB),
                                   std::min(available_bytes / 20, core_count * 64 * kMiB));
  if (available_bytes >= kMinBytesForConnectionReserve) {
    budget.connection_reserve_bytes = ComputeConnectionReserve(options, budget.frontend_bytes);
  }
  budget.request_table_bytes = std::min(available_bytes / 40 / core_count, 128 * kMiB);
  const size_t link_bytes = std::min(available_bytes / 30, core_count * 64 * kMiB);
  budget.link_window_bytes = std::min(link_bytes / core_count / 4, kMiB);
  // Enough for a node that holds every slot.
  const size_t replica_bytes = std::min(available_bytes / 10, 5 * kMiB);
  budget.should_prefault_replicas = available_bytes >= 128 * kMiB;
  budget.store_bytes = available_bytes - budget.frontend_bytes - link_bytes - replica_bytes -
                       core_count * budget.request_table_bytes;
  budget.request_table_bytes =
      std::max(budget.request_table_bytes, options.min_request_table_bytes);
  budget.tls_bytes = options.handshake_bytes + budget.connection_reserve_bytes -
                     std::min(budget.connection_reserve_bytes, kSpareOverheadBytes);
  // The reserves of a larger node are never all in use, and so provide the margin.
  const size_t margin_bytes = options.process_overhead_bytes * 6 / 5;
  budget.margin_bytes = margin_bytes - std::min(margin_bytes, options.memory_bytes / 16);
  budget.resend_guard_bytes = options.resend_guard_bytes;
  if (budget.resend_guard_bytes == 0) {
    budget.resend_guard_bytes = std::min(options.memory_bytes / 128 / core_count, 8 * kMiB);
    budget.margin_bytes += core_count * budget.resend_guard_bytes;
  }
  budget.margin_bytes += frontend::GetForwardedMemoryBytes(budget.frontend_bytes);
  // Only slots with expiring keys use theirs. Simulated nodes have no overhead, and few slots.
  budget.margin_bytes += std::min(kSlotClockBytes, options.process_overhead_bytes);
  budget.margin_bytes +=
      std::min(replication::CutGate::kMemoryBytes, options.process_overhead_bytes);
  return budget;
}

void ShrinkIndex(const MemoryBudget& budget, size_t partition_count,
                 storage::PartitionIndex& index) {
  const size_t tls_bytes = budget.tls_bytes / partition_count;
  // The rest holds at least 92% of the keys that fit in the whole index of release 0.2.0.
  const size_t limit_bytes = index.GetStats().index_limit_bytes.Get();
  const size_t spare_bytes =
      (limit_bytes - std::min(limit_bytes, kMinIndexBytesForMargin / partition_count)) / 3;
  const size_t max_bytes = std::max(tls_bytes, spare_bytes);
  const size_t bytes = std::min(tls_bytes + budget.margin_bytes / partition_count, max_bytes);
  if (bytes == 0) return;
  const size_t missing_bytes = tls_bytes - std::min(tls_bytes, index.ShrinkCapacity(bytes));
  if (missing_bytes < kKiB) return;
  spdlog::warn(
      "the index of a partition cannot spare {} KiB that TLS needs, so the node may exceed its "
      "memory limit by as much; raise memory",
      missing_bytes / kKiB);
}

}  // namespace slotkv::server
