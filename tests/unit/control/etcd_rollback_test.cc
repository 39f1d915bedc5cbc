// Which nodes may continue after failures, and that no return of etcd to an earlier state forks the
// published maps. AgentCluster checks the latter at each publication.
#include <gmock/gmock.h>

#include "control/confirmation/map_quorum.h"
#include "control/membership/peer_monitor.h"
#include "control/membership/registrar.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::NodeList;
using protocol::SlotMap;
using namespace std::chrono_literals;

// Whether the nodes whose maps a restore of etcd hides are a quorum, and so publish those maps.
enum class HiddenSide { kHasQuorum, kLacksQuorum };

class BackupCluster : public AgentCluster {
 public:
  explicit BackupCluster(size_t node_count, uint64_t seed = 1)
      : AgentCluster(node_count, seed, /*slot_count=*/20 * node_count) {
    TakeBackup();
  }

  void TakeBackup() {
    EXPECT_TRUE(WaitUntilSettled());
    world.RunFor(5s);
    TakeBackupNow();
  }

  void AddSpareNode(NodeId node) {
    StartNode(node);
    TakeBackup();
  }

  // A restart of etcd looks the same to the nodes.
  void KillDuringOutage(const NodeList& nodes, Duration duration = 10s) {
    etcd.GetConditions().is_available = false;
    for (const NodeId node : nodes) KillNode(node);
    world.RunFor(duration);
    etcd.GetConditions().is_available = true;
  }

  // `nodes` and etcd form one side of a partition, and then `nodes` die.
  void KillAfterPartition(const NodeList& nodes, HiddenSide side) {
    for (const auto& [other, info] : old_map.nodes) {
      if (protocol::ContainsNode(nodes, other)) continue;
      etcd.Partition(GetMachine(other));
      for (const NodeId node : nodes) {
        world.GetNetwork().Partition(GetMachine(node), GetMachine(other));
      }
    }
    world.RunFor(10s);
    EXPECT_GT(ReadMap().version, old_map.version);
    EXPECT_EQ(IsReconfigured(), side == HiddenSide::kHasQuorum);
    for (const NodeId node : nodes) {
      world.GetNetwork().ResetConnections(GetMachine(node), 1.0);
      KillNode(node);
    }
  }

  // Cuts `nodes` off from etcd and from all existing machines.
  void CutOff(const NodeList& nodes) {
    for (const NodeId node : nodes) {
      etcd.Partition(GetMachine(node));
      world.GetNetwork().Isolate(GetMachine(node));
    }
  }

  // Kills `nodes`, restores the backup and ends all partitions.
  void ExpectNoForkAfterRestore(const NodeList& nodes) {
    for (const NodeId node : nodes) {
      world.GetNetwork().ResetConnections(GetMachine(node), 1.0);
      KillNode(node);
    }
    etcd.SetContents(backup);
    etcd.HealAll();
    world.GetNetwork().HealAll();
    world.RunFor(15s);
  }

  // Restores `backup` by a transaction, so that etcd's revision keeps rising.
  void WriteBackupKeys() {
    Transaction transaction;
    for (const auto& [key, value] : backup) transaction.puts.push_back({key, value});
    for (const auto& [key, value] : etcd.GetContents()) {
      if (!backup.contains(key)) transaction.deletes.push_back({key, key + '\0'});
    }
    etcd.GetDirectClient().Execute(transaction, [](auto) {});
  }

  absl::Status ForceRecovery(NodeId holder, const NodeList& stopped_nodes) {
    return ExecuteAdmin(holder, {{"command", "force-recover"},
                                 {"confirm", true},
                                 {"stopped_nodes", stopped_nodes},
                                 {"holders", {{holder, 0u, kSlotCount - 1}}}})
        .status();
  }

  // While `is_blocked`, no running node requests an activation.
  void BlockActivations(bool is_blocked) {
    for (const auto& [node, info] : ReadMap().nodes) {
      if (!IsRunning(node)) continue;
      GetProcess(node).can_replicate_to = [=](Member) { return !is_blocked; };
      if (GetProcess(node).map) GetProcess(node).ApplyMap();
    }
  }

  // Does not wait for the end of a reconfiguration.
  void TakeBackupNow() {
    backup = etcd.GetContents();
    old_map = ReadMap();
  }

  bool IsReconfigured() const { return GetPublishedMap().ranges != old_map.ranges; }

  bool WaitForReconfiguration() {
    return WaitForMap([&](auto&) { return IsReconfigured(); }, 15s);
  }

  bool IsMapConfirmed(NodeId node) {
    return GetProcess(node).agent->GetStatus().at("map_confirmed");
  }

  absl::Status SynchronizeMap(NodeId node) {
    std::optional<absl::Status> result;
    GetProcess(node).agent->SynchronizeMap([&](const absl::Status& status) { result = status; });
    EXPECT_TRUE(world.RunUntil([&] { return result.has_value(); }, 3s));
    return result.value();
  }

  // Returns the leader of slot 0 and one follower.
  NodeList ListTwoVoters() const {
    const auto& voters = old_map.GetAssignment(0).active.voters;
    return {voters[0].node, voters[1].node};
  }

  simulation::SimulatedEtcd::Contents backup;
  SlotMap old_map;
};

