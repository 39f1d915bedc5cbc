// What the nodes may do after a gap in their reads of etcd, with and without proof that etcd has
// kept running.
#include <gmock/gmock.h>

#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::NodeList;
using protocol::SlotMap;
using namespace std::chrono_literals;

class GapCluster : public AgentCluster {
 public:
  explicit GapCluster(size_t node_count, uint64_t seed = 1)
      : AgentCluster(node_count, seed, /*slot_count=*/20 * node_count) {
    TakeBackup();
  }

  void TakeBackup() {
    EXPECT_TRUE(WaitUntilSettled());
    world.RunFor(5s);
    backup = etcd.GetContents();
    old_map = ReadMap();
  }

  void AddSpareNode(NodeId node) {
    StartNode(node);
    TakeBackup();
  }

  // etcd keeps running, but answers nobody.
  void KillDuringOutage(const NodeList& nodes, Duration duration = 10s) {
    etcd.GetConditions().is_available = false;
    for (const NodeId node : nodes) KillNode(node);
    world.RunFor(duration);
    etcd.GetConditions().is_available = true;
  }

  // `nodes` and etcd form one side of a partition, and then `nodes` die.
  void KillAfterPartition(const NodeList& nodes) {
    for (const auto& [other, info] : old_map.nodes) {
      if (protocol::ContainsNode(nodes, other)) continue;
      etcd.Partition(GetMachine(other));
      for (const NodeId node : nodes) {
        world.GetNetwork().Partition(GetMachine(node), GetMachine(other));
      }
    }
    world.RunFor(10s);
    EXPECT_TRUE(ReadMap().ranges != old_map.ranges);
    for (const NodeId node : nodes) {
      world.GetNetwork().ResetConnections(GetMachine(node), 1.0);
      KillNode(node);
    }
  }

  bool WaitForReconfiguration() {
    return WaitForMap([&](const SlotMap& map) { return map.ranges != old_map.ranges; }, 15s);
  }

  // Returns the leader of slot 0 and one follower.
  NodeList ListTwoVoters() const {
    const auto& voters = old_map.GetAssignment(0).active.voters;
    return {voters[0].node, voters[1].node};
  }

  simulation::SimulatedEtcd::Contents backup;
  SlotMap old_map;
};

TEST(EtcdContinuityTest, HalfOfTheNodesFailOverIfEtcdKeptRunning) {
  GapCluster cluster(4);
  cluster.KillDuringOutage({2, 3});
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

TEST(EtcdContinuityTest, HalfOfTheNodesWaitIfEtcdRestarted) {
  GapCluster cluster(4);
  cluster.KillDuringOutage({2, 3});
  cluster.etcd.Restart();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForFailover(3, 10s));
}

TEST(EtcdContinuityTest, LastVoterRecoversWithAnEmptyNodeIfEtcdKeptRunning) {
  GapCluster cluster(3);
  cluster.KillNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(2, 5s));
  cluster.KillDuringOutage({1});
  cluster.GetMachine(1).GetDisk().Wipe();
  cluster.StartNode(1);
  EXPECT_TRUE(cluster.WaitForMap(
      [&](const SlotMap& map) {
        return map.GetAssignment(0).active.HasVoter(cluster.GetProcess(1).self);
      },
      10s));
}

TEST(EtcdContinuityTest, PartitionedPairConfirmsItsMapIfEtcdKeptRunning) {
  for (const bool has_restarted : {false, true}) {
    GapCluster cluster(5);
    for (const NodeId node : {0, 1}) {
      for (const NodeId other : {2, 3, 4}) {
        cluster.world.GetNetwork().Partition(cluster.GetMachine(node), cluster.GetMachine(other));
      }
    }
    cluster.KillDuringOutage({});
    if (has_restarted) cluster.etcd.Restart();
    cluster.world.RunFor(3s);
    const std::string problems = cluster.GetProcess(0).agent->GetStatus().at("problems").dump();
    EXPECT_EQ(problems.find("too few nodes with data") != std::string::npos, has_restarted);
  }
}

TEST(EtcdContinuityTest, KeysThatAreWrittenBackIntoARunningEtcdConfirmNothing) {
  GapCluster cluster(4);
  cluster.KillAfterPartition({2, 3});
  Transaction transaction;
  for (const auto& [key, value] : cluster.backup) transaction.puts.push_back({key, value});
  for (const auto& [key, value] : cluster.etcd.GetContents()) {
    if (!cluster.backup.contains(key)) transaction.deletes.push_back({key, key + '\0'});
  }
  cluster.etcd.GetDirectClient().Execute(transaction, [](auto) {});
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdContinuityTest, RestartedNodeDoesNotConfirmTheBackupOfAStaleMajority) {
  GapCluster cluster(5);
  cluster.KillAfterPartition({3, 4});
  cluster.etcd.SetContents(cluster.backup);
  cluster.StartNode(2);
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdContinuityTest, SilentVoterMayHaveFormedAConfigurationWithASilentSpareNode) {
  GapCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.KillAfterPartition({2, 3});
  cluster.etcd.SetContents(cluster.backup);
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdContinuityTest, SpareNodeThatWasAlreadyDownDelaysNoFailover) {
  GapCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.KillNode(3);
  cluster.world.RunFor(5s);
  cluster.KillDuringOutage({2});
  cluster.etcd.Restart();
  EXPECT_TRUE(cluster.WaitForFailover(2, 5s));
}

