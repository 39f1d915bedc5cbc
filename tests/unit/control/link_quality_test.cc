#include "control/membership/link_quality.h"

#include <gtest/gtest.h>

namespace slotkv::control {
namespace {

TEST(LinkQualityTest, IsLossyAfterThreeLossesInEitherDirection) {
  struct TestCase {
    const char* name;
    std::vector<Heartbeat> heartbeats;
    bool is_lossy;
  };
  const auto make_heartbeats = [](std::initializer_list<uint32_t> round_indexes) {
    std::vector<Heartbeat> heartbeats;
    for (const uint32_t index : round_indexes) heartbeats.push_back({.round_index = index});
    return heartbeats;
  };
  const TestCase test_cases[] = {
      {"two outages", make_heartbeats({50, 51, 70, 71, 90}), false},
      {"duplicates", make_heartbeats({1, 2, 1, 3, 1, 4, 2, 5}), false},
      {"three incoming losses", make_heartbeats({1, 3, 5, 7}), true},
      {"three outgoing losses", {{.round_index = 1, .loss_count = 3}}, true}};
  for (const auto& [name, heartbeats, is_lossy] : test_cases) {
    LinkQuality quality;
    for (const Heartbeat& heartbeat : heartbeats) {
      quality.RecordPeriodicHeartbeat(heartbeat);
      quality.RecordRound(/*has_fresh_answer=*/true);
    }
    EXPECT_EQ(quality.IsLossy(), is_lossy) << name;
    for (uint32_t count = 1; count <= 32; ++count) {
      quality.RecordPeriodicHeartbeat({.round_index = heartbeats.back().round_index + count});
      quality.RecordRound(/*has_fresh_answer=*/true);
    }
    EXPECT_FALSE(quality.IsLossy()) << name;
  }
}

}  // namespace
}  // namespace slotkv::control
