// Nodes without data neither depose the nodes with data, nor stand in for them as evidence.
#include <gmock/gmock.h>

#include "control/metadata/bootstrap.h"
#include "protocol/slot_map_codec.h"
#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using testing::HasSubstr;
using namespace std::chrono_literals;

// The parameters are the counts of nodes with slots, of new nodes, and of the former that the new
// nodes reach.
class NewNodesTest : public testing::TestWithParam<std::tuple<NodeId, NodeId, NodeId>> {};

TEST_P(NewNodesTest, UnreachableNewNodesChangeNoSlot) {
  const auto [data_count, new_count, reachable_count] = GetParam();
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    AgentCluster cluster(data_count, seed);
    ASSERT_TRUE(cluster.WaitUntilSettled());
    const SlotMap before = cluster.ReadMap();
    for (NodeId node = data_count; node < data_count + new_count; ++node) {
      cluster.StartNode(node);
      for (NodeId other = reachable_count; other < data_count; ++other) {
        cluster.world.GetNetwork().Partition(cluster.GetMachine(node), cluster.GetMachine(other));
      }
    }
    const auto has_changed = [&](const SlotMap& map) { return map.ranges != before.ranges; };
    EXPECT_FALSE(cluster.WaitForMap(has_changed, 20s)) << "seed " << seed;
    cluster.world.GetNetwork().HealAll();
    EXPECT_TRUE(cluster.WaitUntilSettled());
  }
}

INSTANTIATE_TEST_SUITE_P(Counts, NewNodesTest,
                         testing::Values(std::tuple(3, 4, 0), std::tuple(4, 6, 0),
                                         std::tuple(7, 12, 0), std::tuple(3, 6, 1),
                                         std::tuple(4, 6, 3)));

TEST(NewClusterTest, PlacesItsSlotsAlthoughARegisteredNodeHasDied) {
  AgentCluster cluster(4);
  for (const NodeId node : {0, 1, 2}) cluster.KillNode(node);
  ASSERT_TRUE(cluster.WaitForMap([](const SlotMap& map) { return map.IsUp(3); }, 2s));
  cluster.KillNode(3);
  for (const NodeId node : {0, 1, 2}) cluster.StartNode(node);
  EXPECT_TRUE(cluster.WaitForMap(
      [](const SlotMap& map) { return map.GetAssignment(0).active.epoch != 0; }, 10s));
}

// Unlike a paused process, it does not find the newer maps in its sockets afterwards.
void CutOffNode(AgentCluster& cluster, NodeId node) {
  cluster.world.GetNetwork().Isolate(cluster.GetMachine(node));
  cluster.etcd.Partition(cluster.GetMachine(node));
}

void HealNetwork(AgentCluster& cluster, NodeId node) {
  cluster.world.GetNetwork().ResetConnections(cluster.GetMachine(node), 1.0);
  cluster.world.GetNetwork().HealAll();
  cluster.etcd.HealAll();
}

class LostMetadataTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.WaitUntilSettled());
    world_.RunFor(2s);
  }

  void StopNodeAndFailOver(NodeId node) {
    cluster_.GetProcess(node).process->Pause();
    ASSERT_TRUE(cluster_.WaitForFailover(node, 3s));
    world_.RunFor(6s);
  }

  void RestartWithEmptyDisk(NodeId node) {
    cluster_.KillNode(node);
    cluster_.GetMachine(node).GetDisk().Wipe();
    cluster_.StartNode(node);
  }

  absl::Status RestoreMetadata(NodeId node) {
    world_.RunFor(4s);
    return cluster_.ExecuteAdmin(node, {{"command", "restore-metadata"}}).status();
  }

  AgentCluster cluster_{3};
  simulation::World& world_ = cluster_.world;
};

