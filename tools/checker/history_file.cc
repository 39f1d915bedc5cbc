#include "tools/checker/history_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/json.h"

namespace slotkv::checker {
namespace {

using Json = nlohmann::ordered_json;

// In the order of the enums' values.
constexpr std::array kTypeNames = {"get", "put", "delete", "expire"};
constexpr std::array kOutcomeNames = {"ok", "failed", "unknown"};
constexpr std::array kConditionNames = {"none", "absent", "present", "equal", "expiring"};

template <typename Enum>
Enum ParseName(const Json& object, const char* field, std::span<const char* const> names) {
  const Json& value = object.at(field);
  const auto name = std::ranges::find(names, value.get<std::string>());
  if (name == names.end()) {
    throw std::invalid_argument(fmt::format("{} is {}, not {} or {}", field, value.dump(),
                                            fmt::join(names.first(names.size() - 1), ", "),
                                            names.back()));
  }
  return static_cast<Enum>(name - names.begin());
}

int64_t ParseTime(const Json& object, const char* field) {
  const Json& value = object.at(field);
  if (!value.is_number_integer()) {
    throw std::invalid_argument(fmt::format("{} is {}, not an integer", field, value.dump()));
  }
  return value.get<int64_t>();
}

bool HasValueField(const Operation& operation) {
  return operation.type == OperationType::kPut ||
         (operation.type == OperationType::kGet && operation.outcome == Outcome::kOk);
}

std::optional<uint64_t> ParseValue(const Json& value, KeyHistory& history) {
  if (value.is_null()) return std::nullopt;
  return history.value_ids.try_emplace(value.dump(), history.value_ids.size()).first->second;
}

Options ParseOptions(const Json& object, bool is_ok, KeyHistory& history) {
  Options options{.keeps_expiry = object.value("keeps_expiry", false),
                  .returns_value = is_ok && object.contains("previous")};
  if (object.contains("condition")) {
    options.condition = ParseName<Condition>(object, "condition", kConditionNames);
  }
  if (options.condition == Condition::kIfEqual) {
    options.expected_value = ParseValue(object.at("expected"), history).value();
  }
  if (object.contains("expires")) {
    options.expiry = {object["expires"].at(0).get<int64_t>(),
                      object["expires"].at(1).get<int64_t>()};
  }
  if (is_ok && object.contains("passed")) options.has_passed = object["passed"].get<bool>();
  if (options.returns_value) options.previous_value = ParseValue(object["previous"], history);
  return options;
}

// Throws if `object` is invalid.
void AddOperation(const Json& object, LineLocation location, HistoriesByKey& histories) {
  KeyHistory& history = histories[object.at("key").get<std::string>()];
  Operation operation{.type = ParseName<OperationType>(object, "type", kTypeNames),
                      .outcome = ParseName<Outcome>(object, "outcome", kOutcomeNames),
                      .start_time = ParseTime(object, "start")};
  const bool is_ok = operation.outcome == Outcome::kOk;
  operation.end_time = is_ok ? ParseTime(object, "end") : operation.start_time;
  if (HasValueField(operation)) operation.value = ParseValue(object.at("value"), history);
  if (object.contains("options") || operation.type == OperationType::kExpire) {
    operation.options = std::make_shared<Options>(
        ParseOptions(object.value("options", Json::object()), is_ok, history));
  }
  if (operation.type == OperationType::kDelete && is_ok && object.contains("existed")) {
    operation.existed = object["existed"].get<bool>();
  }
  history.operations.push_back(operation);
  history.locations.push_back(location);
}

}  // namespace

absl::Status ReadHistoryFile(std::istream& input, uint32_t file_index, HistoriesByKey& histories) {
  LineLocation location{.file_index = file_index};
  for (std::string line; std::getline(input, line);) {
    ++location.line_number;
    if (line.empty()) continue;
    try {
      AddOperation(ParseJson(line), location, histories);
    } catch (const std::exception& error) {
      return absl::InvalidArgumentError(
          fmt::format("line {}: {}", location.line_number, error.what()));
    }
  }
  return input.eof() ? absl::OkStatus() : absl::UnavailableError("the file cannot be read");
}

std::string FormatOperation(const KeyHistory& history, size_t index) {
  const Operation& operation = history.operations[index];
  Json object = {{"type", kTypeNames[static_cast<size_t>(operation.type)]}};
  const auto format_value = [&](std::optional<uint64_t> value_id) {
    for (const auto& [text, id] : history.value_ids) {
      if (id == value_id) return Json::parse(text);
    }
    return Json();
  };
  if (HasValueField(operation)) object["value"] = format_value(operation.value);
  if (operation.options)
    object["options"] = FormatOptions(*operation.options, operation.outcome, format_value);
  if (operation.existed) object["existed"] = *operation.existed;
  object["start"] = operation.start_time;
  if (operation.outcome == Outcome::kOk) object["end"] = operation.end_time;
  object["outcome"] = kOutcomeNames[static_cast<size_t>(operation.outcome)];
  return object.dump();
}

Json FormatOptions(const Options& options, Outcome outcome,
                   absl::FunctionRef<Json(uint64_t)> format_value) {
  Json object = {{"condition", kConditionNames[static_cast<size_t>(options.condition)]}};
  if (options.condition == Condition::kIfEqual)
    object["expected"] = format_value(options.expected_value);
  if (options.expiry) object["expires"] = {options.expiry->earliest, options.expiry->latest};
  if (options.keeps_expiry) object["keeps_expiry"] = true;
  if (options.has_passed) object["passed"] = *options.has_passed;
  if (options.returns_value && outcome == Outcome::kOk) {
    object["previous"] = options.previous_value ? format_value(*options.previous_value) : Json();
  }
  return object;
}

}  // namespace slotkv::checker
