#include <gtest/gtest.h>

#include "base/instrumentation.h"
#include "control/placement/rack_rule.h"
#include "control/placement/reconciler.h"
#include "control/placement/slot_rules.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using protocol::NodeList;
using protocol::NodeState;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotReport;
using enum SlotReport::Type;
using namespace std::chrono_literals;

struct RuleCase {
  const char* name;
  NodeList active = {0, 1, 2};  // Epoch 10.
  NodeList pending;             // Epoch 20.
  NodeList target = {0, 1, 2};
  NodeList recovery_sources;
  NodeList down;
  NodeList stopping;
  NodeList restarted;
  NodeList started_empty;
  std::vector<std::pair<SlotReport::Type, NodeId>> reports;
  NodeList expected;  // The new pending voters, in their current incarnations. Empty: no change.
};

const RuleCase kRuleCases[] = {
    {.name = "healthy slot stays"},
    {.name = "first configuration is the target", .active = {}, .expected = {0, 1, 2}},
    {.name = "first configuration omits a down node",
     .active = {},
     .down = {0},
     .expected = {1, 2}},
    {.name = "dead follower is dropped", .down = {1}, .expected = {0, 2}},
    {.name = "dead leader is succeeded", .down = {0}, .expected = {1, 2}},
    {.name = "stopping leader is succeeded", .stopping = {0}, .expected = {1, 2}},
    {.name = "restarted voter is dropped", .restarted = {0}, .expected = {1, 2}},
    {.name = "one live node cannot form a configuration", .down = {1, 2}},
    {.name = "sole survivor leads a restarted voter", .restarted = {0, 1}, .expected = {2, 0}},
    {.name = "sole survivor leads a learner", .active = {0, 1}, .down = {0}, .expected = {1, 2}},
    {.name = "restarted voter replaces a substitute",
     .active = {2, 1},
     .pending = {2, 0},
     .restarted = {1},
     .expected = {2, 1}},
    {.name = "substitute stays if the restarted voter is empty",
     .active = {2, 1},
     .pending = {2, 0},
     .restarted = {1},
     .started_empty = {1}},
    {.name = "learner precedes an empty voter",
     .active = {2, 1},
     .target = {1, 2, 0},
     .restarted = {1},
     .started_empty = {1},
     .expected = {2, 0}},
    {.name = "empty voter is the last substitute",
     .active = {2, 1},
     .down = {0},
     .restarted = {1},
     .started_empty = {1},
     .expected = {2, 1}},
    {.name = "cold restart omits an empty voter",
     .restarted = {0, 1, 2},
     .started_empty = {0},
     .expected = {1, 2}},
    {.name = "resumed voter replaces a substitute",
     .active = {2, 1},
     .pending = {2, 0},
     .started_empty = {1},
     .expected = {2, 1}},
    {.name = "substitute that has caught up stays",
     .active = {2, 1},
     .pending = {2, 0},
     .restarted = {1},
     .reports = {{kLearnerReady, 0}}},
    {.name = "substitute stays if the restarted voter lags",
     .active = {2, 1},
     .pending = {2, 0},
     .restarted = {1},
     .reports = {{kVoterLagging, 1}}},
    {.name = "substitute with the highest log stays",
     .active = {2, 1},
     .pending = {0, 2},
     .restarted = {1},
     .reports = {{kLeaderLagging, 0}}},
    {.name = "cold restart uses all three", .restarted = {0, 1, 2}, .expected = {0, 1, 2}},
    {.name = "cold restart prefers a damaged node to a lagging one",
     .active = {0, 2, 1},
     .restarted = {0, 1, 2},
     .reports = {{kDamaged, 0}, {kDamaged, 1}, {kVoterLagging, 2}},
     .expected = {0, 1}},
    {.name = "valid pending configuration stays", .pending = {1, 2}},
    {.name = "pending configuration is not withdrawn", .pending = {1, 2}, .down = {0, 1}},
    {.name = "failed pending voter is replaced",
     .pending = {0, 1, 3},
     .target = {0, 1, 3},
     .down = {3},
     .expected = {0, 1, 2}},
    {.name = "restarted pending leader is replaced",
     .pending = {1, 2},
     .restarted = {1},
     .expected = {0, 2}},
    {.name = "learner that is not ready waits", .active = {0, 1}},
    {.name = "ready learner is added",
     .active = {1, 2},
     .reports = {{kLearnerReady, 0}},
     .expected = {1, 2, 0}},
    {.name = "ready learner outside the target is ignored",
     .active = {0, 1},
     .reports = {{kLearnerReady, 3}}},
    {.name = "ready learner replaces a follower",
     .target = {0, 3, 2},
     .reports = {{kLearnerReady, 3}},
     .expected = {0, 2, 3}},
    {.name = "active voter succeeds a leader that migrates",
     .target = {3, 1, 2},
     .reports = {{kLearnerReady, 3}},
     .expected = {1, 2, 3}},
    {.name = "two active voters stay when all three migrate",
     .target = {3, 4, 5},
     .reports = {{kLearnerReady, 3}, {kLearnerReady, 4}, {kLearnerReady, 5}},
     .expected = {0, 1, 3}},
    {.name = "lagging voter is dropped", .reports = {{kVoterLagging, 2}}, .expected = {0, 1}},
    {.name = "lagging voter of two stays", .active = {0, 1}, .reports = {{kVoterLagging, 1}}},
    {.name = "lagging pending voter is exchanged",
     .pending = {0, 1},
     .restarted = {2},
     .reports = {{kVoterLagging, 1}},
     .expected = {0, 2}},
    {.name = "lagging pending voter stays if the alternative lags too",
     .pending = {0, 2},
     .reports = {{kVoterLagging, 1}, {kVoterLagging, 2}}},
    {.name = "of two lagging nodes, the one that may drop its contents is the learner",
     .active = {0, 1},
     .pending = {0, 2},
     .reports = {{kVoterLagging, 1}, {kVoterLagging, 2}},
     .expected = {0, 1}},
    {.name = "node with the highest log leads",
     .pending = {0, 1},
     .restarted = {2},
     .reports = {{kLeaderLagging, 2}},
     .expected = {2, 0, 1}},
    {.name = "pending leader that needs a copy leaves if two other voters remain",
     .pending = {0, 1, 2},
     .reports = {{kLeaderLagging, 2}},
     .expected = {2, 1}},
    {.name = "pending leader that needs a copy stays if another voter is down",
     .pending = {0, 1, 2},
     .down = {1},
     .reports = {{kLeaderLagging, 2}},
     .expected = {2, 0}},
    {.name = "damaged leader is dropped", .reports = {{kDamaged, 0}}, .expected = {1, 2}},
    {.name = "damaged leader of two follows",
     .active = {0, 1},
     .reports = {{kDamaged, 0}},
     .expected = {1, 0}},
    {.name = "replacement of a forced recovery is led by a source",
     .pending = {3, 4},
     .target = {3, 4, 5},
     .recovery_sources = {3, 2},
     .down = {0, 1, 3},
     .expected = {2, 4}},
    {.name = "forced recovery without a live source stays",
     .pending = {3, 4},
     .target = {3, 4, 5},
     .recovery_sources = {3},
     .down = {3}},
};

