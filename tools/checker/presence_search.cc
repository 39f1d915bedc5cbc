// An order of actions is a sequence of flips of the presence bit. Each flip consumes one running
// insert or delete, and each kDeleteExisting must be consumed. Any other action only needs the bit
// to have the right value at some point while it runs. Two exchange arguments bound the search:
//   - Among the running actions of one type, a flip consumes the one that ends first.
//   - A flip can be postponed until an action ends, and at most two are needed then.
// The search sweeps over time and keeps the reachable states that no other state dominates.
#include "tools/checker/presence_search.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

namespace slotkv::checker {
namespace {

using Position = uint32_t;  // An index into the sorted start and end events.

// The running actions of one type that no flip has consumed.
class ActionPool {
 public:
  void AddOptional() { ++optional_count_; }
  void Add(Position end) {
    ends_.insert(std::ranges::upper_bound(ends_, end, std::greater{}), end);
  }

  size_t GetSize() const { return optional_count_ + ends_.size(); }
  bool IsNextToEnd(Position end) const { return !ends_.empty() && ends_.back() == end; }

  // Requires: the pool is not empty.
  void RemoveNextToEnd() {
    if (ends_.empty()) {
      --optional_count_;
    } else {
      ends_.pop_back();
    }
  }

  // Returns whether each action of `other` has its own counterpart here that ends no earlier.
  bool Covers(const ActionPool& other) const {
    if (GetSize() < other.GetSize() || optional_count_ < other.optional_count_) return false;
    const size_t surplus = optional_count_ - other.optional_count_;
    for (size_t index = surplus; index < other.ends_.size(); ++index) {
      if (ends_[index - surplus] < other.ends_[index]) return false;
    }
    return true;
  }

 private:
  size_t optional_count_ = 0;
  absl::InlinedVector<Position, 12> ends_;  // In descending order.
};

struct State {
  ActionPool& GetPool(Action::Type type) {
    if (type == Action::Type::kInsert) return inserts;
    return type == Action::Type::kDelete ? deletes : existing_deletes;
  }

  // Consumes an action of `type`, which must be one that changes the bit. False if there is none.
  bool Flip(Action::Type type, Position position) {
    ActionPool& pool = GetPool(type);
    if (pool.GetSize() == 0) return false;
    pool.RemoveNextToEnd();
    is_present = !is_present;
    last_flip = position;
    return true;
  }

  // Returns whether every continuation of `other` is possible from this state.
  bool Dominates(const State& other) const {
    return is_present == other.is_present && last_flip >= other.last_flip &&
           existing_deletes.GetSize() == other.existing_deletes.GetSize() &&
           inserts.Covers(other.inserts) && deletes.Covers(other.deletes) &&
           existing_deletes.Covers(other.existing_deletes);
  }

  bool is_present = false;
  Position last_flip = 0;  // An action that started before it has seen both values of the bit.
  ActionPool inserts;
  ActionPool deletes;
  ActionPool existing_deletes;
};

class Search {
 public:
  Search(std::span<const Action> actions, uint64_t step_budget)
      : actions_(actions), spans_(actions.size()), step_budget_(step_budget) {
    for (uint32_t index = 0; index < actions.size(); ++index) {
      const Action& action = actions[index];
      events_.push_back({action.start_time, false, index});
      if (action.end_time != Action::kOptional) events_.push_back({action.end_time, true, index});
    }
    std::ranges::sort(events_);
    for (Position position = 0; position < events_.size(); ++position) {
      const Event& event = events_[position];
      (event.is_end ? spans_[event.action_index].end : spans_[event.action_index].start) = position;
      if (actions[event.action_index].type == Action::Type::kDeleteExisting) {
        greedy_start_ = position + 1;
      }
    }
  }

