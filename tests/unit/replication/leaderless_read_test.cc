#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class LeaderlessReadTest : public ScenarioFixture {
 protected:
  // Runs for long enough for `node` to get its grant.
  void SuspectLeaderAt(NodeId node) {
    GetReplicator(node).SuspectLeader(kTestSlot);
    RunFor(kFollowerCommitDelay + milliseconds(10));
  }

  // Submits "v2", which reaches only `receivers`. The leader gets no acknowledgement.
  const ScriptedWrite& SendWriteTo(const std::set<NodeId>& receivers) {
    WithholdMessages([receivers](NodeId sender, NodeId receiver, MessageType type) {
      return type == MessageType::kAppendReply || (sender == 0 && !receivers.contains(receiver));
    });
    const ScriptedWrite& write = Submit(0, "k", "v2");
    RunFor(milliseconds(2));
    return write;
  }

  void CommitWithoutLeader() {
    SendWriteTo({1, 2});
    Isolate(0);
    SuspectLeaderAt(1);
    ASSERT_EQ(ReadWithoutLeader(1, "k"), "v2");
  }

  // Lets only node 2 learn that both followers have offered "v2".
  void CommitOnlyAtSecondFollower() {
    SendWriteTo({1, 2});
    Isolate(0);
    WithholdMessages([](NodeId sender, NodeId, MessageType) { return sender == 2; });
    RunFor(kFollowerCommitDelay);
    SuspectLeaderAt(1);
    ASSERT_EQ(GetDisk(1).contents.at("k"), "v1");
    ASSERT_EQ(GetDisk(2).contents.at("k"), "v2");
  }

  void HealExceptAcknowledgements() {
    Heal();
    WithholdMessages(
        [](NodeId, NodeId, MessageType type) { return type == MessageType::kAppendReply; });
  }
};

TEST_F(LeaderlessReadTest, BothFollowersServeOnceTheLeaderIsSilent) {
  Isolate(0);
  for (const NodeId node : {1, 2}) {
    SuspectLeaderAt(node);
    EXPECT_EQ(ReadWithoutLeader(node, "k"), "v1");
    EXPECT_EQ(ReadWithoutLeader(node, "other"), "absent");
  }
}

TEST_F(LeaderlessReadTest, BothEndsReportASessionUntilTheLeaderReturns) {
  Isolate(0);
  EXPECT_FALSE(GetReplicator(1).HasLeaderlessSession(2));
  SuspectLeaderAt(1);
  EXPECT_TRUE(GetReplicator(1).HasLeaderlessSession(2));
  EXPECT_TRUE(GetReplicator(2).HasLeaderlessSession(1));
  EXPECT_FALSE(GetReplicator(1).HasLeaderlessSession(0));
  Heal();
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_FALSE(GetReplicator(1).HasLeaderlessSession(2));
  EXPECT_FALSE(GetReplicator(2).HasLeaderlessSession(1));
}

TEST_F(LeaderlessReadTest, SessionEndsOnceAnIdleLeaderReturns) {
  Isolate(0);
  SuspectLeaderAt(1);
  ASSERT_TRUE(GetReplicator(1).HasLeaderlessSession(2));
  Heal();
  RunFor(2 * kLeaderlessWindow);
  EXPECT_FALSE(GetReplicator(1).HasLeaderlessSession(2));
  EXPECT_FALSE(GetReplicator(2).HasLeaderlessSession(1));
}

TEST_F(LeaderlessReadTest, LeaderThatAnswersItsProbeIsNotBypassed) {
  SuspectLeaderAt(1);
  EXPECT_EQ(GetReplicator(1).GetLeaderlessSessionCount(), 0);
}

TEST_F(LeaderlessReadTest, EachReadNeedsTheConfirmationOfThePartner) {
  CommitWithoutLeader();
  Disconnect(1, 2);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, FollowerGetsTheAcknowledgedWritesThatItMissed) {
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kCommitNotice; });
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Isolate(0);
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "other"), "v1");
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "v2");
}

TEST_F(LeaderlessReadTest, FollowerDoesNotServeTheValueBeforeAnEntryThatOnlyItHolds) {
  SendWriteTo({1});
  Isolate(0);
  StallDisk(2);
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, EntryOfOneFollowerIsServedByBoth) {
  SendWriteTo({1});
  Isolate(0);
  for (const NodeId node : {1, 2}) SuspectLeaderAt(node);
  for (const NodeId node : {2, 1}) EXPECT_EQ(ReadWithoutLeader(node, "k"), "v2");
}

TEST_F(LeaderlessReadTest, EntryIsServedOnlyOnceItIsDurableOnBothFollowers) {
  StallDisk(2);
  SendWriteTo({1, 2});
  Isolate(0);
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, ReturningLeaderAcknowledgesTheEntryThatItsFollowersCommitted) {
  const ScriptedWrite& write = SendWriteTo({2});
  Isolate(0);
  SuspectLeaderAt(1);
  ASSERT_EQ(ReadWithoutLeader(1, "k"), "v2");
  Heal();
  RunFor(seconds(1));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "v2");
}

