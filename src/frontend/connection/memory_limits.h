// How the frontend divides its memory (journal/decisions/frontend/client-memory.md).
#pragma once

#include <algorithm>
#include <bit>

#include "base/types.h"
#include "io/net/buffer_pool.h"
#include "io/net/tls_stream.h"

namespace slotkv::frontend {

// What an idle connection is charged, without its stream.
inline constexpr size_t kConnectionBytes = kKiB;
// A connection may always have this much input and this much output, so that a small request never
// waits for another client.
inline constexpr size_t kGuaranteedBytes = io::BufferPool::kMinBufferBytes;

inline size_t GetIdleConnectionBytes(const io::TlsEndpoint& tls) {
  return kConnectionBytes + (tls.IsEnabled() ? io::kTlsStreamBytes : 0);
}

// The requests that other nodes forward have a budget and a reserve of their own. Otherwise two
// nodes whose clients hold all their memory would wait for each other.
constexpr size_t GetForwardedMemoryBytes(size_t client_memory_bytes) {
  return client_memory_bytes / 2;
}

// The limits that follow from FrontendOptions::memory_bytes.
struct MemoryLimits {
  // A maximal request and its write or reply.
  static constexpr size_t kReserveBytes = 8 * kMiB;

  MemoryLimits(size_t memory_bytes, size_t core_count)
      : budget_bytes(memory_bytes - std::min(memory_bytes / 2, kReserveBytes) - memory_bytes / 8),
        headroom_bytes(budget_bytes / 4),
        pool_bytes(std::min(memory_bytes / 16 / core_count, 2 * kMiB)),
        small_bytes(std::clamp(budget_bytes / 128, kGuaranteedBytes, 64 * kKiB)),
        receive_bytes(std::bit_floor(std::clamp(budget_bytes / 512, kGuaranteedBytes, 32 * kKiB))),
        backlog_bytes(std::clamp(budget_bytes / 8, 4 * kKiB, kMiB)),
        throttled_backlog_bytes(std::min(8 * kKiB * core_count, backlog_bytes)),
        write_window_bytes(std::clamp(budget_bytes / 4 / core_count, 4 * kKiB, kMiB)),
        unauthenticated_bytes(std::max(budget_bytes / 8 / core_count, 16 * kKiB)),
        credit_bytes(std::min(budget_bytes / 32 / core_count, kMiB)) {}

  size_t budget_bytes;             // What remains beside the reserve and the operation pools.
  size_t headroom_bytes;           // The part of the budget that only small requests may use.
  size_t pool_bytes;               // For the unused reads of one core, and as much for its writes.
  size_t small_bytes;              // The largest request or reply that counts as small.
  size_t receive_bytes;            // What one receive takes from a connection that is not writing.
  size_t backlog_bytes;            // The unsent output and operations in flight of one connection.
  size_t throttled_backlog_bytes;  // The same for low-priority writes beside lookups.
  size_t write_window_bytes;       // The writes in flight of one core.
  size_t unauthenticated_bytes;    // The buffers of the unauthenticated connections of one core.
  size_t credit_bytes;             // The unit in which a core takes memory from the budget.
};

}  // namespace slotkv::frontend
