#include "io/peer/link_delay.h"

#include <gtest/gtest.h>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLost = Duration::max();

TEST(LinkDelayTest, CountsQueuesAndLossesButNotDistance) {
  struct TestCase {
    std::string_view name;
    std::vector<Duration> round_trips;  // Of one request in every 100 ms.
    Duration expected_delay;
  };
  const TestCase test_cases[] = {{"distant peer", {40ms, 40ms, 40ms, 40ms}, 0ms},
                                 {"queue", {1ms, 51ms, 51ms, 51ms}, 50ms},
                                 {"queue that has drained", {1ms, 51ms, 1ms, 1ms, 1ms}, 0ms},
                                 {"lost request", {10ms, 10ms, 10ms, kLost}, 30ms},
                                 {"silent peer", {0ms, kLost, kLost, kLost}, 200ms},
                                 {"peer that has never replied", {kLost, kLost, kLost}, 0ms}};
  for (const auto& [name, round_trips, expected_delay] : test_cases) {
    LinkDelay link;
    Instant now;
    for (const Duration round_trip : round_trips) {
      link.RecordRequest(now);
      link.RecordReply(now + 1h, now);  // The clock of an earlier process.
      if (round_trip != kLost) link.RecordReply(now, now + round_trip);
      now += 100ms;
      link.FinishInterval(now);
    }
    EXPECT_EQ(link.GetMeanDelay(), expected_delay) << name;
  }
}

TEST(LinkDelayTest, ExcludesTheTimeForWhichThePeerHoldsItsReply) {
  LinkDelay link;
  const Instant start;
  link.RecordRequest(start);
  link.RecordReply(start, start + 1ms);
  link.RecordRequest(start + 100ms, /*max_hold=*/100ms);
  link.FinishInterval(start + 200ms);
  link.RecordReply(start + 100ms, start + 201ms, /*hold=*/100ms);
  link.FinishInterval(start + 300ms);
  EXPECT_EQ(link.GetMeanDelay(), 0ms);
}

TEST(LinkDelayTest, OwnDelayIsThatOfMoreThanHalfOfTheLinks) {
  EXPECT_EQ(ComputeOwnDelay({50ms}), 0ms);
  EXPECT_EQ(ComputeOwnDelay({50ms, 1ms}), 1ms);
  EXPECT_EQ(ComputeOwnDelay({50ms, 1ms, 60ms}), 50ms);
  EXPECT_EQ(ComputeOwnDelay({50ms, 1ms, 60ms, 2ms}), 2ms);
}

}  // namespace
}  // namespace slotkv::io