  SearchResult Run() {
    std::vector<State> states(1);
    for (Position position = 0; position < events_.size(); ++position) {
      const Event& event = events_[position];
      const Action& action = actions_[event.action_index];
      const Span span = spans_[event.action_index];
      if (!event.is_end) {
        for (State& state : states) StartAction(state, action, span);
        continue;
      }
      for (State& state : states) {
        if (position >= greedy_start_) {
          EndActionGreedily(std::move(state), action.type, span);
        } else {
          EndAction(std::move(state), action.type, span);
        }
        if (step_count_ > step_budget_) return {Verdict::kUndecided};
      }
      if (successors_.empty()) return {Verdict::kViolation, event.action_index};
      states.swap(successors_);
      successors_.clear();
    }
    return {Verdict::kLinearizable};
  }

 private:
  struct Event {
    int64_t time;
    bool is_end;
    uint32_t action_index;

    auto operator<=>(const Event&) const = default;
  };

  struct Span {
    Position start = 0;
    Position end = 0;
  };

  static void StartAction(State& state, const Action& action, Span span) {
    if (action.type == Action::Type::kReadAbsent) return;
    if (action.end_time == Action::kOptional) {
      state.GetPool(action.type).AddOptional();
    } else {
      state.GetPool(action.type).Add(span.end);
    }
  }

  // Returns whether the bit has had the value that the action leaves behind while it was running.
  static bool HasSeenResult(const State& state, Action::Type type, Span span) {
    return state.is_present == (type == Action::Type::kInsert) || state.last_flip > span.start;
  }

  // Adds every successor of `state` in which the action has happened.
  void EndAction(State state, Action::Type type, Span span) {
    const bool is_read = type == Action::Type::kReadAbsent;
    if (is_read ? HasSeenResult(state, type, span) : !state.GetPool(type).IsNextToEnd(span.end)) {
      AddSuccessor(std::move(state));
      return;
    }
    const auto try_flips = [&](std::initializer_list<Action::Type> types) {
      State successor = state;
      for (const Action::Type flip_type : types) {
        if (!successor.Flip(flip_type, span.end)) return;
      }
      if (!is_read && successor.GetPool(type).IsNextToEnd(span.end)) {
        successor.GetPool(type).RemoveNextToEnd();
      }
      AddSuccessor(std::move(successor));
    };
    using enum Action::Type;
    const bool has_seen_result = HasSeenResult(state, type, span);
    if (has_seen_result && type != kDeleteExisting) try_flips({});
    if (!state.is_present) {
      if (type == kInsert) {
        try_flips({kInsert});
      } else {
        try_flips({kInsert, type});
      }
    } else if (type == kInsert) {
      try_flips({kDelete, kInsert});
      try_flips({kDeleteExisting, kInsert});
    } else {
      try_flips({is_read ? kDelete : type});
      if (!has_seen_result && type != kDeleteExisting) try_flips({kDeleteExisting});
    }
  }

  // Once no kDeleteExisting remains, absence is never worse than presence, and no action needs an
  // insert other than itself. One successor then dominates the rest.
  void EndActionGreedily(State state, Action::Type type, Span span) {
    using enum Action::Type;
    if (type == kReadAbsent) {
      if (!HasSeenResult(state, type, span) && !state.Flip(kDelete, span.end)) return;
    } else if (state.GetPool(type).IsNextToEnd(span.end)) {
      if (type == kDelete && !state.is_present) state.Flip(kInsert, span.end);
      if (type == kDelete ? state.is_present : !HasSeenResult(state, type, span)) {
        state.Flip(type, span.end);
      } else {
        state.GetPool(type).RemoveNextToEnd();
      }
    }
    AddSuccessor(std::move(state));
  }

  void AddSuccessor(State state) {
    step_count_ += 1 + successors_.size();
    const auto dominates_state = [&](const State& other) { return other.Dominates(state); };
    if (std::ranges::any_of(successors_, dominates_state)) return;
    std::erase_if(successors_, [&](const State& other) { return state.Dominates(other); });
    successors_.push_back(std::move(state));
  }

  std::span<const Action> actions_;
  std::vector<Span> spans_;  // By action.
  std::vector<Event> events_;
  Position greedy_start_ = 0;
  std::vector<State> successors_;
  uint64_t step_count_ = 0;
  const uint64_t step_budget_;
};

}  // namespace

SearchResult SearchActionOrder(std::span<const Action> actions, uint64_t step_budget) {
  return Search(actions, step_budget).Run();
}

}  // namespace slotkv::checker
