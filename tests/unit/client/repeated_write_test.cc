// A repeated write that is not sent may still have taken effect through its earlier attempt.
#include <gtest/gtest.h>

#include <array>

#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

constexpr WriteId kRepeatedId{.nonce = 1, .timestamp_ms = 1, .is_repeated = true};

TEST(RepeatedWriteTest, HasAnUnknownOutcomeOnAClosedClient) {
  FakeEnvironment environment;
  Core core({.seeds = {"n0"}}, environment);
  core.Cancel();
  std::array items = {WriteItem{.key = "first", .id = kRepeatedId}, WriteItem{.key = "second"}};
  CompletionCounter completions;
  EXPECT_FALSE(core.Submit({.writes = items}, completions));
  EXPECT_EQ(items[0].status, Status::kUnknownOutcome);
  EXPECT_EQ(items[1].status, Status::kCancelled);
}

TEST(RepeatedWriteTest, HasAnUnknownOutcomeBesideAnotherItemOfItsKey) {
  FakeEnvironment environment;
  Core core({.seeds = {"n0"}}, environment);
  std::array items = {
      WriteItem{.key = "key", .id = kRepeatedId}, WriteItem{.key = "key"},
      WriteItem{.key = "key", .condition = Condition::kIfPresent, .id = kRepeatedId}};
  CompletionCounter completions;
  EXPECT_TRUE(core.Submit({.writes = items, .timeout = std::chrono::seconds(1)}, completions));
  environment.AdvanceTime(core, std::chrono::seconds(1));
  EXPECT_EQ(items[0].status, Status::kUnknownOutcome);
  EXPECT_EQ(items[1].status, Status::kInvalidItem);
  EXPECT_EQ(items[2].status, Status::kUnknownOutcome);
}

}  // namespace
}  // namespace slotkv::client
