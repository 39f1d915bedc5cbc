#pragma once

#include <list>
#include <memory>
#include <span>

#include "client/core/core.h"
#include "tests/simulation/cluster/history.h"

namespace slotkv::simulation {

// The longest delay that a single failure or a migration may cause.
inline constexpr Duration kAvailabilityTimeout = std::chrono::seconds(4);

// Returns whether the scenario allows a call to end with the failure `status`.
bool IsExpectedFailure(const RunContext& context, Status status);

// The production client core on a machine of its own. It records its calls in a History.
class NativeClient final : private client::Environment {
 public:
  // Receives the status of each key.
  using BatchCallback = Callback<void(std::span<const Status>)>;

  NativeClient(RunContext& context, History& history, Machine& machine, uint32_t id);
  ~NativeClient() override;

  bool IsIdle() const { return calls_.empty(); }
  // Issues random batches, a few at a time, until StopWorkload().
  void StartWorkload();
  // Adds a writer of every key of `slot` that has no think time. Requires: StartWorkload().
  void WriteSlotRepeatedly(SlotId slot);
  void StopWorkload() { is_workload_running_ = false; }

  // Each reads one key of each register, or writes each register. For writes, the registers must be
  // distinct and have one key.
  void GetRegisters(std::span<Register* const> registers, Duration timeout, BatchCallback on_done);
  void WriteRegisters(std::span<Register* const> registers,
                      absl::FunctionRef<checker::OperationType()> draw_type, Duration timeout,
                      BatchCallback on_done);
  // Reads one page, and records nothing. Both arguments must stay valid until `on_done`.
  void ScanSlot(const ScanOptions& options, ScanItem& item, BatchCallback on_done);
  // Only the items of `batch` receive statuses. They must stay valid until `on_done`.
  void SubmitUnrecordedBatch(const client::Batch& batch, BatchCallback on_done);
  WriteId CreateWriteId() { return core_.CreateWriteId(); }
  void CancelCalls() { core_.Cancel(); }  // Also all later ones.

 private:
  class StreamConnection;
  struct RunningCall;

  Instant GetTime() const override { return loop_.GetTime(); }
  client::ConnectionHandle Connect(const std::string& address,
                                   client::ConnectionHandler& handler) override;

  void UpdateTimer();
  void SubmitCall(RunningCall& call, Duration timeout);
  void FinishCall(RunningCall& call);
  void WriteConditionally(Register& target, Duration timeout, BatchCallback on_done);
  void IssueRandomBatch();

  RunContext& context_;
  History& history_;
  const uint32_t id_;
  std::unique_ptr<Process> process_;
  io::EventLoop& loop_;
  std::list<RunningCall> calls_;
  client::Core core_;
  std::unique_ptr<io::Timer> timer_;
  Instant timer_time_ = Instant::max();
  bool is_workload_running_ = false;
};

}  // namespace slotkv::simulation