TEST(SlotRulesTest, SelectsVotersAndThenKeepsThem) {
  for (const RuleCase& test_case : kRuleCases) {
    SCOPED_TRACE(test_case.name);
    SlotMap map = CreateActiveMap(6);
    for (const NodeId node : test_case.down) map.nodes[node].state = NodeState::kDown;
    for (const NodeId node : test_case.stopping) map.nodes[node].state = NodeState::kStopping;
    for (const NodeId node : test_case.restarted) map.nodes[node].incarnation = 50;
    for (const NodeId node : test_case.started_empty) map.nodes[node].has_started_empty = true;
    SlotAssignment assignment{
        .active = CreateConfiguration(test_case.active.empty() ? 0 : 10, test_case.active),
        .target = test_case.target,
        .recovery_epoch = test_case.recovery_sources.empty() ? Epoch{0} : 20,
        .recovery_sources = test_case.recovery_sources};
    if (!test_case.pending.empty()) assignment.pending = CreateConfiguration(20, test_case.pending);
    std::vector<SlotReport> reports;
    reports.reserve(test_case.reports.size());
    for (const auto& [type, node] : test_case.reports) {
      reports.push_back(
          {type, 0, assignment.GetLatestConfiguration().epoch, map.GetCurrentMember(node)});
    }

    const std::optional<SlotAssignment> next = ReconcileSlot(map, assignment, reports);
    EXPECT_EQ(next.has_value(), !test_case.expected.empty());
    if (!next) continue;
    assignment.pending = protocol::Configuration{.epoch = map.version};
    for (const NodeId node : test_case.expected) {
      assignment.pending->voters.push_back(map.GetCurrentMember(node));
    }
    EXPECT_TRUE(*next == assignment);
    ++map.version;
    EXPECT_FALSE(ReconcileSlot(map, *next, reports).has_value());
  }
}

