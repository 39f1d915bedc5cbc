#include <gmock/gmock.h>

#include "tests/unit/control/agent_cluster.h"

namespace slotkv::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using namespace std::chrono_literals;

// The parameters are the node count and the seed.
class FailoverTest : public testing::TestWithParam<std::tuple<size_t, int>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.WaitUntilSettled());
    cluster_.world.RunFor(cluster_.world.GetRandom().DrawDuration({1s, 2s}));
    controller_ = cluster_.ReadMap().controller.node;
    other_ =
        (controller_ + 1 + cluster_.world.GetRandom().DrawBelow(node_count_ - 1)) % node_count_;
  }

  void ExpectStableMap() {
    const MapVersion version = cluster_.ReadMap().version;
    cluster_.world.RunFor(10s);
    EXPECT_EQ(cluster_.ReadMap().version, version);
  }

  // Expects that only `node` is marked down, for as long as the network fault lasts.
  void ExpectStableFailover(NodeId node) {
    EXPECT_TRUE(cluster_.WaitForFailover(node, 1500ms));
    ExpectStableMap();
    EXPECT_THAT(cluster_.ListDownNodes(), ElementsAre(node));
    network_.HealAll();
    ExpectRejoinWithoutOtherFailures(node);
  }

  void ExpectRejoinWithoutOtherFailures(NodeId node) {
    const Instant end_time = cluster_.world.GetTime() + 8s;
    while (cluster_.world.GetTime() < end_time) {
      cluster_.world.RunFor(20ms);
      ASSERT_THAT(cluster_.ListDownNodes(), testing::IsSubsetOf({node}));
    }
    EXPECT_TRUE(cluster_.WaitUntilSettled(0s));
  }

  NodeId node_count_ = std::get<0>(GetParam());
  AgentCluster cluster_{node_count_, static_cast<uint64_t>(std::get<1>(GetParam()))};
  simulation::Network& network_ = cluster_.world.GetNetwork();
  NodeId controller_ = kNoNode;
  NodeId other_ = kNoNode;
};

TEST_P(FailoverTest, KilledNodeIsReplacedBeforeItsLeasesExpire) {
  for (const NodeId node : {other_, controller_}) {
    cluster_.KillNode(node);
    EXPECT_TRUE(cluster_.WaitForFailover(node, 850ms));
    EXPECT_THAT(cluster_.ListDownNodes(), ElementsAre(node));
    cluster_.StartNode(node);
    ASSERT_TRUE(cluster_.WaitUntilSettled());
    cluster_.world.RunFor(1s);
  }
}

TEST_P(FailoverTest, ControllerFailsTogetherWithTheEtcdLeader) {
  cluster_.KillNode(controller_);
  cluster_.etcd.GetConditions().is_available = false;
  cluster_.world.Schedule(1500ms, [&] { cluster_.etcd.GetConditions().is_available = true; });
  EXPECT_TRUE(cluster_.WaitForFailover(controller_, 2200ms));
}

TEST_P(FailoverTest, PausedNodeGetsNoOtherNodeMarkedDown) {
  for (const NodeId node : {other_, controller_}) {
    cluster_.GetProcess(node).process->Pause();
    EXPECT_TRUE(cluster_.WaitForFailover(node, 1s));
    cluster_.world.RunFor(3s);
    cluster_.GetProcess(node).process->Resume();
    ExpectRejoinWithoutOtherFailures(node);
  }
}

TEST_P(FailoverTest, ShortPauseCausesNoFailover) {
  const MapVersion version = cluster_.ReadMap().version;
  cluster_.GetProcess(controller_).process->Pause();
  cluster_.world.RunFor(300ms);
  cluster_.GetProcess(controller_).process->Resume();
  cluster_.world.RunFor(3s);
  EXPECT_EQ(cluster_.ReadMap().version, version);
}

TEST_P(FailoverTest, UnhealthyHostIsMarkedDown) {
  cluster_.GetProcess(controller_).is_healthy = false;
  EXPECT_TRUE(cluster_.WaitForFailover(controller_, 1s));
  ExpectStableMap();
  cluster_.GetProcess(controller_).is_healthy = true;
  ExpectRejoinWithoutOtherFailures(controller_);
}