TEST(EtcdRollbackTest, HalfOfTheNodesWaitUntilAnotherReturns) {
  BackupCluster cluster(4);
  cluster.KillDuringOutage({2, 3});
  EXPECT_FALSE(cluster.WaitForReconfiguration());
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForFailover(3, 10s));
}

TEST(EtcdRollbackTest, LastVoterRecoversWithAnEmptyPartner) {
  BackupCluster cluster(3);
  cluster.KillNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(2, 5s));
  cluster.KillDuringOutage({1});
  cluster.GetMachine(1).GetDisk().Wipe();
  cluster.StartNode(1);
  EXPECT_TRUE(cluster.WaitForMap(
      [&](auto&) {
        return cluster.GetPublishedMap().GetAssignment(0).active.HasVoter(
            cluster.GetProcess(1).self);
      },
      10s));
}

TEST(EtcdRollbackTest, SidesOfAPartitionConfirmMapsThroughEtcd) {
  for (const NodeId node_count : {4, 5, 6}) {
    BackupCluster cluster(node_count);
    for (NodeId node = 0; node < node_count / 2; ++node) {
      for (NodeId other = node_count / 2; other < node_count; ++other) {
        cluster.world.GetNetwork().Partition(cluster.GetMachine(node), cluster.GetMachine(other));
      }
    }
    cluster.KillDuringOutage({});
    cluster.world.RunFor(5s);
    for (NodeId node = 0; node < node_count; ++node) {
      EXPECT_TRUE(cluster.IsMapConfirmed(node)) << node << " of " << node_count;
      EXPECT_TRUE(cluster.GetProcess(node).map->ranges != cluster.old_map.ranges);
    }
  }
}

// etcd has been seen to return a stale read after a pause of its process.
TEST(EtcdRollbackTest, StaleReadDoesNotFenceEtcd) {
  BackupCluster cluster(3);
  cluster.KillNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(2, 5s));
  cluster.world.RunFor(1s);
  cluster.etcd.AnswerNextReadFrom(cluster.backup);
  cluster.world.RunFor(3s);
  cluster.StartNode(2);
  cluster.world.RunFor(1s);
  EXPECT_TRUE(cluster.WaitUntilSettled());
}

TEST(EtcdRollbackTest, RegistrationInARolledBackEtcdIsReportedAsLost) {
  BackupCluster cluster(3);
  for (int count = 0; count < 3; ++count) {
    cluster.StartNode(2);
    ASSERT_TRUE(cluster.WaitUntilSettled());
  }
  for (const NodeId node : {0, 1}) cluster.GetProcess(node).process->Pause();
  cluster.KillNode(2);
  cluster.GetMachine(2).GetDisk().Wipe();
  cluster.etcd.SetContents(cluster.backup);
  cluster.StartNode(2);
  cluster.world.RunFor(2s);
  for (const NodeId node : {0, 1}) cluster.GetProcess(node).process->Resume();
  cluster.world.RunFor(3s);
  ASSERT_TRUE(cluster.ExecuteAdmin(0, {{"command", "restore-metadata"}}).ok());
  cluster.world.RunFor(3s);
  EXPECT_TRUE(IsRegistrationLost(cluster.GetProcess(2).fatal_error));
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitUntilSettled());
}

// Node 0 loses no call of etcd, and is cut off from its peers for about a second.
TEST(EtcdRollbackTest, RevertWithoutAGapAndAnOldDiskForkNothing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    BackupCluster cluster(3, seed);
    const simulation::DiskSnapshot old_disk = cluster.GetMachine(1).GetDisk().TakeSnapshot();
    cluster.GetProcess(0).process->Freeze();
    cluster.CutOff({0});
    ASSERT_TRUE(cluster.WaitForFailover(0, 2s));
    cluster.KillNode(1);
    cluster.world.GetNetwork().ResetConnections(cluster.GetMachine(0), 1.0);
    cluster.GetMachine(1).GetDisk().Restore(old_disk);
    cluster.StartNode(1);
    cluster.GetProcess(0).process->Resume();
    cluster.ExpectNoForkAfterRestore({2});
    EXPECT_FALSE(cluster.IsMapConfirmed(0));

    cluster.StartNode(2);
    cluster.world.RunFor(3s);
    ASSERT_TRUE(cluster.ExecuteAdmin(0, {{"command", "restore-metadata"}}).ok());
    cluster.world.RunFor(1s);
    EXPECT_TRUE(cluster.WaitUntilSettled()) << "seed " << seed;
  }
}

TEST(EtcdRollbackTest, SynchronizationNeedsAQuorumButNoEtcd) {
  BackupCluster cluster(5);
  cluster.CutOff({0});
  ASSERT_TRUE(cluster.WaitForFailover(0, 5s));
  cluster.etcd.GetConditions().is_available = false;
  EXPECT_TRUE(absl::IsUnavailable(cluster.SynchronizeMap(0)));
  const MapVersion version = cluster.GetPublishedMap().version;
  cluster.world.GetNetwork().HealAll();
  ASSERT_TRUE(cluster.WaitForMap([&](auto&) { return cluster.SynchronizeMap(0).ok(); }, 10s));
  EXPECT_EQ(cluster.GetProcess(0).map->version, version);
  cluster.KillNode(1);
  EXPECT_EQ(cluster.SynchronizeMap(2), absl::OkStatus());
  cluster.KillNode(3);
  EXPECT_TRUE(absl::IsUnavailable(cluster.SynchronizeMap(2)));
}