TEST(SlotRulesTest, SourcesOfARestoreOutlastAPendingConfiguration) {
  SlotMap map = CreateActiveMap(5);
  SlotAssignment& assignment = map.ranges[0].assignment;
  assignment.pending = CreateConfiguration(20, {0, 3, 4});
  assignment.recovery_sources = {3};
  EXPECT_FALSE(ReconcileSlot(map, assignment, {}).has_value()) << "a source need not lead";

  map.nodes[0].state = NodeState::kDown;
  EXPECT_EQ(ReconcileSlot(map, assignment, {}).value().recovery_sources, NodeList{3});
}

class ReconcilerTest : public testing::Test {
 protected:
  void Report(SlotReport::Type type, SlotId slot, Epoch epoch, NodeId subject) {
    const SlotReport report{type, slot, epoch, map_.GetCurrentMember(subject)};
    reconciler_.RecordReports(map_, {&report, 1}, now_);
  }

  Instant Reconcile() {
    ++map_.version;
    return reconciler_.Reconcile(map_, now_);
  }

  SlotAssignment& GetFirstAssignment() { return map_.ranges[0].assignment; }

  SlotMap map_ = CreateActiveMap(4);
  Reconciler reconciler_{/*repair_delay=*/60s};
  Instant now_;
};

TEST_F(ReconcilerTest, ActivatesOnlyTheReportedSlotAndEndsItsRecovery) {
  GetFirstAssignment().pending = CreateConfiguration(20, {0, 1});
  GetFirstAssignment().recovery_epoch = 20;
  GetFirstAssignment().recovery_sources = {0};
  Report(kActivate, 7, 20, 0);
  Report(kActivate, 8, 20, 1);  // Not the pending leader.
  Reconcile();
  const SlotAssignment expected{
      .active = CreateConfiguration(20, {0, 1}), .target = {0, 1, 2}, .recovery_epoch = 20};
  EXPECT_TRUE(map_.GetAssignment(7) == expected);
  EXPECT_TRUE(map_.GetAssignment(6).pending && map_.GetAssignment(8).pending);
}

TEST_F(ReconcilerTest, IgnoresActivationOfAReplacedEpoch) {
  GetFirstAssignment().pending = CreateConfiguration(20, {0, 1});
  Report(kActivate, 0, 20, 0);
  GetFirstAssignment().pending = CreateConfiguration(30, {0, 2});
  Report(kActivate, 1, 20, 0);
  Reconcile();
  EXPECT_EQ(map_.GetAssignment(0).active.epoch, 10);
  EXPECT_EQ(map_.GetAssignment(1).active.epoch, 10);

  const instrumentation::ScopedPlantedBug bug("activate_stale_epoch");
  Report(kActivate, 1, 20, 0);
  Reconcile();
  EXPECT_EQ(map_.GetAssignment(1).active.epoch, 30);
}

