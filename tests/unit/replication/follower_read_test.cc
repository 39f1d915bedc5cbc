#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

// Starts with a grant at follower 1.
class FollowerReadTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ScenarioFixture::SetUp();
    ASSERT_EQ(ReadFromFollower(1, "k"), "unavailable");
    AcquireGrant(1);
    ASSERT_EQ(ReadFromFollower(1, "k"), "v1");
  }

  void AcquireGrant(NodeId node) {
    GetReplicator(node).RequestGrant(kTestSlot);
    RunFor(milliseconds(3));
  }

  // Withholds the messages of `types` that node 1 sends or receives.
  void WithholdAtFollower(std::set<MessageType> types) {
    WithholdMessages([types](NodeId sender, NodeId receiver, MessageType type) {
      return (sender == 1 || receiver == 1) && types.contains(type);
    });
  }

  // Writes "v2", and makes a read at node 1 wait for it.
  void RecordContention() {
    WithholdAtFollower({MessageType::kCommitNotice});
    ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
    ASSERT_EQ(ReadFromFollower(1, "k"), "invalidated");
    Heal();
  }

  // Returns how long `write` took, or one second.
  Duration WaitForWrite(const ScriptedWrite& write) {
    const Instant start_time = GetTime();
    while (!write.status && GetTime() < start_time + seconds(1)) RunFor(milliseconds(1));
    return GetTime() - start_time;
  }

  // Makes follower 1 release its first grant, without the leader having asked.
  void ReleaseGrantOfFollower() {
    const ReadLeaseMessage revoke{.header = {MessageType::kRevoke},
                                  .grant_id = kFirstGrantId,
                                  .incarnation = GetMember(1).incarnation};
    GetReplicator(1).HandleMessage({GetMember(0)}, AsBytes(revoke));
  }

  static constexpr uint64_t kFirstGrantId = 2;  // The lease has the first ID.
};

TEST_F(FollowerReadTest, BothFollowersSeeEachAcknowledgedWrite) {
  AcquireGrant(2);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  ASSERT_EQ(Write(0, "other", nullptr), KeyStatus::kOk);
  RunFor(seconds(1));
  for (const NodeId node : {1, 2}) {
    EXPECT_EQ(ReadFromFollower(node, "k"), "v2");
    EXPECT_EQ(ReadFromFollower(node, "other"), "absent");
  }
}

TEST_F(FollowerReadTest, KeyIsInvalidatedUntilItsCommitArrives) {
  WithholdAtFollower({MessageType::kCommitNotice});
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
  EXPECT_EQ(ReadFromFollower(1, "other"), "absent");
  DeliverWithheldMessages(MessageType::kCommitNotice);
  RunFor(milliseconds(1));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
}

TEST_F(FollowerReadTest, ContendedSlotIsInvalidatedOnlyJustBeforeTheCommit) {
  RecordContention();
  StallDisk(0);
  const ScriptedWrite& write = Submit(0, "k", "v3");
  RunFor(milliseconds(20));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
  Heal();
  RunFor(milliseconds(5));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "v3");
}

TEST_F(FollowerReadTest, ContendedSlotStaysReadableWhileTheOtherGranteeStalls) {
  AcquireGrant(2);
  RecordContention();
  Isolate(2);
  const ScriptedWrite& write = Submit(0, "k", "v3");
  RunFor(milliseconds(20));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
  EXPECT_LE(WaitForWrite(write), kReadLeaseDuration);
}

TEST_F(FollowerReadTest, WriteDoesNotAwaitTheDiskOfAGrantee) {
  StallDisk(1);
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
}

TEST_F(FollowerReadTest, WriteAwaitsTheLeaseOfAnIsolatedGranteeAndNoReconfiguration) {
  Isolate(1);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  EXPECT_LE(WaitForWrite(write), kReadLeaseDuration);
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
  EXPECT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
}

TEST_F(FollowerReadTest, FollowerThatMissesItsRepliesDelaysOnlyOneWrite) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType) { return receiver == 1; });
  WaitForWrite(Submit(0, "k", "v2"));
  for (int count = 0; count < 3; ++count) {
    RunFor(seconds(2));
    AcquireGrant(1);
    EXPECT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  }
  Heal();
  for (int count = 0; count < 20; ++count) {
    RunFor(milliseconds(100));
    AcquireGrant(1);
  }
  EXPECT_EQ(ReadFromFollower(1, "k"), "v3");
}

TEST_F(FollowerReadTest, LeaseExpiresWhileTheOwnerCoreIsPaused) {
  Isolate(1);
  SuspendPolls(1);
  WaitForWrite(Submit(0, "k", "v2"));
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, FollowerThatOnlySendsLosesItsLease) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType) { return receiver == 1; });
  const ScriptedWrite& write = Submit(0, "k", "v2");
  EXPECT_LE(WaitForWrite(write), kReadLeaseDuration + kReadLeaseRenewalInterval);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, DelayedRenewalDoesNotReviveALease) {
  WithholdAtFollower({MessageType::kLeaseRequest, MessageType::kAppend, MessageType::kInvalidate});
  RunFor(kReadLeaseRenewalInterval);
  SuspendPolls(1);
  WaitForWrite(Submit(0, "k", "v2"));
  DeliverWithheldMessages(MessageType::kLeaseRequest);
  RunFor(milliseconds(3));
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, NewLeaseDoesNotCoverTheGrantsOfTheOldOne) {
  Isolate(1);
  WaitForWrite(Submit(0, "k", "v2"));
  Heal();
  WithholdAtFollower({MessageType::kAppend});
  AcquireGrant(1);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
  Heal();
  RunFor(milliseconds(500));
  AcquireGrant(1);
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
}

