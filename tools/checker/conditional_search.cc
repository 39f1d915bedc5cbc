#include "tools/checker/conditional_search.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <map>
#include <numeric>
#include <tuple>

namespace slotkv::checker {
namespace {

constexpr size_t kMaxConcurrency = 64;
constexpr size_t kEvidenceCount = 14;
constexpr int64_t kOptionalEnd = INT64_MAX;
constexpr uint64_t kUnseenValue = UINT64_MAX;
constexpr size_t kNoExpiry = SIZE_MAX;
constexpr size_t kAnyExpiry = SIZE_MAX - 1;
constexpr size_t kFirstBeamWidth = 2;
constexpr size_t kBeamGrowthFactor = 8;

// What an operation of unknown outcome may do, if no other shows that it did.
enum Effect : uint8_t { kPlainPut, kExpiringPut, kDeletion, kExpiryChange, kEffectCount };
using EffectCounts = std::array<uint32_t, kEffectCount>;

struct KeyState {
  std::optional<uint64_t> value;
  size_t expiry = kNoExpiry;  // Otherwise the index of the operation that has set it.

  auto operator<=>(const KeyState&) const = default;
};

struct State {
  KeyState key;
  uint64_t done_mask = 0;  // The running operations that have taken effect.
  EffectCounts used_effects{};
};

// Of the states that differ only in their used effects, keeps those that no other one undercuts:
// at most `beam_width`, with the fewest used effects.
class StateSet {
 public:
  explicit StateSet(size_t beam_width) : beam_width_(beam_width) {}

  // Returns whether a state was dropped only because of `beam_width`.
  bool IsPruned() const { return is_pruned_; }

  // Returns whether `state` was added.
  bool Add(const State& state) {
    const auto is_at_most = [](const EffectCounts& left, const EffectCounts& right) {
      return std::ranges::equal(left, right, std::less_equal{});
    };
    std::vector<EffectCounts>& known = counts_[{state.key, state.done_mask}];
    const EffectCounts& used = state.used_effects;
    if (std::ranges::any_of(known, [&](const auto& other) { return is_at_most(other, used); })) {
      return false;
    }
    std::erase_if(known, [&](const auto& other) { return is_at_most(used, other); });
    if (known.size() < beam_width_) {
      known.push_back(used);
      return true;
    }
    is_pruned_ = true;
    EffectCounts& largest = *std::ranges::max_element(known, {}, SumCounts);
    if (SumCounts(largest) <= SumCounts(used)) return false;
    largest = used;
    return true;
  }

  std::deque<State> ListStates() const {
    std::deque<State> states;
    for (const auto& [key, known] : counts_) {
      for (const EffectCounts& used : known) states.push_back({key.first, key.second, used});
    }
    return states;
  }

 private:
  static uint32_t SumCounts(const EffectCounts& counts) {
    return std::reduce(counts.begin(), counts.end());
  }

  const size_t beam_width_;
  bool is_pruned_ = false;
  std::map<std::pair<KeyState, uint64_t>, std::vector<EffectCounts>> counts_;
};

const Options& GetOptions(const Operation& operation) {
  static const Options kNone;
  return operation.options ? *operation.options : kNone;
}

// Returns the value that `operation`, which has taken effect, must have found.
std::optional<uint64_t> FindSeenValue(const Operation& operation) {
  const Options& options = GetOptions(operation);
  if (operation.type == OperationType::kGet) return operation.value;
  const bool has_passed = operation.outcome == Outcome::kUnknown || options.has_passed == true;
  if (options.condition == Condition::kIfEqual && has_passed) {
    return options.expected_value;
  }
  return options.previous_value;
}

Effect GetEffect(const Operation& operation) {
  if (operation.type == OperationType::kDelete) return kDeletion;
  if (operation.type == OperationType::kExpire) return kExpiryChange;
  const Options& options = GetOptions(operation);
  return options.expiry || options.keeps_expiry ? kExpiringPut : kPlainPut;
}

class ConditionalSearch {
 public:
  ConditionalSearch(std::span<const Operation> history, uint64_t step_budget, size_t beam_width)
      : history_(history),
        step_budget_(step_budget),
        beam_width_(beam_width),
        end_times_(history.size(), kOptionalEnd) {}

