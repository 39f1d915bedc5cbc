#include <gtest/gtest.h>

#include "control/membership/suspension_policy.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::HealthReport;
using protocol::Impairment;
using protocol::SlotMap;
using namespace std::chrono_literals;

class SuspensionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.WaitUntilSettled());
    cluster_.StartHighLoad();
  }

  void SetHealth(const std::vector<NodeId>& nodes, const HealthReport& health) {
    for (const NodeId node : nodes) cluster_.GetProcess(node).health = health;
  }

  void ExpectSuspension(NodeId node, Impairment impairment) {
    EXPECT_TRUE(cluster_.WaitForFailover(node, 1s));
    EXPECT_TRUE(cluster_.ReadMap().IsSuspended(node));
    EXPECT_EQ(cluster_.ReadMap().nodes.at(node).impairment, impairment);
  }

  bool WaitUntilUp(NodeId node, Duration timeout) {
    return cluster_.WaitForMap([&](const SlotMap& map) { return map.IsUp(node); }, timeout);
  }

  AgentCluster cluster_{3};
};

TEST_F(SuspensionTest, LastsAsLongAsItsCause) {
  struct TestCase {
    NodeId reporter;
    HealthReport report;
    Impairment expected_impairment;
  };
  const TestCase test_cases[] = {
      {1, {.shortage = Impairment::kFileSystemFull}, Impairment::kFileSystemFull},
      {1, {.shortage = Impairment::kIndexFull}, Impairment::kIndexFull},
      {1, {.delays = {0ms, 100ms}}, Impairment::kSlowDisk},
      {0, {.trailing_nodes = {1}}, Impairment::kTrailing},
      {1, {.trailing_nodes = {1}}, Impairment::kTrailing}};
  for (const auto& [reporter, report, expected_impairment] : test_cases) {
    SetHealth({reporter}, report);
    ExpectSuspension(1, expected_impairment);
    EXPECT_FALSE(WaitUntilUp(1, expected_impairment == Impairment::kTrailing ? 10s : 10min));
    SetHealth({reporter}, {});
    ASSERT_TRUE(cluster_.WaitUntilSettled(60s));
    EXPECT_EQ(cluster_.ReadMap().nodes.at(1).impairment, Impairment::kNone);
    cluster_.world.RunFor(5s);
  }
}

TEST_F(SuspensionTest, ProbationDoublesEvenIfTheNodeWasTheController) {
  const NodeId node = cluster_.ReadMap().controller.node;
  for (const Duration probation : {kMinProbation, 2 * kMinProbation, 4 * kMinProbation}) {
    SetHealth({node}, {.delays = {0ms, 1s}});
    ExpectSuspension(node, Impairment::kSlowDisk);
    SetHealth({node}, {});
    // The probation can begin with the suspension, which precedes the end of its failover.
    EXPECT_FALSE(WaitUntilUp(node, probation - protocol::kDelayInterval));
    EXPECT_TRUE(WaitUntilUp(node, 2s));
    ASSERT_TRUE(cluster_.WaitUntilSettled());
  }
}

TEST_F(SuspensionTest, FaultyNodeThatReportsFirstGetsNoOtherNodeSuspended) {
  SetHealth({2}, {.trailing_nodes = {1}});
  cluster_.world.RunFor(400ms);
  SetHealth({0, 1}, {.trailing_nodes = {2}});
  ExpectSuspension(2, Impairment::kTrailing);
  EXPECT_TRUE(cluster_.ReadMap().IsUp(1));
}

TEST_F(SuspensionTest, NodeThatOnlyTrailsBecomesAnOrdinaryLearner) {
  const NodeId node = (cluster_.ReadMap().controller.node + 1) % 3;
  const NodeId reporter = (node + 1) % 3;
  for (const Duration probation : {kMinProbation, 2 * kMinProbation}) {
    SetHealth({reporter}, {.trailing_nodes = {node}});
    ExpectSuspension(node, Impairment::kTrailing);
    EXPECT_FALSE(WaitUntilUp(node, kMaxTrailingExtension));
    EXPECT_TRUE(WaitUntilUp(node, probation + 1s));
    SetHealth({reporter}, {});
    EXPECT_TRUE(cluster_.WaitUntilSettled(2s));
    cluster_.world.RunFor(kMinProbation);
  }
}