TEST_F(ReconcilerTest, RemembersLaggingVotersAcrossPendingConfigurations) {
  GetFirstAssignment().pending = CreateConfiguration(20, {0, 1});
  Report(kVoterLagging, 0, 20, 1);
  Reconcile();
  const protocol::Configuration second = *GetFirstAssignment().pending;
  EXPECT_TRUE(second.HasNode(2));
  now_ += 10s;
  Report(kVoterLagging, 0, second.epoch, 2);
  Reconcile();
  EXPECT_TRUE(GetFirstAssignment().pending == second);
  Report(kLearnerReady, 0, second.epoch, 1);
  Reconcile();
  EXPECT_TRUE(GetFirstAssignment().pending->HasNode(1));
}

TEST_F(ReconcilerTest, PromotesTheLearnersOfARangeInWholeBatches) {
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  for (SlotId slot = 0; slot < kSlotCount; slot += 2) Report(kLearnerReady, slot, 10, 2);
  EXPECT_EQ(Reconcile(), now_ + kMaxPromotionDelay);
  for (SlotId slot = 1; slot < kSlotCount; slot += 2) Report(kLearnerReady, slot, 10, 2);
  Reconcile();
  EXPECT_EQ(map_.ranges.size(), 2);
  EXPECT_EQ(map_.ranges[0].GetSlotCount(), kPlannedChangeBatchSize);
  EXPECT_TRUE(GetFirstAssignment().GetLatestConfiguration().HasNode(2));
}

TEST_F(ReconcilerTest, PromotesPartOfARangeAfterTheDelay) {
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  Report(kLearnerReady, 0, 10, 2);
  now_ += kMaxPromotionDelay;
  Report(kLearnerReady, 0, 10, 2);
  Reconcile();
  EXPECT_TRUE(map_.GetAssignment(0).pending && !map_.GetAssignment(1).pending);
}

TEST_F(ReconcilerTest, PromotesScatteredSlotsOnlyAfterTheLongerDelay) {
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  const auto reconcile_after = [&](Duration delay) {
    now_ += delay;
    for (const SlotId slot : {0, 1, 3, 5}) Report(kLearnerReady, slot, 10, 2);
    Reconcile();
  };
  reconcile_after(0s);
  reconcile_after(kMaxPromotionDelay);
  EXPECT_EQ(map_.ranges.size(), 2);
  EXPECT_TRUE(map_.GetAssignment(1).pending);
  reconcile_after(kMaxScatteredPromotionDelay - kMaxPromotionDelay);
  EXPECT_TRUE(map_.GetAssignment(5).pending && !map_.GetAssignment(4).pending);
}

TEST_F(ReconcilerTest, DelaysScatteredSlotsInProportionToTheirGaps) {
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  const auto count_ranges_after = [&](Duration delay) {
    now_ += delay;
    for (size_t slot = 1; slot < 2 * kGapsPerScatteredDelay; slot += 2) {
      Report(kLearnerReady, slot, 10, 2);
    }
    Reconcile();
    return map_.ranges.size();
  };
  EXPECT_EQ(count_ranges_after(0s), 1);
  EXPECT_EQ(count_ranges_after(kMaxScatteredPromotionDelay), 1);
  EXPECT_EQ(count_ranges_after(kMaxScatteredPromotionDelay), 2 * kGapsPerScatteredDelay + 1);
}