TEST(EtcdContinuityTest, NewLearnerDelaysNoFailoverAfterARestartOfEtcd) {
  GapCluster cluster(5);
  cluster.AddSpareNode(5);
  for (NodeId node = 0; node <= 5; ++node) {
    cluster.GetProcess(node).can_replicate_to = [](Member voter) { return voter.node != 5; };
  }
  ASSERT_TRUE(cluster.ExecuteAdmin(0, {{"command", "rebalance"}}).ok());
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({1});
  cluster.etcd.Restart();
  cluster.world.RunFor(5s);
  EXPECT_THAT(cluster.GetProcess(2).agent->GetStatus().at("problems").dump(),
              testing::Not(testing::HasSubstr("too few nodes")));
}

TEST(EtcdContinuityTest, NodeThatReturnsEmptyDoesNotConfirmABackup) {
  GapCluster cluster(5);
  cluster.KillAfterPartition({3, 4});
  cluster.etcd.SetContents(cluster.backup);
  cluster.GetMachine(4).GetDisk().Wipe();
  cluster.StartNode(4);
  cluster.etcd.HealAll();
  cluster.world.GetNetwork().HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

// An open bug. See journal/backup-revives-old-leader.md.
TEST(EtcdContinuityTest, DISABLED_SilentVoterMayHaveFormedAConfigurationWithALaterNode) {
  GapCluster cluster(3);
  for (const NodeId node : {0, 1}) {
    cluster.etcd.Partition(cluster.GetMachine(node));
    cluster.world.GetNetwork().Isolate(cluster.GetMachine(node));
  }
  cluster.StartNode(3);
  ASSERT_TRUE(cluster.WaitForReconfiguration());
  cluster.world.RunFor(10s);
  for (const NodeId node : {2, 3}) {
    cluster.world.GetNetwork().ResetConnections(cluster.GetMachine(node), 1.0);
    cluster.KillNode(node);
  }
  cluster.etcd.SetContents(cluster.backup);
  cluster.etcd.HealAll();
  cluster.world.GetNetwork().HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdContinuityTest, ForcedRestoreConfirmsTheMapOfAMajority) {
  GapCluster cluster(5);
  cluster.KillDuringOutage({3, 4});
  cluster.etcd.SetContents({});
  cluster.world.RunFor(5s);
  ASSERT_EQ(cluster.ExecuteAdmin(0, {{"command", "restore-metadata"}, {"force", true}}).status(),
            absl::OkStatus());
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

// The parameter is the node count.
class ClusterSizeTest : public testing::TestWithParam<size_t> {};

TEST_P(ClusterSizeTest, StaleMajorityDoesNotReconfigureOnABackup) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    GapCluster cluster(GetParam(), seed);
    cluster.KillAfterPartition(cluster.ListTwoVoters());
    cluster.etcd.SetContents(cluster.backup);
    cluster.etcd.HealAll();
    EXPECT_FALSE(cluster.WaitForReconfiguration()) << "seed " << seed;
  }
}

TEST_P(ClusterSizeTest, OneNodeFailsOverAfterARestartOfEtcd) {
  GapCluster cluster(GetParam());
  cluster.KillDuringOutage({1});
  cluster.etcd.Restart();
  EXPECT_TRUE(cluster.WaitForFailover(1, 5s));
}

TEST_P(ClusterSizeTest, NodeThatWasAlreadyDownDelaysNoFailoverAfterARestartOfEtcd) {
  GapCluster cluster(GetParam());
  cluster.KillNode(4);
  ASSERT_TRUE(cluster.WaitForFailover(4, 5s));
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({1});
  cluster.etcd.Restart();
  EXPECT_TRUE(cluster.WaitForFailover(1, 10s));
}

TEST_P(ClusterSizeTest, GapOfSixSecondsNeedsAConfirmation) {
  GapCluster cluster(GetParam());
  cluster.KillDuringOutage(cluster.ListTwoVoters(), 6s);
  cluster.etcd.Restart();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST_P(ClusterSizeTest, TwoNodesFailOverIfEtcdKeptRunning) {
  GapCluster cluster(GetParam());
  cluster.KillDuringOutage(cluster.ListTwoVoters());
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

TEST_P(ClusterSizeTest, TwoNodesFailOverLongAfterARestartOfEtcd) {
  GapCluster cluster(GetParam());
  cluster.KillDuringOutage({});
  cluster.etcd.Restart();
  cluster.world.RunFor(10s);
  for (const NodeId node : cluster.ListTwoVoters()) cluster.KillNode(node);
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClusterSizeTest, testing::Values(5, 9, 30));

}  // namespace
}  // namespace slotkv::control
