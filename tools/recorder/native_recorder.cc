#include "tools/recorder/native_recorder.h"

#include <array>
#include <memory>
#include <set>
#include <thread>

#include "tools/checker/conditional_requests.h"

namespace slotkv::recorder {
namespace {

constexpr size_t kMaxCallCount = 1024;
constexpr size_t kMaxBatchSize = 4;
// Longer than any injected outage, so that a timeout means that a slot is stuck.
constexpr std::chrono::seconds kCallTimeout{100};

ClientOptions MakeClientOptions(const Workload& workload, FollowerReads follower_reads) {
  ClientOptions options = workload.access.MakeClientOptions(workload.seeds);
  options.timeout = kCallTimeout;
  options.spin_duration = {};
  options.follower_reads = follower_reads;
  return options;
}

}  // namespace

struct NativeRecorder::Call {
  std::vector<Operation> operations;
  std::vector<std::array<char, kMaxValueBytes>> buffers;
  std::vector<GetItem> get_items;
  std::vector<WriteItem> write_items;
};

NativeRecorder::NativeRecorder(std::string name, FollowerReads follower_reads,
                               const Workload& workload, History& history)
    : name_(std::move(name)),
      workload_(workload),
      history_(history),
      client_(MakeClientOptions(workload, follower_reads)) {}

void NativeRecorder::IssueRandomRequest(Random& random) {
  if (call_count_ >= kMaxCallCount) return;
  std::set<std::string> keys;
  for (size_t count = 1 + random() % kMaxBatchSize; count > 0; --count) {
    keys.insert(workload_.DrawKey(random));
  }
  const OperationType type = DrawOperationType(random);
  std::vector<Operation> operations;
  operations.reserve(keys.size());
  for (const std::string& key : keys) operations.push_back(history_.StartOperation(type, key));
  StartCall(std::move(operations));
}

bool NativeRecorder::ExecuteBatch(OperationType type, std::span<const std::string> keys) {
  const size_t initial_error_count = error_count_;
  std::vector<Operation> operations;
  for (const std::string& key : keys) operations.push_back(history_.StartOperation(type, key));
  StartCall(std::move(operations));
  WaitForCalls();
  return error_count_ == initial_error_count;
}

Operation NativeRecorder::ExecuteOperation(Operation operation) {
  const auto call = StartCall({std::move(operation)});
  WaitForCalls();
  return call->operations.front();
}

void NativeRecorder::WaitForCalls() const {
  while (call_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

std::shared_ptr<const NativeRecorder::Call> NativeRecorder::StartCall(
    std::vector<Operation> operations) {
  const auto call = std::make_shared<Call>(Call{.operations = std::move(operations)});
  const auto on_done = [this, call] {
    for (size_t index = 0; index < call->get_items.size(); ++index) {
      const GetItem& item = call->get_items[index];
      if (item.status == Status::kOk) call->operations[index].value = item.GetValue();
      FinishOperation(call->operations[index], item.status);
    }
    for (size_t index = 0; index < call->write_items.size(); ++index) {
      FinishOperation(call->operations[index], call->write_items[index].status);
    }
    --call_count_;
  };
  ++call_count_;
  if (call->operations.front().type == OperationType::kGet) {
    call->buffers.resize(call->operations.size());
    for (size_t index = 0; index < call->operations.size(); ++index) {
      call->get_items.push_back({call->operations[index].key, call->buffers[index]});
    }
    client_.GetBatchAsync(call->get_items, on_done);
  } else {
    for (const Operation& operation : call->operations) {
      call->write_items.push_back(
          checker::MakeWriteItem(operation.options.value_or(checker::Options{}), operation.key,
                                 operation.value, operation.expected_value));
    }
    client_.WriteBatchAsync(call->write_items, on_done);
  }
  return call;
}

void NativeRecorder::FinishOperation(Operation& operation, Status status) {
  if (status == Status::kOk || status == Status::kNotFound || status == Status::kConditionFailed) {
    operation.outcome = Outcome::kOk;
    if (operation.options) operation.options->has_passed = status == Status::kOk;
  } else {
    operation.outcome = status == Status::kUnknownOutcome ? Outcome::kUnknown : Outcome::kFailed;
    operation.error = DescribeStatus(status);
    ++error_count_;
  }
  history_.FinishOperation(name_, operation);
}

}  // namespace slotkv::recorder