TEST_F(ReconcilerTest, ReadySuccessorReplacesALeavingLeaderInOneStep) {
  GetFirstAssignment().target = {3, 1, 2};
  for (SlotId slot = 0; slot < kSlotCount; ++slot) Report(kSuccessorReady, slot, 10, 3);
  Reconcile();
  EXPECT_TRUE(GetFirstAssignment().pending == CreateConfiguration(map_.version, {3, 1, 2}));
}

TEST_F(ReconcilerTest, DoesNotPromoteALearnerThatRestartedAfterItsReport) {
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  for (SlotId slot = 0; slot < kSlotCount; ++slot) Report(kLearnerReady, slot, 10, 2);
  map_.nodes[2].incarnation = 50;
  Reconcile();
  EXPECT_FALSE(GetFirstAssignment().pending);
}

TEST_F(ReconcilerTest, PacesLeaderTransfers) {
  GetFirstAssignment().target = {2, 0, 1};
  Reconcile();
  EXPECT_FALSE(GetFirstAssignment().pending);
  for (SlotId slot = 0; slot < kSlotCount; ++slot) Report(kSuccessorReady, slot, 10, 2);
  Reconcile();
  EXPECT_EQ(Reconcile(), now_ + kLeaderTransferInterval);
  EXPECT_EQ(map_.ranges[0].GetSlotCount(), kLeaderTransferBatchSize);
  EXPECT_EQ(GetFirstAssignment().pending->GetLeader().node, 2);
  EXPECT_FALSE(map_.GetAssignment(kLeaderTransferBatchSize).pending);
  now_ += kLeaderTransferInterval;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) Report(kSuccessorReady, slot, 10, 2);
  Reconcile();
  EXPECT_TRUE(map_.GetAssignment(kLeaderTransferBatchSize).pending);
}

TEST_F(ReconcilerTest, ReturnedNodeGetsBackTheReplicasThatAreNotRebuiltYet) {
  map_.nodes[2].state = NodeState::kDown;
  GetFirstAssignment().active = CreateConfiguration(10, {0, 1});
  Reconcile();
  now_ += 60s;
  Reconcile();
  ASSERT_GT(map_.ranges.size(), 1);
  GetFirstAssignment().active = CreateConfiguration(20, {0, 1, 3});
  map_.nodes[2].state = NodeState::kUp;
  Reconcile();
  EXPECT_TRUE(std::ranges::is_permutation(map_.GetAssignment(0).target, NodeList{0, 1, 3}));
  EXPECT_TRUE(
      std::ranges::is_permutation(map_.GetAssignment(kSlotCount - 1).target, NodeList{0, 1, 2}));
}

TEST_F(ReconcilerTest, RestoresTheRackRuleOnceTheRackHasANodeWithRoom) {
  for (NodeId node = 0; node < 4; ++node) AddNode(map_, node, /*rack_count=*/3);
  Reconcile();  // Node 2 is a voter.
  GetFirstAssignment() = {.active = CreateConfiguration(10, {0, 1, 3}), .target = {0, 1, 3}};
  map_.nodes[2].state = NodeState::kDown;
  Reconcile();
  EXPECT_TRUE(RackRule(map_).IsViolatedBy(GetFirstAssignment().target));
  map_.nodes[2].state = NodeState::kUp;
  reconciler_.Reconcile(map_, now_, /*full_nodes=*/{2});
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 3}));
  Reconcile();
  for (const protocol::SlotRange& range : map_.ranges) {
    EXPECT_FALSE(RackRule(map_).IsViolatedBy(range.assignment.target));
  }
}

TEST_F(ReconcilerTest, FirstNodeOfANewRackGetsNoReplica) {
  for (NodeId node = 0; node < 3; ++node) AddNode(map_, node, /*rack_count=*/2);
  map_.nodes[3].rack = "new";
  const std::vector<protocol::SlotRange> ranges = map_.ranges;
  Reconcile();
  EXPECT_TRUE(map_.ranges == ranges);
}

