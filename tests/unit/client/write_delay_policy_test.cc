#include "client/core/write_delay_policy.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace slotkv::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kImmediateLatency = 300us;
constexpr Duration kDelayedLatency = 10ms;
constexpr Duration kRunDuration = 20s;

struct CallCounts {
  double total_count = 0;
  double delayed_count = 0;
};

enum class Event : uint8_t { kBegin, kEnd };

// With `think_time`, each call that ends schedules the next one.
CallCounts RunCalls(WriteDelayPolicy& policy, std::multimap<Instant, Event> events,
                    std::optional<Duration> think_time) {
  CallCounts counts;
  const Instant end_time = events.begin()->first + kRunDuration;
  while (!events.empty()) {
    const auto [now, event] = *events.begin();
    events.erase(events.begin());
    if (event == Event::kBegin) {
      const bool is_delayed = policy.BeginWrite(now);
      counts.total_count += 1;
      counts.delayed_count += is_delayed ? 1 : 0;
      events.emplace(now + (is_delayed ? kDelayedLatency : kImmediateLatency), Event::kEnd);
    } else {
      policy.EndWrite(now);
      if (think_time && now + *think_time < end_time)
        events.emplace(now + *think_time, Event::kBegin);
    }
  }
  return counts;
}

CallCounts RunClosedLoop(int caller_count, Duration think_time, WriteDelayPolicy policy = {},
                         Instant start_time = {}) {
  std::multimap<Instant, Event> events;
  for (int index = 0; index < caller_count; ++index) events.emplace(start_time, Event::kBegin);
  return RunCalls(policy, events, think_time);
}

CallCounts RunOpenLoop(WriteDelayPolicy& policy, double calls_per_second) {
  std::mt19937 random(1);
  std::exponential_distribution<double> gap_seconds(calls_per_second);
  std::multimap<Instant, Event> events;
  for (Instant time; time < Instant(kRunDuration);) {
    events.emplace(time, Event::kBegin);
    time += std::chrono::duration_cast<Duration>(gap_seconds(random) * 1s);
  }
  return RunCalls(policy, events, std::nullopt);
}

TEST(WriteDelayPolicyTest, OnlyTheFirstCallOfASynchronousWriterIsDelayable) {
  EXPECT_EQ(RunClosedLoop(1, 0us).delayed_count, 1);
  EXPECT_EQ(RunClosedLoop(1, 900us).delayed_count, 1);
}

TEST(WriteDelayPolicyTest, ClosedLoopsKeepMostOfTheirThroughput) {
  struct TestCase {
    int caller_count;
    Duration think_time;
    double min_share;
  };
  for (const auto [caller_count, think_time, min_share] :
       {TestCase{1, 2ms, 0.99}, TestCase{1, 20ms, 0.875}, TestCase{1, 200ms, 0.875},
        TestCase{2, 0ms, 0.99}, TestCase{64, 100us, 0.99}, TestCase{64, 2ms, 0.6},
        TestCase{8, 20ms, 0.6}, TestCase{512, 5ms, 0.6}}) {
    SCOPED_TRACE(testing::Message() << caller_count << " callers, " << think_time.count() << " ns");
    const auto max_count = caller_count * kRunDuration / (think_time + kImmediateLatency);
    EXPECT_GE(RunClosedLoop(caller_count, think_time).total_count,
              min_share * static_cast<double>(max_count));
  }
}

TEST(WriteDelayPolicyTest, CallsOfAnOpenLoopAreDelayable) {
  for (const double calls_per_second : {2, 10, 40, 100}) {
    SCOPED_TRACE(calls_per_second);
    WriteDelayPolicy policy;
    const CallCounts counts = RunOpenLoop(policy, calls_per_second);
    EXPECT_GE(counts.delayed_count, 0.95 * counts.total_count);
  }
}

TEST(WriteDelayPolicyTest, CallsOfAFastOpenLoopAreDelayableAfterATrial) {
  for (const double calls_per_second : {300, 600, 2'500, 10'000}) {
    WriteDelayPolicy policy;
    const CallCounts counts = RunOpenLoop(policy, calls_per_second);
    EXPECT_GE(counts.delayed_count, 0.9 * counts.total_count) << calls_per_second;
  }
}

TEST(WriteDelayPolicyTest, ClosedLoopAfterAnOpenLoopKeepsItsThroughput) {
  WriteDelayPolicy policy;
  RunOpenLoop(policy, 2'500);
  for (const int caller_count : {1, 8, 64}) {
    const auto max_count = caller_count * kRunDuration / (100us + kImmediateLatency);
    const CallCounts counts =
        RunClosedLoop(caller_count, 100us, policy, Instant(kRunDuration + kDelayedLatency));
    EXPECT_GE(counts.total_count, 0.98 * static_cast<double>(max_count)) << caller_count;
  }
}

}  // namespace
}  // namespace slotkv::client
