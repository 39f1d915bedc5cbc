#include <gtest/gtest.h>

#include "control/membership/cluster_activity.h"
#include "control/placement/reconciler.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::Impairment;
using protocol::ResourceDelays;
using protocol::SlotMap;
using namespace std::chrono_literals;

constexpr NodeId kSlowNode = 1;

bool WaitForSuspension(AgentCluster& cluster, Duration timeout) {
  return cluster.WaitForMap([](const SlotMap& map) { return map.IsSuspended(kSlowNode); }, timeout);
}

size_t CountLedSlots(const SlotMap& map) {
  size_t count = 0;
  for (const protocol::SlotRange& range : map.ranges) {
    if (range.assignment.active.GetLeader().node == kSlowNode) count += range.GetSlotCount();
  }
  return count;
}

TEST(SlowNodeTest, MilderDelayIsSuspendedLaterAndItsResourceIsNamed) {
  struct TestCase {
    std::string_view name;
    ResourceDelays delays;
    Duration min_time;
    Duration max_time;
    Impairment expected_impairment;
  };
  const TestCase test_cases[] = {
      {"processor", {80ms, 80ms, 200ms}, 600ms, 1100ms, Impairment::kSlowCpu},
      {"disk that pauses the links", {0ms, 80ms, 300ms}, 600ms, 1100ms, Impairment::kSlowDisk},
      {"network", {0ms, 0ms, 50ms}, 600ms, 1100ms, Impairment::kSlowNetwork},
      {"mildly slow disk", {0ms, 25ms, 0ms}, 2s, 3s, Impairment::kSlowDisk},
      {"barely slow disk", {0ms, 20ms, 0ms}, 10s, 20s, Impairment::kSlowDisk}};
  for (const size_t node_count : {3, 24}) {
    for (const auto& [name, delays, min_time, max_time, expected_impairment] : test_cases) {
      SCOPED_TRACE(name);
      AgentCluster cluster(node_count);
      ASSERT_TRUE(cluster.WaitUntilSettled());
      cluster.StartHighLoad();
      cluster.GetProcess(kSlowNode).health.delays = delays;
      EXPECT_FALSE(WaitForSuspension(cluster, min_time));
      EXPECT_TRUE(WaitForSuspension(cluster, max_time - min_time));
      EXPECT_EQ(cluster.ReadMap().nodes.at(kSlowNode).impairment, expected_impairment);
    }
  }
}

TEST(SlowNodeTest, DelayOfFewRequestsNeedsLongerEvidence) {
  struct TestCase {
    Duration delay;
    Duration min_time;
    Duration max_time;
  };
  const TestCase test_cases[] = {{1s, 1900ms, 2500ms}, {100ms, 8s, 10s}, {25ms, 30s, 40s}};
  for (const auto& [delay, min_time, max_time] : test_cases) {
    SCOPED_TRACE(delay / 1ms);
    AgentCluster cluster(3);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    // A burst of requests is no high load.
    const protocol::RequestRates rates{.read_rate = 1'000'000};
    cluster.GetProcess(kSlowNode).agent->SubmitLoad({.rates = rates, .slots = {{0, rates}}});
    cluster.GetProcess(0).agent->SubmitLoad({.rates = rates, .slots = {{0, rates}}});
    cluster.GetProcess(2).agent->SubmitLoad({.rates = rates, .slots = {{0, rates}}});
    cluster.GetProcess(kSlowNode).health.delays = {0ms, delay};
    EXPECT_FALSE(WaitForSuspension(cluster, min_time));
    EXPECT_TRUE(WaitForSuspension(cluster, max_time - min_time));
  }
}

TEST(SlowNodeTest, NodeThatReportsOnlyBetweenItsStallsIsSuspended) {
  constexpr Duration kStallDuration = 200ms;
  AgentCluster cluster(6);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  const NodeId node = (cluster.ReadMap().controller.node + 1) % 6;
  AgentProcess& slow_process = cluster.GetProcess(node);
  slow_process.health.delays = {kStallDuration};
  const Instant deadline = cluster.world.GetTime() + 14s;
  while (cluster.ReadMap().IsUp(node) && cluster.world.GetTime() < deadline) {
    slow_process.process->Pause();
    cluster.world.RunFor(kStallDuration);
    slow_process.process->Resume();
    cluster.world.RunFor(5ms);
  }
  EXPECT_TRUE(cluster.ReadMap().IsSuspended(node));
}

