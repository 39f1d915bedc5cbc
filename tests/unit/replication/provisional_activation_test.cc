#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

constexpr Duration kProvisionalActivationTime = seconds(1);

class ProvisionalActivationTest : public ScenarioFixture {
 protected:
  // Returns with "k" = "v2" committed in the pending epoch.
  void ProposeAndWrite(const protocol::NodeList& voters) {
    Propose(voters);
    RunFor(kProvisionalActivationTime);
    ASSERT_EQ(Write(voters.front(), "k", "v2"), KeyStatus::kOk);
    ASSERT_EQ(Read(voters.front(), "k"), "v2");
  }

  // Cuts `first` and `second` off from all other nodes.
  void IsolatePair(NodeId first, NodeId second) {
    for (const NodeId node : {first, second}) {
      WithholdMaps(node);
      for (NodeId other = 0; other < kNodeCount; ++other) {
        if (other != first && other != second) Disconnect(node, other);
      }
    }
  }
};

class PlannedChangeTest : public ProvisionalActivationTest,
                          public testing::WithParamInterface<std::vector<NodeId>> {};

TEST_P(PlannedChangeTest, LeaderServesBeforeAndAfterALateActivation) {
  const NodeId leader = GetParam().front();
  ProposeAndWrite({GetParam().begin(), GetParam().end()});
  RunFor(seconds(5));
  EXPECT_EQ(Read(leader, "k"), "v2");
  EXPECT_EQ(Write(0, "other", "v1"), leader == 0 ? KeyStatus::kOk : KeyStatus::kMoved);
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(leader, "k"), "v2");
  EXPECT_EQ(Write(leader, "k", "v3"), KeyStatus::kOk);
}

TEST_P(PlannedChangeTest, AbandonedLeaderLosesNoWriteAndStopsReading) {
  const NodeId leader = GetParam().front();
  ProposeAndWrite({GetParam().begin(), GetParam().end()});
  Isolate(leader);
  protocol::NodeList survivors;
  for (const NodeId node : {0, 1, 2}) {
    if (node != leader) survivors.push_back(node);
  }
  ASSERT_TRUE(Reconfigure(survivors));
  EXPECT_EQ(Read(leader, "k"), "unavailable");
  EXPECT_EQ(Read(survivors.front(), "k"), "v2");
}

INSTANTIATE_TEST_SUITE_P(Voters, PlannedChangeTest,
                         testing::Values(std::vector<NodeId>{0, 1}, std::vector<NodeId>{0, 1, 3},
                                         std::vector<NodeId>{1, 0, 2}, std::vector<NodeId>{1, 2},
                                         std::vector<NodeId>{3, 1, 2}));

TEST_F(ProvisionalActivationTest, JoiningVoterCountsOnlyAfterTheActivation) {
  ProposeAndWrite({0, 1, 3});
  StallDisk(1);
  const ScriptedWrite& write = Submit(0, "k", "v3");
  RunFor(milliseconds(50));
  EXPECT_EQ(write.status, std::nullopt);
  ASSERT_TRUE(Activate());
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(ProvisionalActivationTest, JoiningLeaderCommitsOnlyOnBothFollowers) {
  ProposeAndWrite({3, 1, 2});
  StallDisk(2);
  const ScriptedWrite& write = Submit(3, "k", "v3");
  RunFor(milliseconds(50));
  EXPECT_EQ(write.status, std::nullopt);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(ProvisionalActivationTest, JoiningLeaderReadsOnlyWithTheSupportOfBothFollowers) {
  ProposeAndWrite({3, 1, 2});
  IsolatePair(3, 1);
  ASSERT_TRUE(Reconfigure({0, 2}));
  EXPECT_EQ(Read(0, "k"), "v2");
  ASSERT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  EXPECT_EQ(Read(3, "k"), "unavailable");
}

TEST_F(ProvisionalActivationTest, OldLeaderThatHasPromisedDoesNotCompleteASealAlone) {
  ProposeAndWrite({1, 0, 2});
  IsolatePair(1, 2);
  ASSERT_EQ(Write(1, "k", "v3"), KeyStatus::kOk);
  EXPECT_FALSE(Reconfigure({0, 3}));
  Heal();
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(ProvisionalActivationTest, OldLeaderThatHasPromisedAwaitsTheAnswerOfAFollowerThatItKeeps) {
  ProposeAndWrite({1, 0, 2});
  IsolatePair(1, 2);
  ASSERT_EQ(Write(1, "k", "v3"), KeyStatus::kOk);
  EXPECT_FALSE(Reconfigure({0, 2}));
  Heal();
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(ProvisionalActivationTest, NextLeaderAwaitsTheLeaseOfTheProvisionalOne) {
  ProposeAndWrite({1, 0, 2});
  // The support for the old leader ends long before that for its successor.
  SuspendHeartbeats(0);
  RunFor(seconds(1));
  Isolate(1);
  ASSERT_TRUE(Reconfigure({2, 0}));
  ASSERT_EQ(Write(2, "k", "v3"), KeyStatus::kOk);
  EXPECT_EQ(Read(1, "k"), "unavailable");
}

TEST_F(ProvisionalActivationTest, SuccessorDoesNotServeWithoutThePromiseOfTheOldLeader) {
  Isolate(0);
  Propose({1, 2});
  RunFor(seconds(3));
  ASSERT_TRUE(HasReport(ReportType::kActivate, 1));
  EXPECT_EQ(Write(1, "k", "v2"), std::nullopt);
  EXPECT_EQ(Read(1, "k"), "unavailable");
}

TEST_F(ProvisionalActivationTest, LeaderThatKeepsNoFollowerAwaitsTheActivation) {
  Propose({0, 3});
  RunFor(seconds(3));
  ASSERT_TRUE(HasReport(ReportType::kActivate, 0));
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
}

}  // namespace
}  // namespace slotkv::replication
