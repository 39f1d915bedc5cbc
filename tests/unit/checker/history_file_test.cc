#include "tools/checker/history_file.h"

#include <gmock/gmock.h>

#include <sstream>

namespace slotkv::checker {
namespace {

TEST(HistoryFileTest, MergesFilesByKey) {
  std::istringstream first(
      R"({"key": "k", "type": "put", "value": "a", "start": 1, "outcome": "unknown", "client": 3}

{"key": "other", "type": "get", "value": null, "start": 1, "end": 2, "outcome": "ok"}
{"key": "k", "type": "delete", "existed": true, "start": 3, "end": 4, "outcome": "ok"})");
  std::istringstream second(
      R"({"key": "k", "type": "get", "value": "a", "start": 5, "end": 6, "outcome": "ok"})");
  HistoriesByKey histories;
  ASSERT_TRUE(ReadHistoryFile(first, 0, histories).ok());
  ASSERT_TRUE(ReadHistoryFile(second, 1, histories).ok());

  EXPECT_EQ(CheckLinearizability(histories.at("other").operations).verdict, Verdict::kLinearizable);
  const KeyHistory& history = histories.at("k");
  EXPECT_EQ(CheckLinearizability(history.operations).verdict, Verdict::kViolation);
  ASSERT_EQ(history.operations.size(), 3);
  EXPECT_EQ(history.locations[1].line_number, 4);
  EXPECT_EQ(history.locations[2].file_index, 1);
  EXPECT_EQ(FormatOperation(history, 2),
            R"({"type":"get","value":"a","start":5,"end":6,"outcome":"ok"})");
}

TEST(HistoryFileTest, NamesTheInvalidLineAndField) {
  const std::pair<std::string, std::string> test_cases[] = {
      {R"({"key": "k", "type": "get")", "parse error"},
      {R"({"key": "k", "type": "scan"})", R"(type is "scan")"},
      {R"({"key": "k", "type": "get", "outcome": "ok", "start": 1.5})", "start is 1.5"},
      {R"({"key": "k", "type": "get", "outcome": "ok", "start": 1})", "'end' not found"},
      {R"({"key": "k", "type": "get", "outcome": "ok", "start": 1, "end": 2})",
       "'value' not found"},
  };
  for (const auto& [line, expected_message] : test_cases) {
    std::istringstream input("\n" + line);
    HistoriesByKey histories;
    EXPECT_THAT(
        std::string(ReadHistoryFile(input, 0, histories).message()),
        testing::AllOf(testing::StartsWith("line 2"), testing::HasSubstr(expected_message)));
  }
}

}  // namespace
}  // namespace slotkv::checker