TEST(SlowNodeTest, NodeWhoseClockStopsInItsStallsIsSuspended) {
  for (const Duration running_duration : {20ms, 200ms}) {
    SCOPED_TRACE(running_duration / 1ms);
    AgentCluster cluster(6);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    const NodeId node = (cluster.ReadMap().controller.node + 1) % 6;
    cluster.StartHighLoad();
    const Instant deadline = cluster.world.GetTime() + 14s;
    while (cluster.ReadMap().IsUp(node) && cluster.world.GetTime() < deadline) {
      // A peer with writes gets an answer to each heartbeat, so it does not suspect the node.
      const protocol::RequestRates rates{.write_rate = kMinHighLoadCost};
      for (NodeId peer = 0; peer < 6; ++peer) {
        cluster.GetProcess(peer).agent->SubmitLoad({.rates = rates, .slots = {{0, rates}}});
      }
      cluster.GetProcess(node).process->Freeze();
      cluster.world.RunFor(180ms);
      cluster.GetProcess(node).process->Resume();
      cluster.world.RunFor(running_duration);
    }
    EXPECT_TRUE(cluster.ReadMap().IsSuspended(node));
  }
}

TEST(SlowNodeTest, SingleStopOfAClockSuspendsNoNode) {
  AgentCluster cluster(6);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  for (const Duration duration : {300ms, 5000ms}) {
    cluster.GetProcess(kSlowNode).process->Freeze();
    cluster.world.RunFor(duration);
    cluster.GetProcess(kSlowNode).process->Resume();
    EXPECT_FALSE(WaitForSuspension(cluster, 10s));
  }
}

TEST(SlowNodeTest, SuspendedNodeVotesAfterARestartOnlyIfItHasRecovered) {
  for (const Duration downtime : {0s, 10s}) {
    SCOPED_TRACE(downtime / 1s);
    AgentCluster cluster(4);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    cluster.StartHighLoad();
    cluster.GetProcess(kSlowNode).health.delays = {80ms};
    ASSERT_TRUE(cluster.WaitForFailover(kSlowNode, 2s));
    cluster.KillNode(kSlowNode);
    cluster.world.RunFor(downtime);
    cluster.StartNode(kSlowNode);
    cluster.GetProcess(kSlowNode).health.delays = {80ms};
    const auto has_vote = [](const protocol::SlotRange& range) {
      return range.assignment.GetLatestConfiguration().HasNode(kSlowNode);
    };
    EXPECT_FALSE(cluster.WaitForMap(
        [&](const SlotMap& map) { return std::ranges::any_of(map.ranges, has_vote); }, 30s));
    cluster.StartNode(kSlowNode);
    EXPECT_TRUE(cluster.WaitForMap(
        [&](const SlotMap& map) { return std::ranges::any_of(map.ranges, has_vote); }, 4s));
  }
}

TEST(SlowNodeTest, LateWriteCountsAsAHighLoad) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.GetProcess(0).health.has_late_write = true;
  cluster.GetProcess(kSlowNode).health.delays = {0ms, 100ms};
  EXPECT_TRUE(WaitForSuspension(cluster, 1200ms));
}

TEST(SlowNodeTest, ReconfigurationExplainsADelayUntilItIsStuck) {
  AgentCluster cluster(3, /*seed=*/1, kSlotCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  cluster.KillNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(2, 3s));
  cluster.StartNode(2);
  cluster.GetProcess(2).can_replicate_to = [](Member) { return false; };
  const auto is_pending_on_node = [](const protocol::SlotRange& range) {
    return range.assignment.pending && range.assignment.pending->GetLeader().node == 2;
  };
  ASSERT_TRUE(cluster.WaitForMap(
      [&](const SlotMap& map) { return std::ranges::any_of(map.ranges, is_pending_on_node); },
      10s));
  cluster.GetProcess(kSlowNode).health.delays = {500ms};
  EXPECT_FALSE(WaitForSuspension(cluster, 9s));
  EXPECT_TRUE(WaitForSuspension(cluster, 10s));
}

TEST(SlowNodeTest, PauseDuringAReconfigurationCausesAFailoverOnlyIfItIsLong) {
  for (const bool is_long : {false, true}) {
    AgentCluster cluster(3, /*seed=*/1, kSlotCount);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    cluster.world.RunFor(kMapApplicationDuration / 2);
    simulation::Process& process = *cluster.GetProcess(kSlowNode).process;
    process.Pause();
    EXPECT_EQ(cluster.WaitForFailover(kSlowNode, is_long ? 2500ms : 1500ms), is_long);
  }
}

