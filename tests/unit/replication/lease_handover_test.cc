#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class LeaseHandoverTest : public ScenarioFixture {
 protected:
  void ReconfigureAndWrite(const protocol::NodeList& voters) {
    ASSERT_TRUE(Reconfigure(voters));
    ASSERT_EQ(Write(voters.front(), "k", "v2"), KeyStatus::kOk);
  }

  void DropSeals() {
    SetDeliveryCount(
        [](const MessageHeader& header) { return header.type == MessageType::kSeal ? 0 : 1; });
  }
};

TEST_F(LeaseHandoverTest, OldLeaderReadsUntilTheSealArrivesAndItsSuccessorAfterwards) {
  WithholdMaps(1);
  Propose({1, 0, 2});
  const ScriptedWrite& before_map = Submit(0, "other", "v1");
  RunFor(milliseconds(50));
  const ScriptedWrite& held = Submit(0, "k", "v2");
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_EQ(Read(0, "other"), "absent");
  EXPECT_EQ(Read(1, "k"), "unavailable");

  Heal();
  RunFor(milliseconds(3));
  EXPECT_EQ(Read(0, "k"), "unavailable");
  EXPECT_EQ(Read(1, "k"), "v1");
  EXPECT_EQ(held.status, KeyStatus::kMoved);
  RunFor(milliseconds(50));
  EXPECT_EQ(Read(1, "other"), "absent");
  EXPECT_EQ(before_map.status, std::nullopt);

  ASSERT_TRUE(Activate());
  EXPECT_EQ(before_map.status, KeyStatus::kOk);
  EXPECT_EQ(Read(1, "other"), "v1");
}

TEST_F(LeaseHandoverTest, OldLeaderReadsUntilItsSuccessorDoes) {
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kSealReply; });
  Propose({1, 0, 2});
  RunFor(milliseconds(20));
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_EQ(Read(1, "k"), "unavailable");
  DeliverWithheldMessages(MessageType::kSealReply);
  RunFor(milliseconds(3));
  EXPECT_EQ(Read(0, "k"), "unavailable");
  EXPECT_EQ(Read(1, "k"), "v1");
}

TEST_F(LeaseHandoverTest, SuccessorAwaitsTheEndOfASharedLease) {
  SetDeliveryCount([](const MessageHeader& header) {
    return header.type == MessageType::kSeal && header.flags == 0 ? 0 : 1;
  });
  Propose({1, 2});
  RunFor(milliseconds(20));
  Isolate(0);
  ASSERT_EQ(Read(0, "k"), "v1");
  EXPECT_FALSE(Activate());
  RunFor(kLeaseDuration + milliseconds(20));
  EXPECT_EQ(Read(0, "k"), "unavailable");
  EXPECT_TRUE(Activate());
}

TEST_F(LeaseHandoverTest, HandoverLeaseIsNotRenewed) {
  DropSeals();
  Propose({1, 0, 2});
  RunFor(kLeaseDuration);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(LeaseHandoverTest, LeaderWithoutALeaseFreezesNone) {
  for (const NodeId node : {1, 2}) Disconnect(0, node);
  RunFor(kLeaseDuration);
  Propose({1, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(LeaseHandoverTest, SuccessorReadsOnlyOnceItHasAppliedTheOldCommits) {
  StallDisk(1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Propose({1, 0, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(1, "k"), "unavailable");
  Heal();
  RunFor(milliseconds(2));
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(LeaseHandoverTest, NextLeaderAwaitsTheLeaseOfAnAbandonedSuccessor) {
  for (const protocol::NodeList& voters : {protocol::NodeList{0, 2}, {2, 0}}) {
    ASSERT_TRUE(Reconfigure({0, 1, 2}));
    ASSERT_EQ(Write(0, "k", "v1"), KeyStatus::kOk);
    Propose({1, 0, 2});
    RunFor(milliseconds(10));
    Isolate(1);
    ASSERT_EQ(Read(1, "k"), "v1");
    ReconfigureAndWrite(voters);
    EXPECT_EQ(Read(1, "k"), "unavailable");
    Heal();
  }
}

TEST_F(LeaseHandoverTest, SuccessorAlsoNeedsTheSupportOfItsOwnVoters) {
  Disconnect(1, 2);
  RunFor(kLeaseDuration);
  Propose({1, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(1, "k"), "unavailable");
}

TEST_F(LeaseHandoverTest, SuccessorThatIsNoVoterDoesNotRelyOnTheOldLeaderAlone) {
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  WithholdMessages([](NodeId sender, NodeId /*receiver*/, MessageType type) {
    return type == MessageType::kSealReply && sender != 0;
  });
  Propose({3, 1, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(3, "k"), "unavailable");
  DeliverWithheldMessages(MessageType::kSealReply);
  RunFor(milliseconds(2));
  EXPECT_EQ(Read(3, "k"), "v2");
}

}  // namespace
}  // namespace slotkv::replication
