// The second phase of the check. Once the first has dealt with values, only one bit of state
// remains: whether the key is present.
#pragma once

#include <cstdint>
#include <span>

#include "tools/checker/linearizability.h"

namespace slotkv::checker {

// Something that happens atomically at one point between its start and its end.
struct Action {
  enum class Type : uint8_t {
    kInsert,          // Makes the key present.
    kDelete,          // Makes the key absent.
    kDeleteExisting,  // Requires that the key is present, and makes it absent.
    kReadAbsent,      // Requires that the key is absent.
  };
  // The end of an insert or a delete that need not happen at all.
  static constexpr int64_t kOptional = INT64_MAX;

  Type type = Type::kInsert;
  int64_t start_time = 0;
  int64_t end_time = 0;
  size_t operation_index = 0;  // For the caller's use.
};

struct SearchResult {
  Verdict verdict = Verdict::kLinearizable;
  size_t failed_action_index = 0;  // For kViolation: the first action to end that cannot happen.
};

// Decides whether `actions` have a valid order.
SearchResult SearchActionOrder(std::span<const Action> actions, uint64_t step_budget);

}  // namespace slotkv::checker
