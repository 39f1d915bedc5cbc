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
    world_.RunFor(3s);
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
    ASSERT_TRUE(cluster_.GetPublishedMap().ranges == old_map.ranges);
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

TEST_F(LostMetadataTest, LastVoterRecoversWithAnEmptyNode) {
  StopNodeAndFailOver(2);
  cluster_.KillNode(1);
  world_.RunFor(30s);
  RestartWithEmptyDisk(1);
  EXPECT_TRUE(cluster_.WaitForMap(
      [&](auto&) {
        return cluster_.GetPublishedMap().GetAssignment(0).active.HasVoter(
            cluster_.GetProcess(1).self);
      },
      5s));
}

TEST_F(LostMetadataTest, EmptyVoterMakesTheRestoreAwaitItsPossiblePartners) {
  cluster_.StartNode(3);
  StopNodeAndFailOver(2);
  for (const NodeId node : {0, 1, 2, 3}) cluster_.KillNode(node);
  cluster_.etcd.SetContents({});
  cluster_.StartNode(1);
  RestartWithEmptyDisk(0);
  EXPECT_THAT(RestoreMetadata(1).ToString(), HasSubstr("nodes 3 have not stored"));
  cluster_.StartNode(3);
  EXPECT_EQ(RestoreMetadata(1), absl::OkStatus());
  cluster_.StartNode(2);
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_F(LostMetadataTest, ContributorsInABackupOfAnEarlierFenceDoNotCount) {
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
  EXPECT_THAT(RestoreMetadata(0).ToString(), HasSubstr("this node has not stored"));
  EXPECT_THAT(RestoreMetadata(0).ToString(), HasSubstr("nodes 1, 2 have not stored"));
}

TEST_F(LostMetadataTest, ActivationSurvivesTheLossOfEtcdAndOfItsFirstPublisher) {
  cluster_.KillNode(2);
  MapPointer activated_map;
  NodeId publisher = kNoNode;
  const auto has_published_activation = [&](NodeId node) {
    std::tie(publisher, activated_map) = std::tie(node, cluster_.GetProcess(node).map);
    return !activated_map->GetAssignment(0).active.HasNode(2);
  };
  ASSERT_TRUE(world_.RunUntil(
      [&] { return has_published_activation(0) || has_published_activation(1); }, 3s));
  for (const NodeId node : {0, 1}) cluster_.GetMachine(node).LosePower();
  cluster_.etcd.SetContents({});
  for (const NodeId node : {0, 1, 2}) cluster_.StartNode(node);
  RestartWithEmptyDisk(publisher);
  world_.RunFor(3s);
  EXPECT_TRUE(CoversEpochs(cluster_.ReadMap(), *activated_map));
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
  ASSERT_EQ(cluster_.GetProcess(2).agent->GetStatus().at("cluster_id"), "second");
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
  return cluster.GetPublishedMap().ranges != old_map.ranges;
}

TEST(StaleNodesTest, MajorityHasMissedNoPublishedMap) {
  AgentCluster cluster(5);
  EXPECT_TRUE(ReconfiguresOnBackup(cluster, {0, 1, 2}));
}

TEST(StaleNodesTest, TwoOfFiveDoNotReconfigureOnABackup) {
  AgentCluster cluster(5);
  EXPECT_FALSE(ReconfiguresOnBackup(cluster, {0, 1}));
  cluster.allows_forks = true;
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