TEST(SlowNodeTest, NodeWithoutAVoteIsNotJudged) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  for (const NodeId node : {0, 2}) {
    cluster.GetProcess(node).can_replicate_to = [](Member peer) { return peer.node != kSlowNode; };
  }
  cluster.StartNode(kSlowNode);
  cluster.GetProcess(kSlowNode).health.delays = {500ms};
  EXPECT_FALSE(WaitForSuspension(cluster, 30s));
}

TEST(SlowNodeTest, BusyControlLoopIsNoSlowNetwork) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  const MapVersion version = cluster.ReadMap().version;
  simulation::Process& process = *cluster.GetProcess(kSlowNode).process;
  // A simulated task takes no time, so a pause that counts as busy time stands in for it.
  auto& statistics = const_cast<io::LoopStatistics&>(process.GetControlLoop().GetStatistics());
  constexpr Duration kTaskDuration = 70ms;
  for (int task_count = 0; task_count < 100; ++task_count) {
    process.PauseLoop(kControlLoop);
    cluster.world.RunFor(kTaskDuration);
    statistics.busy_ns.Add(kTaskDuration.count());
    process.ResumeLoop(kControlLoop);
    cluster.world.RunFor(1ms);
  }
  EXPECT_EQ(cluster.ReadMap().version, version);
}

TEST(SlowNodeTest, RandomStallsOfABusyHostChangeNothing) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  const MapVersion version = cluster.ReadMap().version;
  simulation::Random& random = cluster.GetMachine(0).GetScheduler().GetRandom();
  for (int interval = 0; interval < 6000; ++interval) {
    for (const NodeId node : {0, 1, 2}) {
      protocol::HealthReport& health = cluster.GetProcess(node).health;
      health = {};
      for (const protocol::Resource resource : protocol::kResources) {
        health.RecordDelay(resource,
                           random.DrawDuration({0ms, random.DrawBool(0.1) ? 300ms : 8ms}));
      }
    }
    cluster.world.RunFor(protocol::kDelayInterval);
  }
  EXPECT_EQ(cluster.ReadMap().version, version);
}

