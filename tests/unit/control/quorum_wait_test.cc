// Failures after which the remaining nodes are a quorum, and the status if they are not.
#include <gmock/gmock.h>

#include "control/confirmation/map_quorum.h"
#include "control/membership/data_nodes.h"
#include "control/placement/placement.h"
#include "tests/unit/control/agent_cluster.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using namespace std::chrono_literals;

TEST(QuorumWaitTest, SlotsFailOverFromAnyRackWithUpToHalfOfTheNodes) {
  for (const std::string_view rack_names : {"aabc", "bcaa", "aaabbc", "aaaabbcc"}) {
    std::map<NodeId, std::string> racks;
    for (const char name : rack_names) racks.emplace(racks.size(), std::string(1, name));
    for (const std::string failed_rack : {"a", "b", "c"}) {
      SCOPED_TRACE(fmt::format("rack {} of {}", failed_rack, rack_names));
      AgentCluster cluster(racks.size(), /*seed=*/1, /*slot_count=*/60, racks);
      ASSERT_TRUE(cluster.WaitUntilSettled());
      for (const auto& [node, rack] : racks) {
        if (rack == failed_rack) cluster.KillNode(node);
      }
      for (const auto& [node, rack] : racks) {
        EXPECT_TRUE(rack != failed_rack || cluster.WaitForFailover(node, 6s));
      }
    }
  }
}

TEST(QuorumWaitTest, SlotsFailOverFromTheLargestRackBesideTwoReplacedNodes) {
  AgentCluster cluster(6, /*seed=*/1, /*slot_count=*/60,
                       {{0, "a"}, {1, "a"}, {2, "b"}, {3, "b"}, {4, "c"}, {5, "c"}});
  ASSERT_TRUE(cluster.WaitUntilSettled());
  for (const NodeId node : {3, 5}) {
    cluster.KillNode(node);
    cluster.world.RunFor(cluster.repair_delay + 20s);
  }
  for (const NodeId node : {0, 1}) cluster.KillNode(node);
  for (const NodeId node : {0, 1}) EXPECT_TRUE(cluster.WaitForFailover(node, 6s));
}

TEST(QuorumWaitTest, RacksNeverLowerTheCountOfNodesThatMayFail) {
  for (const std::string_view rack_names : {"aaabc", "aaabbc", "aaaabbc"}) {
    SCOPED_TRACE(rack_names);
    SlotMap map = CreateMap(rack_names.size());
    for (auto& [node, info] : map.nodes) info.rack = rack_names[node];
    PlaceInitialSlots(map);
    for (auto& [first, last, assignment] : map.ranges) {
      assignment.active = CreateConfiguration(map.version, assignment.target);
    }
    EXPECT_EQ((SelectQuorumNodes(map).count() - 1) / 2, (rack_names.size() - 1) / 2);
  }
}

TEST(QuorumWaitTest, NewClusterServesIfItsFirstNodeDiesAfterRegistering) {
  for (const NodeId first_node : {0, 1, 2}) {
    AgentCluster cluster(3);
    for (const NodeId node : {0, 1, 2}) {
      if (node != first_node) cluster.KillNode(node);
    }
    cluster.world.RunFor(1s);
    ASSERT_EQ(cluster.ReadMap().nodes.size(), 1);
    cluster.KillNode(first_node);
    for (const NodeId node : {0, 1, 2}) {
      if (node != first_node) cluster.StartNode(node);
    }
    ASSERT_TRUE(cluster.WaitForFailover(first_node, 10s));
    EXPECT_EQ(cluster.GetPublishedMap().GetAssignment(0).active.voters.size(), 2);
    cluster.StartNode(first_node);
    EXPECT_TRUE(cluster.WaitUntilSettled());
  }
}

// Node 0 misses the start of the cluster. Then etcd and node 2 lose all that has followed it.
TEST(QuorumWaitTest, NewClusterDoesNotStartTwice) {
  AgentCluster cluster(3);
  for (const NodeId node : {1, 2}) cluster.KillNode(node);
  cluster.world.RunFor(1s);
  cluster.StartNode(1);
  cluster.world.RunFor(1s);
  const auto backup = cluster.etcd.GetContents();
  cluster.etcd.Partition(cluster.GetMachine(0));
  cluster.world.GetNetwork().Isolate(cluster.GetMachine(0));
  cluster.StartNode(2);
  ASSERT_TRUE(cluster.WaitForFailover(0, 10s));
  for (const NodeId node : {1, 2}) {
    cluster.world.GetNetwork().ResetConnections(cluster.GetMachine(node), 1.0);
    cluster.KillNode(node);
  }
  cluster.GetMachine(2).GetDisk().Wipe();
  cluster.etcd.SetContents(backup);
  cluster.etcd.HealAll();
  cluster.world.GetNetwork().HealAll();
  cluster.StartNode(2);
  cluster.world.RunFor(30s);
  EXPECT_TRUE(cluster.ReadMap().initial_nodes.empty());
  EXPECT_EQ(cluster.ReadMap().GetAssignment(0).active.epoch, 0);
}

// The parameter is whether etcd has lost its data too.
class ForcedQuorumTest : public testing::TestWithParam<bool> {};

TEST_P(ForcedQuorumTest, TwoOfSixNodesKeepConfirmingMaps) {
  AgentCluster cluster(6);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  for (const NodeId node : {1, 2, 4, 5}) cluster.KillNode(node);
  nlohmann::json request = {
      {"command", "force-recover"}, {"confirm", true}, {"stopped_nodes", {1, 2, 4, 5}}};
  if (GetParam()) {
    cluster.etcd.SetContents({});
    request = {{"command", "restore-metadata"}, {"force", true}};
  }
  cluster.world.RunFor(20s);
  ASSERT_EQ(cluster.ExecuteAdmin(0, request).status(), absl::OkStatus());
  cluster.world.RunFor(20s);
  EXPECT_EQ(GetQuorumNodes(cluster.ReadMap()), 0b001001);
  EXPECT_EQ(cluster.GetPublishedMap().version, cluster.ReadMap().version);

  for (const NodeId node : {1, 2, 4, 5}) cluster.StartNode(node);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  EXPECT_EQ(GetQuorumNodes(cluster.ReadMap()), DataNodes(cluster.ReadMap()).GetVoters());
}

INSTANTIATE_TEST_SUITE_P(Commands, ForcedQuorumTest, testing::Bool());

TEST(QuorumWaitTest, StatusNamesTheAwaitedNodes) {
  AgentCluster cluster(4);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  for (const NodeId node : {1, 3}) cluster.KillNode(node);
  cluster.world.RunFor(10s);
  for (const NodeId node : {0, 2}) {
    EXPECT_THAT(cluster.GetProcess(node).agent->GetStatus().at("problems").dump(),
                testing::HasSubstr("it awaits nodes 1, 3"));
  }
}

}  // namespace
}  // namespace slotkv::control
