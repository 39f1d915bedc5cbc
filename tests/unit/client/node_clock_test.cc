#include "client/core/node_clock.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

using namespace std::chrono_literals;

constexpr Instant kClientOrigin{1h};
constexpr Instant kNodeOrigin{100h};

// The client's clock drifts and stops, its send clock jumps, and replies are delayed.
TEST(NodeClockTest, BoundHoldsForEveryAnchor) {
  struct Anchor {
    Instant send_time;
    Instant node_time;
  };
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_duration = [&] { return Duration(random() % (uint64_t{1} << random() % 33)); };
    Instant now = kClientOrigin;
    Instant node_time = kNodeOrigin;
    // In thousandths. Every other run begins with a clock that has lagged.
    const int drift = seed % 2 == 0 ? 5 : 50;
    const auto draw_rate = [&] { return random() % 2 == 0 ? 1000 - drift : 1000 + drift; };
    const auto advance_clocks = [&] {
      const Duration duration = draw_duration();
      node_time += duration * draw_rate() / 1000 + 1ns;
      if (random() % 20 != 0) now += duration * draw_rate() / 1000;
    };
    NodeClock clock;
    if (drift > 5) {
      clock.RecordSample(node_time, now - 1s, {});
      clock.CheckRate(node_time, now);
    }
    Duration offset{};
    std::vector<Anchor> anchors;
    for (int count = 0; count < 50; ++count) {
      if (random() % 10 == 0) offset += draw_duration();
      const Instant start_time = now;
      const Anchor request = anchors.emplace_back(Anchor{now + offset, node_time});
      advance_clocks();
      const Instant reply_time = node_time;
      const StartBound bound = clock.HasSample()
                                   ? clock.ComputeBound(reply_time, start_time, offset)
                                   : StartBound{.min_anchor_time = Instant::max()};
      for (const Anchor& anchor : anchors) {
        if (anchor.send_time <= bound.min_anchor_time) continue;
        ASSERT_LE(request.node_time - anchor.node_time, bound.max_start_time - anchor.send_time)
            << "seed " << seed;
      }
      advance_clocks();
      if (clock.ShouldSample(reply_time)) clock.RecordSample(reply_time, now, offset);
      advance_clocks();
    }
  }
}

TEST(NodeClockTest, MarginDoesNotAccumulateWithoutAPause) {
  NodeClock clock;
  for (Duration time{}; time < 60s; time += 10ms) {
    clock.RecordSample(kNodeOrigin + time, kClientOrigin + time, {});
  }
  const StartBound bound = clock.ComputeBound(kNodeOrigin + 60s, kClientOrigin + 60s, {});
  EXPECT_EQ(bound.min_anchor_time, kClientOrigin);
  EXPECT_EQ(bound.max_start_time, kClientOrigin + 60s + 100us);
}

// The node's clock stops for 3 s, the client sends a request elsewhere, and its own clock stops for
// 3 s. Both clocks then show the same time.
TEST(NodeClockTest, SilentNodeVouchesForNoEarlierRequest) {
  NodeClock clock;
  clock.RecordSample(kNodeOrigin, kClientOrigin, {});
  const Instant anchor_time = kClientOrigin + 4s;
  {
    const instrumentation::ScopedPlantedBug bug("trust_silent_witness");
    EXPECT_LT(clock.PredictBound(anchor_time + 10ms, {}).min_anchor_time, anchor_time);
  }
  for (const Duration time : {4010ms, 4020ms}) {
    clock.CheckRate(kNodeOrigin + time, kClientOrigin + time);
    ASSERT_TRUE(clock.HasSample());
    EXPECT_GE(clock.ComputeBound(kNodeOrigin + time, kClientOrigin + time, {}).min_anchor_time,
              anchor_time);
    clock.RecordSample(kNodeOrigin + time, kClientOrigin + time, {});
  }
  EXPECT_EQ(clock.PredictBound(kClientOrigin + 4030ms, {}).min_anchor_time, kClientOrigin + 4010ms);
}

TEST(NodeClockTest, DelayedRepliesAreNoSilence) {
  NodeClock clock;
  clock.RecordSample(kNodeOrigin, kClientOrigin, {});
  for (Duration time = 100ms; time <= 1s; time += 100ms) {
    clock.CheckRate(kNodeOrigin + time, kClientOrigin + time);
    clock.RecordSample(kNodeOrigin + time, kClientOrigin + time + 50ms, {});
  }
  EXPECT_EQ(clock.PredictBound(kClientOrigin + 1100ms, {}).min_anchor_time, kClientOrigin);
}

TEST(NodeClockTest, SlowClockLosesItsSamplesOnceAndAPausedOneAlways) {
  NodeClock clock;
  clock.RecordSample(kNodeOrigin, kClientOrigin, {});
  clock.CheckRate(kNodeOrigin + 995ms, kClientOrigin + 1s);
  EXPECT_TRUE(clock.HasSample());
  for (const bool has_lagged : {false, true}) {
    clock.RecordSample(kNodeOrigin, kClientOrigin, {});
    clock.CheckRate(kNodeOrigin + 950ms, kClientOrigin + 1050ms);
    EXPECT_EQ(clock.HasSample(), has_lagged);
  }
  clock.CheckRate(kNodeOrigin + 850ms, kClientOrigin + 1s);
  EXPECT_FALSE(clock.HasSample());
}

}  // namespace
}  // namespace slotkv::client
