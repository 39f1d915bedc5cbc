#include "control/membership/clock_voters.h"

#include <gtest/gtest.h>

#include "tests/unit/control/agent_cluster.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using replication::ClusterClock;

constexpr uint64_t kTrueTimeMs = 1'800'000'000'000;

// `racks` has the rack of each node, in upper case for a spare one.
protocol::SlotMap CreateActiveMap(std::string_view racks) {
  protocol::SlotMap map = CreateMap(racks.size());
  map.ranges.clear();
  for (auto& [node, info] : map.nodes) {
    info.rack = racks[node];
    if (std::isupper(racks[node]) != 0) continue;
    map.ranges.push_back({node, node, {.active = CreateConfiguration(1, {node})}});
  }
  return map;
}

// Returns the reading of node 0, whose clock is correct. The clocks of `wrong_rack` have been 2 h
// ahead since the start.
ClusterClock::Reading ReadClock(std::string_view racks, const std::vector<NodeId>& peers,
                                char wrong_rack) {
  const protocol::SlotMap map = CreateActiveMap(racks);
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

// Among the peers of one node, a minority of the cluster can be a majority.
TEST(ClockVotersTest, WrongMinorityWithoutRacksIsNoQuorumAlthoughItHasMostPeers) {
  const protocol::SlotMap map = CreateActiveMap(std::string(40, 'a'));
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

TEST(ClockVotersTest, EveryAgentOutvotesAWrongMinorityAndStopsPollingOnceItIsCorrected) {
  constexpr NodeId kNodeCount = 20;
  AgentCluster cluster(kNodeCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  for (NodeId node = 0; node < 9; ++node) cluster.GetMachine(node).GetClock().JumpWallClock(2h);
  cluster.world.RunFor(3s);
  const auto get_loop = [&](NodeId node) -> const io::EventLoop& {
    return cluster.GetProcess(node).process->GetControlLoop();
  };
  const uint64_t true_time_ms = get_loop(kNodeCount - 1).GetUnixTimeMs();
  for (NodeId node = 0; node < kNodeCount; ++node) {
    const ClusterClock& clock = cluster.GetProcess(node).leases.GetClusterClock();
    const ClusterClock::Reading reading = clock.ReadTime(get_loop(node));
    EXPECT_EQ(reading.state, ClusterClock::State::kVerified) << "node " << node;
    EXPECT_NEAR(reading.unix_time_ms, true_time_ms, 100) << "node " << node;
  }
  for (NodeId node = 0; node < 9; ++node) cluster.GetMachine(node).GetClock().JumpWallClock(-2h);
  cluster.world.RunFor(2s);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    const ClusterClock& clock = cluster.GetProcess(node).leases.GetClusterClock();
    EXPECT_TRUE(clock.ListVotersToPoll(0, get_loop(node).GetTime()).empty()) << "node " << node;
  }
}

TEST(ClockVotersTest, RoundOfHeartbeatsConfirmsTheClock) {
  AgentCluster cluster(9);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.world.RunFor(1s);
  AgentProcess& process = cluster.GetProcess(0);
  for (int count = 0; count < 50; ++count) {
    const auto is_confirmed = [&process, arrival_time = process.GetTime()] {
      return process.leases.GetClusterClock().IsConfirmed({}, arrival_time,
                                                          [](NodeId) { return false; });
    };
    ASSERT_FALSE(is_confirmed());
    process.agent->RequestClockConfirmation();
    ASSERT_TRUE(cluster.world.RunUntil(is_confirmed, 5ms));
  }
}

}  // namespace
}  // namespace slotkv::control
