#include <random>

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

  // Returns how long `write` took, or one second.
  Duration WaitForWrite(const ScriptedWrite& write) {
    const Instant start_time = GetTime();
    while (!write.status && GetTime() < start_time + seconds(1)) RunFor(milliseconds(1));
    return GetTime() - start_time;
  }

  // Gives `node` the grants that a hedging client causes.
  void KeepLeases(NodeId node) {
    GetReplicator(node).KeepLeases();
    RunFor(milliseconds(5));
  }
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
  GetReplicator(1).Poll();
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
}

TEST_F(FollowerReadTest, KeyIsInvalidatedOnlyJustBeforeTheCommit) {
  StallDisk(0);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(20));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v1");
  Heal();
  RunFor(milliseconds(5));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
}

TEST_F(FollowerReadTest, KeyStaysReadableWhileTheOtherGranteeStalls) {
  AcquireGrant(2);
  Isolate(2);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(20));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v1");
  EXPECT_LE(WaitForWrite(write), kReadLeaseDuration);
}

TEST_F(FollowerReadTest, InvalidationIsWithdrawnWhileTheOtherGranteeDoesNotConfirm) {
  AcquireGrant(2);
  WithholdMessages([](NodeId sender, NodeId, MessageType type) {
    return sender == 2 && type == MessageType::kInvalidateReply;
  });
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v1");
  EXPECT_EQ(ReadFromFollower(2, "k"), "invalidated");

  WithholdAtFollower({MessageType::kInvalidate});
  DeliverWithheldMessages(MessageType::kInvalidateReply);
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, std::nullopt);
  DeliverWithheldMessages(MessageType::kInvalidate);
  RunFor(milliseconds(5));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  for (const NodeId node : {1, 2}) EXPECT_EQ(ReadFromFollower(node, "k"), "v2");
}

TEST_F(FollowerReadTest, HedgingKeepsGrantsWithoutAnyReadAndInLaterEpochs) {
  KeepLeases(2);
  EXPECT_EQ(ReadFromFollower(2, "k"), "v1");
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  RunFor(kRetryTickInterval);
  EXPECT_EQ(ReadFromFollower(2, "k"), "v2");
}

TEST_F(FollowerReadTest, HedgingBeforeTheFirstMapTakesEffectAfterIt) {
  WithholdMaps(2);
  Restart(2);
  KeepLeases(2);
  Heal();
  RunFor(seconds(1));
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  RunFor(2 * kRetryTickInterval);
  EXPECT_EQ(ReadFromFollower(2, "k"), "v1");
}

TEST_F(FollowerReadTest, KeyWithAWriteInFlightIsReadableAtOnceAfterTheLeaderFails) {
  KeepLeases(2);
  Submit(0, "k", "v2");
  Isolate(0);
  RunFor(milliseconds(5));
  for (const NodeId node : {1, 2}) {
    ASSERT_GT(GetDisk(node).log.durable_sequence, GetDisk(node).log.committed.sequence);
    EXPECT_EQ(ReadFromFollower(node, "k"), "v1");
  }
}