TEST_F(SuspensionTest, LossyNodeDoesNotVoteUntilTheLossEnds) {
  simulation::NetworkConditions& network = cluster_.world.GetNetwork().GetConditions();
  network.loss_probability = 0.3;
  network.lossy_machine = &cluster_.GetMachine(1);
  ASSERT_TRUE(cluster_.WaitForFailover(1, 10s));
  EXPECT_FALSE(WaitUntilUp(1, 60s));
  network.loss_probability = 0;
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(SuspensionTest, StuckSlotsAreNamedInFewMapVersions) {
  const MapVersion version = cluster_.ReadMap().version;
  for (const NodeId node : {0, 1, 2}) {
    SetHealth({node}, {.stuck_slot = 7});
    cluster_.world.RunFor(1200ms);
    EXPECT_EQ(cluster_.GetProcess(2).agent->GetStatus()["healthy"], false);
  }
  EXPECT_EQ(cluster_.GetProcess(2).agent->GetStatus()["problems"].size(), 3);
  EXPECT_EQ(cluster_.ReadMap().version, version + 2);
}

TEST_F(SuspensionTest, OutlastsOtherKindsOfSlownessOnTheRemainingVoters) {
  SetHealth({0}, {.trailing_nodes = {1}});
  ExpectSuspension(1, Impairment::kTrailing);
  SetHealth({1}, {.trailing_nodes = {0}});
  SetHealth({2}, {.delays = {0ms, 50ms}});
  EXPECT_FALSE(WaitUntilUp(1, 10s));
}

TEST_F(SuspensionTest, ProbationDoesNotElapseWhileTheNodeIsDown) {
  SetHealth({0}, {.trailing_nodes = {1}});
  ExpectSuspension(1, Impairment::kTrailing);
  SetHealth({0}, {});
  cluster_.GetProcess(1).is_healthy = false;
  cluster_.world.RunFor(10s);
  cluster_.GetProcess(1).is_healthy = true;
  EXPECT_FALSE(WaitUntilUp(1, kMinProbation));
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(SuspensionTest, SharedSlownessChangesNothing) {
  const MapVersion version = cluster_.ReadMap().version;
  SetHealth({0, 1}, {.delays = {0ms, 60ms}});
  SetHealth({2}, {.delays = {0ms, 200ms}});
  cluster_.world.RunFor(10s);
  SetHealth({0}, {.trailing_nodes = {1}});
  SetHealth({1}, {.trailing_nodes = {0}});
  SetHealth({2}, {});
  cluster_.world.RunFor(10s);
  EXPECT_EQ(cluster_.ReadMap().version, version);
}

TEST_F(SuspensionTest, NodeOfASaturatedClusterMayTrailForSeconds) {
  SetHealth({0, 1, 2}, {.delays = {40ms}});
  cluster_.world.RunFor(1s);
  SetHealth({0, 2}, {.delays = {40ms}, .trailing_nodes = {1}});
  EXPECT_FALSE(cluster_.WaitForFailover(1, 11500ms));
  ExpectSuspension(1, Impairment::kTrailing);
}

TEST_F(SuspensionTest, EndsOfALinkThatKeepTrailingAreNamed) {
  SetHealth({0}, {.trailing_nodes = {1}});
  SetHealth({1}, {.trailing_nodes = {0}});
  cluster_.world.RunFor(15s);
  const nlohmann::json status = cluster_.GetProcess(2).agent->GetStatus();
  EXPECT_EQ(status["healthy"], false);
  for (const NodeId node : {0, 1}) {
    EXPECT_EQ(status["nodes"][node]["state"], "up");
    EXPECT_EQ(status["nodes"][node]["impairment"], "trailing");
  }
  SetHealth({0, 1}, {});
  cluster_.world.RunFor(3s);
  EXPECT_EQ(cluster_.GetProcess(2).agent->GetStatus()["healthy"], true);
}

TEST_F(SuspensionTest, FormerlyFullNodeThatTrailsStaysSuspendedOnlyWhileItRefusesReplicas) {
  SetHealth({1}, {.shortage = Impairment::kFileSystemFull});
  ExpectSuspension(1, Impairment::kFileSystemFull);
  SetHealth({1}, {});
  SetHealth({0}, {.trailing_nodes = {1}});
  AgentProcess& process = cluster_.GetProcess(1);
  for (int count = 0; count < 100; ++count) {
    const Epoch epoch = cluster_.ReadMap().GetAssignment(0).active.epoch;
    process.agent->SubmitReports({{protocol::SlotReport::Type::kNoSpace, 0, epoch, process.self}});
    ASSERT_FALSE(WaitUntilUp(1, 300ms));
  }
  EXPECT_TRUE(WaitUntilUp(1, kMinProbation + 2s));
}

TEST_F(SuspensionTest, FullNodeKeepsItsVotesIfAnotherIsNearlyFull) {
  SetHealth({0}, {.is_nearly_full = true});
  SetHealth({1}, {.shortage = Impairment::kDiskFull, .is_nearly_full = true});
  EXPECT_FALSE(cluster_.WaitForFailover(1, 5s));
  EXPECT_EQ(cluster_.ReadMap().nodes.at(1).impairment, Impairment::kDiskFull);
}

TEST_F(SuspensionTest, EndsWhenASlotNeedsTheNode) {
  SetHealth({1}, {.delays = {0ms, 1s}});
  ExpectSuspension(1, Impairment::kSlowDisk);
  cluster_.KillNode(2);
  EXPECT_TRUE(cluster_.WaitForFailover(2, 1s));
  EXPECT_TRUE(cluster_.ReadMap().IsUp(1));
}

}  // namespace
}  // namespace slotkv::control
