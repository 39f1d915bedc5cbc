#pragma once

#include <memory>
#include <vector>

#include "base/fifo_queue.h"
#include "frontend/execution/confirmation_requester.h"

namespace slotkv::frontend {

class RequestContext;

// The reads and scans of one core that wait for their slot. They are woken by the change or the
// confirmation that they need. Timers serve only deadlines and lost requests. Threads: its core.
class ReadWaiters {
 public:
  struct Waiter {
    // Its route says what is awaited. kHold: another route. kServe: validation, or another route.
    // kRedirect: a change of a grant, or a commit at this follower.
    replication::ReadTicket ticket;
    replication::ReadTime time;
    Instant deadline;
    const RequestContext* context = nullptr;  // Must live until `on_wake`.
    // Runs once: after the awaited event, the deadline or the connection's close.
    Callback<void()> on_wake;
  };

  ReadWaiters(NodeState& node, io::EventLoop& loop, CoreStats& stats,
              replication::ReadAuthority& authority);

  // Makes the signals of the node's read gate wake the waiters of its cores.
  static void ConnectSignals(NodeState& node);

  ConfirmationRequester& GetConfirmations() { return confirmations_; }
  void AddWaiter(Waiter waiter, Instant now);

 private:
  // Waiters that are checked together. As a task, it is the wake-up by its signal.
  struct Queue final : io::Task {
    Queue(ReadWaiters& owner, replication::ChangeSignal* signal);
    void Run() override;

    ReadWaiters& owner;
    replication::ChangeSignal* const signal;
    bool is_subscribed = false;
    std::vector<Waiter> waiters;
    Instant check_time = Instant::max();  // Of `timer`.
    std::unique_ptr<io::Timer> timer;
  };

  // Returns when `waiter` has to be checked without an event. Repeats its confirmation request.
  Instant ContinueWait(const Waiter& waiter, Instant now);
  bool IsReady(const Waiter& waiter, Instant now);
  static void ScheduleCheck(Queue& queue, Instant time, Instant now);
  // Returns whether `queue` was not subscribed to its signal.
  bool Subscribe(Queue& queue);
  void CheckWaiters(Queue& queue);
  void WakeReadyWaiters();

  io::EventLoop& loop_;
  replication::ReadGate& gate_;
  const replication::ReadAuthority& authority_;
  ConfirmationRequester confirmations_;
  Queue route_queue_{*this, &gate_.GetSignal()};
  Queue follower_queue_{*this, &gate_.GetFollowerGate().GetSignal()};
  Queue confirmation_queue_{*this, nullptr};
  FifoQueue<Callback<void()>> ready_waiters_;
  std::unique_ptr<io::Timer> wake_timer_;
};

}  // namespace slotkv::frontend