TEST_F(FollowerReadTest, RestartedLeaderDoesNotRenewTheLeaseOfItsPreviousProcess) {
  WithholdMaps(1);
  Restart(0);
  RunFor(kReadLeaseDuration);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, GranteeThatRefusesAnEntryReleasesItsGrant) {
  GetPartition(1).SetKeyLimit(1);
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, FollowerThatLacksACommitDoesNotUseItsGrant) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType type) {
    return receiver == 2 && type == MessageType::kAppend;
  });
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  AcquireGrant(2);
  EXPECT_EQ(ReadFromFollower(2, "k"), "unavailable");
  EXPECT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
}

TEST_F(FollowerReadTest, DelayedReleaseDoesNotEndALaterGrant) {
  WithholdAtFollower({MessageType::kRelease});
  ReleaseGrantOfFollower();
  AcquireGrant(1);
  ASSERT_EQ(ReadFromFollower(1, "k"), "v1");
  DeliverWithheldMessages(MessageType::kRelease);
  RunFor(milliseconds(1));
  WithholdAtFollower({MessageType::kAppend, MessageType::kInvalidate});
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
}

TEST_F(FollowerReadTest, RevocationForAnEarlierProcessEndsNoGrant) {
  const ReadLeaseMessage revoke{.header = {MessageType::kRevoke},
                                .grant_id = kFirstGrantId + 1,
                                .incarnation = GetMember(1).incarnation - 1};
  GetReplicator(1).HandleMessage({GetMember(0)}, AsBytes(revoke));
  RunFor(milliseconds(2));
  WithholdAtFollower({MessageType::kAppend, MessageType::kInvalidate});
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
}

TEST_F(FollowerReadTest, DelayedAcknowledgementHoldsForALaterGrant) {
  WithholdAtFollower({MessageType::kAppendReply, MessageType::kInvalidate, MessageType::kRelease,
                      MessageType::kCommitNotice});
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  ReleaseGrantOfFollower();
  AcquireGrant(1);
  DeliverWithheldMessages(MessageType::kAppendReply);
  RunFor(milliseconds(2));
  ASSERT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
}

TEST_F(FollowerReadTest, LearnerGetsNoGrant) {
  SetTarget({0, 1, 3});
  RunFor(milliseconds(500));
  ASSERT_TRUE(HasReport(ReportType::kLearnerReady, 3));
  AcquireGrant(3);
  EXPECT_EQ(ReadFromFollower(3, "k"), "unavailable");
}

TEST_F(FollowerReadTest, DamagedReplicaStopsReading) {
  GetPartition(1).DetectCorruptFooter();
  AcquireGrant(1);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, LeaderAwaitsAnIsolatedGranteeBeforeItRemovesIt) {
  Isolate(1);
  ASSERT_TRUE(Reconfigure({0, 2}));
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, OldLeaderAwaitsAnIsolatedGranteeBeforeItAnswersASeal) {
  Isolate(1);
  ASSERT_TRUE(Reconfigure({2, 0}));
  ASSERT_EQ(Write(2, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, GranteeStopsReadingBeforeItAnswersASeal) {
  WithholdMaps(0);
  Disconnect(0, 2);
  ASSERT_TRUE(Reconfigure({2, 1}));
  WithholdAtFollower({MessageType::kCommitNotice});
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, LiveGranteesDoNotDelayATransfer) {
  AcquireGrant(2);
  ASSERT_TRUE(Reconfigure({1, 0, 2}, milliseconds(15)));
  AcquireGrant(0);
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(0, "k"), "v2");
}

TEST_F(FollowerReadTest, UnusedLeaseEndsAndDelaysNoWrite) {
  RunFor(kReadLeaseIdleTimeout + seconds(1));
  Isolate(1);
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(FollowerReadTest, WritesAndReadsResumeAfterTheLossOfEachMessageType) {
  for (const MessageType type :
       {MessageType::kLeaseRequest, MessageType::kLeaseReply, MessageType::kGrantRequest,
        MessageType::kGrantReply, MessageType::kInvalidate, MessageType::kInvalidateReply,
        MessageType::kRevoke, MessageType::kRelease}) {
    SCOPED_TRACE(static_cast<int>(type));
    const std::string value = std::to_string(static_cast<int>(type));
    WithholdAtFollower({type});
    Propose({0, 1, 2});
    RunFor(milliseconds(20));
    Activate();
    AcquireGrant(1);
    StallDisk(1);
    const ScriptedWrite& write = Submit(0, "k", value.c_str());
    RunFor(milliseconds(20));
    Heal();
    RunFor(milliseconds(300));
    Activate();
    ASSERT_EQ(write.status, KeyStatus::kOk);
    RunFor(seconds(1));
    AcquireGrant(1);
    EXPECT_EQ(ReadFromFollower(1, "k"), value);
  }
}

}  // namespace
}  // namespace slotkv::replication