TEST(SlowNodeTest, NodesThatAreSlowInTurnKeepTheirVotesUnlessOneStaysSlow) {
  constexpr NodeId kNodeCount = 24;
  AgentCluster cluster(kNodeCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  int suspension_count = 0;
  for (int round = 0; round < 40; ++round) {
    const NodeId node = round * 7 % kNodeCount;
    cluster.GetProcess(node).health.delays = {80ms};
    cluster.world.RunFor(4s);
    suspension_count += cluster.ReadMap().IsSuspended(node) ? 1 : 0;
    cluster.GetProcess(node).health.delays = {};
  }
  EXPECT_LE(suspension_count, 4);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.GetProcess(kSlowNode).health.delays = {80ms};
  EXPECT_TRUE(WaitForSuspension(cluster, 14s));
}

TEST(SlowNodeTest, NodesThatStaySlowDoNotDelayTheNextSuspension) {
  AgentCluster cluster(24);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  protocol::NodeSet peers;  // Of the slow nodes. A slot never loses two voters.
  for (int count = 0; count < 5; ++count) {
    const NodeId node = protocol::ListNodes(~peers).front();
    for (const protocol::SlotRange& range : cluster.ReadMap().ranges) {
      if (!range.assignment.NamesNode(node)) continue;
      for (const NodeId peer : range.assignment.target) peers.set(peer);
    }
    cluster.GetProcess(node).health.delays = {80ms};
    EXPECT_TRUE(cluster.WaitForFailover(node, 2s)) << node;
  }
}

TEST(SlowNodeTest, LoadDecidesWhetherASuspensionHelps) {
  struct TestCase {
    std::string_view name;
    uint32_t own_read_rate;  // The others have 100,000 each.
    uint32_t other_busy_percent;
    protocol::NodeState expected_state;
    Impairment expected_impairment;
  };
  using enum protocol::NodeState;
  const TestCase test_cases[] = {
      {"others have the capacity", 100'000, 70, kSuspended, Impairment::kSlowCpu},
      {"others would be overloaded", 100'000, 85, kUp, Impairment::kSlowCpu},
      {"others serve its reads already", 10'000, 85, kSuspended, Impairment::kSlowCpu},
      {"it has a hot slot", 300'000, 30, kUp, Impairment::kNone}};
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    AgentCluster cluster(3);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    cluster.GetProcess(kSlowNode).health.delays = {80ms};
    for (int second = 0; second < 17; ++second) {
      for (const NodeId node : {0, 1, 2}) {
        const protocol::RequestRates rates{node == kSlowNode ? test_case.own_read_rate : 100'000};
        cluster.GetProcess(node).agent->SubmitLoad(
            {.busy_percent = node == kSlowNode ? 100 : test_case.other_busy_percent,
             .rates = rates,
             .slots = {{0, rates}}});
      }
      cluster.world.RunFor(1s);
    }
    EXPECT_EQ(cluster.ReadMap().nodes.at(kSlowNode).state, test_case.expected_state);
    EXPECT_EQ(cluster.ReadMap().nodes.at(kSlowNode).impairment, test_case.expected_impairment);
  }
}

TEST(SlowNodeTest, NodeThatTakesOverIsNotSuspendedToo) {
  AgentCluster cluster(4);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  cluster.GetProcess(kSlowNode).health.delays = {400ms};
  ASSERT_TRUE(WaitForSuspension(cluster, 2s));
  cluster.GetProcess(2).health.delays = {80ms};
  EXPECT_FALSE(cluster.WaitForMap(
      [](const SlotMap& map) { return !map.IsUp(2) || map.IsUp(kSlowNode); }, 20s));
}

TEST(SlowNodeTest, ReturnOfANodeSuspendsNoPeerBeforeItIsComplete) {
  constexpr size_t kLedSlotCount = kSlotCount / 3;
  AgentCluster cluster(3, /*seed=*/1, /*slot_count=*/3 * kLedSlotCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  cluster.GetProcess(kSlowNode).health.delays = {80ms};
  ASSERT_TRUE(cluster.WaitForFailover(kSlowNode, 2s));
  cluster.GetProcess(kSlowNode).health.delays = {};
  ASSERT_TRUE(cluster.WaitForMap([](const SlotMap& map) { return map.IsUp(kSlowNode); }, 10s));
  cluster.GetProcess(2).health.delays = {80ms};
  ASSERT_TRUE(cluster.WaitForMap(
      [](const SlotMap& map) { return !map.IsUp(2) || CountLedSlots(map) == kLedSlotCount; }, 30s));
  EXPECT_TRUE(cluster.ReadMap().IsUp(2));
  EXPECT_TRUE(cluster.WaitForMap([](const SlotMap& map) { return map.IsSuspended(2); },
                                 kMapApplicationDuration + 1200ms));
}

TEST(SlowNodeTest, NodeThatWouldRelapseAtOnceIsNotReadmitted) {
  AgentCluster cluster(3);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  ResourceDelays& delays = cluster.GetProcess(kSlowNode).health.delays;
  delays = {80ms};
  ASSERT_TRUE(cluster.WaitForFailover(kSlowNode, 2s));
  delays = {};
  cluster.world.RunFor(1s);
  const MapVersion version = cluster.ReadMap().version;
  delays = {19ms};  // It keeps the score constant.
  cluster.world.RunFor(30s);
  EXPECT_EQ(cluster.ReadMap().version, version);
}

TEST(SlowNodeTest, LeadershipsReturnInStepsAndARelapseEndsThemEarly) {
  AgentCluster cluster(3, /*seed=*/1, /*slot_count=*/3 * 10 * kUnprovenTransferRoundCount);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartHighLoad();
  ResourceDelays& delays = cluster.GetProcess(kSlowNode).health.delays;
  delays = {0ms, 80ms};
  ASSERT_TRUE(cluster.WaitForFailover(kSlowNode, 2s));
  delays = {};
  ASSERT_TRUE(cluster.WaitForMap([](const SlotMap& map) { return CountLedSlots(map) > 0; }, 10s));
  cluster.world.RunFor(kLeaderTransferInterval / 2);
  for (const size_t expected_count : {10, 20, 30}) {
    EXPECT_EQ(CountLedSlots(cluster.ReadMap()), expected_count);
    cluster.world.RunFor(kLeaderTransferInterval);
  }
  delays = {0ms, 80ms};
  EXPECT_TRUE(WaitForSuspension(cluster, 600ms));
  delays = {};
  cluster.world.RunFor(1s);
  EXPECT_TRUE(cluster.WaitUntilSettled());
}

}  // namespace
}  // namespace slotkv::control
