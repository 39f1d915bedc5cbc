#include "tools/checker/linearizability.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "tests/simulation/world/random.h"

namespace slotkv::checker {
namespace {

using simulation::Random;
using History = std::vector<Operation>;
using Value = std::optional<uint64_t>;

Operation MakePut(int64_t start, int64_t end, uint64_t value, Outcome outcome = Outcome::kOk) {
  return {OperationType::kPut, outcome, value, {}, start, end};
}

Operation MakeGet(int64_t start, int64_t end, Value value) {
  return {OperationType::kGet, Outcome::kOk, value, {}, start, end};
}

Operation MakeDelete(int64_t start, int64_t end, std::optional<bool> existed = {},
                     Outcome outcome = Outcome::kOk) {
  return {OperationType::kDelete, outcome, {}, existed, start, end};
}

std::string DescribeHistory(const History& history) {
  std::string text;
  for (const Operation& operation : history) text += DescribeOperation(operation) + "\n";
  return text;
}

// Tries every order, straight from the definition of linearizability.
class BruteForceChecker {
 public:
  explicit BruteForceChecker(const History& history) : history_(history) {}

  bool CanComplete(uint32_t done_mask = 0, Value value = {}) {
    if (!visited_.emplace(done_mask, value).second) return false;
    int64_t first_end = INT64_MAX;
    for (size_t index = 0; index < history_.size(); ++index) {
      if ((done_mask >> index & 1) == 0 && history_[index].outcome == Outcome::kOk) {
        first_end = std::min(first_end, history_[index].end_time);
      }
    }
    if (first_end == INT64_MAX) return true;
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& operation = history_[index];
      if ((done_mask >> index & 1) != 0 || operation.outcome == Outcome::kFailed ||
          operation.start_time > first_end ||
          (operation.type == OperationType::kGet && operation.value != value) ||
          (operation.existed && *operation.existed != value.has_value())) {
        continue;
      }
      if (CanComplete(done_mask | 1U << index, operation.value)) return true;
    }
    return false;
  }