TEST_P(FailoverTest, IsolatedControllerThatReachesEtcdIsTheOnlyNodeMarkedDown) {
  network_.Isolate(cluster_.GetMachine(controller_));
  ExpectStableFailover(controller_);
}

TEST_P(FailoverTest, NodeThatOnlySendsOrOnlyReceivesIsMarkedDown) {
  for (const bool can_send : {true, false}) {
    for (NodeId node = 0; node < node_count_; ++node) {
      if (node == other_) continue;
      network_.PartitionOneWay(cluster_.GetMachine(can_send ? node : other_),
                               cluster_.GetMachine(can_send ? other_ : node));
    }
    ExpectStableFailover(other_);
  }
}

TEST_P(FailoverTest, LeaderCutOffFromItsFollowersIsMarkedDown) {
  const auto voters = cluster_.ReadMap().GetAssignment(0).active.voters;
  network_.Partition(cluster_.GetMachine(voters[0].node), cluster_.GetMachine(voters[1].node));
  network_.Partition(cluster_.GetMachine(voters[0].node), cluster_.GetMachine(voters[2].node));
  ExpectStableFailover(voters[0].node);
}

TEST_P(FailoverTest, OneBrokenLinkCostsOneOfItsEnds) {
  const NodeId neighbor = (controller_ + 1) % node_count_;
  network_.Partition(cluster_.GetMachine(controller_), cluster_.GetMachine(neighbor));
  cluster_.world.RunFor(3s);
  ExpectStableMap();
  EXPECT_THAT(cluster_.ListDownNodes(), ElementsAre(testing::AnyOf(controller_, neighbor)));
  network_.HealAll();
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_P(FailoverTest, MajorityWinsAPartition) {
  const auto is_in_minority = [&](NodeId node) {
    return (node + node_count_ - controller_) % node_count_ < (node_count_ + 2) / 3;
  };
  std::vector<NodeId> minority;
  for (NodeId node = 0; node < node_count_; ++node) {
    if (!is_in_minority(node)) continue;
    minority.push_back(node);
    for (NodeId other = 0; other < node_count_; ++other) {
      if (is_in_minority(other)) continue;
      network_.Partition(cluster_.GetMachine(node), cluster_.GetMachine(other));
    }
  }
  cluster_.world.RunFor(8s);
  ExpectStableMap();
  EXPECT_EQ(cluster_.ListDownNodes(), minority);
  network_.HealAll();
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

TEST_P(FailoverTest, ControllerWithoutEtcdLosesItsRole) {
  cluster_.etcd.Partition(cluster_.GetMachine(controller_));
  cluster_.KillNode(other_);
  EXPECT_TRUE(cluster_.WaitForFailover(other_, 3500ms));
  EXPECT_THAT(cluster_.ListDownNodes(), ElementsAre(other_));
}

TEST_P(FailoverTest, ShutdownHandsOverEverything) {
  for (const NodeId node : {other_, controller_}) {
    bool is_done = false;
    cluster_.GetProcess(node).agent->PrepareShutdown([&] { is_done = true; });
    ASSERT_TRUE(cluster_.world.RunUntil([&] { return is_done; }, 150ms));
    EXPECT_TRUE(cluster_.WaitForFailover(node, 0s));
    EXPECT_NE(cluster_.ReadMap().controller.node, node);
    cluster_.StartNode(node);
    ASSERT_TRUE(cluster_.WaitUntilSettled());
  }
}

TEST_P(FailoverTest, SettlesAfterRandomFaults) {
  simulation::Random& random = cluster_.world.GetRandom();
  cluster_.etcd.GetConditions() = {.reply_loss_probability = 0.1,
                                   .late_execution_probability = 0.1};
  for (int step = 0; step < 40; ++step) {
    const NodeId node = random.DrawBelow(node_count_);
    const NodeId other = (node + 1 + random.DrawBelow(node_count_ - 1)) % node_count_;
    switch (random.DrawBelow(5)) {
      case 0:
        cluster_.KillNode(node);
        break;
      case 1:
        cluster_.StartNode(node);
        break;
      case 2:
        network_.Isolate(cluster_.GetMachine(node));
        break;
      case 3:
        network_.PartitionOneWay(cluster_.GetMachine(node), cluster_.GetMachine(other));
        break;
      default:
        network_.HealAll();
    }
    cluster_.world.RunFor(random.DrawDuration({0s, 1500ms}));
  }
  network_.HealAll();
  cluster_.etcd.GetConditions() = {};
  for (NodeId node = 0; node < node_count_; ++node) {
    if (!cluster_.IsRunning(node) || !cluster_.GetProcess(node).fatal_error.ok()) {
      cluster_.StartNode(node);
    }
  }
  cluster_.world.RunFor(15s);
  EXPECT_TRUE(cluster_.WaitUntilSettled(0s));
  EXPECT_THAT(cluster_.ListDownNodes(), IsEmpty());
}

// The first third of the nodes loses the others, except for any bridge node, which reaches all.
TEST_P(FailoverTest, EverySlotHasConnectedVotersWithinFourSecondsOfAPartition) {
  for (NodeId node = 0; node < node_count_; ++node) {
    cluster_.GetProcess(node).can_replicate_to = [this, node](Member voter) {
      return network_.IsReachable(cluster_.GetMachine(node), cluster_.GetMachine(voter.node));
    };
  }
  for (const NodeId bridge : {kNoNode, other_}) {
    const auto is_cut = [&](NodeId first, NodeId second) {
      const NodeId side_size = (node_count_ + 2) / 3;
      return first != bridge && second != bridge && (first < side_size) != (second < side_size);
    };
    for (NodeId first = 0; first < node_count_; ++first) {
      for (NodeId second = 0; second < first; ++second) {
        if (!is_cut(first, second)) continue;
        network_.Partition(cluster_.GetMachine(first), cluster_.GetMachine(second));
      }
    }
    cluster_.world.RunFor(4s);
    for (const protocol::SlotRange& range : cluster_.ReadMap().ranges) {
      if (range.assignment.target.empty()) continue;
      const protocol::Configuration& active = range.assignment.active;
      const auto reaches_leader = [&](Member voter) {
        return !is_cut(voter.node, active.GetLeader().node);
      };
      EXPECT_FALSE(range.assignment.pending) << range.first;
      EXPECT_GE(std::ranges::count_if(active.voters, reaches_leader), 2) << range.first;
    }
    ExpectStableMap();
    network_.HealAll();
    ASSERT_TRUE(cluster_.WaitUntilSettled());
  }
}

TEST_P(FailoverTest, NodeWithAnIntermittentLinkStaysDown) {
  for (int gap_count = 0; gap_count < 20; ++gap_count) {
    cluster_.GetProcess(other_).is_healthy = false;
    cluster_.world.RunFor(gap_count == 4 ? 1s : 330ms);
    cluster_.GetProcess(other_).is_healthy = true;
    cluster_.world.RunFor(700ms);
    if (gap_count >= 4) {
      ASSERT_THAT(cluster_.ListDownNodes(), ElementsAre(other_)) << gap_count;
    }
  }
  EXPECT_TRUE(cluster_.WaitUntilSettled());
}

class PartitionedPairTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.WaitUntilSettled()); }

  void PartitionPairFrom(std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      for (const NodeId voter : kPair) {
        cluster_.world.GetNetwork().Partition(cluster_.GetMachine(node),
                                              cluster_.GetMachine(voter));
      }
    }
    cluster_.world.RunFor(5s);
    ASSERT_THAT(cluster_.ListDownNodes(), testing::ElementsAreArray(kPair));
  }

  void ExpectRecoveryOnlyAfterPairStops() {
    const nlohmann::json request = {{"command", "force-recover"},
                                    {"confirm", true},
                                    {"stopped_nodes", kPair},
                                    {"accept_empty", true}};
    const MapVersion version = cluster_.ReadMap().version;
    EXPECT_THAT(cluster_.ExecuteAdmin(0, request).status().ToString(),
                testing::HasSubstr("nodes 3, 4 are not up but still running"));
    EXPECT_EQ(cluster_.ReadMap().version, version);

    for (const NodeId node : kPair) cluster_.KillNode(node);
    cluster_.world.RunFor(1s);
    const absl::StatusOr<nlohmann::json> reply = cluster_.ExecuteAdmin(0, request);
    ASSERT_EQ(reply.status(), absl::OkStatus());
    EXPECT_GT(reply->at("slot_count"), 0);
  }

  static constexpr std::array<NodeId, 2> kPair = {3, 4};
  AgentCluster cluster_{5};
};