TEST(EtcdRollbackTest, SynchronizationConfirmsTheLastMapOfAFailedController) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    BackupCluster cluster(5, seed);
    const NodeId controller = cluster.old_map.controller.node;
    const NodeId survivor = (controller + 2) % 5;
    for (NodeId node = 0; node < 5; ++node) {
      if (node == controller) continue;
      cluster.GetMachine(node).GetDisk().GetConditions().latency = {50ms, 150ms};
    }
    bool is_committed = false;
    cluster.GetProcess(controller)
        .agent->UpdateMap(
            [](SlotMap& map) {
              map.catalog.map_version = map.version;
              return absl::OkStatus();
            },
            [&](const absl::Status& status) { is_committed = status.ok(); });
    ASSERT_TRUE(cluster.world.RunUntil([&] { return is_committed; }, 1s));
    cluster.world.RunFor(20ms);
    cluster.etcd.GetConditions().is_available = false;
    cluster.KillNode(controller);
    cluster.KillNode((controller + 1) % 5);
    cluster.world.RunFor(seed * 50ms);
    EXPECT_EQ(cluster.SynchronizeMap(survivor), absl::OkStatus()) << "seed " << seed;
  }
}

TEST(EtcdRollbackTest, KeysThatAreWrittenBackIntoARunningEtcdConfirmNothing) {
  BackupCluster cluster(5);
  cluster.KillAfterPartition({2, 3, 4}, HiddenSide::kHasQuorum);
  cluster.WriteBackupKeys();
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdRollbackTest, NeitherHalfReconfiguresIfKeysAreWrittenBackIntoARunningEtcd) {
  BackupCluster cluster(4);
  cluster.KillAfterPartition({2, 3}, HiddenSide::kLacksQuorum);
  cluster.WriteBackupKeys();
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdRollbackTest, RestartedNodeDoesNotConfirmTheBackupOfStaleNodes) {
  BackupCluster cluster(5);
  cluster.KillAfterPartition({2, 3, 4}, HiddenSide::kHasQuorum);
  cluster.etcd.SetContents(cluster.backup);
  cluster.StartNode(1);
  cluster.etcd.HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdRollbackTest, SilentVoterHasFormedNoConfigurationWithASpareNode) {
  BackupCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.CutOff({0, 1});
  cluster.world.RunFor(10s);
  cluster.ExpectNoForkAfterRestore({2, 3});
}

TEST(EtcdRollbackTest, SpareNodeThatWasAlreadyDownDelaysNoFailover) {
  BackupCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.KillNode(3);
  cluster.world.RunFor(5s);
  cluster.KillDuringOutage({2});
  EXPECT_TRUE(cluster.WaitForFailover(2, 5s));
}

TEST(EtcdRollbackTest, NewLearnerDelaysNoFailoverAfterARestartOfEtcd) {
  BackupCluster cluster(5);
  cluster.AddSpareNode(5);
  for (NodeId node = 0; node <= 5; ++node) {
    cluster.GetProcess(node).can_replicate_to = [](Member voter) { return voter.node != 5; };
  }
  ASSERT_TRUE(cluster.ExecuteAdmin(0, {{"command", "rebalance"}}).ok());
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({1});
  cluster.world.RunFor(5s);
  EXPECT_THAT(cluster.GetProcess(2).agent->GetStatus().at("problems").dump(),
              testing::Not(testing::HasSubstr("too few nodes")));
}

TEST(EtcdRollbackTest, NodeThatReturnsEmptyDoesNotConfirmABackup) {
  BackupCluster cluster(5);
  cluster.KillAfterPartition({2, 3, 4}, HiddenSide::kHasQuorum);
  cluster.etcd.SetContents(cluster.backup);
  cluster.GetMachine(4).GetDisk().Wipe();
  cluster.StartNode(4);
  cluster.etcd.HealAll();
  cluster.world.GetNetwork().HealAll();
  EXPECT_FALSE(cluster.WaitForReconfiguration());
}

TEST(EtcdRollbackTest, SilentVoterHasFormedNoConfigurationWithALaterNode) {
  BackupCluster cluster(3);
  cluster.StartNode(3);
  cluster.CutOff({0, 1});
  cluster.world.RunFor(15s);
  EXPECT_THAT(cluster.GetProcess(2).agent->GetStatus().at("problems").dump(),
              testing::HasSubstr("force-recover"));
  cluster.ExpectNoForkAfterRestore({2, 3});
}

TEST(EtcdRollbackTest, SilentVoterHasFormedNoConfigurationWithANodeThatWasDown) {
  BackupCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.KillNode(3);
  cluster.TakeBackup();
  cluster.CutOff({0, 1});
  cluster.StartNode(3);
  cluster.world.RunFor(15s);
  cluster.ExpectNoForkAfterRestore({2, 3});
}

TEST(EtcdRollbackTest, SilentVoterHasFormedNoConfigurationWithAReplacementMachine) {
  BackupCluster cluster(3);
  simulation::Machine& machine = cluster.world.AddMachine("replacement");
  cluster.CutOff({0, 1});
  {
    const AgentProcess replacement(machine, cluster.etcd, 1, cluster.repair_delay);
    cluster.world.RunFor(15s);
    ASSERT_NE(replacement.self.incarnation, 0);
  }
  cluster.ExpectNoForkAfterRestore({2});
}

