#include "tests/simulation/cluster/native_client.h"

#include <algorithm>
#include <deque>

#include "tools/checker/conditional_requests.h"

namespace slotkv::simulation {
namespace {

using checker::OperationType;
using checker::Outcome;
using std::chrono::milliseconds;
using std::chrono::seconds;

client::CoreOptions MakeCoreOptions(RunContext& context) {
  client::CoreOptions options{.random_seed = context.random.DrawBits(),
                              .follower_reads = context.scenario.follower_reads,
                              .min_auto_fanout = 2};
  for (size_t node = 0; node < context.scenario.node_count; ++node) {
    options.seeds.push_back(GetClientAddress(GetNodeName(node)));
  }
  return options;
}

}  // namespace

bool IsExpectedFailure(const RunContext& context, Status status) {
  if (context.scenario.must_stay_available) return false;
  return status == Status::kTimeout || status == Status::kUnknownOutcome ||
         (context.may_lack_space && status == Status::kDiskFull) ||
         (context.scenario.may_fill_index && status == Status::kIndexFull);
}

class NativeClient::StreamConnection final : public client::Connection, private io::StreamHandler {
 public:
  StreamConnection(NativeClient& owner, const std::string& address,
                   client::ConnectionHandler& handler)
      : owner_(owner), handler_(handler), stream_(owner.loop_.Connect(address, *this)) {}

  char* ReserveOutput(size_t size) override { return stream_->ReserveOutput(size); }
  void CommitOutput(size_t size) override { stream_->CommitOutput(size); }
  void Flush() override { stream_->Flush(); }

 private:
  size_t OnReceive(std::string_view input) override {
    NativeClient& owner = owner_;  // The handler may destroy this object.
    const size_t consumed_size = handler_.OnReceive(input);
    owner.UpdateTimer();
    return consumed_size;
  }

  void OnClose(const absl::Status& status) override {
    NativeClient& owner = owner_;
    handler_.OnClose(status.ToString());
    owner.UpdateTimer();
  }

  NativeClient& owner_;
  client::ConnectionHandler& handler_;
  std::unique_ptr<io::Stream> stream_;
};

struct NativeClient::RunningCall final : client::BatchObserver {
  RunningCall(NativeClient& client, BatchCallback callback)
      : owner(client), on_done(std::move(callback)) {}

  void OnBatchDone() override { owner.FinishCall(*this); }

