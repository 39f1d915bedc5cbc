// Values are unique, so a put and the gets of its value form a group that is contiguous in any
// linearization. If one operation of a group ends before another starts, the value is current
// throughout that gap, its zone, and nothing else can happen in it. Any other group can happen
// atomically. Either way a group becomes one insert, and presence_search.h orders the result.
#include "tools/checker/linearizability.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "tools/checker/conditional_search.h"
#include "tools/checker/presence_search.h"

namespace slotkv::checker {
namespace {

constexpr size_t kMaxContextOperations = 16;
constexpr int64_t kMaxTime = int64_t{1} << 62;

// The indexes of a put and of two operations among it and its gets.
struct ValueGroup {
  size_t put;
  size_t first_to_end;
  size_t last_to_start;
};

class HistoryCheck {
 public:
  explicit HistoryCheck(std::span<const Operation> history) : history_(history) {}

  CheckResult Run(uint64_t step_budget) {
    if (GroupPuts() && GroupGets() && FindZones() && ListActions()) OrderActions(step_budget);
    return std::move(result_);
  }

 private:
  int64_t GetStart(size_t index) const { return history_[index].start_time; }
  int64_t GetEnd(size_t index) const {
    return history_[index].outcome == Outcome::kOk ? history_[index].end_time : Action::kOptional;
  }
  int64_t GetFirstEnd(const ValueGroup& group) const { return GetEnd(group.first_to_end); }
  int64_t GetLastStart(const ValueGroup& group) const { return GetStart(group.last_to_start); }

  // Returns false, which ends the check.
  bool Report(Verdict verdict, std::string reason, std::vector<size_t> evidence) {
    std::ranges::sort(evidence, {},
                      [&](size_t index) { return std::pair(GetStart(index), index); });
    evidence.erase(std::unique(evidence.begin(), evidence.end()), evidence.end());
    result_ = {verdict, std::move(reason), std::move(evidence)};
    return false;
  }

  bool ReportZoneConflict(const ValueGroup& zone, const ValueGroup& other) {
    return Report(Verdict::kViolation, "a get returned a value after it had been replaced",
                  {zone.put, zone.first_to_end, zone.last_to_start, other.put, other.first_to_end,
                   other.last_to_start});
  }

  bool GroupPuts() {
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& operation = history_[index];
      const int64_t last_time = operation.outcome == Outcome::kOk ? GetEnd(index) : GetStart(index);
      if (last_time < GetStart(index) || last_time > kMaxTime) {
        return Report(Verdict::kUndecided, "an operation ends before its start or after 2^62",
                      {index});
      }
      if (operation.type != OperationType::kPut) continue;
      if (!operation.value) return Report(Verdict::kUndecided, "a put has no value", {index});
      const auto [entry, is_new] = group_indexes_.try_emplace(*operation.value, groups_.size());
      if (!is_new) {
        return Report(Verdict::kUndecided, "two puts have the same value",
                      {groups_[entry->second].put, index});
      }
      groups_.push_back({index, index, index});
    }
    return true;
  }

  bool GroupGets() {
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& get = history_[index];
      if (get.type != OperationType::kGet || get.outcome != Outcome::kOk || !get.value) continue;
      const auto entry = group_indexes_.find(*get.value);
      if (entry == group_indexes_.end()) {
        return Report(Verdict::kViolation, "a get returned a value that no put wrote", {index});
      }
      ValueGroup& group = groups_[entry->second];
      if (history_[group.put].outcome == Outcome::kFailed) {
        return Report(Verdict::kViolation, "a failed put took effect", {group.put, index});
      }
      if (GetEnd(index) < GetStart(group.put)) {
        return Report(Verdict::kViolation, "a get returned a value before its put started",
                      {group.put, index});
      }
      if (GetEnd(index) < GetFirstEnd(group)) group.first_to_end = index;
      if (GetStart(index) > GetLastStart(group)) group.last_to_start = index;
    }
    return true;
  }

  bool HasZone(const ValueGroup& group) const { return GetFirstEnd(group) < GetLastStart(group); }

  bool FindZones() {
    std::ranges::copy_if(groups_, std::back_inserter(zones_),
                         [&](const ValueGroup& group) { return HasZone(group); });
    std::ranges::sort(zones_, {}, [&](const ValueGroup& zone) { return GetFirstEnd(zone); });
    for (size_t index = 1; index < zones_.size(); ++index) {
      if (GetFirstEnd(zones_[index]) < GetLastStart(zones_[index - 1])) {
        return ReportZoneConflict(zones_[index - 1], zones_[index]);
      }
    }
    return true;
  }

  // Returns how many zones begin before `time`.
  size_t CountZonesBefore(int64_t time) const {
    return std::ranges::lower_bound(zones_, time, {},
                                    [&](const ValueGroup& zone) { return GetFirstEnd(zone); }) -
           zones_.begin();
  }

  // Adds the action of an atomic group, or of an operation that is a group of its own. One that
  // ends inside a zone has to happen before it.
  bool AddAction(Action::Type type, const ValueGroup& group) {
    int64_t end_time = GetFirstEnd(group);
    if (const size_t zone_count = CountZonesBefore(end_time); zone_count > 0) {
      const ValueGroup& zone = zones_[zone_count - 1];
      if (end_time < GetLastStart(zone)) end_time = GetFirstEnd(zone);
      if (end_time < GetLastStart(group)) return ReportZoneConflict(zone, group);
    }
    actions_.push_back({type, ConvertTime(GetLastStart(group)), ConvertTime(end_time), group.put});
    return true;
  }