// Node 0 has failed, and every slot has the voters 1 and 2.
class LastVoterTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.KillNode(0);
    ASSERT_TRUE(cluster_.WaitForFailover(0, 5s));
    cluster_.world.RunFor(5s);
    cluster_.TakeBackupNow();
  }

  // Adds node 3, which is no voter when it fails.
  void AddFailedNode() {
    cluster_.StartNode(3);
    cluster_.world.RunFor(1s);
    ASSERT_FALSE(cluster_.ReadMap().GetAssignment(0).active.HasNode(3));
    cluster_.KillNode(3);
    cluster_.world.RunFor(5s);
    cluster_.TakeBackupNow();
  }

  bool WaitForVoter(NodeId node) {
    return cluster_.WaitForMap(
        [&](auto&) { return cluster_.GetPublishedMap().GetAssignment(0).active.HasNode(node); },
        15s);
  }

  BackupCluster cluster_{3};
};

TEST_F(LastVoterTest, ContinuesWithALaterNodeOnlyAfterForceRecover) {
  cluster_.KillNode(1);
  cluster_.StartNode(3);
  EXPECT_FALSE(WaitForVoter(3));
  ASSERT_EQ(cluster_.ForceRecovery(2, {0, 1}), absl::OkStatus());
  EXPECT_TRUE(WaitForVoter(3));
}

TEST_F(LastVoterTest, FormsNoConfigurationWithALaterNodeThatABackupHides) {
  cluster_.StartNode(3);
  cluster_.CutOff({0, 1});
  cluster_.world.RunFor(15s);
  cluster_.StartNode(0);
  cluster_.ExpectNoForkAfterRestore({2, 3});
}

TEST_F(LastVoterTest, FormsNoConfigurationWithANodeThatWasDown) {
  AddFailedNode();
  cluster_.CutOff({0, 1});
  cluster_.StartNode(3);
  EXPECT_FALSE(WaitForVoter(3));
  cluster_.StartNode(0);
  cluster_.ExpectNoForkAfterRestore({2, 3});
}

TEST_F(LastVoterTest, MayHaveFormedAConfigurationWithASpareNodeThatReturnsEmpty) {
  cluster_.StartNode(3);
  cluster_.world.RunFor(5s);
  cluster_.TakeBackupNow();
  cluster_.CutOff({0, 1});
  ASSERT_TRUE(WaitForVoter(3));
  cluster_.world.RunFor(10s);
  cluster_.KillNode(3);
  cluster_.GetMachine(3).GetDisk().Wipe();
  for (const NodeId node : {0, 3}) cluster_.StartNode(node);
  cluster_.ExpectNoForkAfterRestore({2});
}

// Otherwise node 1 could not continue with a restarted node 2, whose disk may be old.
TEST_F(LastVoterTest, ContinuesWithTheFirstNodeOnlyAfterForceRecover) {
  cluster_.KillDuringOutage({1});
  cluster_.StartNode(0);
  EXPECT_FALSE(WaitForVoter(0));
  ASSERT_EQ(cluster_.ForceRecovery(2, {1}), absl::OkStatus());
  EXPECT_TRUE(WaitForVoter(0));
}

TEST_F(LastVoterTest, BothVotersRestartWithoutTheFirstNode) {
  for (const NodeId node : {1, 2}) cluster_.StartNode(node);
  cluster_.world.RunFor(5s);
  EXPECT_TRUE(
      cluster_.GetPublishedMap().GetAssignment(0).active.HasVoter(cluster_.GetProcess(1).self));
}