  NativeClient& owner;
  BatchCallback on_done;
  std::vector<OperationHandle> handles;
  std::vector<GetItem> gets;
  std::vector<WriteItem> writes;
  std::deque<std::string> buffers;
};

NativeClient::NativeClient(RunContext& context, History& history, Machine& machine, uint32_t id)
    : context_(context),
      history_(history),
      id_(id),
      process_(machine.StartProcess()),
      loop_(process_->GetLoop(0)),
      core_(MakeCoreOptions(context), *this),
      timer_(loop_.CreateTimer([this] {
        timer_time_ = Instant::max();
        core_.HandleTimers();
        UpdateTimer();
      })) {}

NativeClient::~NativeClient() { process_->Crash(); }

void NativeClient::StartWorkload() {
  is_workload_running_ = true;
  for (size_t count = context_.random.DrawBetween(1, 3); count > 0; --count) IssueRandomBatch();
}

void NativeClient::WriteSlotRepeatedly(SlotId slot) {
  if (!is_workload_running_) return;
  std::vector<Register*> registers;
  for (Register& target :
       std::span(history_.GetRegisters()).first(context_.scenario.register_count)) {
    if (target.slot == slot && target.keys.size() == 1) registers.push_back(&target);
  }
  WriteRegisters(
      registers, [] { return OperationType::kPut; }, kAvailabilityTimeout,
      [this, slot](std::span<const Status>) {
        context_.world.Schedule({}, [this, slot] { WriteSlotRepeatedly(slot); });
      });
}

void NativeClient::GetRegisters(std::span<Register* const> registers, Duration timeout,
                                BatchCallback on_done) {
  RunningCall& call = calls_.emplace_back(*this, std::move(on_done));
  for (Register* const target : registers) {
    call.handles.push_back(history_.BeginOperation(*target, OperationType::kGet, id_));
    call.gets.push_back({target->keys[context_.random.DrawBelow(target->keys.size())],
                         call.buffers.emplace_back(context_.scenario.max_value_bytes, '\0')});
  }
  SubmitCall(call, timeout);
}

void NativeClient::WriteRegisters(std::span<Register* const> registers,
                                  absl::FunctionRef<OperationType()> draw_type, Duration timeout,
                                  BatchCallback on_done) {
  RunningCall& call = calls_.emplace_back(*this, std::move(on_done));
  for (Register* const target : registers) {
    call.handles.push_back(history_.BeginOperation(*target, draw_type(), id_));
    WriteItem& item = call.writes.emplace_back(WriteItem{target->keys.front()});
    if (const std::optional<uint64_t> value_id = call.handles.back().GetOperation().value) {
      item.value = call.buffers.emplace_back(history_.MakeValue(item.key, *value_id));
    }
  }
  SubmitCall(call, timeout);
}

void NativeClient::ScanSlot(const ScanOptions& options, ScanItem& item, BatchCallback on_done) {
  SubmitUnrecordedBatch(
      {.timeout = kAvailabilityTimeout, .scans = {&item, 1}, .scan_options = &options},
      std::move(on_done));
}

void NativeClient::SubmitUnrecordedBatch(const client::Batch& batch, BatchCallback on_done) {
  RunningCall& call = calls_.emplace_back(*this, std::move(on_done));
  if (!core_.Submit(batch, call)) FinishCall(call);
  UpdateTimer();
}

client::ConnectionHandle NativeClient::Connect(const std::string& address,
                                               client::ConnectionHandler& handler) {
  return client::ConnectionHandle(new StreamConnection(*this, address, handler));
}

void NativeClient::UpdateTimer() {
  if (core_.GetTimerTime() >= timer_time_) return;
  timer_time_ = core_.GetTimerTime();
  const Instant now = loop_.GetTime();
  timer_->Start(std::max(timer_time_, now) - now);
}

void NativeClient::SubmitCall(RunningCall& call, Duration timeout) {
  if (!core_.Submit({.gets = call.gets, .writes = call.writes, .timeout = timeout}, call)) {
    FinishCall(call);
  }
  UpdateTimer();
}

void NativeClient::FinishCall(RunningCall& call) {
  std::vector<Status> statuses;
  for (size_t index = 0; index < call.handles.size(); ++index) {
    const bool is_get = !call.gets.empty();
    const Status status = is_get ? call.gets[index].status : call.writes[index].status;
    const OperationHandle handle = call.handles[index];
    const bool is_ok = status == Status::kOk || (is_get && status == Status::kNotFound) ||
                       status == Status::kConditionFailed;
    if (const auto& options = handle.GetOperation().options; options && is_ok) {
      options->has_passed = status == Status::kOk;
    }
    statuses.push_back(is_ok ? Status::kOk : status);
    if (is_ok && is_get) {
      const GetItem& item = call.gets[index];
      history_.EndGet(handle, item.key,
                      status == Status::kOk ? std::optional(item.GetValue()) : std::nullopt);
      continue;
    }
    const Outcome failure =
        status == Status::kUnknownOutcome ? Outcome::kUnknown : Outcome::kFailed;
    history_.EndOperation(handle, is_ok ? Outcome::kOk : failure);
    if (!is_ok && !IsExpectedFailure(context_, status)) {
      context_.Fail(fmt::format("slot {}: {}: {}", handle.target->slot,
                                checker::DescribeOperation(handle.GetOperation()),
                                DescribeStatus(status)));
    }
  }
  BatchCallback on_done = std::move(call.on_done);
  calls_.remove_if([&](const RunningCall& other) { return &other == &call; });
  on_done(statuses);
}

void NativeClient::WriteConditionally(Register& target, Duration timeout, BatchCallback on_done) {
  RunningCall& call = calls_.emplace_back(*this, std::move(on_done));
  call.handles.push_back(history_.BeginConditionalWrite(target, /*is_native=*/true, id_));
  const checker::Operation& operation = call.handles.back().GetOperation();
  const std::string& key = target.keys.front();
  std::optional<std::string_view> value;
  if (operation.value) value = call.buffers.emplace_back(history_.MakeValue(key, *operation.value));
  call.writes.push_back(checker::MakeWriteItem(
      *operation.options, key, value,
      call.buffers.emplace_back(history_.MakeValue(key, operation.options->expected_value))));
  SubmitCall(call, timeout);
}

void NativeClient::IssueRandomBatch() {
  if (!is_workload_running_) return;
  Random& random = context_.random;
  const bool is_write = random.DrawBool(context_.scenario.write_probability);
  std::vector<Register*> registers;
  for (size_t count = DrawOneOf<size_t>(random, {1, 1, 2, 4, 12}); count > 0; --count) {
    Register& target = history_.DrawRegister();
    if (!is_write || (target.keys.size() == 1 && std::ranges::count(registers, &target) == 0)) {
      registers.push_back(&target);
    }
  }
  const Duration timeout = context_.scenario.must_stay_available
                               ? kAvailabilityTimeout
                               : DrawOneOf<Duration>(random, {milliseconds(2), milliseconds(300),
                                                              seconds(2), seconds(8)});
  const auto on_done = [this](std::span<const Status>) {
    context_.world.Schedule(history_.DrawThinkTime(), [this] { IssueRandomBatch(); });
  };
  if (Register* const target = history_.DrawConditionalRegister()) {
    is_write ? WriteConditionally(*target, timeout, on_done)
             : GetRegisters({&target, 1}, timeout, on_done);
  } else if (is_write) {
    // Concurrent puts of one key share a log entry.
    for (int count = registers.size() == 1 && random.DrawBool(0.1) ? 3 : 0; count > 0; --count) {
      WriteRegisters(
          registers, [] { return OperationType::kPut; }, timeout, [](std::span<const Status>) {});
    }
    WriteRegisters(
        registers, [&] { return history_.DrawWriteType(); }, timeout, on_done);
  } else {
    GetRegisters(registers, timeout, on_done);
  }
}

}  // namespace slotkv::simulation
