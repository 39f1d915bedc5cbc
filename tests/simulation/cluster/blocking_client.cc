#include "tests/simulation/cluster/blocking_client.h"

#include "client/core/batch_access.h"

namespace slotkv::simulation {
namespace {

constexpr uint32_t kClientId = 98;

}  // namespace

// Once it is stopped, every batch gets kCancelled and no wait blocks.
class BlockingClient::SimulatedBackend final : public client::Backend {
 public:
  explicit SimulatedBackend(BlockingClient& owner) : owner_(owner) {}

  std::string GetClusterId() override { return "simulation"; }
  size_t GetSlotCount() const override { return owner_.context_.scenario.slot_count; }
  Instant GetTime() const override { return owner_.context_.world.GetTime() + skipped_duration_; }
  WriteId CreateWriteId() override { return owner_.native_client_.CreateWriteId(); }
  void Poll(Duration max_wait) override { SleepUntil(GetTime() + max_wait); }
  void Stop() override { owner_.native_client_.CancelCalls(); }

  void Execute(const client::Batch& batch) override {
    if (owner_.is_stopped_) return batch.SetAllStatuses(Status::kCancelled);
    size_t batch_count = 0;
    const auto on_done = [&batch_count] { --batch_count; };
    if (batch.stream_requests.empty() || !owner_.draw_stream_delay_) {
      ++batch_count;
      Submit(batch, on_done);
    } else {
      for (client::StreamRequest& request : batch.stream_requests) {
        ++batch_count;
        request.status = Status::kCancelled;
        const Duration delay = std::min(owner_.draw_stream_delay_(request), batch.timeout);
        const client::Batch part{.timeout = batch.timeout - delay,
                                 .stream_requests = {&request, 1}};
        owner_.context_.world.Schedule(delay, [=, this] { Submit(part, on_done); });
      }
    }
    while (batch_count > 0 && !owner_.is_stopped_) owner_.SwitchToWorld();
  }

  void Submit(const client::Batch& batch, Client::Completion on_done) override {
    // A completion may start calls, which the core's observer must not.
    const auto completion = completions_.insert(completions_.end(), std::move(on_done));
    owner_.native_client_.SubmitUnrecordedBatch(batch, [this, completion](std::span<const Status>) {
      owner_.context_.world.Schedule({}, [this, completion] {
        RunCompletion(completion);
        owner_.ScheduleWakeUp({});
      });
    });
  }

  void SleepUntil(Instant time) override {
    WaitUntil([] { return false; }, time);
  }

  bool WaitForFuture(const std::future<void>& future, Duration timeout) override {
    return WaitUntil([&] { return future.wait_for(Duration{}) == std::future_status::ready; },
                     GetTime() + timeout);
  }

 private:
  using Completions = std::list<Client::Completion>;

  void RunCompletion(Completions::iterator completion) {
    const Client::Completion function = std::move(*completion);
    completions_.erase(completion);
    if (function) function();
  }

  bool WaitUntil(absl::FunctionRef<bool()> predicate, Instant deadline) {
    owner_.ScheduleWakeUp(std::max(deadline, GetTime()) - GetTime());
    while (!predicate() && GetTime() < deadline) {
      if (!owner_.is_stopped_) {
        owner_.SwitchToWorld();
      } else if (!completions_.empty()) {
        RunCompletion(completions_.begin());
      } else {
        skipped_duration_ += deadline - GetTime();
      }
    }
    return predicate();
  }

  BlockingClient& owner_;
  Completions completions_;      // Those that have not run.
  Duration skipped_duration_{};  // Of the waits since the stop.
};

BlockingClient::BlockingClient(RunContext& context, History& history,
                               const std::string& machine_name)
    : context_(context),
      native_client_(context, history, context.world.AddMachine(machine_name), kClientId),
      client_(client::BatchAccess::CreateClient(std::make_unique<SimulatedBackend>(*this),
                                                ClientOptions().timeout)) {}

BlockingClient::~BlockingClient() {
  is_stopped_ = true;
  native_client_.CancelCalls();
  if (is_running_) SwitchToFunction();
  if (thread_.joinable()) thread_.join();
}

void BlockingClient::Start(std::function<void(Client&)> function) {
  if (thread_.joinable()) thread_.join();
  is_running_ = true;
  thread_ = std::thread([this, function = std::move(function)]() mutable {
    std::unique_lock lock(mutex_);
    turn_changed_.wait(lock, [this] { return is_function_turn_; });
    lock.unlock();
    std::exchange(function, {})(*client_);
    lock.lock();
    is_running_ = is_function_turn_ = false;
    turn_changed_.notify_one();
  });
  ScheduleWakeUp({});
}

void BlockingClient::SwitchThread(bool is_function_turn) {
  std::unique_lock lock(mutex_);
  is_function_turn_ = is_function_turn;
  turn_changed_.notify_one();
  turn_changed_.wait(lock, [&] { return is_function_turn_ != is_function_turn; });
}

void BlockingClient::ScheduleWakeUp(Duration delay) {
  context_.world.Schedule(delay, [this] {
    if (is_running_) SwitchToFunction();
  });
}

}  // namespace slotkv::simulation
