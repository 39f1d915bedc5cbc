#include "tools/recorder/conditional_recorder.h"

#include <fmt/core.h>

#include "tools/checker/conditional_requests.h"

namespace slotkv::recorder {
namespace {

constexpr size_t kConditionalKeyCount = 64;
constexpr size_t kContendedKeyCount = 2;

size_t DrawKeyIndex(Random& random) {
  return random() % (random() % 2 == 0 ? kContendedKeyCount : kConditionalKeyCount);
}

}  // namespace

// Each key shares its slot with a key of the plain workload.
ConditionalWorkload::ConditionalWorkload(const Workload& workload, History& history)
    : history_(history), likely_values_(kConditionalKeyCount) {
  for (size_t index = 0; index < kConditionalKeyCount; ++index) {
    keys_.push_back(fmt::format("{{{}}}c", workload.keys[index]));
  }
}

void ConditionalWorkload::IssueRequest(NativeRecorder& client, Random& random) {
  const size_t index = DrawKeyIndex(random);
  RememberValue(index, client.ExecuteOperation(StartOperation(index, /*is_native=*/true, random)));
}

void ConditionalWorkload::IssueRequest(RespRecorder& client, Random& random) {
  const size_t index = DrawKeyIndex(random);
  Operation operation = StartOperation(index, /*is_native=*/false, random);
  client.ExecuteOperation(operation, random);
  RememberValue(index, operation);
}

Operation ConditionalWorkload::StartOperation(size_t key_index, bool is_native, Random& random) {
  if (random() % 3 == 0) return history_.StartOperation(OperationType::kGet, keys_[key_index]);
  const auto [type, options] =
      checker::DrawConditionalRequest(random(), is_native, likely_values_[key_index]);
  Operation operation = history_.StartOperation(type, keys_[key_index]);
  operation.options = options;
  operation.expected_value = BuildValue(operation.key, options.expected_value);
  return operation;
}

void ConditionalWorkload::RememberValue(size_t key_index, const Operation& operation) {
  if (operation.outcome != Outcome::kOk || !operation.value) return;
  if (operation.options && operation.options->has_passed == false) return;
  likely_values_[key_index] = ParseValue(operation.key, *operation.value);
}

}  // namespace slotkv::recorder