  // Returns whether Run() has dropped a state, which might explain the violation that it reports.
  bool IsPruned() const { return is_pruned_; }

  CheckResult Run() {
    if (!FindEndTimes()) return {Verdict::kUndecided, "a put has no value, or that of another"};
    for (const auto& [time, is_end, index] : ListEvents()) {
      if (end_times_[index] == kOptionalEnd) {
        ++available_effects_[GetEffect(history_[index])];
      } else if (!is_end) {
        const int bit = std::countr_one(running_mask_);
        if (bit == kMaxConcurrency) {
          return {Verdict::kUndecided, fmt::format("over {} operations overlap", kMaxConcurrency)};
        }
        running_[bit] = index;
        running_mask_ |= uint64_t{1} << bit;
      } else if (!FinishOperation(index, time)) {
        if (step_count_ > step_budget_) {
          return {Verdict::kUndecided, fmt::format("the search exceeded {} steps", step_budget_)};
        }
        return {Verdict::kViolation, "no order of the writes and expiries explains a reply",
                ListEvidence(time)};
      }
    }
    return {};
  }

 private:
  // A put of unknown outcome has passed, and ended, by the time that its value was seen.
  bool FindEndTimes() {
    absl::flat_hash_map<uint64_t, size_t> puts;
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& operation = history_[index];
      if (operation.outcome == Outcome::kOk) end_times_[index] = operation.end_time;
      if (operation.type != OperationType::kPut) continue;
      if (!operation.value || !puts.try_emplace(*operation.value, index).second) return false;
    }
    for (size_t first = 0; first < history_.size(); ++first) {
      for (size_t index = first; end_times_[index] != kOptionalEnd;) {
        const std::optional<uint64_t> value = FindSeenValue(history_[index]);
        const auto put = value ? puts.find(*value) : puts.end();
        if (put == puts.end() || history_[put->second].outcome != Outcome::kUnknown) break;
        const int64_t end_time = std::max(end_times_[index], history_[put->second].start_time);
        index = put->second;
        if (end_time >= end_times_[index]) break;
        end_times_[index] = end_time;
      }
    }
    return true;
  }

  // Returns the time, whether it is an end, and the operation.
  std::vector<std::tuple<int64_t, bool, size_t>> ListEvents() const {
    std::vector<std::tuple<int64_t, bool, size_t>> events;
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& operation = history_[index];
      if (operation.outcome == Outcome::kFailed ||
          (operation.outcome == Outcome::kUnknown && operation.type == OperationType::kGet)) {
        continue;
      }
      events.emplace_back(operation.start_time, false, index);
      if (end_times_[index] == kOptionalEnd) continue;
      events.emplace_back(std::max(end_times_[index], operation.start_time), true, index);
    }
    std::ranges::sort(events);
    return events;
  }

  // Keeps the states in which operation `index` has taken effect by `time`. Returns false if there
  // is none, or if the budget is exceeded.
  bool FinishOperation(size_t index, int64_t time) {
    uint64_t bit = 0;
    for (uint64_t mask = running_mask_; mask != 0; mask &= mask - 1) {
      if (running_[std::countr_zero(mask)] == index) bit = mask & -mask;
    }
    StateSet visited(beam_width_);
    StateSet finished(beam_width_);
    const auto visit = [&](const State& state) {
      if (visited.Add(state)) states_.push_back(state);
    };
    for (const State& state : std::exchange(states_, {})) visit(state);
    for (; !states_.empty(); states_.pop_front()) {
      if (++step_count_ > step_budget_) return false;
      const State state = states_.front();
      if ((state.done_mask & bit) != 0) {
        finished.Add({state.key, state.done_mask & ~bit, state.used_effects});
      } else {
        VisitSuccessors(state, time, visit);
      }
    }
    is_pruned_ |= visited.IsPruned() || finished.IsPruned();
    running_mask_ &= ~bit;
    states_ = finished.ListStates();
    return !states_.empty();
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, int64_t time, Visitor visit) const {
    for (uint64_t mask = running_mask_ & ~state.done_mask; mask != 0; mask &= mask - 1) {
      if (const auto key = Apply(running_[std::countr_zero(mask)], state.key)) {
        visit({*key, state.done_mask | (mask & -mask), state.used_effects});
      }
    }
    if (state.key.expiry != kNoExpiry && GetWindow(state.key).earliest <= time) {
      visit({{}, state.done_mask, state.used_effects});
    }
    const std::array<KeyState, kEffectCount> results = {
        KeyState{kUnseenValue}, KeyState{kUnseenValue, kAnyExpiry}, KeyState{},
        KeyState{state.key.value, state.key.value ? kAnyExpiry : kNoExpiry}};
    for (size_t effect = 0; effect < kEffectCount; ++effect) {
      State next{results[effect], state.done_mask, state.used_effects};
      if (next.used_effects[effect]++ < available_effects_[effect]) visit(next);
    }
  }