TEST_F(LastVoterTest, ContinuesWithAnEmptyPartnerAfterARestartOfEtcdIfAllNodesRun) {
  cluster_.KillDuringOutage({1});
  cluster_.GetMachine(1).GetDisk().Wipe();
  for (const NodeId node : {0, 1}) cluster_.StartNode(node);
  cluster_.world.RunFor(1s);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(LastVoterTest, RestartsBesideAnEmptyPartner) {
  cluster_.KillNode(1);
  cluster_.GetMachine(1).GetDisk().Wipe();
  for (const NodeId node : {0, 1, 2}) cluster_.StartNode(node);
  cluster_.world.RunFor(1s);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(LastVoterTest, ReturnsEmptyToNodesThatHaveRestarted) {
  AddFailedNode();
  cluster_.StartNode(3);
  cluster_.world.RunFor(2s);  // Without node 1, it would not join the quorum set.
  cluster_.TakeBackupNow();
  cluster_.KillNode(1);
  ASSERT_TRUE(WaitForVoter(3));
  cluster_.world.RunFor(10s);
  cluster_.KillNode(2);
  cluster_.GetMachine(2).GetDisk().Wipe();
  for (const NodeId node : {0, 1, 2}) cluster_.StartNode(node);
  cluster_.ExpectNoForkAfterRestore({3});
  EXPECT_FALSE(cluster_.IsMapConfirmed(1));
}

TEST(EtcdRollbackTest, NodesThatCrashBeforeStoringTheFirstActivationRestart) {
  for (const NodeList& nodes : {NodeList{0, 1, 2}, NodeList{0, 1}, NodeList{1, 2}}) {
    AgentCluster cluster(3);
    ASSERT_TRUE(cluster.world.RunUntil(
        [&] {
          return !cluster.etcd.GetContents().empty() &&
                 !DataNodes(cluster.ReadMap()).IsClusterNew();
        },
        5s));
    for (const NodeId node : nodes) cluster.StartNode(node);
    cluster.world.RunFor(1s);
    EXPECT_TRUE(cluster.WaitUntilSettled()) << nodes.size() << " nodes from " << nodes.front();
  }
}

TEST(EtcdRollbackTest, FailoverThatARestartOfEtcdInterruptsIsActivated) {
  BackupCluster cluster(3);
  cluster.BlockActivations(true);
  cluster.KillNode(2);
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({});
  cluster.BlockActivations(false);
  EXPECT_TRUE(cluster.WaitForFailover(2, 5s));
}

TEST(EtcdRollbackTest, DeadSpareNodeDelaysNoFailoverThatARestartOfEtcdInterrupts) {
  BackupCluster cluster(3);
  cluster.AddSpareNode(3);
  cluster.KillNode(3);
  cluster.world.RunFor(5s);
  cluster.BlockActivations(true);
  cluster.KillNode(2);
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({});
  cluster.BlockActivations(false);
  EXPECT_TRUE(cluster.WaitForFailover(2, 5s));
}

TEST(EtcdRollbackTest, LeaderRecoversWithAnEmptyFollowerThatRestartsDuringItsCopy) {
  BackupCluster cluster(3);
  cluster.KillNode(0);
  ASSERT_TRUE(cluster.WaitForFailover(0, 5s));
  cluster.BlockActivations(true);
  cluster.KillNode(1);
  cluster.GetMachine(1).GetDisk().Wipe();
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster.StartNode(1);
    cluster.BlockActivations(true);
    cluster.world.RunFor(5s);
  }
  cluster.BlockActivations(false);
  const Member follower = cluster.GetProcess(1).self;
  EXPECT_TRUE(cluster.WaitForMap(
      [&](auto&) {
        return std::ranges::any_of(cluster.GetPublishedMap().ranges, [&](const auto& range) {
          return range.assignment.active.HasVoter(follower);
        });
      },
      5s));
}

TEST(EtcdRollbackTest, LeaderRecoversWithBothFollowersEmptyAtTheirAddresses) {
  BackupCluster cluster(3);
  for (const NodeId node : {0, 1}) {
    cluster.KillNode(node);
    cluster.GetMachine(node).GetDisk().Wipe();
    cluster.StartNode(node);
  }
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

TEST(EtcdRollbackTest, SilentVoterMayHaveLedThePendingConfigurationOfABackup) {
  BackupCluster cluster(3);
  ASSERT_TRUE(
      cluster.ExecuteAdmin(0, {{"command", "move-slots"}, {"first", 0u}, {"last", 59u}, {"to", 0u}})
          .ok());
  cluster.AddSpareNode(3);
  cluster.BlockActivations(true);
  cluster.CutOff({0});
  cluster.world.RunFor(5s);
  cluster.TakeBackupNow();
  cluster.CutOff({1});
  cluster.BlockActivations(false);
  cluster.world.RunFor(15s);
  ASSERT_TRUE(cluster.IsReconfigured());
  cluster.ExpectNoForkAfterRestore({2, 3});
}

// Nodes 5 and 6 are lost, and the recovery of their slots has not been activated.
class PendingRecoveryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.BlockActivations(true);
    for (const NodeId node : {5, 6}) cluster_.KillNode(node);
    cluster_.world.RunFor(5s);
    ASSERT_EQ(cluster_.ForceRecovery(0, {5, 6}), absl::OkStatus());
    cluster_.world.RunFor(5s);
    cluster_.TakeBackupNow();
    ASSERT_TRUE(IsRecoveryPending(cluster_.old_map));
  }

  static bool IsRecoveryPending(const SlotMap& map) {
    return std::ranges::any_of(
        map.ranges, [](const auto& range) { return range.assignment.IsRecoveryForced(); });
  }

  BackupCluster cluster_{7};
};

TEST_F(PendingRecoveryTest, BackupDoesNotConfirmItsMap) {
  cluster_.CutOff({0, 1});
  cluster_.BlockActivations(false);
  cluster_.world.RunFor(15s);
  ASSERT_TRUE(cluster_.IsReconfigured());
  cluster_.ExpectNoForkAfterRestore({2, 3, 4});
}

TEST_F(PendingRecoveryTest, ContinuesAfterARestartOfEtcd) {
  cluster_.KillDuringOutage({});
  cluster_.world.RunFor(5s);
  cluster_.BlockActivations(false);
  EXPECT_TRUE(cluster_.WaitForMap(
      [&](auto&) { return !IsRecoveryPending(cluster_.GetPublishedMap()); }, 5s));
}

TEST(EtcdRollbackTest, BackupOfARestoredMapConfirmsNothing) {
  BackupCluster cluster(5);
  cluster.etcd.SetContents({});
  cluster.world.RunFor(3s);
  cluster.CutOff({0, 1});
  ASSERT_EQ(cluster.ExecuteAdmin(3, {{"command", "restore-metadata"}}).status(), absl::OkStatus());
  cluster.TakeBackupNow();
  cluster.world.RunFor(15s);
  ASSERT_TRUE(cluster.IsReconfigured());
  cluster.ExpectNoForkAfterRestore({2, 3, 4});
  EXPECT_FALSE(cluster.IsMapConfirmed(0));
}

