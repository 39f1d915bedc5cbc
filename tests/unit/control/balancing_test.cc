// The controller's responses to load, to a lack of space and to a fragmented map.
#include <gmock/gmock.h>

#include "control/placement/leader_balancer.h"
#include "control/placement/placement.h"
#include "control/placement/range_merger.h"
#include "control/placement/space_balancer.h"
#include "tests/unit/control/agent_cluster.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::ContainsNode;
using protocol::LoadReport;
using protocol::SlotMap;
using namespace std::chrono_literals;

using SlotRates = std::map<SlotId, uint32_t>;

// The read rate at which a node is fully busy.
constexpr uint32_t kNodeCapacity = 1'000'000;

LoadReport BuildReport(const SlotMap& map, NodeId node, const SlotRates& rates) {
  LoadReport report;
  for (const auto& [slot, rate] : rates) {
    if (map.GetAssignment(slot).active.GetLeader().node != node) continue;
    report.slots.push_back({slot, {.read_rate = rate}});
    report.rates.read_rate += rate;
  }
  std::ranges::stable_sort(report.slots, std::greater{},
                           [](const auto& load) { return load.rates.GetCost(); });
  report.slots.resize(std::min(report.slots.size(), protocol::kMaxReportedSlotCount));
  report.busy_percent = std::min<uint32_t>(100, report.rates.read_rate / (kNodeCapacity / 100));
  return report;
}

// Returns `rate` for each of `slot_count` slots that `node` leads, spread over its ranges.
SlotRates LoadSlotsOfLeader(const SlotMap& map, NodeId node, size_t slot_count, uint32_t rate) {
  std::vector<SlotId> slots;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (map.GetAssignment(slot).target.front() == node) slots.push_back(slot);
  }
  SlotRates rates;
  for (size_t index = 0; index < slot_count; ++index) {
    rates[slots[index * slots.size() / slot_count]] = rate;
  }
  return rates;
}

class LeaderBalancingTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.WaitUntilSettled()); }

  void ApplyLoad(const SlotRates& rates, Duration duration) {
    for (; duration > 0s; duration -= protocol::kLoadReportInterval) {
      for (NodeId node = 0; node < GetParam(); ++node) {
        cluster_.GetProcess(node).agent->SubmitLoad(BuildReport(cluster_.ReadMap(), node, rates));
      }
      cluster_.world.RunFor(protocol::kLoadReportInterval);
    }
  }

  uint32_t GetHighestRate(const SlotRates& rates) {
    uint32_t highest_rate = 0;
    for (NodeId node = 0; node < GetParam(); ++node) {
      const LoadReport report = BuildReport(cluster_.ReadMap(), node, rates);
      highest_rate = std::max(highest_rate, report.rates.read_rate);
    }
    return highest_rate;
  }

  void ExpectNoChange(const SlotRates& rates, Duration duration) {
    const MapVersion version = cluster_.ReadMap().version;
    ApplyLoad(rates, duration);
    EXPECT_EQ(cluster_.ReadMap().version, version);
  }

  AgentCluster cluster_{GetParam(), 1, kSlotCount};
};

