#include "tools/recorder/history.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <nlohmann/json.hpp>
#include <utility>

#include "protocol/slot_hash.h"
#include "tools/checker/conditional_requests.h"
#include "tools/checker/history_file.h"

namespace slotkv::recorder {
namespace {

constexpr std::array kTypeNames = {"get", "put", "delete", "expire"};
constexpr std::array kOutcomeNames = {"ok", "failed", "unknown"};
constexpr uint64_t kInvalidValueId = UINT64_MAX;
// A change of leader delays expiry by one message, and a restart of all replicas by up to 150 ms.
constexpr int64_t kMaxLostTimeNs = 500'000'000;

// The first entry of a new leader is within this time of when a node reports that leader.
constexpr int64_t kFaultMarginNs = 500'000'000;

nlohmann::json DescribeValue(const Operation& operation) {
  if (!operation.value) return nullptr;
  const uint64_t value_id = ParseValue(operation.key, *operation.value);
  if (value_id != kInvalidValueId) return value_id;
  return absl::CHexEscape(*operation.value);
}

nlohmann::json DescribeOptions(const Operation& operation) {
  return checker::FormatOptions(*operation.options, operation.outcome,
                                [](uint64_t value_id) { return nlohmann::ordered_json(value_id); });
}

}  // namespace

int64_t GetTime() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string BuildValue(std::string_view key, uint64_t value_id) {
  constexpr uint64_t kMaxRepeatCount = 41;
  const std::string part = fmt::format("{}:{};", value_id, key);
  std::string value;
  for (uint64_t index = 0; index <= value_id % kMaxRepeatCount; ++index) value += part;
  return value;
}

uint64_t ParseValue(std::string_view key, std::string_view value) {
  uint64_t value_id = 0;
  std::from_chars(value.data(), value.data() + value.size(), value_id);
  return value == BuildValue(key, value_id) ? value_id : kInvalidValueId;
}

History::History(const std::string& path) : file_(path) {
  if (!file_) throw std::runtime_error("cannot create the history file " + path);
  file_.exceptions(std::ios::badbit);
}

Operation History::StartOperation(OperationType type, std::string key) {
  Operation operation{.type = type, .key = std::move(key), .start_time = GetTime()};
  if (type == OperationType::kPut) operation.value = BuildValue(operation.key, next_value_id_++);
  return operation;
}

void History::FinishOperation(std::string_view client_name, const Operation& operation) {
  const int64_t end_time = GetTime();
  if (!operation.options || operation.options->time_to_live_ms == 0) {
    return WriteOperation(client_name, operation, end_time);
  }
  const std::scoped_lock lock(mutex_);
  expiring_writes_.push_back({std::string(client_name), operation, end_time});
}

void History::RecordFault(int64_t start_time) {
  const std::scoped_lock lock(mutex_);
  faults_.push_back({start_time - kFaultMarginNs, GetTime() + kFaultMarginNs});
}

bool History::OverlapsFault(int64_t start_time, int64_t end_time) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.start_time <= end_time && start_time <= fault.end_time;
  });
}

void History::WriteOperation(std::string_view client_name, const Operation& operation,
                             int64_t end_time) {
  nlohmann::json object = {{"client", client_name},
                           {"key", operation.key},
                           {"slot", protocol::ComputeSlot(operation.key)},
                           {"type", kTypeNames.at(static_cast<size_t>(operation.type))},
                           {"value", DescribeValue(operation)},
                           {"start", operation.start_time},
                           {"end", end_time},
                           {"outcome", kOutcomeNames.at(static_cast<size_t>(operation.outcome))}};
  if (operation.options) object["options"] = DescribeOptions(operation);
  if (operation.existed) object["existed"] = *operation.existed;
  if (!operation.error.empty()) object["error"] = operation.error;
  const std::string line = object.dump();
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n';
}

void History::Flush() {
  for (auto& [client_name, operation, end_time] : std::exchange(expiring_writes_, {})) {
    const bool is_ok = operation.outcome == Outcome::kOk;
    checker::SetExpiryWindow(operation.start_time, is_ok ? std::optional(end_time) : std::nullopt,
                             *operation.options);
    int64_t& latest_time = operation.options->expiry->latest;
    if (is_ok && OverlapsFault(operation.start_time, latest_time)) latest_time += kMaxLostTimeNs;
    WriteOperation(client_name, operation, end_time);
  }
  file_.flush();
}

}  // namespace slotkv::recorder