TEST(EtcdRollbackTest, RestoreFinishesAlthoughSomeCallsOfEtcdTimeOut) {
  BackupCluster cluster(40);
  cluster.etcd.SetContents({});
  cluster.etcd.GetConditions().request_loss_probability = 0.1;
  bool is_restored = false;
  for (int second = 0; second < 30 && !is_restored; ++second) {
    cluster.world.RunFor(1s);
    is_restored = cluster.ExecuteAdmin(3, {{"command", "restore-metadata"}}).ok();
  }
  ASSERT_TRUE(is_restored);
  EXPECT_GE(cluster.ReadMap().version, cluster.old_map.version + kRestoreVersionGap);
}

TEST(EtcdRollbackTest, MinorityDoesNotPublishARestoredMap) {
  BackupCluster cluster(5);
  cluster.etcd.SetContents({});
  cluster.world.RunFor(3s);
  cluster.CutOff({0, 1, 2});
  ASSERT_EQ(cluster.ExecuteAdmin(3, {{"command", "restore-metadata"}}).status(), absl::OkStatus());
  cluster.TakeBackupNow();
  cluster.world.RunFor(15s);
  EXPECT_LT(cluster.GetPublishedMap().version, cluster.old_map.version);
  cluster.ExpectNoForkAfterRestore({3, 4});
  EXPECT_TRUE(cluster.IsReconfigured());
}

TEST(EtcdRollbackTest, RepairDelayContinuesWhenTheControllerChanges) {
  BackupCluster cluster(4);
  cluster.KillNode(3);
  std::set<NodeId> controllers;
  for (const Instant end_time = cluster.world.GetTime() + cluster.repair_delay + 10s;
       cluster.world.GetTime() < end_time;) {
    cluster.world.RunFor(10s);
    const NodeId controller = cluster.ReadMap().controller.node;
    controllers.insert(controller);
    cluster.etcd.Partition(cluster.GetMachine(controller));
    cluster.world.RunFor(5s);
    cluster.etcd.HealAll();
  }
  EXPECT_GT(controllers.size(), 1);
  EXPECT_TRUE(cluster.WaitUntilSettled(5s));
}

TEST(EtcdRollbackTest, ForcedRestoreConfirmsTheMapOfAMajority) {
  BackupCluster cluster(5);
  cluster.KillDuringOutage({3, 4});
  cluster.etcd.SetContents({});
  cluster.world.RunFor(3s);
  ASSERT_EQ(cluster.ExecuteAdmin(0, {{"command", "restore-metadata"}, {"force", true}}).status(),
            absl::OkStatus());
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

// Nodes 3 to 6 continue with two restores of an empty etcd. Nodes 0 to 2, which have missed those,
// then discard that history by force, at a lower map version.
class DiscardedHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.allows_forks = true;
    for (const NodeId node : {0, 1, 2}) cluster_.KillNode(node);
    cluster_.world.RunFor(5s);
    for (int count = 0; count < 2; ++count) ForceRestore(3);
    cluster_.TakeBackupNow();
  }

  void ForceRestore(NodeId node) {
    cluster_.etcd.SetContents({});
    cluster_.world.RunFor(3s);
    ASSERT_EQ(
        cluster_.ExecuteAdmin(node, {{"command", "restore-metadata"}, {"force", true}}).status(),
        absl::OkStatus());
    cluster_.world.RunFor(5s);
  }

  void DiscardHistory() {
    cluster_.etcd.SetContents({});
    for (const NodeId node : {0, 1, 2}) cluster_.StartNode(node);
    ForceRestore(0);
    ASSERT_LT(cluster_.ReadMap().version, cluster_.old_map.version);
  }

  std::string GetMetadataState(NodeId node) {
    return cluster_.GetProcess(node).agent->GetStatus().at("metadata");
  }

  const NodeList discarded_nodes_ = {3, 4, 5, 6};
  BackupCluster cluster_{7};
};

TEST_F(DiscardedHistoryTest, RestartedNodeIsRefusedUntilItsDiskIsEmpty) {
  for (const NodeId node : discarded_nodes_) cluster_.KillNode(node);
  DiscardHistory();
  cluster_.StartNode(3);
  cluster_.world.RunFor(3s);
  EXPECT_THAT(cluster_.GetProcess(3).fatal_error.ToString(), testing::HasSubstr("has separated"));
  EXPECT_EQ(GetMetadataState(0), "available");

  cluster_.KillNode(3);
  cluster_.GetMachine(3).GetDisk().Wipe();
  cluster_.StartNode(3);
  EXPECT_TRUE(cluster_.WaitForMap([](const SlotMap& map) { return map.IsUp(3); }, 5s));
}

TEST_F(DiscardedHistoryTest, NodeThatWasCutOffSpreadsNoMap) {
  cluster_.CutOff(discarded_nodes_);
  DiscardHistory();
  cluster_.etcd.HealAll();
  cluster_.world.GetNetwork().HealAll();
  cluster_.world.RunFor(15s);
  EXPECT_EQ(GetMetadataState(3), "foreign");
  EXPECT_EQ(GetMetadataState(0), "available");
  EXPECT_LT(cluster_.GetProcess(0).map->version, cluster_.old_map.version);
}

