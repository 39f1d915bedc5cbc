// The memory of the frontend: one budget for the node, of which each core caches a small part.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/types.h"
#include "io/tls_stream.h"

namespace slotkv::frontend {

// What an idle connection is charged, without its stream.
inline constexpr size_t kConnectionBytes = kKiB;

inline size_t GetIdleConnectionBytes(const io::TlsEndpoint& tls) {
  return kConnectionBytes + (tls.IsEnabled() ? io::kTlsStreamBytes : 0);
}

// The thresholds that follow from FrontendOptions::memory_bytes.
struct MemoryLimits {
  // A maximal request and its write or reply.
  static constexpr size_t kOverdraftBytes = 8 * kMiB;

  MemoryLimits(size_t memory_bytes, size_t core_count)
      : budget_bytes(memory_bytes - std::min(memory_bytes / 2, kOverdraftBytes) - memory_bytes / 8),
        pool_bytes(std::min(memory_bytes / 16 / core_count, 2 * kMiB)),
        small_bytes(std::clamp(budget_bytes / 128, 2 * kKiB, 64 * kKiB)),
        receive_bytes(std::bit_floor(std::clamp(budget_bytes / 512, 2 * kKiB, 32 * kKiB))),
        backlog_bytes(std::clamp(budget_bytes / 8, 4 * kKiB, kMiB)),
        write_window_bytes(std::clamp(budget_bytes / 4 / core_count, 4 * kKiB, kMiB)),
        unauthenticated_bytes(std::max(budget_bytes / 8 / core_count, 16 * kKiB)),
        credit_bytes(std::min(budget_bytes / 32 / core_count, kMiB)) {}

  size_t budget_bytes;           // What remains beside the overdraft and the operation pools.
  size_t pool_bytes;             // For the unused reads of one core, and as much for its writes.
  size_t small_bytes;            // A partial request or a backlog of this size needs no admission.
  size_t receive_bytes;          // What one receive takes from a connection that is not writing.
  size_t backlog_bytes;          // The unsent output and operations in flight of one connection.
  size_t write_window_bytes;     // The writes in flight of one core.
  size_t unauthenticated_bytes;  // The buffers of the unauthenticated connections of one core.
  size_t credit_bytes;           // The unit in which a core takes memory from the budget.
};

// Threads: all. It is written once per `credit_bytes` of change, and while memory is short.
struct alignas(kCacheLineBytes) MemoryBudget {
  explicit MemoryBudget(size_t budget_bytes) : available_bytes(budget_bytes) {}

  // Negative if more input has arrived than the budget holds.
  std::atomic<int64_t> available_bytes;
  // One connection at a time may exceed the budget by one request and one write or reply. It needs
  // nothing from other connections to finish, so the budget cannot deadlock.
  std::atomic<bool> is_overdraft_taken{false};
  // After the eviction of its holder, the overdraft is briefly reserved for the client that began
  // to wait last. That client need not wait for the eviction of each earlier one.
  std::atomic<uint64_t> newest_waiter_id{0};
  std::atomic<Instant> reservation_end_time{};
  // Increases while a connection waits for memory. Each core then closes its stalled connections.
  std::atomic<uint64_t> shortage_count{0};
  // The earliest time at which a core may ask all cores to evict clients that do not read.
  std::atomic<Instant> next_eviction_time{};
};

// The view of the budget from one core. Threads: that core.
class MemoryAccount {
 public:
  MemoryAccount(MemoryBudget& budget, size_t credit_bytes) : budget_(budget), unit_(credit_bytes) {}

  int64_t GetAvailableBytes() const {
    return budget_.available_bytes.load(std::memory_order_relaxed) + credit_;
  }

  // Records that the core uses `bytes` more, or less if `bytes` is negative.
  void Charge(int64_t bytes) {
    credit_ -= bytes;
    if (credit_ >= 0 && credit_ <= 2 * unit_) return;
    budget_.available_bytes.fetch_add(credit_ - unit_, std::memory_order_relaxed);
    credit_ = unit_;
  }

 private:
  MemoryBudget& budget_;
  int64_t unit_;
  int64_t credit_ = 0;
};

}  // namespace slotkv::frontend