TEST_F(LostMetadataTest, EmptyNodeDoesNotConfirmTheMapOfABackup) {
  const auto backup = cluster_.etcd.GetContents();
  const SlotMap old_map = cluster_.ReadMap();
  CutOffNode(cluster_, 0);
  world_.RunFor(2s);
  const SlotMap newest = cluster_.ReadMap();
  cluster_.KillNode(2);
  RestartWithEmptyDisk(1);
  cluster_.etcd.SetContents(backup);
  HealNetwork(cluster_, 0);
  for (int start_count = 0; start_count < 2; ++start_count) {  // Its second start has a map.
    world_.RunFor(10s);
    ASSERT_TRUE(cluster_.ReadMap().ranges == old_map.ranges);
    cluster_.StartNode(1);
  }
  EXPECT_THAT(cluster_.ExecuteAdmin(0, {{"command", "status"}})->at("problems").dump(),
              HasSubstr("too few nodes with data"));

  cluster_.StartNode(2);
  world_.RunFor(1s);
  EXPECT_TRUE(cluster_.ReadMap().ranges == newest.ranges);
  EXPECT_EQ(RestoreMetadata(2), absl::OkStatus());
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(LostMetadataTest, LastVoterThatKeptReadingEtcdRecoversWithAnEmptyNode) {
  StopNodeAndFailOver(2);
  cluster_.KillNode(1);
  world_.RunFor(30s);
  RestartWithEmptyDisk(1);
  EXPECT_TRUE(cluster_.WaitForMap(
      [&](const SlotMap& map) {
        return map.GetAssignment(0).active.HasVoter(cluster_.GetProcess(1).self);
      },
      5s));
}

TEST_F(LostMetadataTest, EmptyVoterMakesTheRestoreAwaitEveryNode) {
  StopNodeAndFailOver(2);
  for (const NodeId node : {0, 1, 2}) cluster_.KillNode(node);
  cluster_.etcd.SetContents({});
  cluster_.StartNode(1);
  RestartWithEmptyDisk(0);
  EXPECT_THAT(RestoreMetadata(1).ToString(), HasSubstr("nodes 2 have not stored"));
  cluster_.StartNode(2);
  EXPECT_EQ(RestoreMetadata(1), absl::OkStatus());
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(LostMetadataTest, WitnessesInABackupOfAnEarlierFenceDoNotCount) {
  cluster_.etcd.SetContents({});
  world_.RunFor(5s);
  const auto backup = cluster_.etcd.GetContents();
  CutOffNode(cluster_, 0);
  ASSERT_EQ(RestoreMetadata(1), absl::OkStatus());
  ASSERT_TRUE(cluster_.WaitForFailover(0, 3s));
  for (const NodeId node : {1, 2}) cluster_.KillNode(node);
  cluster_.etcd.SetContents(backup);
  world_.RunFor(2s);
  HealNetwork(cluster_, 0);
  EXPECT_THAT(RestoreMetadata(0).ToString(), HasSubstr("nodes 1, 2 have not stored"));
}

TEST_F(LostMetadataTest, SealAfterAnEtcdOutageCoversTheFollowersOfAFailedPendingLeader) {
  cluster_.StartNode(3);
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  const protocol::NodeList target = cluster_.ReadMap().GetAssignment(0).target;
  for (NodeId node = 0; node < 4; ++node) {
    cluster_.GetProcess(node).can_replicate_to = [](Member voter) { return voter.node != 3; };
  }
  ASSERT_TRUE(cluster_
                  .ExecuteAdmin(0, {{"command", "move-slots"},
                                    {"first", 0},
                                    {"last", 0},
                                    {"to", 3},
                                    {"from", target.back()}})
                  .ok());
  ASSERT_TRUE(cluster_.WaitForMap(
      [](const SlotMap& map) { return map.GetAssignment(0).pending.has_value(); }, 5s));
  cluster_.etcd.GetConditions().is_available = false;
  cluster_.KillNode(target.front());
  world_.RunFor(3s);
  cluster_.etcd.GetConditions().is_available = true;
  EXPECT_TRUE(cluster_.WaitForMap(
      [](const SlotMap& map) {
        return protocol::ContainsNode(map.GetAssignment(0).recovery_sources, 3);
      },
      5s));
}

TEST_F(LostMetadataTest, MistakenInitializationStopsNoNodeAndIsUndoneByDeletingIt) {
  cluster_.KillNode(2);
  ASSERT_TRUE(cluster_.WaitForFailover(2, 3s));
  world_.RunFor(1s);
  cluster_.etcd.SetContents({});
  InitializeCluster(cluster_.etcd.GetDirectClient(), {.cluster_id = "second", .nodes = {0, 1, 2}},
                    [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  RestartWithEmptyDisk(2);
  EXPECT_THAT(RestoreMetadata(0).ToString(), HasSubstr("etcd holds another cluster"));
  ASSERT_EQ(cluster_.GetProcess(2).map->cluster_id, "second");
  for (const NodeId node : {0, 1}) {
    EXPECT_EQ(cluster_.GetProcess(node).fatal_error, absl::OkStatus());
    cluster_.etcd.Partition(cluster_.GetMachine(node));
  }
  cluster_.etcd.SetContents({});
  world_.RunFor(3s);  // Node 2 is the first to find etcd empty.
  cluster_.etcd.HealAll();
  EXPECT_EQ(RestoreMetadata(0), absl::OkStatus());
  EXPECT_THAT(cluster_.GetProcess(2).fatal_error.ToString(), HasSubstr("empty the data directory"));
  RestartWithEmptyDisk(2);
  world_.RunFor(1s);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

// Restores a backup of etcd while only `stale_nodes` run, which have missed everything since.
// Returns whether they reconfigure a slot.
bool ReconfiguresOnBackup(AgentCluster& cluster, const protocol::NodeList& stale_nodes) {
  EXPECT_TRUE(cluster.WaitUntilSettled());
  cluster.world.RunFor(2s);
  const auto backup = cluster.etcd.GetContents();
  const SlotMap old_map = cluster.ReadMap();
  for (const NodeId node : stale_nodes) CutOffNode(cluster, node);
  cluster.world.RunFor(8s);
  for (const auto& [node, info] : old_map.nodes) {
    if (!protocol::ContainsNode(stale_nodes, node)) cluster.KillNode(node);
  }
  cluster.etcd.SetContents(backup);
  for (const NodeId node : stale_nodes) HealNetwork(cluster, node);
  cluster.world.RunFor(20s);
  return cluster.ReadMap().ranges != old_map.ranges;
}

TEST(StaleNodesTest, StaleMajorityDoesNotReconfigureOnABackup) {
  AgentCluster cluster(5);
  EXPECT_FALSE(ReconfiguresOnBackup(cluster, {0, 1, 2}));
}

TEST(StaleNodesTest, TwoOfFiveDoNotReconfigureOnABackup) {
  AgentCluster cluster(5);
  EXPECT_FALSE(ReconfiguresOnBackup(cluster, {0, 1}));
  ASSERT_EQ(cluster
                .ExecuteAdmin(0, {{"command", "force-recover"},
                                  {"confirm", true},
                                  {"stopped_nodes", {2, 3, 4}},
                                  {"accept_empty", true}})
                .status(),
            absl::OkStatus());
  for (const NodeId node : {2, 3, 4}) EXPECT_TRUE(cluster.WaitForFailover(node, 5s));
}

}  // namespace
}  // namespace slotkv::control
