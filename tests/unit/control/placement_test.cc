#include "control/placement/placement.h"

#include <gtest/gtest.h>

#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;
using protocol::SlotRange;

struct NodeShare {
  size_t replica_count = 0;
  size_t leader_count = 0;
  std::set<NodeId> partners;  // Including itself.
};

std::map<NodeId, NodeShare> CountShares(const SlotMap& map) {
  std::map<NodeId, NodeShare> shares;
  for (const SlotRange& range : map.ranges) {
    const protocol::NodeList& target = range.assignment.target;
    for (const NodeId node : target) {
      shares[node].replica_count += range.GetSlotCount();
      if (node == target.front()) shares[node].leader_count += range.GetSlotCount();
      shares[node].partners.insert(target.begin(), target.end());
    }
  }
  return shares;
}

size_t CountMovedReplicas(const SlotMap& before, const SlotMap& after) {
  size_t count = 0;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    for (const NodeId node : after.GetAssignment(slot).target) {
      if (!protocol::ContainsNode(before.GetAssignment(slot).target, node)) ++count;
    }
  }
  return count;
}

void ExpectRackRule(const SlotMap& map, size_t expected_rack_count) {
  for (const SlotRange& range : map.ranges) {
    std::set<std::string> racks;
    for (const NodeId node : range.assignment.target) racks.insert(map.nodes.at(node).rack);
    const std::set<NodeId> nodes(range.assignment.target.begin(), range.assignment.target.end());
    ASSERT_EQ(nodes.size(), 3) << "slot " << range.first;
    ASSERT_EQ(racks.size(), expected_rack_count) << "slot " << range.first;
  }
}

struct ClusterShape {
  size_t node_count = 0;
  size_t rack_count = 0;
};

class PlacementTest : public testing::TestWithParam<ClusterShape> {
 protected:
  PlacementTest() { PlaceInitialSlots(map_); }

  void ExpectBalanced(size_t node_count, size_t max_scatter_width) {
    ExpectRackRule(map_, std::min<size_t>(GetParam().rack_count, 3));
    const std::map<NodeId, NodeShare> shares = CountShares(map_);
    ASSERT_EQ(shares.size(), node_count);
    const double mean_leader_count = static_cast<double>(kSlotCount) / node_count;
    size_t scatter_width = 0;
    for (const auto& [node, share] : shares) {
      ASSERT_NEAR(share.replica_count, 3 * mean_leader_count, 0.3 * mean_leader_count) << node;
      ASSERT_NEAR(share.leader_count, mean_leader_count, 0.1 * mean_leader_count) << node;
      scatter_width = std::max(scatter_width, share.partners.size() - 1);
    }
    RecordProperty("scatter_width", std::to_string(scatter_width));
    RecordProperty("range_count", std::to_string(map_.ranges.size()));
    EXPECT_LE(scatter_width, max_scatter_width);
  }

  size_t node_count_ = GetParam().node_count;
  SlotMap map_ = CreateMap(node_count_, GetParam().rack_count);
};

TEST_P(PlacementTest, InitialPlacementIsBalancedAndStable) {
  ExpectBalanced(node_count_, 4);
  EXPECT_EQ(map_.ranges.size(), 2 * node_count_);
  EXPECT_EQ(ComputeMeanPeerCount(map_), std::min<size_t>(node_count_ - 1, 4));
  SlotMap rebalanced = map_;
  RebalanceSlots(rebalanced);
  EXPECT_TRUE(rebalanced == map_);
}

TEST_P(PlacementTest, RebalanceMovesLittleMoreThanTheShareOfNewNodes) {
  const SlotMap before = map_;
  // With few racks, equal shares need one new node in each.
  const size_t added_count = GetParam().rack_count <= 4 ? GetParam().rack_count : 2;
  for (size_t index = 0; index < added_count; ++index) {
    AddNode(map_, node_count_ + index, GetParam().rack_count);
  }
  RebalanceSlots(map_);
  ExpectBalanced(node_count_ + added_count, 40);
  EXPECT_LE(CountMovedReplicas(before, map_),
            1.05 * 3 * kSlotCount * added_count / (node_count_ + added_count));
}

TEST_P(PlacementTest, EvacuationMovesOnlyTheReplicasOfTheNode) {
  const SlotMap before = map_;
  EvacuateNodes(map_, {1});
  if (node_count_ == 3) {
    EXPECT_TRUE(map_ == before);
    return;
  }
  EXPECT_FALSE(CountShares(map_).contains(1));
  EXPECT_EQ(CountMovedReplicas(before, map_), CountShares(before).at(1).replica_count);
  if (GetParam().rack_count != 3 || node_count_ > 50) ExpectBalanced(node_count_ - 1, 40);
}