TEST_F(LeaderlessReadTest, LeaderDoesNotServeTheOlderValueAfterAFollowerCommit) {
  CommitWithoutLeader();
  EXPECT_EQ(Read(0, "k"), "unavailable");
  HealExceptAcknowledgements();
  RunFor(milliseconds(5));
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, HeartbeatsKeepTheLeaderReadingBesideASlowCommit) {
  StallDisk(0);
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kLeaderProbe; });
  Submit(0, "k", "v2");
  RunFor(milliseconds(2));
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(LeaderlessReadTest, FollowersDoNotCommitARecentEntry) {
  SuspendHeartbeats(0);
  Disconnect(0, 1);
  RunFor(kFollowerCommitDelay);
  SendWriteTo({2});
  Isolate(0);
  GetReplicator(1).SuspectLeader(kTestSlot);
  RunFor(kFollowerCommitDelay / 2);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
  EXPECT_EQ(Read(0, "k"), "v1");
  RunFor(kFollowerCommitDelay);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "v2");
}

TEST_F(LeaderlessReadTest, MessageOfTheLeaderToEitherFollowerEndsTheSession) {
  for (const NodeId disconnected_node : {1, 2}) {
    ASSERT_EQ(Write(0, "k", "v1"), KeyStatus::kOk);
    Isolate(0);
    SuspectLeaderAt(1);
    ASSERT_EQ(ReadWithoutLeader(1, "k"), "v1");
    Heal();
    Disconnect(0, disconnected_node);
    ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
    EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
    Heal();
    RunFor(seconds(1));
  }
}

