#include "frontend/execution/read_waiters.h"

#include <algorithm>

#include "frontend/core.h"
#include "io/loop/scheduler.h"

namespace slotkv::frontend {
namespace {

using replication::SlotRoute;

// Bounds how long a closed connection keeps its waiters.
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kMinCheckInterval = ConfirmationRequester::kHedgeDelay;

}  // namespace

ReadWaiters::Queue::Queue(ReadWaiters& owner, replication::ChangeSignal* signal)
    : owner(owner), signal(signal), timer(owner.loop_.CreateTimer([this] {
        check_time = Instant::max();
        this->owner.CheckWaiters(*this);
      })) {}

void ReadWaiters::Queue::Run() {
  is_subscribed = false;
  owner.CheckWaiters(*this);
}

ReadWaiters::ReadWaiters(NodeState& node, io::EventLoop& loop, CoreStats& stats,
                         replication::ReadAuthority& authority)
    : loop_(loop),
      gate_(node.context.read_gate),
      authority_(authority),
      confirmations_(node, loop, stats, authority, [this] { CheckWaiters(confirmation_queue_); }),
      wake_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { WakeReadyWaiters(); })) {}

void ReadWaiters::ConnectSignals(NodeState& node) {
  for (const auto queue : {&ReadWaiters::route_queue_, &ReadWaiters::follower_queue_}) {
    const auto get_queue = [&node, queue](LoopIndex core) -> Queue& {
      return node.cores[core]->GetReadPath().GetWaiters().*queue;
    };
    get_queue(0).signal->Connect(
        node.cores.size(), [&node, get_queue](SlotId slot, LoopIndex core) {
          const LoopIndex owner =
              protocol::GetOwnerCore(slot, node.options.partition_count, node.cores.size());
          node.context.loops[owner]->Send(core, get_queue(core));
        });
  }
}

void ReadWaiters::AddWaiter(Waiter waiter, Instant now) {
  const SlotRoute route = waiter.ticket.route;
  Queue& queue = route.IsLedElsewhere()  ? follower_queue_
                 : route.HasSupporters() ? confirmation_queue_
                                         : route_queue_;
  // The event may have preceded the subscription, or this call.
  const bool may_be_ready =
      Subscribe(queue) || (route.kind != SlotRoute::Kind::kRedirect && IsReady(waiter, now));
  ScheduleCheck(queue, may_be_ready ? now : ContinueWait(waiter, now), now);
  queue.waiters.push_back(std::move(waiter));
}

Instant ReadWaiters::ContinueWait(const Waiter& waiter, Instant now) {
  if (waiter.ticket.route.kind == SlotRoute::Kind::kHold) return now + kMaxCheckInterval;
  Duration interval = waiter.deadline - now;
  if (waiter.ticket.AllowsLookup()) {
    confirmations_.RequestConfirmation(waiter.ticket, waiter.time.arrival_time, now);
    interval = std::min(interval, now - waiter.time.arrival_time);  // An exponential backoff.
  }
  return now + std::clamp(interval, kMinCheckInterval, kMaxCheckInterval);
}

bool ReadWaiters::IsReady(const Waiter& waiter, Instant now) {
  if (waiter.ticket.AllowsLookup()) confirmations_.MonitorAppendTimes(waiter.time);
  return waiter.ticket.route.kind == SlotRoute::Kind::kRedirect || now >= waiter.deadline ||
         authority_.ShouldRepeatRead(waiter.ticket, waiter.time) || waiter.context->IsClosed();
}

void ReadWaiters::ScheduleCheck(Queue& queue, Instant time, Instant now) {
  if (time >= queue.check_time) return;
  queue.check_time = time;
  queue.timer->Start(time - now);
}

bool ReadWaiters::Subscribe(Queue& queue) {
  if (queue.signal == nullptr || std::exchange(queue.is_subscribed, true)) return false;
  queue.signal->Subscribe(loop_.GetIndex());
  return true;
}

void ReadWaiters::CheckWaiters(Queue& queue) {
  if (queue.waiters.empty()) return;
  Subscribe(queue);
  const Instant now = loop_.GetTime();
  Instant check_time = Instant::max();
  for (Waiter& waiter : queue.waiters) {
    if (IsReady(waiter, now)) {
      ready_waiters_.Push(std::exchange(waiter.on_wake, nullptr));
    } else {
      check_time = std::min(check_time, ContinueWait(waiter, now));
    }
  }
  std::erase_if(queue.waiters, [](const Waiter& waiter) { return waiter.on_wake == nullptr; });
  ScheduleCheck(queue, check_time, now);
  if (!wake_timer_->IsActive()) WakeReadyWaiters();
}

void ReadWaiters::WakeReadyWaiters() {
  while (!ready_waiters_.IsEmpty()) {
    ready_waiters_.Pop()();
    if (loop_.GetScheduler().ShouldYield()) break;
  }
  if (!ready_waiters_.IsEmpty()) wake_timer_->Start(Duration::zero());
}

}  // namespace slotkv::frontend