TEST_F(PartitionedPairTest, ForcedRecoveryIsRefusedWhileThePairReachesEtcd) {
  PartitionPairFrom({0, 1, 2});
  ExpectRecoveryOnlyAfterPairStops();
}

TEST_F(PartitionedPairTest, ForcedRecoveryIsRefusedWhileABridgeNodeHearsThePair) {
  for (const NodeId node : kPair) cluster_.etcd.Partition(cluster_.GetMachine(node));
  PartitionPairFrom({0, 1});
  ExpectRecoveryOnlyAfterPairStops();
}

TEST_F(PartitionedPairTest, OldLeaderRecoversItsSlotIfThePairDiesBeforeItsActivation) {
  cluster_.repair_delay = 10s;
  for (NodeId node = 0; node < 5; ++node) {
    cluster_.StartNode(node);
    ASSERT_TRUE(cluster_.WaitUntilSettled());
  }
  // The pair only follows in the slots that it shares.
  for (const protocol::SlotMap map = cluster_.ReadMap();
       const protocol::SlotRange& range : map.ranges) {
    std::set<NodeId> others(range.assignment.target.begin(), range.assignment.target.end());
    for (const NodeId node : kPair) others.erase(node);
    if (others.size() != 1) continue;
    const nlohmann::json request = {{"command", "move-slots"},
                                    {"first", range.first},
                                    {"last", range.last},
                                    {"to", *others.begin()}};
    ASSERT_TRUE(cluster_.ExecuteAdmin(0, request).ok());
  }
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  for (const NodeId node : kPair) {
    cluster_.GetProcess(node).can_replicate_to = [](Member) { return false; };
  }
  // One node of the pair may be marked down first. No leader can then activate with the other.
  for (const NodeId node : {0, 1, 2}) {
    cluster_.GetProcess(node).can_replicate_to = [](Member member) {
      return std::ranges::count(kPair, member.node) == 0;
    };
  }
  PartitionPairFrom({0, 1, 2});
  const auto has_pending_slot_with_live_leader = [](const protocol::SlotMap& map) {
    return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
      return range.assignment.pending && map.IsLive(range.assignment.active.GetLeader());
    });
  };
  ASSERT_TRUE(has_pending_slot_with_live_leader(cluster_.ReadMap()));

  for (const NodeId node : kPair) cluster_.KillNode(node);
  EXPECT_TRUE(cluster_.WaitForMap(std::not_fn(has_pending_slot_with_live_leader), 10s));
}

TEST(RejoinTest, NodesRejoinAfterTheLastPeerOfTheOnlyOtherLiveNodeHasDied) {
  AgentCluster cluster(4);
  ASSERT_TRUE(cluster.WaitUntilSettled());
  cluster.StartNode(4);  // It has no slot, so its only peers are its neighbors.
  ASSERT_TRUE(cluster.WaitUntilSettled());
  for (const NodeId node : {1, 2, 3}) cluster.GetProcess(node).process->Pause();
  cluster.world.RunFor(8s);
  ASSERT_THAT(cluster.ListDownNodes(), ElementsAre(1, 2, 3));
  cluster.KillNode(0);
  for (const NodeId node : {1, 2, 3}) cluster.GetProcess(node).process->Resume();
  cluster.world.RunFor(8s);
  EXPECT_THAT(cluster.ListDownNodes(), ElementsAre(0));
}

INSTANTIATE_TEST_SUITE_P(Clusters, FailoverTest,
                         testing::Combine(testing::Values(3, 5, 12), testing::Range(1, 4)));

}  // namespace
}  // namespace slotkv::control