TEST_P(LeaderBalancingTest, SpreadsBusySlotsOnceAndARebalanceKeepsThem) {
  const SlotRates rates = LoadSlotsOfLeader(cluster_.ReadMap(), 1, 30, 40'000);
  ApplyLoad(rates, 15s);
  EXPECT_LE(GetHighestRate(rates), kNodeCapacity / 2);
  ExpectNoChange(rates, kSlotCooldown + 10s);
  const nlohmann::json reply = cluster_.ExecuteAdmin(0, {{"command", "rebalance"}}).value();
  EXPECT_EQ(reply["leader_moves"], 0);
  EXPECT_EQ(reply["replica_moves"], 0);
}

TEST_P(LeaderBalancingTest, SlotThatOverloadsAnyNodeStays) {
  ExpectNoChange(LoadSlotsOfLeader(cluster_.ReadMap(), 1, 1, kNodeCapacity), 10s);
}

TEST_P(LeaderBalancingTest, BurstsAndSkewOnIdleNodesMoveNothing) {
  for (int burst = 0; burst < 3; ++burst) {
    ExpectNoChange(LoadSlotsOfLeader(cluster_.ReadMap(), 1, 30, 40'000), 2s);
    ExpectNoChange(LoadSlotsOfLeader(cluster_.ReadMap(), 1, 30, 10'000), 5s);
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, LeaderBalancingTest, testing::Values(3, 12));

SlotMap CreatePlacedMap(size_t node_count) {
  SlotMap map = CreateMap(node_count);
  PlaceInitialSlots(map);
  return map;
}

void ActivateTargets(SlotMap& map) {
  for (protocol::SlotRange& range : map.ranges) {
    range.assignment.active = CreateConfiguration(10, range.assignment.target);
  }
}

TEST(LeaderBalancerTest, NodeWithoutAReportGetsNoLeadership) {
  SlotMap map = CreatePlacedMap(3);
  ActivateTargets(map);
  const SlotRates rates = LoadSlotsOfLeader(map, 0, 30, 40'000);
  const LeaderBalancer::Reports reports = {{0, {BuildReport(map, 0, rates)}}, {1, {}}};
  EXPECT_THAT(LeaderBalancer::ListSilentFollowers(map, reports, 0), testing::ElementsAre(1, 2));
  LeaderBalancer balancer;
  size_t moved_count = 0;
  for (Instant now; now <= Instant(kMinOverloadDuration); now += 1s) {
    moved_count += balancer.BalanceLoad(map, reports, now);
  }
  EXPECT_GT(moved_count, 10);
  for (const auto& [slot, rate] : rates) EXPECT_NE(map.GetAssignment(slot).target.front(), 2);
}

TEST(LeaderBalancerTest, MovingHotSetKeepsTheMapSmall) {
  SlotMap map = CreatePlacedMap(5);
  simulation::Random random(1);
  size_t moved_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::map<SlotId, NodeId> new_leaders;
    std::set<SlotId> slots;
    while (slots.size() < 30) {
      const auto slot = static_cast<SlotId>(random.DrawBelow(kSlotCount));
      slots.insert(slot);
      new_leaders[slot] = map.GetAssignment(slot).target.back();
    }
    ExchangeLeaders(map, new_leaders, slots);
    moved_count += std::ranges::count_if(new_leaders, [&](const auto& entry) {
      return map.GetAssignment(entry.first).target.front() == entry.second;
    });
    ASSERT_LT(map.ranges.size(), 1200);
  }
  EXPECT_EQ(moved_count, 200 * 30);
}

TEST(PlacementSpaceTest, RepairPrefersNodesWithSpace) {
  SlotMap map = CreateActiveMap(5);
  SlotMap all_full = map;
  EvacuateNodes(map, {0}, /*full_nodes=*/{3});
  EXPECT_EQ(map.ranges.size(), 3);  // Its leaders are balanced.
  for (const auto& range : map.ranges) EXPECT_TRUE(ContainsNode(range.assignment.target, 4));
  EvacuateNodes(all_full, {0}, /*full_nodes=*/{3, 4});
  for (const auto& range : all_full.ranges) EXPECT_FALSE(ContainsNode(range.assignment.target, 0));
}

class SpaceBalancerTest : public testing::Test {
 protected:
  // Reports refusals of slot 7 by `node` that are `duration` apart, and returns the slot's target.
  protocol::NodeList RefuseReplica(NodeId node, Duration duration = kMinRefusalDuration) {
    const protocol::SlotReport report{protocol::SlotReport::Type::kNoSpace, 7, 10, {node, 1}};
    balancer_.RecordReports({&report, 1}, now_);
    balancer_.RecordReports({&report, 1}, now_ += duration);
    std::set<NodeId> full_nodes = balancer_.ListRefusingNodes(map_, now_);
    full_nodes.insert(nodes_short_of_space_.begin(), nodes_short_of_space_.end());
    balancer_.MoveRefusedReplicas(map_, full_nodes);
    return map_.GetAssignment(7).target;
  }

  SlotMap map_ = CreateActiveMap(5);
  protocol::SlotAssignment& assignment_ = map_.ranges[0].assignment;
  std::set<NodeId> nodes_short_of_space_;
  SpaceBalancer balancer_;
  Instant now_;
};

TEST_F(SpaceBalancerTest, LearnerIsReplacedUntilNoNodeHasRoom) {
  assignment_.active = CreateConfiguration(10, {0, 1});
  nodes_short_of_space_ = {3};
  EXPECT_THAT(RefuseReplica(2, 1s), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(RefuseReplica(2, 1s), testing::ElementsAre(0, 1, 4));
  EXPECT_THAT(RefuseReplica(4), testing::ElementsAre(0, 1, 3));
  EXPECT_THAT(balancer_.CountUnplacedReplicas(map_, now_), testing::IsEmpty());
  EXPECT_THAT(RefuseReplica(3, 3s), testing::ElementsAre(0, 1, 3));
  EXPECT_THAT(balancer_.CountUnplacedReplicas(map_, now_),
              testing::ElementsAre(testing::Pair(3, 1)));
  EXPECT_THAT(map_.GetAssignment(8).target, testing::ElementsAre(0, 1, 2));
}

TEST_F(SpaceBalancerTest, UnavailableSlotAlsoTriesANodeThatIsShortOfSpace) {
  assignment_.pending = CreateConfiguration(20, {0, 2});
  assignment_.active.voters.back().incarnation = 0;
  nodes_short_of_space_ = {3, 4};
  EXPECT_THAT(RefuseReplica(2), testing::ElementsAre(0, 1, testing::AnyOf(3, 4)));
}

TEST_F(SpaceBalancerTest, MigrationToAFullNodeIsUndone) {
  assignment_.target = {0, 1, 3};
  EXPECT_THAT(RefuseReplica(3), testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(map_.ranges.size(), 3);
}

TEST_F(SpaceBalancerTest, RepeatedMigrationIsNotUndoneByAnEarlierRefusal) {
  assignment_.target = {0, 1, 3};
  const SlotMap migrating_map = map_;
  RefuseReplica(3);
  balancer_.ListRefusingNodes(map_, now_);
  map_ = migrating_map;
  EXPECT_THAT(RefuseReplica(3, 1s), testing::ElementsAre(0, 1, 3));
}

TEST_F(SpaceBalancerTest, DrainingVoterKeepsAReplicaThatFitsNowhere) {
  map_.nodes[2].is_draining = true;
  assignment_.target = {0, 1, 3};
  EXPECT_THAT(RefuseReplica(3), testing::ElementsAre(0, 1, 4));
  EXPECT_THAT(RefuseReplica(4), testing::ElementsAre(0, 1, 2));
}

TEST_F(SpaceBalancerTest, ActiveVoterKeepsItsReplica) {
  EXPECT_THAT(RefuseReplica(2), testing::ElementsAre(0, 1, 2));
}

TEST(RangeMergerTest, BoundsAMapInWhichEverySlotHasItsOwnEpoch) {
  SlotMap map = CreateActiveMap(3);
  map.version = 2 * kSlotCount;
  map.ranges.clear();
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    // Slot 5 lacks a voter, so it must be left to the other rules.
    const auto voters = slot == 5 ? protocol::NodeList{0, 1} : protocol::NodeList{0, 1, 2};
    AppendRange(map.ranges, slot, slot,
                {.active = CreateConfiguration(slot + 1, voters), .target = {0, 1, 2}});
  }
  for (; MergeRanges(map); ++map.version) {
    size_t pending_slot_count = 0;
    for (protocol::SlotRange& range : std::exchange(map.ranges, {})) {
      if (const auto pending = std::exchange(range.assignment.pending, {})) {
        ASSERT_EQ(pending->voters, range.assignment.active.voters);
        range.assignment.active = *pending;
        pending_slot_count += range.GetSlotCount();
      }
      AppendRange(map.ranges, range.first, range.last, range.assignment);
    }
    ASSERT_LE(pending_slot_count, kMaxMergedSlotCount);
  }
  EXPECT_LE(map.ranges.size(), 3 + kSlotCount / kSlotsPerRedundantRange);
  EXPECT_EQ(map.GetAssignment(5).active.epoch, 6);
}

}  // namespace
}  // namespace slotkv::control
