#include "tools/checker/history_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace slotkv::checker {
namespace {

using Json = nlohmann::ordered_json;
using NameList = std::array<std::string_view, 3>;  // In the order of an enum's values.

constexpr NameList kTypeNames = {"get", "put", "delete"};
constexpr NameList kOutcomeNames = {"ok", "failed", "unknown"};

template <typename Enum>
Enum ParseName(const Json& object, const char* field, const NameList& names) {
  const Json& value = object.at(field);
  const auto name = std::ranges::find(names, value.get<std::string>());
  if (name == names.end()) {
    throw std::invalid_argument(fmt::format("{} is {}, not {}, {} or {}", field, value.dump(),
                                            names[0], names[1], names[2]));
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

// Throws if `object` is invalid.
void AddOperation(const Json& object, LineLocation location, HistoriesByKey& histories) {
  KeyHistory& history = histories[object.at("key").get<std::string>()];
  Operation operation{.type = ParseName<OperationType>(object, "type", kTypeNames),
                      .outcome = ParseName<Outcome>(object, "outcome", kOutcomeNames),
                      .start_time = ParseTime(object, "start")};
  const bool is_ok = operation.outcome == Outcome::kOk;
  operation.end_time = is_ok ? ParseTime(object, "end") : operation.start_time;
  if (HasValueField(operation) && !object.at("value").is_null()) {
    operation.value =
        history.value_ids.try_emplace(object["value"].dump(), history.value_ids.size())
            .first->second;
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
      AddOperation(Json::parse(line), location, histories);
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
  if (HasValueField(operation)) object["value"] = nullptr;
  for (const auto& [text, id] : history.value_ids) {
    if (id == operation.value) object["value"] = Json::parse(text);
  }
  if (operation.existed) object["existed"] = *operation.existed;
  object["start"] = operation.start_time;
  if (operation.outcome == Outcome::kOk) object["end"] = operation.end_time;
  object["outcome"] = kOutcomeNames[static_cast<size_t>(operation.outcome)];
  return object.dump();
}

}  // namespace slotkv::checker
