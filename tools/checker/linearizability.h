// Decides whether the history of one key is linearizable. The key is initially absent.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace slotkv::checker {

// kExpire sets or removes the expiry time of a key and keeps its value.
enum class OperationType : uint8_t { kGet, kPut, kDelete, kExpire };

enum class Outcome : uint8_t {
  kOk,
  kFailed,   // Never takes effect.
  kUnknown,  // Takes effect at most once, at any time after its start.
};

enum class Condition : uint8_t { kNone, kIfAbsent, kIfPresent, kIfEqual, kIfExpiring };

// A key may become absent from `earliest` on. No operation that starts after `latest` finds it.
struct ExpiryWindow {
  int64_t earliest = INT64_MIN;
  int64_t latest = INT64_MAX;
};

// What a write has beyond a plain put or delete.
struct Options {
  Condition condition = Condition::kNone;
  uint64_t expected_value = 0;  // For kIfEqual.
  bool keeps_expiry = false;
  bool returns_value = false;
  int64_t time_to_live_ms = 0;  // The check uses only the window that follows from it.
  std::optional<ExpiryWindow> expiry;

  // The reply, for kOk.
  std::optional<bool> has_passed;
  std::optional<uint64_t> previous_value;  // For `returns_value`; nullopt if the key was absent.
};

// An operation precedes another only if its end time is less than the other's start time.
struct Operation {
  OperationType type = OperationType::kGet;
  Outcome outcome = Outcome::kOk;
  // What a put wrote, which no other put of the key may write, or what a get returned: nullopt if
  // the key was absent.
  std::optional<uint64_t> value;
  std::optional<bool> existed;  // What a successful delete reported, if anything.
  int64_t start_time = 0;
  int64_t end_time = 0;              // Matters only for kOk.
  uint32_t client = 0;               // Only for reports.
  std::shared_ptr<Options> options;  // Null for a plain operation.
};

enum class Verdict : uint8_t {
  kLinearizable,
  kViolation,
  kUndecided,  // The budget was exceeded, or the history breaks a requirement of Operation.
};

struct CheckResult {
  Verdict verdict = Verdict::kLinearizable;
  std::string reason;
  std::vector<size_t> evidence;  // The indexes of a few operations that show it, by start time.
};

inline constexpr uint64_t kDefaultStepBudget = 2'000'000'000;

// Needs no search unless a delete reports `existed` = true or a write has options. A step is the
// creation of a search state, or a comparison of two.
CheckResult CheckLinearizability(std::span<const Operation> history,
                                 uint64_t step_budget = kDefaultStepBudget);

// Returns one line, such as "[10, 25] client 2: put 7 -> unknown".
std::string DescribeOperation(const Operation& operation);

}  // namespace slotkv::checker
