#include <fmt/core.h>
#include <gtest/gtest.h>

#include <sstream>

#include "tools/checker/history_file.h"

namespace slotkv::checker {
namespace {

// `options` has the fields of that object, in JSON.
std::string Write(const char* type, int start, int end, int value, const char* options,
                  const char* outcome = "ok") {
  return fmt::format(
      R"({{"key":"k","type":"{}","start":{},"end":{},"value":{},"outcome":"{}","options":{{{}}}}})"
      "\n",
      type, start, end, value, outcome, options);
}

std::string Get(int start, int end, const char* value) {
  return fmt::format(R"({{"key":"k","type":"get","start":{},"end":{},"value":{},"outcome":"ok"}})"
                     "\n",
                     start, end, value);
}

// Each of `presence_count` failed inserts is explained by an expiring put or, at a higher cost, by
// a put and a delete. The later operations need all `unknown_count` expiring puts.
std::string BuildHistoryThatNeedsCostliestOrder(int unknown_count, int presence_count) {
  std::string lines;
  int value = 0;
  for (int index = 0; index < unknown_count; ++index) {
    lines += Write("put", 0, 0, ++value, "", "unknown");
    lines += Write("put", 0, 0, ++value, R"("expires":[0,1000])", "unknown");
    lines += Write("delete", 0, 0, 0, "", "unknown");
  }
  int time = 1;
  for (int index = 0; index < presence_count; ++index, time += 2) {
    lines += Write("put", time, time, ++value, R"("condition":"absent","passed":false)");
    lines += Get(time + 1, time + 1, "null");
  }
  for (int index = 0; index < unknown_count; ++index, ++time) {
    lines += Write("expire", time, time, 0, R"("condition":"expiring","passed":true)");
  }
  return lines;
}

TEST(ConditionalSearchTest, JudgesHistories) {
  const char* const inserted = R"("condition":"absent","passed":true)";
  const char* const not_inserted = R"("condition":"absent","passed":false)";
  const char* const swapped = R"("condition":"equal","expected":1,"passed":true)";
  const std::string plain = Write("put", 0, 1, 1, "");
  const std::string expiring = Write("put", 0, 1, 1, R"("expires":[10,20])");
  const std::string persist = Write("expire", 2, 3, 0, R"("condition":"expiring","passed":true)");
  const struct {
    const char* name;
    std::string lines;
    bool is_linearizable;
  } test_cases[] = {
      {"one of two inserts wins",
       Write("put", 0, 5, 1, not_inserted) + Write("put", 1, 6, 2, inserted), true},
      {"both inserts win", Write("put", 0, 5, 1, inserted) + Write("put", 1, 6, 2, inserted),
       false},
      {"an insert fails without cause", Write("put", 0, 5, 1, not_inserted), false},
      {"an unknown put explains a failure",
       Write("put", 0, 0, 1, "", "unknown") + Write("put", 3, 5, 2, not_inserted), true},
      {"an unknown put explains only one presence",
       Write("put", 0, 0, 1, "", "unknown") + Write("put", 3, 5, 2, not_inserted) +
           Get(6, 7, "null"),
       false},
      {"a failed condition writes", plain + Write("put", 2, 3, 2, not_inserted) + Get(4, 5, "2"),
       false},
      {"two swaps of one value",
       plain + Write("put", 2, 9, 2, swapped) + Write("put", 2, 9, 3, swapped), false},
      {"a seen unknown swap needs its condition",
       Write("put", 2, 2, 2, swapped, "unknown") + Get(4, 5, "2"), false},
      {"a seen unknown swap", plain + Write("put", 2, 2, 2, swapped, "unknown") + Get(4, 5, "2"),
       true},
      {"a wrong previous value", plain + Write("put", 2, 3, 2, R"("previous":null)"), false},
      {"expiry in its window", expiring + Get(12, 13, "1") + Get(14, 15, "null"), true},
      {"early expiry", expiring + Get(5, 6, "null"), false},
      {"late expiry", expiring + Get(21, 22, "1"), false},
      {"an expired key returns", expiring + Get(12, 13, "null") + Get(14, 15, "1"), false},
      {"a persisted key stays", expiring + persist + Get(30, 31, "1"), true},
      {"a persisted key expires", expiring + persist + Get(30, 31, "null"), false},
      {"a kept time is lost",
       expiring + Write("put", 2, 3, 2, R"("keeps_expiry":true)") + Get(30, 31, "2"), false},
      {"only an order outside the first beam is valid", BuildHistoryThatNeedsCostliestOrder(5, 5),
       true},
      {"no beam has a valid order", BuildHistoryThatNeedsCostliestOrder(5, 6), false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    std::istringstream input(test_case.lines);
    HistoriesByKey histories;
    ASSERT_TRUE(ReadHistoryFile(input, 0, histories).ok());
    EXPECT_EQ(CheckLinearizability(histories["k"].operations).verdict,
              test_case.is_linearizable ? Verdict::kLinearizable : Verdict::kViolation);
  }
}

}  // namespace
}  // namespace slotkv::checker