TEST_F(LeaderlessReadTest, ReadsContinueUntilTheSuccessorIsActivated) {
  CommitWithoutLeader();
  SuspectLeaderAt(2);
  WithholdMessages(nullptr);
  Propose({1, 2});
  RunFor(kLeaseDuration + milliseconds(100));
  for (const NodeId node : {1, 2}) EXPECT_EQ(ReadWithoutLeader(node, "k"), "v2");
  WithholdMaps(2);
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
  EXPECT_EQ(ReadWithoutLeader(2, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, SuccessorReadsUntilItLearnsOfItsActivationOrIsReplaced) {
  CommitWithoutLeader();
  WithholdMessages(nullptr);
  Propose({1, 2});
  RunFor(kLeaseDuration + milliseconds(100));
  WithholdMaps(1);
  ASSERT_TRUE(Activate());
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "v2");
  Propose({2, 3});
  RunFor(milliseconds(1));
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, FirstReadInThePendingEpochIsServed) {
  RunFor(milliseconds(200));
  Isolate(0);
  SetNodeState(0, protocol::NodeState::kDown);
  Propose({1, 2});
  RunFor(kFollowerCommitDelay + milliseconds(10));
  for (const NodeId node : {1, 2}) EXPECT_EQ(ReadWithoutLeader(node, "k"), "v1");
}

TEST_F(LeaderlessReadTest, RefusedConnectionCommitsTheLastEntriesBeforeThePendingEpoch) {
  SendWriteTo({1, 2});
  Isolate(0);
  GetReplicator(1).SuspectNode(0);
  RunFor(kFollowerCommitDelay + milliseconds(10));
  Propose({1, 2});
  RunFor(milliseconds(5));
  for (const NodeId node : {1, 2}) EXPECT_EQ(ReadWithoutLeader(node, "k"), "v2");
}

TEST_F(LeaderlessReadTest, FollowersCommitTheLastEntriesOfASilentLeaderWithoutARead) {
  SendWriteTo({1, 2});
  Isolate(0);
  RunFor(milliseconds(250));  // No silent node is marked down sooner.
  SetNodeState(0, protocol::NodeState::kDown);
  Propose({1, 2});
  RunFor(milliseconds(20));
  for (const NodeId node : {1, 2}) EXPECT_EQ(ReadWithoutLeader(node, "k"), "v2");
}

TEST_F(LeaderlessReadTest, PendingEpochOfAnotherLeaderEndsTheGrant) {
  CommitWithoutLeader();
  Propose({3, 1, 2});
  RunFor(milliseconds(5));
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, LeaderReplacesNoPairOfFollowersThatCanRead) {
  SetTarget({0, 3, 4});
  RunFor(seconds(1));
  for (const NodeId follower : {1, 2}) {
    WithholdMaps(follower);
    for (const NodeId node : {0, 3, 4}) Disconnect(follower, node);
  }
  SuspectLeaderAt(1);
  ASSERT_EQ(ReadWithoutLeader(1, "k"), "v1");
  Propose({0, 3, 4});
  // The followers' clocks may have stopped, so no time ends their reads.
  RunFor(10 * kLeaderlessWindow);
  EXPECT_FALSE(Activate());
}

TEST_F(LeaderlessReadTest, SessionEndsWithItsWindow) {
  Isolate(0);
  SuspectLeaderAt(1);
  ASSERT_EQ(ReadWithoutLeader(1, "k"), "v1");
  RunFor(kLeaderlessWindow);
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, SessionForARestartedLeaderDoesNotBlockTheNextOne) {
  Isolate(0);
  SuspectLeaderAt(1);
  Restart(0);
  Heal();
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  RunFor(seconds(5));
  Isolate(0);
  SuspectLeaderAt(1);
  EXPECT_EQ(ReadWithoutLeader(1, "k"), "v1");
}

TEST_F(LeaderlessReadTest, LeaderDoesNotWaitForFollowersThatHaveBothRestarted) {
  for (const NodeId node : {1, 2}) Restart(node);
  EXPECT_TRUE(Reconfigure({0, 1}, milliseconds(500)));
}

TEST_F(LeaderlessReadTest, FollowerInvalidatesAnEntryBeforeItOffersIt) {
  GetReplicator(1).RequestGrant(kTestSlot);
  RunFor(milliseconds(3));
  ASSERT_EQ(ReadFromFollower(1, "other"), "absent");
  CommitOnlyAtSecondFollower();
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");

  const ReadLeaseMessage delayed_update{.header = {MessageType::kRevalidate},
                                        .incarnation = GetMember(1).incarnation,
                                        .lease_id = 1,
                                        .update_index = 3};
  const GrantUpdate grant{.slot = kTestSlot, .limit = GetDisk(1).log.committed};
  GetReplicator(1).HandleMessage({GetMember(0)},
                                 std::string(AsBytes(delayed_update)).append(AsBytes(grant)));
  EXPECT_EQ(ReadFromFollower(1, "k"), "invalidated");
}

TEST_F(LeaderlessReadTest, FollowerThatHasOfferedACommitUsesNoPassedLease) {
  CommitOnlyAtSecondFollower();
  HealExceptAcknowledgements();
  Propose({1, 0, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(1, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, FollowerThatHasOfferedACommitSupportsNoPassedLease) {
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  CommitWithoutLeader();
  HealExceptAcknowledgements();
  Propose({3, 1, 2});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(3, "k"), "unavailable");
}

TEST_F(LeaderlessReadTest, FollowersCommitNothingInAPendingEpoch) {
  SendWriteTo({1, 2});
  Propose({1, 0, 2});
  Isolate(0);
  RunFor(milliseconds(5));
  SuspectLeaderAt(2);
  EXPECT_EQ(GetDisk(2).contents.at("k"), "v1");
}

// A client that is slow to take its replies delays the later keys of a confirmed request.
TEST_F(LeaderlessReadTest, FollowerStopsReadingBeforeItDropsItsContents) {
  Isolate(0);
  SuspectLeaderAt(2);
  const Instant arrival_time = GetTime();
  ASSERT_EQ(ReadWithoutLeader(2, "other"), "absent");
  ASSERT_EQ(ContinueReadWithoutLeader(2, "k", arrival_time), "v1");

  Heal();
  Disconnect(0, 2);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  GetPartition(2).SetKeyLimit(1);
  GetPartition(2).SetDiskFull(true);
  Heal();
  SuspendHeartbeats(0);
  WithholdMessages([](NodeId sender, NodeId receiver, MessageType type) {
    return sender == 0 && receiver == 2 && type != MessageType::kHolderReply;
  });
  Propose({1, 2});
  RunFor(milliseconds(500));
  ASSERT_TRUE(GetDisk(2).contents.empty());
  EXPECT_EQ(ContinueReadWithoutLeader(2, "k", arrival_time), "unavailable");
}

TEST(AppendTimeTrackerTest, TimesAreLowerBoundsAndAdvanceUnderContinuousWrites) {
  const auto table = std::make_unique<AppendTimeTable>();
  AppendTimeTracker tracker(*table);
  const auto get_time = [](Sequence sequence) { return Instant(milliseconds(sequence)); };
  constexpr Sequence kInFlightCount = 3;
  for (Sequence last = 1; last <= 100; ++last) {
    tracker.RecordAppend(kTestSlot, last, get_time(last));
    if (last <= kInFlightCount) continue;
    const Sequence applied = last - kInFlightCount;
    tracker.RecordApplied(kTestSlot, applied, last);
    const Instant time = table->GetOldestAppendTime(kTestSlot);
    EXPECT_LE(time, get_time(applied + 1));
    EXPECT_GE(time + milliseconds(kInFlightCount), get_time(applied + 1));
    EXPECT_EQ(table->ComputeOldestAppendTime(), time);
  }
  tracker.RecordAppend(kSecondSlot, 1, get_time(200));
  tracker.RecordApplied(kTestSlot, 100, 100);
  EXPECT_EQ(table->ComputeOldestAppendTime(), get_time(200));
  tracker.ClearSlot(kSecondSlot);
  EXPECT_EQ(table->ComputeOldestAppendTime(), Instant::max());
}

}  // namespace
}  // namespace slotkv::replication
