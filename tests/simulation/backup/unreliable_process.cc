#include "tests/simulation/backup/unreliable_process.h"

#include "client/core/batch_access.h"

namespace slotkv::simulation {
namespace {

using client::BatchAccess;
using std::chrono::milliseconds;

struct Kill {};

class UnreliableBackend final : public client::Backend {
 public:
  UnreliableBackend(Random& random, Client& client, const ProcessFaults& faults,
                    const bool& should_stop)
      : random_(random), client_(client), faults_(faults), should_stop_(should_stop) {}

  std::string GetClusterId() override { return client_.GetClusterId(); }
  size_t GetSlotCount() const override { return BatchAccess::GetSlotCount(client_); }
  Instant GetTime() const override { return BatchAccess::GetTime(client_); }
  WriteId CreateWriteId() override { return client_.CreateWriteId(); }
  void Poll(Duration /*max_wait*/) override {}
  void Stop() override {}

  void Execute(const client::Batch& batch) override {
    InjectFault();
    BatchAccess::Execute(client_, batch, GetTimeout(batch));
    InjectFault();
  }

  void Submit(const client::Batch& batch, Client::Completion on_done) override {
    BatchAccess::Submit(client_, batch, std::move(on_done), GetTimeout(batch));
  }

  void SleepUntil(Instant time) override {
    if (should_stop_) throw Kill();
    BatchAccess::SleepUntil(client_, time);
  }

  bool WaitForFuture(const std::future<void>& future, Duration /*timeout*/) override {
    BatchAccess::WaitForCompletion(client_, future);
    return true;
  }

 private:
  static Client::Timeout GetTimeout(const client::Batch& batch) {
    return std::chrono::ceil<std::chrono::microseconds>(batch.timeout);
  }

  void InjectFault() {
    if (random_.DrawBool(faults_.pause_probability)) {
      const milliseconds max_duration(DrawOneOf(random_, {100, 600, 3000}));
      SleepFor(client_, random_.DrawDuration({{}, max_duration}));
    }
    if (should_stop_ || random_.DrawBool(faults_.kill_probability)) throw Kill();
  }

  Random& random_;
  Client& client_;
  const ProcessFaults& faults_;
  const bool& should_stop_;
};

}  // namespace

bool RepeatProcess(RunContext& context, Client& client, const ProcessFaults& faults,
                   const bool& should_stop, const std::function<void(Client&)>& function) {
  while (!should_stop) {
    try {
      function(*BatchAccess::CreateClient(
          std::make_unique<UnreliableBackend>(context.random, client, faults, should_stop),
          faults.timeout));
      return true;
    } catch (const Kill&) {
      spdlog::debug("a process was killed");
    } catch (const std::runtime_error& error) {
      spdlog::info("a process failed: {}", error.what());
    }
    SleepFor(client, context.random.DrawDuration({{}, milliseconds(300)}));
  }
  return false;
}

void SleepFor(Client& client, Duration duration) {
  BatchAccess::SleepUntil(client, BatchAccess::GetTime(client) + duration);
}

}  // namespace slotkv::simulation