TEST_F(ReconcilerTest, DividesTheSlotsOfALostLeaderAmongItsFollowers) {
  map_ = CreateActiveMap(3);
  map_.nodes[0].state = NodeState::kDown;
  Reconcile();
  std::array<size_t, 3> led_slot_counts{};
  for (const protocol::SlotRange& range : map_.ranges) {
    led_slot_counts[range.assignment.GetLatestConfiguration().GetLeader().node] +=
        range.GetSlotCount();
  }
  EXPECT_EQ(led_slot_counts[1], kSlotCount / 2);
  EXPECT_EQ(led_slot_counts[2], kSlotCount / 2);
}

TEST_F(ReconcilerTest, HandsOverTheSlotsOfAStoppingNodeInBatchesUnlessItFails) {
  const auto count_pending_slots = [this] {
    size_t slot_count = 0;
    for (const protocol::SlotRange& range : map_.ranges) {
      if (range.assignment.pending) slot_count += range.GetSlotCount();
    }
    return slot_count;
  };
  map_.ranges = {
      {0, kSlotCount - 1, {.active = CreateConfiguration(10, {0, 1, 2}), .target = {0, 1, 2}}}};
  map_.nodes[0].state = NodeState::kStopping;
  EXPECT_EQ(Reconcile(), now_ + kPlannedChangeInterval);
  Reconcile();
  EXPECT_EQ(count_pending_slots(), kPlannedChangeBatchSize);
  now_ += 3 * kPlannedChangeInterval;
  Reconcile();
  EXPECT_EQ(count_pending_slots(), 4 * kPlannedChangeBatchSize);
  map_.nodes[0].state = NodeState::kDown;
  Reconcile();
  EXPECT_EQ(count_pending_slots(), kSlotCount);
}

TEST_F(ReconcilerTest, RetargetsANodeThatRestartsInALoop) {
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    map_.nodes[1].state = NodeState::kDown;
    Reconcile();
    now_ += 10s;
    map_.nodes[1].state = NodeState::kUp;
    map_.nodes[1].incarnation = map_.version;
    Reconcile();
  }
  for (const protocol::SlotRange& range : map_.ranges) {
    EXPECT_TRUE(std::ranges::is_permutation(range.assignment.target, NodeList{0, 2, 3}));
  }
}

TEST_F(ReconcilerTest, PromotedLearnerReplacesTheLeavingVoterOfItsRack) {
  for (NodeId node = 0; node < 6; ++node) AddNode(map_, node, /*rack_count=*/3);
  GetFirstAssignment().target = {0, 4, 5};
  const SlotReport report{kLearnerReady, 0, 10, {4, 1}};
  EXPECT_EQ(ReconcileSlot(map_, GetFirstAssignment(), {&report, 1})->pending,
            CreateConfiguration(map_.version, {0, 2, 4}));
}

TEST_F(ReconcilerTest, LearnerOfTwoVotersReplacesALeavingVoterOnlyToKeepTheRackRule) {
  GetFirstAssignment() = {.active = CreateConfiguration(10, {0, 2}), .target = {3, 2, 1}};
  const SlotReport report{kLearnerReady, 0, 10, {3, 1}};
  EXPECT_EQ(ReconcileSlot(map_, GetFirstAssignment(), {&report, 1})->pending,
            CreateConfiguration(map_.version, {0, 2, 3}));
  for (NodeId node = 0; node < 4; ++node) AddNode(map_, node, /*rack_count=*/3);
  EXPECT_EQ(ReconcileSlot(map_, GetFirstAssignment(), {&report, 1})->pending,
            CreateConfiguration(map_.version, {2, 3}));
}

