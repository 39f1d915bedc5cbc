// The byte semaphore that bounds the memory of client connections
// (journal/decisions/frontend/client-memory.md).
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "frontend/connection/memory_limits.h"
#include "io/loop/event_loop.h"

namespace slotkv::frontend {

class MemorySemaphore;

enum class MemoryPriority : uint8_t {
  kHigh,  // May use the headroom, and overtakes the waiters of low priority.
  kLow,
};

// Memory that a waiter has received. It is charged already, or it is covered by the reserve.
struct MemoryGrant {
  size_t bytes = 0;
  bool is_reserve = false;
  bool must_stay_evictable = false;  // It is the reserve, which another connection has parked.
};

// The bytes and the wait queue that the semaphores of all cores share. Waiters of one priority are
// served in FIFO order. One for which the budget has no room gets the reserve instead, which covers
// any request. Its holder needs nothing from other connections, so the queue cannot deadlock.
// A holder that neither reads its reply nor may be closed *parks* the reserve: it keeps that reply
// outside the budget, and meanwhile only evictable waiters get the reserve. So there is at most
// one. Threads: all; `loop` is that of the caller. The mutex is taken only to start, end or cancel
// a wait, and to return the reserve.
class alignas(kCacheLineBytes) SharedClientMemory {
 public:
  using Ticket = uint64_t;

  SharedClientMemory(size_t budget_bytes, size_t headroom_bytes)
      : available_bytes_(budget_bytes), headroom_bytes_(headroom_bytes) {}

  // The result is negative if the charges exceed what `priority` may use.
  int64_t GetAvailableBytes(MemoryPriority priority) const {
    return available_bytes_.load(std::memory_order_relaxed) - GetFloorBytes(priority);
  }
  bool HasWaiters() const { return wake_threshold_.load(std::memory_order_relaxed) != kNoWaiter; }
  bool HasHighPriorityWaiters() const {
    return has_high_priority_waiters_.load(std::memory_order_relaxed);
  }

  // Takes `bytes` from the budget without waiting, or returns them if `bytes` is negative.
  void TakeBytes(io::EventLoop& loop, int64_t bytes);
  void ReleaseReserve(io::EventLoop& loop);
  // The holder then calls ReleaseParkedReserve() instead of ReleaseReserve().
  void ParkReserve(io::EventLoop& loop);
  void ReleaseParkedReserve(io::EventLoop& loop);
  // Arranges a call of `semaphore.DeliverGrant()` on its core, with the returned ticket.
  Ticket AddWaiter(MemorySemaphore& semaphore, size_t bytes, MemoryPriority priority,
                   bool is_evictable);
  // Does nothing if the grant of `ticket` is on its way.
  void RemoveWaiter(io::EventLoop& loop, Ticket ticket);
  // Moves the newest waiter of each priority to the front of its queue.
  void PromoteNewestWaiters(io::EventLoop& loop);

 private:
  static constexpr int64_t kNoWaiter = INT64_MAX;

  struct Waiter {
    Ticket ticket;
    MemorySemaphore* semaphore;
    size_t bytes;
    bool is_evictable;
    bool is_promoted = false;
  };

  int64_t GetFloorBytes(MemoryPriority priority) const {
    return priority == MemoryPriority::kHigh ? 0 : headroom_bytes_;
  }
  // These require that `mutex_` is held.
  void ServeWaiters(io::EventLoop& loop);
  void ServeEvictableWaiter(io::EventLoop& loop);
  static void PostGrant(io::EventLoop& loop, const Waiter& waiter, MemoryGrant grant);

  std::atomic<int64_t> available_bytes_;
  std::atomic<int64_t> wake_threshold_{kNoWaiter};  // The `available_bytes_` for the first waiter.
  std::atomic<bool> has_high_priority_waiters_{false};
  const int64_t headroom_bytes_;

  alignas(kCacheLineBytes) std::mutex mutex_;
  std::array<std::deque<Waiter>, 2> queues_;  // By priority.
  Ticket last_ticket_ = 0;
  bool is_reserve_taken_ = false;
  bool is_reserve_parked_ = false;
};

// The semaphore of one core. It takes bytes from the shared budget in units of `credit_bytes`, so
// that most charges write no shared cache line. Threads: that core.
class MemorySemaphore {
 public:
  using Ticket = SharedClientMemory::Ticket;

  MemorySemaphore(io::EventLoop& loop, SharedClientMemory& shared, size_t credit_bytes)
      : loop_(loop), shared_(shared), unit_bytes_(credit_bytes) {}

  io::EventLoop& GetLoop() const { return loop_; }  // Threads: all.

  int64_t GetAvailableBytes(MemoryPriority priority) const {
    return shared_.GetAvailableBytes(priority) + credit_bytes_;
  }
  // Returns whether `bytes` may be charged without waiting.
  bool CanAcquire(size_t bytes, MemoryPriority priority) const {
    return GetAvailableBytes(priority) >= static_cast<int64_t>(bytes) &&
           (priority == MemoryPriority::kHigh
                ? bytes <= kGuaranteedBytes || !shared_.HasHighPriorityWaiters()
                : !shared_.HasWaiters());
  }

  // Records that the core uses `bytes` more, or less if `bytes` is negative.
  void ChargeBytes(int64_t bytes) {
    credit_bytes_ -= bytes;
    if (credit_bytes_ >= 0 && credit_bytes_ <= 2 * unit_bytes_) return;
    shared_.TakeBytes(loop_, unit_bytes_ - std::exchange(credit_bytes_, unit_bytes_));
  }
  void ReleaseReserve() { shared_.ReleaseReserve(loop_); }
  void ParkReserve() { shared_.ParkReserve(loop_); }
  void ReleaseParkedReserve() { shared_.ReleaseParkedReserve(loop_); }

  // Calls `on_granted` in a later task, unless the wait is cancelled.
  Ticket StartWait(size_t bytes, MemoryPriority priority, bool is_evictable,
                   Callback<void(MemoryGrant)> on_granted);
  void CancelWait(Ticket ticket);
  void DeliverGrant(Ticket ticket, MemoryGrant grant);
  void PromoteNewestWaiters() { shared_.PromoteNewestWaiters(loop_); }

 private:
  io::EventLoop& loop_;
  SharedClientMemory& shared_;
  const int64_t unit_bytes_;
  int64_t credit_bytes_ = 0;
  std::map<Ticket, Callback<void(MemoryGrant)>> callbacks_;
};

}  // namespace slotkv::frontend
