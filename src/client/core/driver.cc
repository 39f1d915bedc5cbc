#include "client/core/driver.h"

#include <fmt/core.h>

#include <random>

namespace slotkv::client {
namespace {

constexpr Duration kInterruptCheckInterval = std::chrono::milliseconds(50);

uint64_t DrawRandomSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

CoreOptions MakeCoreOptions(const ClientOptions& options) {
  CoreOptions result{.seeds = options.seeds,
                     .password = options.password,
                     .random_seed = DrawRandomSeed(),
                     .follower_reads = options.follower_reads,
                     .has_low_write_priority = options.has_low_write_priority,
                     .cluster_id = options.cluster_id};
  result.max_seed_wait = std::min<Duration>(result.max_seed_wait, options.timeout / 4);
  return result;
}

// An exception from a completion would unwind another caller whose batch is still in flight.
void InvokeCompletion(Client::Completion on_done) noexcept {
  if (on_done) on_done();
}

}  // namespace

void Driver::Waiter::OnBatchDone() {
  is_batch_done = true;
  Signal();
}

void Driver::Waiter::Signal() {
  is_signalled.store(true, std::memory_order_relaxed);
  condition.notify_one();
}

void Driver::AsyncBatch::OnBatchDone() {
  driver.finished_batches_.splice(driver.finished_batches_.end(), driver.running_batches_,
                                  position);
}

Driver::Driver(const ClientOptions& options)
    : spin_duration_(options.spin_duration),
      is_interrupted_(options.is_interrupted),
      network_(options),
      core_(MakeCoreOptions(options), network_) {
  const Instant deadline = network_.GetTime() + options.timeout;
  Instant check_time = GetInterruptCheckTime();
  Lock lock(mutex_);
  while (!core_.HasRoutingTable()) {
    if (core_.HasConflictingSeeds()) {
      throw ClientError(
          fmt::format("the seeds belong to different clusters: {}", core_.DescribeSeedProblems()));
    }
    if (core_.AreAllSeedsRejected() || network_.GetTime() >= deadline ||
        CheckInterrupt(lock, check_time)) {
      throw ClientError(fmt::format("cannot fetch the slot map: {}", core_.DescribeSeedProblems()));
    }
    PollOnce(lock, std::min(deadline, check_time));
  }
  if (options.io_thread_count > 0) {
    background_thread_ = std::thread(&Driver::RunBackgroundThread, this);
  }
}

std::string Driver::GetClusterId() {
  const Lock lock(mutex_);
  return core_.GetClusterId();
}

std::vector<std::string> Driver::ListNodeAddresses() {
  const Lock lock(mutex_);
  return core_.ListNodeAddresses();
}

void Driver::Execute(const Batch& batch) {
  Waiter waiter;
  Lock lock(mutex_, std::defer_lock);
  AcquireLock(lock);
  if (!SubmitLocked(batch, waiter)) return;
  SendOutput(lock, /*is_idle=*/true);
  waiter.send_time.store(network_.GetTime(), std::memory_order_relaxed);
  Instant check_time = GetInterruptCheckTime();
  while (!waiter.is_batch_done) {
    if (has_poller_) {
      WaitForPoller(lock, waiter, check_time);
    } else {
      PollOnce(lock, check_time);
    }
    if (!waiter.is_batch_done && CheckInterrupt(lock, check_time)) core_.CancelBatch(waiter);
  }
  HandOverPolling();
}

void Driver::Submit(const Batch& batch, Client::Completion on_done) {
  Lock lock(mutex_, std::defer_lock);
  AcquireLock(lock);
  if (free_batches_.empty()) {
    free_batches_.emplace_front(*this);
    free_batches_.front().position = free_batches_.begin();
  }
  AsyncBatch& async_batch = free_batches_.front();
  if (!SubmitLocked(batch, async_batch)) {
    lock.unlock();
    InvokeCompletion(std::move(on_done));
    return;
  }
  async_batch.on_done = std::move(on_done);
  running_batches_.splice(running_batches_.end(), free_batches_, async_batch.position);
  const bool has_output = network_.TakeSendRequest();
  HandOverPolling();
  lock.unlock();
  if (has_output) network_.GetSendQueue().Send(/*is_idle=*/false);
  // If the batch is done and another has taken its entry, this only moves that one's first hedge.
  async_batch.send_time.store(network_.GetTime(), std::memory_order_relaxed);
}

void Driver::Poll(Duration max_wait) {
  const Instant end = network_.GetTime() + max_wait;
  Lock lock(mutex_, std::defer_lock);
  AcquireLock(lock);
  if (!has_poller_) {
    PollOnce(lock, end);
  } else if (max_wait > Duration::zero()) {
    Waiter waiter;
    WaitForPoller(lock, waiter, end);
  }
  HandOverPolling();
}

WriteId Driver::CreateWriteId() {
  const Lock lock(mutex_);
  return core_.CreateWriteId();
}

void Driver::Stop() {
  Lock lock(mutex_);
  is_stopping_ = true;
  background_waiter_.Signal();
  network_.Interrupt();
  // Cancelling first releases a completion that made a synchronous call on the background thread.
  core_.Cancel();
  std::thread thread = std::move(background_thread_);  // Several threads may be in this method.
  lock.unlock();
  if (thread.joinable()) thread.join();
  network_.GetSendQueue().StopThreads();
  lock.lock();
  RunCompletions(lock);
}

void Driver::AcquireLock(Lock& lock) const {
  if (lock.try_lock()) return;
  const Instant spin_end = network_.GetTime() + spin_duration_;
  while (network_.GetTime() < spin_end) {
    std::this_thread::yield();
    if (lock.try_lock()) return;
  }
  lock.lock();
}

bool Driver::SubmitLocked(const Batch& batch, BatchObserver& observer) {
  observer.send_time.store(Instant::max(), std::memory_order_relaxed);
  const bool is_running = core_.Submit(batch, observer);
  if (has_poller_ && core_.GetTimerTime() < poll_end_) {
    poll_end_ = Instant::min();
    network_.Interrupt();
  }
  return is_running;
}

void Driver::SendOutput(Lock& lock, bool is_idle) {
  if (!network_.TakeSendRequest()) return;
  lock.unlock();
  network_.GetSendQueue().Send(is_idle);
  AcquireLock(lock);
}

void Driver::PollOnce(Lock& lock, Instant end) {
  end = std::min(end, core_.GetTimerTime());
  has_poller_ = true;
  poll_end_ = end;
  lock.unlock();
  network_.WaitForEvents(network_.GetTime() + spin_duration_, end);
  AcquireLock(lock);
  has_poller_ = false;
  network_.DispatchEvents();
  if (network_.GetTime() >= core_.GetTimerTime()) core_.HandleTimers();
  network_.DestroyClosedConnections();
  SendOutput(lock, /*is_idle=*/false);
  RunCompletions(lock);
}

void Driver::WaitForSignal(Lock& lock, Waiter& waiter, Instant end) {
  const auto is_signalled = [&] { return waiter.is_signalled.load(std::memory_order_relaxed); };
  waiter.is_signalled.store(false, std::memory_order_relaxed);
  lock.unlock();
  const Instant spin_end = std::min(end, network_.GetTime() + spin_duration_);
  while (!is_signalled() && network_.GetTime() < spin_end) std::this_thread::yield();
  AcquireLock(lock);
  waiter.condition.wait_until(lock, end, is_signalled);
}

void Driver::WaitForPoller(Lock& lock, Waiter& waiter, Instant end) {
  waiters_.push_back(&waiter);
  WaitForSignal(lock, waiter, end);
  std::erase(waiters_, &waiter);
}

void Driver::HandOverPolling() {
  if (has_poller_) return;
  // A waiter that is signalled for another reason calls this method when it leaves.
  const auto waiter = std::ranges::find(waiters_, false, &Waiter::is_batch_done);
  if (waiter != waiters_.end()) {
    (*waiter)->Signal();
  } else if (NeedsBackgroundPoller()) {
    background_waiter_.Signal();
  }
}

Instant Driver::GetInterruptCheckTime() const {
  return is_interrupted_ ? network_.GetTime() + kInterruptCheckInterval : Instant::max();
}

bool Driver::CheckInterrupt(Lock& lock, Instant& check_time) {
  if (!is_interrupted_ || network_.GetTime() < check_time) return false;
  HandOverPolling();
  lock.unlock();
  const bool is_interrupted = is_interrupted_();
  AcquireLock(lock);
  check_time = GetInterruptCheckTime();
  return is_interrupted;
}

void Driver::RunCompletions(Lock& lock) {
  while (!finished_batches_.empty()) {
    Client::Completion on_done = std::exchange(finished_batches_.front().on_done, nullptr);
    free_batches_.splice(free_batches_.begin(), finished_batches_, finished_batches_.begin());
    lock.unlock();
    InvokeCompletion(std::move(on_done));
    AcquireLock(lock);
  }
}

void Driver::RunBackgroundThread() {
  Lock lock(mutex_);
  while (!is_stopping_) {
    if (!has_poller_ && NeedsBackgroundPoller()) {
      PollOnce(lock, Instant::max());
    } else {
      HandOverPolling();
      WaitForSignal(lock, background_waiter_, Instant::max());
    }
  }
}

}  // namespace slotkv::client
