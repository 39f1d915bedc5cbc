#include "tests/simulation/cluster/history.h"

#include <array>

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/slot_hash.h"
#include "tools/checker/conditional_requests.h"

namespace slotkv::simulation {
namespace {

using checker::OperationType;

constexpr size_t kHotRegisterCount = 3;
constexpr size_t kConditionalRegisterCount = 4;

}  // namespace

const std::string& GetHashTag(SlotId slot) {
  static const auto kTags = [] {
    std::array<std::string, kMaxUsedSlotCount> tags;
    for (size_t number = 0, missing_count = tags.size(); missing_count > 0; ++number) {
      std::string tag = fmt::format("{{{}}}", number);
      const SlotId tag_slot = protocol::ComputeSlot(tag);
      if (tag_slot >= tags.size() || !tags[tag_slot].empty()) continue;
      tags[tag_slot] = std::move(tag);
      --missing_count;
    }
    return tags;
  }();
  return kTags[slot];
}

History::History(RunContext& context)
    : context_(context),
      registers_(context.scenario.register_count +
                 (context.scenario.conditional_probability > 0 ? kConditionalRegisterCount : 0)) {
  Random& random = context.random;
  for (size_t index = 0; index < registers_.size(); ++index) {
    Register& target = registers_[index];
    target.slot = static_cast<SlotId>(random.DrawBelow(context.scenario.slot_count));
    const bool is_group = context.scenario.resp_client_count > 0 && index % 4 == 1 &&
                          index < context.scenario.register_count;
    for (size_t count = is_group ? random.DrawBetween(2, 3) : 1; count > 0; --count) {
      // The index stores a short key inline and a long one as a digest.
      target.keys.push_back(fmt::format("{}{}.{}{}", GetHashTag(target.slot), index, count,
                                        random.DrawBool(0.3) ? "-with-a-long-suffix" : ""));
    }
  }
}

Register& History::DrawRegister() {
  const bool is_hot = context_.random.DrawBool(context_.scenario.hot_probability);
  return registers_[context_.random.DrawBelow(is_hot ? kHotRegisterCount
                                                     : context_.scenario.register_count)];
}

Register* History::DrawConditionalRegister() {
  Random& random = context_.random;
  if (!random.DrawBool(context_.scenario.conditional_probability)) return nullptr;
  // The later ones are used rarely, so their keys expire unread and their values leave the cache.
  const size_t index = random.DrawBelow(random.DrawBool(0.7) ? 1 : kConditionalRegisterCount);
  return &registers_[context_.scenario.register_count + index];
}

OperationType History::DrawWriteType() {
  return context_.random.DrawBool(context_.scenario.delete_probability) ? OperationType::kDelete
                                                                        : OperationType::kPut;
}

// Bursts give concurrency, and pauses keep the number of events small.
Duration History::DrawThinkTime() {
  const Duration minimum = std::chrono::microseconds(1);
  if (context_.random.DrawBool(0.5)) return minimum;
  return context_.random.DrawDuration({minimum, context_.scenario.max_think_time});
}

OperationHandle History::BeginOperation(Register& target, OperationType type, uint32_t client) {
  const int64_t now = context_.world.GetTime().time_since_epoch().count();
  target.operations.push_back({.type = type,
                               .outcome = checker::Outcome::kUnknown,
                               .start_time = now,
                               .end_time = now,
                               .client = client});
  if (type == OperationType::kPut) target.operations.back().value = next_value_id_++;
  return {&target, target.operations.size() - 1};
}

OperationHandle History::BeginConditionalWrite(Register& target, bool is_native, uint32_t client) {
  const auto [type, options] =
      checker::DrawConditionalRequest(context_.random.DrawBits(), is_native, target.likely_value);
  const OperationHandle handle = BeginOperation(target, type, client);
  checker::Operation& operation = handle.GetOperation();
  operation.options = std::make_shared<checker::Options>(options);
  checker::SetExpiryWindow(operation.start_time, std::nullopt, *operation.options);
  return handle;
}

void History::EndOperation(OperationHandle handle, checker::Outcome outcome) {
  checker::Operation& operation = handle.GetOperation();
  operation.outcome = outcome;
  operation.end_time = context_.world.GetTime().time_since_epoch().count();
  if (outcome == checker::Outcome::kOk) {
    ++successful_count_;
    checker::Options* const options = operation.options.get();
    if (options != nullptr)
      checker::SetExpiryWindow(operation.start_time, operation.end_time, *options);
    if (operation.value && (options == nullptr || options->has_passed != false)) {
      handle.target->likely_value = *operation.value;
    }
  }
  if (spdlog::should_log(spdlog::level::trace)) {
    spdlog::trace("slot {} key {}: {}", handle.target->slot, handle.target->keys.front(),
                  checker::DescribeOperation(operation));
  }
}

void History::EndGet(OperationHandle handle, std::string_view key,
                     std::optional<std::string_view> value) {
  if (value) handle.GetOperation().value = ParseValue(key, *value);
  EndOperation(handle, checker::Outcome::kOk);
}

uint64_t History::ParseValue(std::string_view key, std::string_view value) {
  const auto value_id = ByteReader(value).ReadFixed<uint64_t>();
  if (value != MakeValue(key, value_id)) {
    context_.Fail(fmt::format("key {} has a torn or foreign value of {} bytes with ID {}", key,
                              value.size(), value_id));
  }
  return value_id;
}

std::string History::MakeValue(std::string_view key, uint64_t value_id) const {
  Random random(ComputeChecksum(key, value_id));
  const size_t size = random.DrawBetween(sizeof(value_id), context_.scenario.max_value_bytes);
  std::string value(RoundUp(size, sizeof(uint64_t)), '\0');
  char* destination = StoreFixed(value.data(), value_id);
  while (destination < value.data() + size)
    destination = StoreFixed(destination, random.DrawBits());
  value.resize(size);
  return value;
}

void History::CheckLinearizability() {
  const Scenario& scenario = context_.scenario;
  const Duration message_delay =
      scenario.has_only_clock_skew ? Duration::zero() : scenario.network.latency.maximum;
  for (const Register& target : registers_) {
    for (const checker::Operation& operation : target.operations) {
      if (!operation.options || !operation.options->expiry) continue;
      context_.expiry_tolerance.WidenWindow(operation, target.slot, message_delay);
    }
    const checker::CheckResult result = checker::CheckLinearizability(target.operations);
    if (result.verdict == checker::Verdict::kLinearizable) continue;
    std::string message =
        fmt::format("key {} of slot {}: {}", target.keys.front(), target.slot, result.reason);
    for (const size_t index : result.evidence) {
      message += "\n    " + checker::DescribeOperation(target.operations[index]);
    }
    context_.Fail(std::move(message));
  }
}

}  // namespace slotkv::simulation
