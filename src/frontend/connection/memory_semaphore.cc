#include "frontend/connection/memory_semaphore.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::frontend {

void SharedClientMemory::TakeBytes(io::EventLoop& loop, int64_t bytes) {
  const int64_t available_bytes = available_bytes_.fetch_sub(bytes) - bytes;
  if (available_bytes < wake_threshold_.load()) return;
  const std::scoped_lock lock(mutex_);
  ServeWaiters(loop);
}

void SharedClientMemory::ReleaseReserve(io::EventLoop& loop) {
  const std::scoped_lock lock(mutex_);
  is_reserve_taken_ = false;
  ServeWaiters(loop);
}

void SharedClientMemory::ParkReserve(io::EventLoop& loop) {
  const std::scoped_lock lock(mutex_);
  is_reserve_taken_ = false;
  is_reserve_parked_ = true;
  ServeWaiters(loop);
}

void SharedClientMemory::ReleaseParkedReserve(io::EventLoop& loop) {
  const std::scoped_lock lock(mutex_);
  is_reserve_parked_ = false;
  ServeWaiters(loop);
}

SharedClientMemory::Ticket SharedClientMemory::AddWaiter(MemorySemaphore& semaphore, size_t bytes,
                                                         MemoryPriority priority,
                                                         bool is_evictable) {
  const std::scoped_lock lock(mutex_);
  queues_[static_cast<size_t>(priority)].push_back(
      {++last_ticket_, &semaphore, bytes, is_evictable});
  ServeWaiters(semaphore.GetLoop());
  return last_ticket_;
}

void SharedClientMemory::RemoveWaiter(io::EventLoop& loop, Ticket ticket) {
  const std::scoped_lock lock(mutex_);
  for (std::deque<Waiter>& queue : queues_) {
    std::erase_if(queue, [&](const Waiter& waiter) { return waiter.ticket == ticket; });
  }
  ServeWaiters(loop);
}

void SharedClientMemory::PromoteNewestWaiters(io::EventLoop& loop) {
  const std::scoped_lock lock(mutex_);
  for (std::deque<Waiter>& queue : queues_) {
    // An earlier promotion, of a newer waiter, keeps its position.
    const auto position = std::ranges::find(queue, false, &Waiter::is_promoted);
    if (position == queue.end()) continue;
    queue.back().is_promoted = true;
    std::rotate(position, queue.end() - 1, queue.end());
  }
  ServeWaiters(loop);
}

void SharedClientMemory::ServeWaiters(io::EventLoop& loop) {
  for (const MemoryPriority priority : {MemoryPriority::kHigh, MemoryPriority::kLow}) {
    for (auto& queue = queues_[static_cast<size_t>(priority)]; !queue.empty(); queue.pop_front()) {
      const Waiter waiter = queue.front();
      const auto bytes = static_cast<int64_t>(waiter.bytes);
      // The store precedes the load, so either this call or a concurrent TakeBytes() sees the room.
      const int64_t threshold = GetFloorBytes(priority) + bytes;
      wake_threshold_.store(threshold);
      const bool needs_reserve = available_bytes_.load() < threshold;
      if (!needs_reserve) {
        available_bytes_.fetch_sub(bytes);
      } else if (is_reserve_taken_ || (is_reserve_parked_ && !waiter.is_evictable)) {
        has_high_priority_waiters_.store(priority == MemoryPriority::kHigh);
        if (!is_reserve_taken_) ServeEvictableWaiter(loop);
        return;
      } else {
        SLOTKV_PROBE("frontend.reserve_taken");
        is_reserve_taken_ = true;
      }
      PostGrant(loop, waiter, {waiter.bytes, needs_reserve, needs_reserve && is_reserve_parked_});
    }
  }
  has_high_priority_waiters_.store(false);
  wake_threshold_.store(kNoWaiter);
}

void SharedClientMemory::ServeEvictableWaiter(io::EventLoop& loop) {
  for (std::deque<Waiter>& queue : queues_) {
    const auto waiter = std::ranges::find(queue, true, &Waiter::is_evictable);
    if (waiter == queue.end()) continue;
    is_reserve_taken_ = true;
    PostGrant(loop, *waiter, {waiter->bytes, /*is_reserve=*/true, /*must_stay_evictable=*/true});
    queue.erase(waiter);
    return;
  }
}

void SharedClientMemory::PostGrant(io::EventLoop& loop, const Waiter& waiter, MemoryGrant grant) {
  loop.Post(waiter.semaphore->GetLoop().GetIndex(),
            [waiter, grant] { waiter.semaphore->DeliverGrant(waiter.ticket, grant); });
}

MemorySemaphore::Ticket MemorySemaphore::StartWait(size_t bytes, MemoryPriority priority,
                                                   bool is_evictable,
                                                   Callback<void(MemoryGrant)> on_granted) {
  const Ticket ticket = shared_.AddWaiter(*this, bytes, priority, is_evictable);
  callbacks_.emplace(ticket, std::move(on_granted));
  return ticket;
}

void MemorySemaphore::CancelWait(Ticket ticket) {
  callbacks_.erase(ticket);
  shared_.RemoveWaiter(loop_, ticket);
}

void MemorySemaphore::DeliverGrant(Ticket ticket, MemoryGrant grant) {
  if (auto entry = callbacks_.extract(ticket)) {
    entry.mapped()(grant);
  } else if (grant.is_reserve) {
    ReleaseReserve();
  } else {
    ChargeBytes(-static_cast<int64_t>(grant.bytes));
  }
}

}  // namespace slotkv::frontend