TEST_P(PlacementTest, RebalanceOntoARepairedNodeRestoresTheRing) {
  const SlotMap initial_map = map_;
  EvacuateNodes(map_, {1});
  const SlotMap repaired_map = map_;
  RebalanceSlots(map_);
  ExpectBalanced(node_count_, 4);
  EXPECT_LE(CountMovedReplicas(repaired_map, map_),
            1.05 * CountShares(initial_map).at(1).replica_count);
}

TEST_P(PlacementTest, RegroupRestoresTheRingAndThenMovesNothing) {
  const size_t added_count = std::min<size_t>(GetParam().rack_count, 10);
  for (size_t index = 0; index < added_count; ++index) {
    AddNode(map_, node_count_ + index, GetParam().rack_count);
    RebalanceSlots(map_);
  }
  const SlotMap before = map_;
  RebalanceSlots(map_, RebalanceGoal::kFewestPeers);
  ExpectBalanced(node_count_ + added_count, 4);
  EXPECT_LE(CountMovedReplicas(before, map_), 2 * kSlotCount);
  SlotMap regrouped_again = map_;
  RebalanceSlots(regrouped_again, RebalanceGoal::kFewestPeers);
  EXPECT_TRUE(regrouped_again == map_);
}

TEST_P(PlacementTest, RebalanceOfADoubledClusterUsesTheRing) {
  map_ = CreateMap(std::max<size_t>(node_count_ / 2, 3), GetParam().rack_count);
  PlaceInitialSlots(map_);
  while (map_.nodes.size() < node_count_) AddNode(map_, map_.nodes.size(), GetParam().rack_count);
  RebalanceSlots(map_);
  ExpectBalanced(node_count_, 4);
}

INSTANTIATE_TEST_SUITE_P(Shapes, PlacementTest,
                         testing::ValuesIn(std::vector<ClusterShape>{{3, 1},
                                                                     {3, 3},
                                                                     {4, 1},
                                                                     {5, 1},
                                                                     {6, 2},
                                                                     {6, 3},
                                                                     {12, 4},
                                                                     {24, 1},
                                                                     {48, 8},
                                                                     {198, 3},
                                                                     {200, 1},
                                                                     {200, 10},
                                                                     {1000, 25}}),
                         [](const auto& info) {
                           return fmt::format("{}Nodes{}Racks", info.param.node_count,
                                              info.param.rack_count);
                         });

TEST(PlacementRuleTest, RackRuleOverridesBalance) {
  SlotMap map = CreateMap(8);
  map.nodes[0].rack = "first";
  map.nodes[1].rack = "second";
  PlaceInitialSlots(map);
  ExpectRackRule(map, 3);
  EXPECT_EQ(CountShares(map).at(0).replica_count, kSlotCount);
  EXPECT_NEAR(CountShares(map).at(7).replica_count, kSlotCount / 6.0, 2);
}

TEST(PlacementRuleTest, RingSeparatesRacksOfUnequalSizes) {
  for (size_t node_count = 12; node_count < 40; ++node_count) {
    for (const size_t rack_count : {4, 5, 7}) {
      SlotMap map = CreateMap(node_count, rack_count);
      PlaceInitialSlots(map);
      ExpectRackRule(map, 3);
      EXPECT_EQ(ComputeMeanPeerCount(map), 4) << node_count << " nodes, " << rack_count << " racks";
    }
  }
}

TEST(PlacementRuleTest, RebalanceRestoresTheRackRule) {
  SlotMap map = CreateMap(6);
  PlaceInitialSlots(map);
  for (NodeId node = 0; node < 6; ++node) AddNode(map, node, 3);
  RebalanceSlots(map);
  ExpectRackRule(map, 3);
}

TEST(PlacementRuleTest, RebalanceLeavesTheReplicasOfDownNodes) {
  SlotMap map = CreateMap(5);
  PlaceInitialSlots(map);
  const size_t replica_count = CountShares(map).at(2).replica_count;
  map.nodes[2].state = protocol::NodeState::kDown;
  AddNode(map, 5);
  RebalanceSlots(map);
  EXPECT_EQ(CountShares(map).at(2).replica_count, replica_count);
  EXPECT_NEAR(CountShares(map).at(5).replica_count, (3 * kSlotCount - replica_count) / 5.0, 2);
}

TEST(PlacementRuleTest, PlacesOnlyTheSlotsInUse) {
  for (size_t slot_count = 1; slot_count < 20; ++slot_count) {
    SlotMap map = CreateMap(5);
    map.initial_slot_count = slot_count;
    PlaceInitialSlots(map);
    for (size_t slot = 0; slot < 20; ++slot) {
      EXPECT_EQ(map.GetAssignment(slot).target.size(), slot < slot_count ? 3 : 0);
    }
    EXPECT_LT(CountShares(map).rbegin()->first, 5);
  }
}

}  // namespace
}  // namespace slotkv::control
