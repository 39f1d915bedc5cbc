#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "client/core/backend.h"
#include "client/core/core.h"
#include "client/core/tcp_network.h"
#include "slotkv/client.h"

namespace slotkv::client {

// Runs one core over TCP for any number of threads.
//
// A submitting thread sends its own requests, unless they go to many nodes (see SendQueue). One
// thread at a time is the poller, which receives replies for all. A synchronous caller takes that
// role if it is free; the background thread takes it only during asynchronous batches and
// handshakes.
class Driver final : public Backend {
 public:
  // Fetches the routing table, or throws ClientError.
  explicit Driver(const ClientOptions& options);
  ~Driver() override { Stop(); }

  std::string GetClusterId() override;
  std::vector<std::string> ListNodeAddresses() override;
  void Execute(const Batch& batch) override;
  void Submit(const Batch& batch, Client::Completion on_done) override;
  void Poll(Duration max_wait) override;
  WriteId CreateWriteId() override;
  void Stop() override;

 private:
  using Lock = std::unique_lock<std::mutex>;

  // A thread that waits for its batch or for the poller role.
  struct Waiter final : BatchObserver {
    void OnBatchDone() override;
    void Signal();

    bool is_batch_done = false;
    std::atomic<bool> is_signalled{false};
    std::condition_variable condition;
  };

  struct AsyncBatch final : BatchObserver {
    explicit AsyncBatch(Driver& owner) : driver(owner) {}
    void OnBatchDone() override;

    Driver& driver;
    std::list<AsyncBatch>::iterator position;
    Client::Completion on_done;
  };

  // Polls the mutex for up to `spin_duration_` before it sleeps. A sleeping thread costs the holder
  // a wake-up, which takes longer than most critical sections.
  void AcquireLock(Lock& lock) const;
  bool SubmitLocked(const Batch& batch, BatchObserver& observer);
  // Sends what the core has queued since `lock` was acquired, and releases `lock` meanwhile.
  void SendOutput(Lock& lock, bool is_idle);
  // Waits for events or timers until `end` at the latest, and handles them. Requires: no poller.
  void PollOnce(Lock& lock, Instant end);
  // Blocks until `waiter` is signalled, or until `end`.
  void WaitForSignal(Lock& lock, Waiter& waiter, Instant end);
  // Like WaitForSignal(), but the poller signals `waiter` also when it leaves.
  void WaitForPoller(Lock& lock, Waiter& waiter, Instant end);
  bool NeedsBackgroundPoller() const { return !running_batches_.empty() || core_.IsConnecting(); }
  // Wakes a thread to take the poller role, if the role is free and needed.
  void HandOverPolling();
  // Returns the time at which a thread that starts to wait now first calls `is_interrupted_`.
  Instant GetInterruptCheckTime() const;
  // Returns the result of `is_interrupted_` and advances `check_time`, if that time has come.
  bool CheckInterrupt(Lock& lock, Instant& check_time);
  void RunCompletions(Lock& lock);
  void RunBackgroundThread();

  const Duration spin_duration_;
  const std::function<bool()> is_interrupted_;
  std::mutex mutex_;  // Guards all fields below. Not held during waits, socket I/O or completions.
  TcpNetwork network_;
  Core core_;
  bool has_poller_ = false;
  Instant poll_end_;  // When the poller stops waiting if no event arrives.
  std::vector<Waiter*> waiters_;
  std::list<AsyncBatch> running_batches_;
  std::list<AsyncBatch> finished_batches_;
  std::list<AsyncBatch> free_batches_;
  bool is_stopping_ = false;
  Waiter background_waiter_;
  std::thread background_thread_;
};

}  // namespace slotkv::client