TEST_F(DiscardedHistoryTest, BackupOfItsEtcdIsRefusedAndCanBeDeleted) {
  for (const NodeId node : discarded_nodes_) cluster_.KillNode(node);
  DiscardHistory();
  const SlotMap map = cluster_.ReadMap();
  cluster_.etcd.SetContents(cluster_.backup);
  cluster_.world.RunFor(3s);
  EXPECT_EQ(GetMetadataState(0), "foreign");
  EXPECT_EQ(cluster_.GetProcess(0).fatal_error, absl::OkStatus());
  ForceRestore(0);
  EXPECT_EQ(cluster_.ReadMap().lineage.forced_maps.front(), map.lineage.forced_maps.front());
}

TEST_F(DiscardedHistoryTest, NoRestoreChoosesBetweenBothHistoriesByTheOrderOfTheirStarts) {
  for (const NodeId node : discarded_nodes_) cluster_.KillNode(node);
  DiscardHistory();
  const SlotMap map = cluster_.ReadMap();
  for (const NodeId node : {0, 1, 2}) cluster_.KillNode(node);
  cluster_.etcd.SetContents({});
  for (const NodeId node : {3, 0, 1, 2, 4, 5, 6}) {
    cluster_.StartNode(node);
    cluster_.world.RunFor(1s);
  }
  for (const NodeId node : {0, 3}) {
    EXPECT_THAT(cluster_.ExecuteAdmin(node, {{"command", "restore-metadata"}}).status().ToString(),
                testing::HasSubstr("nodes 0, 1, 2 have the slot map of another history"));
  }
  EXPECT_EQ(cluster_.GetProcess(0).fatal_error, absl::OkStatus());

  for (const NodeId node : discarded_nodes_) cluster_.KillNode(node);
  ForceRestore(0);
  EXPECT_EQ(cluster_.ReadMap().lineage.forced_maps.front(), map.lineage.forced_maps.front());
  EXPECT_EQ(GetMetadataState(0), "available");
}

TEST_F(DiscardedHistoryTest, SkippedNodesRejoinIfTheyHaveForcedNothing) {
  for (const NodeId node : {0, 1, 2}) cluster_.StartNode(node);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST(EtcdRollbackTest, NodeOfAnAbandonedForcedRestoreIsRefused) {
  BackupCluster cluster(4);
  cluster.allows_forks = true;
  for (const NodeId node : {0, 1}) {
    cluster.KillNode(node);
    ASSERT_TRUE(cluster.WaitForFailover(node, 10s));
  }
  const auto restore_from = [&](const NodeList& nodes) {
    for (const NodeId node : {0, 1, 2, 3}) cluster.KillNode(node);
    cluster.etcd.SetContents({});
    for (const NodeId node : nodes) cluster.StartNode(node);
    cluster.world.RunFor(3s);
    ASSERT_EQ(
        cluster.ExecuteAdmin(nodes[0], {{"command", "restore-metadata"}, {"force", true}}).status(),
        absl::OkStatus());
    cluster.world.RunFor(5s);
  };
  restore_from({0, 1});
  for (int count = 0; count < 20; ++count) {
    cluster.StartNode(1);
    cluster.world.RunFor(2s);
  }
  const MapVersion abandoned_version = cluster.ReadMap().version;
  restore_from({2, 3});
  ASSERT_LT(cluster.ReadMap().version, abandoned_version);
  cluster.StartNode(0);
  cluster.world.RunFor(3s);
  EXPECT_THAT(cluster.GetProcess(0).fatal_error.ToString(), testing::HasSubstr("has separated"));
  EXPECT_EQ(cluster.GetProcess(2).agent->GetStatus().at("metadata"), "available");
}

// A log that ends in a reused epoch would pass for a prefix of the new leader's.
TEST(EtcdRollbackTest, ForcedRecoveryReusesNoEpochOfTheLostMaps) {
  BackupCluster cluster(5);
  cluster.allows_forks = true;
  cluster.KillAfterPartition({2, 3, 4}, HiddenSide::kHasQuorum);
  cluster.ExpectNoForkAfterRestore({});
  cluster.BlockActivations(true);
  ASSERT_EQ(cluster.ForceRecovery(0, {2, 3, 4}), absl::OkStatus());
  size_t recovered_range_count = 0;
  for (const auto& [first, last, assignment] : cluster.ReadMap().ranges) {
    if (!assignment.IsRecoveryForced()) continue;
    ++recovered_range_count;
    EXPECT_GT(assignment.recovery_epoch, kRestoreVersionGap);
    EXPECT_GT(assignment.pending.value().epoch, kRestoreVersionGap);
  }
  EXPECT_GT(recovered_range_count, 0);
}

// Node 0 has missed a failover, and is the first to find etcd empty.
class StaleSeedTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.KillNode(0);
    ASSERT_TRUE(cluster_.WaitForFailover(0, 5s));
    newest_map_ = cluster_.ReadMap();
    for (const NodeId node : {1, 2}) cluster_.etcd.Partition(cluster_.GetMachine(node));
    cluster_.etcd.SetContents({});
  }

  absl::Status ForceRestore() {
    return cluster_.ExecuteAdmin(0, {{"command", "restore-metadata"}, {"force", true}}).status();
  }

  void ExpectRestoreOfNewestMap() {
    ASSERT_TRUE(cluster_.WaitForMap([&](auto&) { return ForceRestore().ok(); }, 20s));
    EXPECT_TRUE(CoversEpochs(cluster_.ReadMap(), newest_map_));
    EXPECT_TRUE(cluster_.WaitUntilSettled());
  }

  BackupCluster cluster_{3};
  SlotMap newest_map_;
};

