#include "tools/checker/conditional_requests.h"

#include <array>
#include <utility>

namespace slotkv::checker {
namespace {

constexpr std::array<int64_t, 6> kTimesToLiveMs = {1, 5, 30, 200, 900, 2500};
constexpr int64_t kNanosecondsPerMs = 1'000'000;
// Covers the resolution of the nodes' clocks, and their slewing.
constexpr int64_t kClockToleranceMs = 3;

}  // namespace

ConditionalRequest DrawConditionalRequest(uint64_t random_bits, bool is_native,
                                          uint64_t likely_value) {
  const auto draw = [&](uint64_t count) {
    return std::exchange(random_bits, random_bits / count) % count;
  };
  const uint64_t choice = draw(is_native ? 8 : 10);
  ConditionalRequest request{choice < 6   ? OperationType::kPut
                             : choice < 8 ? OperationType::kDelete
                                          : OperationType::kExpire};
  Options& options = request.options;
  options.returns_value = !is_native && draw(2) == 0;
  if (request.type == OperationType::kDelete) {
    options.condition = options.returns_value ? Condition::kIfPresent : Condition::kIfEqual;
  } else if (draw(2) == 0) {
    options.time_to_live_ms = kTimesToLiveMs[draw(kTimesToLiveMs.size())];
  }
  if (request.type == OperationType::kPut) {
    options.condition = static_cast<Condition>(draw(4));
    options.keeps_expiry = options.time_to_live_ms == 0 && draw(3) == 0;
  } else if (request.type == OperationType::kExpire) {
    options.condition =
        options.time_to_live_ms > 0 ? Condition::kIfPresent : Condition::kIfExpiring;
  }
  if (options.condition == Condition::kIfEqual) options.expected_value = likely_value;
  return request;
}

WriteItem MakeWriteItem(const Options& options, std::string_view key,
                        std::optional<std::string_view> value, std::string_view expected_value) {
  return {.key = key,
          .value = value,
          .condition = static_cast<slotkv::Condition>(options.condition),
          .should_keep_expiry = options.keeps_expiry,
          .time_to_live = std::chrono::milliseconds(options.time_to_live_ms),
          .expected_value = options.condition == Condition::kIfEqual ? expected_value : ""};
}

std::vector<std::string> MakeRespCommand(OperationType type, const Options& options,
                                         std::string_view key, std::string_view value,
                                         std::string_view expected_value) {
  std::vector<std::string> command;
  const auto add = [&](auto... arguments) { (command.emplace_back(arguments), ...); };
  const bool expires = options.time_to_live_ms > 0;
  if (type == OperationType::kDelete) {
    options.returns_value ? add("GETDEL", key) : add("DELIFEQ", key, expected_value);
  } else if (type == OperationType::kPut) {
    add("SET", key, value);
    if (options.condition == Condition::kIfAbsent) add("NX");
    if (options.condition == Condition::kIfPresent) add("XX");
    if (options.condition == Condition::kIfEqual) add("IFEQ", expected_value);
    if (options.returns_value) add("GET");
    if (options.keeps_expiry) add("KEEPTTL");
    if (expires) add("PX");
  } else if (options.returns_value) {
    add("GETEX", key, expires ? "PX" : "PERSIST");
  } else {
    add(expires ? "PEXPIRE" : "PERSIST", key);
  }
  if (expires) add(std::to_string(options.time_to_live_ms));
  return command;
}

void RecordRespReply(const protocol::RespValue& reply,
                     absl::FunctionRef<uint64_t(std::string_view)> parse_value, Options& options) {
  using Type = protocol::RespValue::Type;
  if (!options.returns_value) {
    options.has_passed =
        reply.type == Type::kInteger ? reply.integer == 1 : reply.type != Type::kNull;
  } else if (reply.type != Type::kNull) {
    options.previous_value = parse_value(reply.text);
  }
}

void SetExpiryWindow(int64_t start_time, std::optional<int64_t> end_time, Options& options) {
  if (options.time_to_live_ms == 0) return;
  options.expiry = {start_time + (options.time_to_live_ms - kClockToleranceMs) * kNanosecondsPerMs};
  if (!end_time) return;
  options.expiry->latest =
      *end_time + (options.time_to_live_ms + kClockToleranceMs) * kNanosecondsPerMs;
}

}  // namespace slotkv::checker