TEST_F(FollowerReadTest, WritesOfOneCommitShareTheirLeaseMessages) {
  AcquireGrant(2);
  TakeMessageCounts();
  for (int index = 0; index < 10; ++index) SubmitInBatch(0, kTestSlot, std::to_string(index), "v");
  RunFor(milliseconds(10));
  ASSERT_EQ(ReadFromFollower(2, "9"), "v");
  auto counts = TakeMessageCounts();
  EXPECT_EQ(counts[MessageType::kInvalidate], 2);
  EXPECT_EQ(counts[MessageType::kInvalidateReply], 2);
  EXPECT_EQ(counts[MessageType::kRevalidate], 2);
  EXPECT_EQ(counts[MessageType::kAppendReply] + counts[MessageType::kCommitNotice], 0);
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

TEST_F(FollowerReadTest, DelayedRenewalDoesNotReviveALeaseThatLostNoUpdate) {
  WithholdAtFollower({MessageType::kLeaseRequest, MessageType::kAppend});
  RunFor(kReadLeaseRenewalInterval);
  SuspendPolls(1);
  RunFor(kReadLeaseDuration - kReadLeaseRenewalInterval);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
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

TEST_F(FollowerReadTest, RepeatedUpdateDoesNotUndoALaterOne) {
  WithholdAtFollower({MessageType::kCommitNotice});
  const GrantUpdate first_grant{.slot = kTestSlot, .limit = GetDisk(0).log.committed};
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  const ReadLeaseMessage reply{.header = {MessageType::kLeaseReply},
                               .incarnation = GetMember(1).incarnation,
                               .lease_id = 1,
                               .update_index = 2};
  GetReplicator(1).HandleMessage({GetMember(0)},
                                 std::string(AsBytes(reply)).append(AsBytes(first_grant)));
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
}

TEST_F(FollowerReadTest, LostUpdateEndsTheLease) {
  WithholdAtFollower({MessageType::kInvalidate, MessageType::kAppend, MessageType::kCommitNotice});
  const ScriptedWrite& write = Submit(0, "k", "v2");
  WaitForWrite(write);
  ASSERT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, UpdateOfAnotherProcessOrLeaseIsIgnored) {
  struct TestCase {
    std::string_view name;
    Member sender;
    Incarnation incarnation;
    uint64_t lease_id;
  };
  const Incarnation incarnation = GetMember(1).incarnation;
  for (const TestCase& test_case :
       {TestCase{"later leader", {0, GetMember(0).incarnation + 1}, incarnation, 1},
        TestCase{"earlier follower", GetMember(0), incarnation - 1, 1},
        TestCase{"earlier lease", GetMember(0), incarnation, 0}}) {
    SCOPED_TRACE(test_case.name);
    const ReadLeaseMessage update{.header = {MessageType::kInvalidate},
                                  .incarnation = test_case.incarnation,
                                  .lease_id = test_case.lease_id,
                                  .update_index = 3};
    TakeMessageCounts();
    GetReplicator(1).HandleMessage({test_case.sender}, AsBytes(update));
    EXPECT_TRUE(TakeMessageCounts().empty());
  }
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
}

TEST_F(FollowerReadTest, ReplyUnderAnEarlierLeaseConfirmsNothing) {
  WithholdAtFollower({MessageType::kInvalidate});
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  const ReadLeaseMessage reply{.header = {MessageType::kInvalidateReply}, .update_index = 3};
  GetReplicator(0).HandleMessage({GetMember(1)}, AsBytes(reply));
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, std::nullopt);
}

TEST_F(FollowerReadTest, DelayedReplyHoldsForALaterGrant) {
  WithholdAtFollower(
      {MessageType::kAppend, MessageType::kInvalidateReply, MessageType::kCommitNotice});
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  ASSERT_EQ(ReadFromFollower(1, "k"), "unavailable");
  DeliverWithheldMessages(MessageType::kAppend);
  AcquireGrant(1);
  DeliverWithheldMessages(MessageType::kInvalidateReply);
  RunFor(milliseconds(2));
  ASSERT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
}

TEST_F(FollowerReadTest, MalformedLeaseMessagesLoseNoWrite) {
  std::mt19937_64 random(1);
  // Mostly small values, which pass the checks of slots, epochs and indexes.
  const auto draw_value = [&] { return random() % 8 == 0 ? random() : random() % 8; };
  for (uint64_t index = 3; index < 20'000; ++index) {
    const bool is_to_leader = index > 10'000 && random() % 2 == 0;
    std::string message(AsBytes(ReadLeaseMessage{
        .header = {is_to_leader ? MessageType::kLeaseRequest : MessageType::kRevalidate},
        .incarnation = GetMember(1).incarnation,
        .lease_id = 1,
        .update_index = index}));
    AppendFixed(message, GrantUpdate{.slot = static_cast<SlotId>(draw_value()),
                                     .uncommitted_count = static_cast<uint32_t>(draw_value()),
                                     .limit = {draw_value(), draw_value()}});
    if (index > 10'000) message.resize(random() % (message.size() + 1));
    GetReplicator(is_to_leader ? 0 : 1).HandleMessage({GetMember(is_to_leader ? 1 : 0)}, message);
  }
  RunFor(seconds(1));
  KeepLeases(1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  RunFor(seconds(1));
  EXPECT_EQ(ReadFromFollower(1, "k"), "v2");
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

TEST_F(FollowerReadTest, NoWriteAwaitsTheExpiryOfAnUnusedLease) {
  RunFor(kReadLeaseIdleTimeout - kReadLeaseDuration);
  for (const Instant end_time = GetTime() + 3 * kReadLeaseDuration; GetTime() < end_time;) {
    ASSERT_LE(WaitForWrite(Submit(0, "k", "v2")), milliseconds(10));
  }
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, ReleaseOfAnEarlierLeaseEndsNothing) {
  const ReadLeaseMessage release{.header = {MessageType::kInvalidateReply, kRefusedFlag}};
  GetReplicator(0).HandleMessage({GetMember(1)}, AsBytes(release));
  WithholdAtFollower({MessageType::kInvalidate});
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
}

TEST_F(FollowerReadTest, GranteeStopsReadingBeforeItReleasesItsLease) {
  SuspendPolls(1);
  const ReadLeaseMessage update_after_gap{.header = {MessageType::kRevalidate},
                                          .incarnation = GetMember(1).incarnation,
                                          .lease_id = 1,
                                          .update_index = 100};
  GetReplicator(1).HandleMessage({GetMember(0)}, AsBytes(update_after_gap));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(ReadFromFollower(1, "k"), "unavailable");
}

TEST_F(FollowerReadTest, WritesAndReadsResumeAfterTheLossOfEachMessageType) {
  KeepLeases(1);
  for (const MessageType type :
       {MessageType::kLeaseRequest, MessageType::kLeaseReply, MessageType::kInvalidate,
        MessageType::kInvalidateReply, MessageType::kCommitNotice}) {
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