 private:
  const History& history_;
  std::set<std::pair<uint32_t, Value>> visited_;
};

struct HistoryShape {
  size_t operation_count;
  int64_t max_margin;  // Between an operation's effect and its start or end. Effects are 2 apart.
  double existed_probability;
  double fault_probability;
};

// Returns a linearizable history.
History GenerateHistory(Random& random, const HistoryShape& shape) {
  History history;
  Value value;
  const auto draw_margin = [&] {
    return static_cast<int64_t>(random.DrawBelow(1 + random.DrawBelow(shape.max_margin + 1)));
  };
  for (int64_t index = 0; index < static_cast<int64_t>(shape.operation_count); ++index) {
    Operation operation{.type = static_cast<OperationType>(random.DrawBelow(3)),
                        .start_time = 2 * index - draw_margin(),
                        .end_time = 2 * index + draw_margin()};
    if (random.DrawBool(shape.fault_probability)) {
      operation.outcome = random.DrawBool(0.3) ? Outcome::kFailed : Outcome::kUnknown;
    } else if (operation.type == OperationType::kDelete &&
               random.DrawBool(shape.existed_probability)) {
      operation.existed = value.has_value();
    }
    if (operation.type == OperationType::kGet) operation.value = value;
    if (operation.type == OperationType::kPut) operation.value = index;
    if (operation.outcome == Outcome::kOk ||
        (operation.outcome == Outcome::kUnknown && random.DrawBool(0.5))) {
      value = operation.value;
    }
    history.push_back(operation);
  }
  return history;
}

void CorruptRandomResult(Random& random, History& history) {
  Operation& operation = history[random.DrawBelow(history.size())];
  if (operation.type == OperationType::kGet) {
    operation.value = history[random.DrawBelow(history.size())].value;
  } else if (operation.existed) {
    operation.existed = !*operation.existed;
  } else if (operation.outcome == Outcome::kOk) {
    operation.outcome = Outcome::kFailed;
  }
}

TEST(LinearizabilityTest, JudgesNamedHistories) {
  struct TestCase {
    std::string_view name;
    History history;
    Verdict expected_verdict;
    std::vector<size_t> expected_evidence;
  };
  const TestCase test_cases[] = {
      {"empty history", {}, Verdict::kLinearizable, {}},
      {"equal times are concurrent",
       {MakePut(0, 5, 1), MakeGet(5, 6, {})},
       Verdict::kLinearizable,
       {}},
      {"unknown put takes effect after its end",
       {MakePut(0, 1, 1, Outcome::kUnknown), MakePut(2, 3, 2), MakeGet(4, 5, 2), MakeGet(6, 7, 1)},
       Verdict::kLinearizable,
       {}},
      {"stale read",
       {MakePut(0, 1, 1), MakeGet(2, 3, 1), MakePut(4, 5, 2), MakeGet(6, 7, 1)},
       Verdict::kViolation,
       {0, 2, 3}},
      {"resurrected value",
       {MakePut(0, 1, 1), MakeDelete(2, 3), MakeGet(4, 5, 1)},
       Verdict::kViolation,
       {0, 1, 2}},
      {"lost put",
       {MakeDelete(0, 1), MakePut(2, 3, 1), MakeGet(4, 5, {})},
       Verdict::kViolation,
       {1, 2}},
      {"failed put takes effect",
       {MakePut(0, 1, 1, Outcome::kFailed), MakeGet(2, 3, 1)},
       Verdict::kViolation,
       {0, 1}},
      {"unknown delete takes effect twice",
       {MakeDelete(0, 1, {}, Outcome::kUnknown), MakePut(2, 3, 1), MakeGet(4, 5, {}),
        MakePut(6, 7, 2), MakeGet(8, 9, {})},
       Verdict::kViolation,
       {3, 4}},
      {"two deletes remove one value",
       {MakePut(0, 1, 1), MakeDelete(2, 5, true), MakeDelete(3, 6, true)},
       Verdict::kViolation,
       {0, 1, 2}},
      {"value from nowhere", {MakeGet(0, 1, 9)}, Verdict::kViolation, {0}},
      {"values are not unique", {MakePut(0, 1, 1), MakePut(2, 3, 1)}, Verdict::kUndecided, {0, 1}},
      {"end precedes start", {MakePut(5, 1, 1)}, Verdict::kUndecided, {0}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const CheckResult result = CheckLinearizability(test_case.history);
    EXPECT_EQ(result.verdict, test_case.expected_verdict) << result.reason;
    EXPECT_EQ(result.evidence, test_case.expected_evidence);
  }
}

TEST(LinearizabilityTest, AgreesWithBruteForce) {
  constexpr size_t kHistoryCount = 200'000;
  Random random(1);
  size_t violation_count = 0;
  for (size_t index = 0; index < kHistoryCount; ++index) {
    History history = GenerateHistory(
        random, {.operation_count = random.DrawBetween(2, 14),
                 .max_margin = static_cast<int64_t>(random.DrawBetween(1, 20)),
                 .existed_probability = 0.5 * static_cast<double>(random.DrawBelow(3)),
                 .fault_probability = 0.15 * static_cast<double>(random.DrawBelow(3))});
    for (size_t count = random.DrawBelow(4); count > 0; --count) {
      CorruptRandomResult(random, history);
    }
    const bool is_linearizable = BruteForceChecker(history).CanComplete();
    ASSERT_EQ(CheckLinearizability(history).verdict,
              is_linearizable ? Verdict::kLinearizable : Verdict::kViolation)
        << DescribeHistory(history);
    violation_count += is_linearizable ? 0 : 1;
  }
  EXPECT_GT(violation_count, kHistoryCount / 10);
  EXPECT_LT(violation_count, kHistoryCount * 9 / 10);
}

TEST(LinearizabilityTest, DecidesHotKeyWithOneStepPerOperation) {
  Random random(2);
  History history = GenerateHistory(random, {300'000, 4000, 0, 0.01});
  EXPECT_EQ(CheckLinearizability(history, history.size()).verdict, Verdict::kLinearizable);

  history.push_back(MakeGet(700'000, 700'001, 1'000'000));
  history.push_back(MakePut(-5001, -5000, 1'000'000));
  const CheckResult result = CheckLinearizability(history, history.size());
  EXPECT_EQ(result.verdict, Verdict::kViolation);
  EXPECT_LE(result.evidence.size(), 6);
}

TEST(LinearizabilityTest, DecidesHotKeyWhoseDeletesReportExistence) {
  Random random(3);
  const History history = GenerateHistory(random, {200'000, 64, 0.5, 0.001});
  EXPECT_EQ(CheckLinearizability(history).verdict, Verdict::kLinearizable);
  EXPECT_EQ(CheckLinearizability(history, /*step_budget=*/1000).verdict, Verdict::kUndecided);
}

}  // namespace
}  // namespace slotkv::checker