  // Inserts an unused tick, for the zone's insert, after the beginning of each zone.
  int64_t ConvertTime(int64_t time) const {
    return time == Action::kOptional ? time : time + static_cast<int64_t>(CountZonesBefore(time));
  }

  bool ListActions() {
    for (const ValueGroup& group : groups_) {
      if (HasZone(group)) {
        const int64_t time = ConvertTime(GetFirstEnd(group)) + 1;
        actions_.push_back({Action::Type::kInsert, time, time, group.put});
      } else if (history_[group.put].outcome != Outcome::kFailed &&
                 !AddAction(Action::Type::kInsert, group)) {
        return false;
      }
    }
    for (size_t index = 0; index < history_.size(); ++index) {
      const std::optional<Action::Type> type = FindAbsenceAction(history_[index]);
      if (type && !AddAction(*type, {index, index, index})) return false;
    }
    return true;
  }

  static std::optional<Action::Type> FindAbsenceAction(const Operation& operation) {
    const bool is_ok = operation.outcome == Outcome::kOk;
    if (operation.type == OperationType::kGet && is_ok && !operation.value) {
      return Action::Type::kReadAbsent;
    }
    if (operation.type != OperationType::kDelete || operation.outcome == Outcome::kFailed)
      return {};
    if (!is_ok || !operation.existed) return Action::Type::kDelete;
    return *operation.existed ? Action::Type::kDeleteExisting : Action::Type::kReadAbsent;
  }

  void OrderActions(uint64_t step_budget) {
    const SearchResult result = SearchActionOrder(actions_, step_budget);
    if (result.verdict == Verdict::kUndecided) {
      Report(result.verdict, fmt::format("the search exceeded {} steps", step_budget), {});
    } else if (result.verdict == Verdict::kViolation) {
      const Action& action = actions_[result.failed_action_index];
      const bool is_read = action.type == Action::Type::kReadAbsent;
      Report(result.verdict,
             is_read ? "the key was reported absent, but no delete can have removed its value"
                     : "a delete reported that the key existed, but no put can have provided it",
             ListContext(action.operation_index, /*is_present=*/is_read));
    }
  }

  // Returns `failed`, the latest operation before it that left the key's presence at `is_present`,
  // and the latest operations other than gets that overlap the time between them.
  std::vector<size_t> ListContext(size_t failed, bool is_present) const {
    std::optional<size_t> anchor;
    for (size_t index = 0; index < history_.size(); ++index) {
      if (GetEnd(index) < GetStart(failed) && history_[index].value.has_value() == is_present &&
          (!anchor || GetStart(index) > GetStart(*anchor))) {
        anchor = index;
      }
    }
    std::vector<size_t> context;
    for (size_t index = 0; index < history_.size(); ++index) {
      if (history_[index].type != OperationType::kGet && GetStart(index) <= GetEnd(failed) &&
          (!anchor || std::max(history_[index].end_time, GetStart(index)) >= GetStart(*anchor))) {
        context.push_back(index);
      }
    }
    std::ranges::sort(context, std::greater{}, [&](size_t index) { return GetStart(index); });
    context.resize(std::min(context.size(), kMaxContextOperations));
    context.push_back(failed);
    if (anchor) context.push_back(*anchor);
    return context;
  }

  std::span<const Operation> history_;
  std::vector<ValueGroup> groups_;
  absl::flat_hash_map<uint64_t, size_t> group_indexes_;  // By value.
  std::vector<ValueGroup> zones_;                        // The groups that have one, in time order.
  std::vector<Action> actions_;
  CheckResult result_;
};

std::string DescribeOptions(const Options& options) {
  constexpr std::array kConditions = {"", " if absent", " if present", " if equal to ",
                                      " if expiring"};
  std::string text = kConditions[static_cast<size_t>(options.condition)];
  if (options.condition == Condition::kIfEqual) text += std::to_string(options.expected_value);
  if (options.keeps_expiry) text += ", keeping its expiry";
  if (options.time_to_live_ms > 0) text += fmt::format(" for {} ms", options.time_to_live_ms);
  return text;
}

std::string DescribeResult(const Operation& operation) {
  if (operation.outcome == Outcome::kFailed) return "failed";
  if (operation.outcome == Outcome::kUnknown) return "unknown";
  if (operation.type == OperationType::kGet) {
    return operation.value ? std::to_string(*operation.value) : "absent";
  }
  if (const Options* const options = operation.options.get()) {
    if (!options->returns_value) return options->has_passed == false ? "condition failed" : "ok";
    return options->previous_value ? fmt::format("was {}", *options->previous_value) : "was absent";
  }
  if (!operation.existed) return "ok";
  return *operation.existed ? "existed" : "absent";
}

}  // namespace

CheckResult CheckLinearizability(std::span<const Operation> history, uint64_t step_budget) {
  if (std::ranges::any_of(
          history, [](const Operation& operation) { return operation.options != nullptr; })) {
    return SearchConditionalHistory(history, step_budget);
  }
  return HistoryCheck(history).Run(step_budget);
}

std::string DescribeOperation(const Operation& operation) {
  std::string request = operation.type == OperationType::kGet ? "get" : "delete";
  if (operation.type == OperationType::kPut) {
    request = fmt::format("put {}", operation.value.value_or(0));
  }
  if (operation.type == OperationType::kExpire) request = "expire";
  if (operation.options) request += DescribeOptions(*operation.options);
  return fmt::format("[{}, {}] client {}: {} -> {}", operation.start_time, operation.end_time,
                     operation.client, request, DescribeResult(operation));
}

}  // namespace slotkv::checker