TEST_F(ReconcilerTest, LastVoterGetsAPartnerBeforeTheRepairDelay) {
  map_.nodes[1].state = NodeState::kDown;
  GetFirstAssignment().active = CreateConfiguration(20, {0, 2});
  Reconcile();
  now_ += 10s;
  map_.nodes[2].state = NodeState::kDown;
  const Instant step_time = Reconcile();
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 2}));
  ASSERT_LE(step_time, now_ + 2s);
  now_ = step_time;
  Reconcile();
  for (const protocol::SlotRange& range : map_.ranges) {
    EXPECT_TRUE(std::ranges::is_permutation(range.assignment.target, NodeList{0, 2, 3}));
    EXPECT_EQ(range.assignment.pending, CreateConfiguration(map_.version, {0, 3}));
  }
}

class SubstituteTest : public ReconcilerTest {
 protected:
  // Node 3 becomes a voter in place of node 1.
  void SetUp() override {
    map_.nodes[1].state = map_.nodes[2].state = NodeState::kDown;
    GetFirstAssignment().active = CreateConfiguration(20, {0, 2});
    Reconcile();
    now_ += 10s;
    Reconcile();
    Report(kActivate, 0, map_.version, 0);
    Reconcile();
    ASSERT_TRUE(GetFirstAssignment().active.HasNode(3));
    ASSERT_FALSE(protocol::ContainsNode(GetFirstAssignment().target, 1));
  }
};

TEST_F(SubstituteTest, AnotherControllerRestoresTheTargetOnceItsNodesAreUp) {
  reconciler_ = Reconciler(60s);
  map_.nodes[1].state = NodeState::kUp;
  Reconcile();
  EXPECT_TRUE(protocol::ContainsNode(GetFirstAssignment().target, 3));
  EXPECT_TRUE(GetFirstAssignment().NamesNode(1));
  map_.nodes[2].state = NodeState::kUp;
  Reconcile();
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 2}));
  EXPECT_TRUE(GetFirstAssignment().original_target.empty());
}

TEST_F(SubstituteTest, StaysOnceTheOnlyAbsentNodeIsRepaired) {
  now_ += 1h;
  Reconcile();
  EXPECT_EQ(GetFirstAssignment().original_target, NodeList({0, 1, 2}));
  map_.nodes[2].state = NodeState::kUp;
  Reconcile();
  EXPECT_FALSE(GetFirstAssignment().NamesNode(1));
}

TEST_F(SubstituteTest, StaysInPlaceOfADrainingNode) {
  map_.nodes[1].state = map_.nodes[2].state = NodeState::kUp;
  map_.nodes[1].is_draining = true;
  Reconcile();
  EXPECT_FALSE(GetFirstAssignment().NamesNode(1));
}

TEST_F(ReconcilerTest, FollowerThatCannotSealAloneKeepsItsTarget) {
  map_.nodes[0].state = map_.nodes[1].state = NodeState::kDown;
  Reconcile();
  now_ += 10s;
  Reconcile();
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 2}));
}

TEST_F(ReconcilerTest, RepairDelayStartsAgainForANodeThatHasLongBeenUp) {
  GetFirstAssignment().active = CreateConfiguration(20, {0, 2});  // Node 1 never catches up.
  map_.nodes[1].state = NodeState::kDown;
  Reconcile();
  map_.nodes[1].state = NodeState::kUp;
  Reconcile();
  now_ += 1h;
  map_.nodes[1].state = NodeState::kDown;
  EXPECT_EQ(Reconcile(), now_ + 60s);
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 2}));
}

TEST_F(ReconcilerTest, RetargetsADownNodeAfterTheRepairDelay) {
  map_.nodes[1].state = NodeState::kDown;
  EXPECT_EQ(Reconcile(), now_ + 60s);
  now_ += 59s;
  Reconcile();
  EXPECT_EQ(GetFirstAssignment().target, NodeList({0, 1, 2}));
  now_ += 1s;
  Reconcile();
  for (const protocol::SlotRange& range : map_.ranges) {
    EXPECT_TRUE(std::ranges::is_permutation(range.assignment.target, NodeList{0, 2, 3}));
  }
}

}  // namespace
}  // namespace slotkv::control
