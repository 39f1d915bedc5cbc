// Many native clients that share one thread and one epoll instance. With a slotkv::Client each,
// every poll would cost a system call per request in flight
// (journal/measurements/cluster/fleet-machine.md).
#include <deque>
#include <random>

#include "benchmarks/load/driver.h"
#include "client/core/core.h"
#include "client/core/tcp_network.h"

namespace slotkv::bench {
namespace {

// Retries, hedges and timeouts are late by at most this interval.
constexpr Duration kTimerInterval = std::chrono::milliseconds(1);

class MultiplexedDriver final : public Driver {
 public:
  MultiplexedDriver(const ClientOptions& options, size_t client_count)
      : timeout_(options.timeout), network_(options) {
    std::random_device device;
    while (cores_.size() < client_count) {
      const uint64_t seed = std::uniform_int_distribution<uint64_t>()(device);
      FetchRoutingTable(cores_.emplace_back(
          client::CoreOptions{options.seeds, options.password, seed, options.follower_reads},
          network_));
    }
  }

  void StartLookups(std::span<GetItem> items, Client::Completion on_done) override {
    StartBatch({.gets = items, .timeout = timeout_}, std::move(on_done));
  }
  void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) override {
    StartBatch({.writes = items, .timeout = timeout_}, std::move(on_done));
  }

  void Poll(std::chrono::microseconds max_wait) override {
    const Instant now = network_.GetTime();
    if (now >= timer_time_) {
      timer_time_ = now + kTimerInterval;
      for (client::Core& core : cores_) {
        if (now >= core.GetTimerTime()) core.HandleTimers();
      }
    }
    ExchangeMessages(std::min(now + max_wait, timer_time_));
  }

  size_t GetConnectionCount() const override { return cores_.size(); }

 private:
  struct Observer final : client::BatchObserver {
    explicit Observer(MultiplexedDriver& driver) : driver(driver) {}
    void OnBatchDone() override {
      driver.idle_observers_.push_back(this);
      on_done();
    }

    MultiplexedDriver& driver;
    Client::Completion on_done;
  };

  void FetchRoutingTable(client::Core& core) {
    const Instant deadline = network_.GetTime() + timeout_;
    for (core.HandleTimers(); !core.HasRoutingTable(); core.HandleTimers()) {
      if (core.AreAllSeedsRejected() || network_.GetTime() >= deadline) {
        throw ClientError("cannot fetch the slot map: " + core.DescribeSeedProblems());
      }
      ExchangeMessages(std::min(deadline, core.GetTimerTime()));
    }
  }

  void StartBatch(const client::Batch& batch, Client::Completion on_done) {
    if (idle_observers_.empty()) idle_observers_.push_back(&observers_.emplace_back(*this));
    Observer& observer = *idle_observers_.back();
    idle_observers_.pop_back();
    observer.on_done = std::move(on_done);
    if (!cores_[batch_count_++ % cores_.size()].Submit(batch, observer)) observer.OnBatchDone();
    SendOutput();
  }

  // Waits for input until `end` at most.
  void ExchangeMessages(Instant end) {
    SendOutput();
    network_.WaitForEvents(/*spin_end=*/Instant::min(), end);
    network_.DispatchEvents();
  }

  void SendOutput() {
    if (network_.TakeSendRequest()) network_.GetSendQueue().Send(/*is_idle=*/false);
  }

  const Duration timeout_;
  client::TcpNetwork network_;
  std::deque<client::Core> cores_;
  size_t batch_count_ = 0;
  Instant timer_time_ = Instant::min();
  std::deque<Observer> observers_;
  std::vector<Observer*> idle_observers_;
};

}  // namespace

std::unique_ptr<Driver> CreateMultiplexedDriver(const ClientOptions& options, size_t client_count) {
  return std::make_unique<MultiplexedDriver>(options, client_count);
}

}  // namespace slotkv::bench