TEST_F(StaleSeedTest, ForcedRestoreWaitsForRunningNodesThatDoNotReachEtcd) {
  cluster_.StartNode(0);
  cluster_.world.RunFor(10s);
  ASSERT_THAT(ForceRestore().ToString(), testing::HasSubstr("nodes 1, 2 are running"));
  cluster_.etcd.HealAll();
  ExpectRestoreOfNewestMap();
}

TEST_F(StaleSeedTest, ForcedRestoreWaitsForNodesThatStartWithTheSeed) {
  for (const NodeId node : {1, 2}) cluster_.KillNode(node);
  cluster_.etcd.HealAll();
  cluster_.StartNode(0);
  cluster_.world.RunFor(100ms);
  cluster_.world.Schedule(1s, [this] {
    for (const NodeId node : {1, 2}) cluster_.StartNode(node);
  });
  ExpectRestoreOfNewestMap();
}

// Nodes 3 and 4 are down, and node 1 restarts repeatedly, so no map is confirmed.
class LongLineageTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const NodeId node : {1, 3, 4}) cluster_.KillNode(node);
    RunCrashLoop();
    cluster_.backup = cluster_.etcd.GetContents();
    RunCrashLoop();
    cluster_.KillNode(2);
  }

  void RunCrashLoop() {
    for (size_t count = 0; count < kMaxCompleteAncestorCount; ++count) {
      cluster_.StartNode(1);
      cluster_.world.RunFor(50ms);
    }
    cluster_.world.RunFor(1s);
  }

  BackupCluster cluster_{5};
};

TEST_F(LongLineageTest, NodeReturnsWithAnOmittedAncestor) {
  const size_t key_count = cluster_.backup.size();
  RunCrashLoop();
  for (const NodeId node : {2, 3, 4}) cluster_.StartNode(node);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_LT(cluster_.etcd.GetContents().size(), key_count + 64);
}

TEST_F(LongLineageTest, NodeWithTheMapOfAnotherBranchFencesEtcd) {
  const MapVersion stored_version = cluster_.ReadMap().version;
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.GetMachine(1).GetDisk().Wipe();
  cluster_.etcd.SetContents(cluster_.backup);
  while (cluster_.ReadMap().version < stored_version) RunCrashLoop();
  RunCrashLoop();
  cluster_.StartNode(2);
  cluster_.world.RunFor(1s);
  EXPECT_EQ(cluster_.GetProcess(2).agent->GetStatus().at("metadata"), "stale");
}

// The successor of the controller and its standbys gets the failure reports one by one.
TEST(EtcdRollbackTest, LossOfTheControllerAndItsStandbysForksNothing) {
  BackupCluster cluster(60, /*seed=*/15);
  NodeList nodes = {cluster.old_map.controller.node};
  for (const NodeId standby : ListStandbys(cluster.old_map)) nodes.push_back(standby);
  cluster.KillAfterPartition(nodes, HiddenSide::kLacksQuorum);
  cluster.ExpectNoForkAfterRestore(nodes);
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

// The parameter is the node count.
class ClusterSizeTest : public testing::TestWithParam<size_t> {};

TEST_P(ClusterSizeTest, OnlyTheMajorityReconfigures) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    BackupCluster cluster(GetParam(), seed);
    cluster.KillAfterPartition(cluster.ListTwoVoters(), HiddenSide::kLacksQuorum);
    cluster.etcd.SetContents(cluster.backup);
    cluster.etcd.HealAll();
    EXPECT_TRUE(cluster.WaitForReconfiguration()) << "seed " << seed;
  }
}

TEST_P(ClusterSizeTest, OneNodeFailsOverAfterARestartOfEtcd) {
  BackupCluster cluster(GetParam());
  cluster.KillDuringOutage({1});
  EXPECT_TRUE(cluster.WaitForFailover(1, 5s));
}

TEST_P(ClusterSizeTest, NodeThatWasAlreadyDownDelaysNoFailoverAfterARestartOfEtcd) {
  BackupCluster cluster(GetParam());
  cluster.KillNode(4);
  ASSERT_TRUE(cluster.WaitForFailover(4, 5s));
  cluster.world.RunFor(3s);
  cluster.KillDuringOutage({1});
  EXPECT_TRUE(cluster.WaitForFailover(1, 10s));
}

TEST_P(ClusterSizeTest, LargestMinorityFailsOverAfterARestartOfEtcd) {
  BackupCluster cluster(GetParam());
  NodeList nodes;
  for (NodeId node = 1; node < GetParam() - 1; node += 2) nodes.push_back(node);
  cluster.KillDuringOutage(nodes, 6s);
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

TEST_P(ClusterSizeTest, TwoNodesFailOverAfterARestartOfEtcd) {
  BackupCluster cluster(GetParam());
  cluster.KillDuringOutage(cluster.ListTwoVoters());
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

TEST_P(ClusterSizeTest, TwoNodesFailOverLongAfterARestartOfEtcd) {
  BackupCluster cluster(GetParam());
  cluster.KillDuringOutage({});
  cluster.world.RunFor(10s);
  for (const NodeId node : cluster.ListTwoVoters()) cluster.KillNode(node);
  EXPECT_TRUE(cluster.WaitForReconfiguration());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClusterSizeTest, testing::Values(5, 9, 30));

}  // namespace
}  // namespace slotkv::control
