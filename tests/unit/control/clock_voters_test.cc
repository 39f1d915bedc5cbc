#include "control/membership/clock_voters.h"

#include <gtest/gtest.h>

#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using replication::ClusterClock;

constexpr uint64_t kTrueTimeMs = 1'800'000'000'000;

// Returns the reading of node 0, whose clock is correct. `racks` has the rack of each node, in
// upper case for a spare one. The clocks of `wrong_rack` have been 2 h ahead since the start.
ClusterClock::Reading ReadClock(std::string_view racks, const std::vector<NodeId>& peers,
                                char wrong_rack) {
  protocol::SlotMap map = CreateMap(racks.size());
  map.ranges.clear();
  for (auto& [node, info] : map.nodes) {
    info.rack = racks[node];
    if (std::isupper(racks[node]) != 0) continue;
    map.ranges.push_back({node, node, {.active = CreateConfiguration(1, {node})}});
  }
  ClusterClock clock;
  SetClockVoters(map, DataNodes(map), 0, peers, clock);
  const Instant now(1h);
  for (const NodeId node : peers) {
    const uint64_t time_ms = kTrueTimeMs + (racks[node] == wrong_rack ? 2h / 1ms : 0);
    clock.RecordSample(node, {1, now, now, time_ms}, kTrueTimeMs, now);
  }
  return clock.ReadTime(kTrueTimeMs, now);
}

TEST(ClockVotersTest, WrongRackOfTwoIsNoQuorumAlthoughItHasMostPeers) {
  const ClusterClock::Reading reading = ReadClock("aaaaaabbbbbb", {1, 6, 7, 8, 9, 10}, 'b');
  EXPECT_NE(reading.state, ClusterClock::State::kVerified);
  EXPECT_LE(reading.min_unix_time_ms, kTrueTimeMs);
}

TEST(ClockVotersTest, SpareNodesHaveNoVotes) {
  const ClusterClock::Reading reading = ReadClock("aaaaBC", {1, 2, 3, 5}, 'C');
  EXPECT_EQ(reading.state, ClusterClock::State::kVerified);
  EXPECT_EQ(reading.unix_time_ms, kTrueTimeMs);
}

TEST(ClockVotersTest, WrongRackOfThreeIsOutvotedAlthoughItHasMostNodes) {
  const ClusterClock::Reading reading = ReadClock("abccccc", {1, 2, 3, 4, 5, 6}, 'c');
  EXPECT_EQ(reading.state, ClusterClock::State::kVerified);
  EXPECT_EQ(reading.unix_time_ms, kTrueTimeMs);
}

// A node samples only its peers, among which a minority of the cluster can be a majority.
TEST(ClockVotersTest, DISABLED_WrongMinorityWithoutRacksIsNoQuorumAlthoughItHasMostPeers) {
  const protocol::SlotMap map = CreateMap(40);
  const std::vector<NodeId> peers{1, 2, 3, 4, 5, 6};
  ClusterClock clock;
  SetClockVoters(map, DataNodes(map), 0, peers, clock);
  const Instant now(1h);
  for (const NodeId node : peers) {
    const uint64_t time_ms = kTrueTimeMs + (node <= 4 ? 2h / 1ms : 0);
    clock.RecordSample(node, {1, now, now, time_ms}, kTrueTimeMs, now);
  }
  EXPECT_LE(clock.ReadTime(kTrueTimeMs, now).min_unix_time_ms, kTrueTimeMs);
}

}  // namespace
}  // namespace slotkv::control