  ExpiryWindow GetWindow(const KeyState& key) const {
    return key.expiry >= kAnyExpiry ? ExpiryWindow{} : *history_[key.expiry].options->expiry;
  }

  static bool HasPassed(const Options& options, const KeyState& key) {
    switch (options.condition) {
      case Condition::kNone:
        return true;
      case Condition::kIfAbsent:
        return !key.value;
      case Condition::kIfPresent:
        return key.value.has_value();
      case Condition::kIfEqual:
        return key.value == options.expected_value;
      case Condition::kIfExpiring:
        break;
    }
    return key.expiry == kAnyExpiry ? options.has_passed.value_or(true) : key.expiry != kNoExpiry;
  }

  // Returns the state after operation `index`, or nullopt if `key` contradicts its reply.
  std::optional<KeyState> Apply(size_t index, const KeyState& key) const {
    const Operation& operation = history_[index];
    if (operation.start_time > GetWindow(key).latest) return std::nullopt;
    if (operation.type == OperationType::kGet) {
      return operation.value == key.value ? std::optional(key) : std::nullopt;
    }
    const Options& options = GetOptions(operation);
    const bool is_ok = operation.outcome == Outcome::kOk;
    const bool has_passed = HasPassed(options, key);
    if (has_passed != options.has_passed.value_or(has_passed || !is_ok) ||
        (is_ok && options.returns_value && options.previous_value != key.value) ||
        operation.existed.value_or(key.value.has_value()) != key.value.has_value()) {
      return std::nullopt;
    }
    if (!has_passed) return key;
    const auto value = operation.type == OperationType::kExpire ? key.value : operation.value;
    if (!value) return KeyState{};
    if (options.keeps_expiry) return KeyState{value, key.expiry};
    return KeyState{value, options.expiry ? index : kNoExpiry};
  }

  std::vector<size_t> ListEvidence(int64_t time) const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < history_.size(); ++index) {
      if (history_[index].start_time <= time) indexes.push_back(index);
    }
    std::ranges::stable_sort(indexes, {}, [&](size_t index) { return history_[index].start_time; });
    const auto first_kept = indexes.end() - std::min(indexes.size(), kEvidenceCount);
    indexes.erase(std::remove_if(indexes.begin(), first_kept,
                                 [&](size_t index) { return end_times_[index] != time; }),
                  first_kept);
    return indexes;
  }

  std::span<const Operation> history_;
  const uint64_t step_budget_;
  const size_t beam_width_;
  bool is_pruned_ = false;
  uint64_t step_count_ = 0;
  std::vector<int64_t> end_times_;
  std::array<size_t, kMaxConcurrency> running_{};
  uint64_t running_mask_ = 0;
  EffectCounts available_effects_{};
  std::deque<State> states_{1};
};

}  // namespace

CheckResult SearchConditionalHistory(std::span<const Operation> history, uint64_t step_budget) {
  // Many operations of unknown outcome give thousands of ways to reach one state, of which any few
  // usually lead to a valid order. An order that a pruned search finds is valid; its failure to
  // find one proves nothing.
  for (size_t beam_width = kFirstBeamWidth;; beam_width *= kBeamGrowthFactor) {
    ConditionalSearch search(history, step_budget, beam_width);
    CheckResult result = search.Run();
    if (result.verdict != Verdict::kViolation || !search.IsPruned()) return result;
  }
}

}  // namespace slotkv::checker
