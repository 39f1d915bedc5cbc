#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using ReconfigurationTest = ScenarioFixture;

TEST_F(ReconfigurationTest, AcknowledgedWriteSurvivesLossOfLeader) {
  Disconnect(0, 1);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  while (!write.status) RunFor(milliseconds(1));
  ASSERT_EQ(write.status, KeyStatus::kOk);
  Isolate(0);

  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, IsolatedLeaderStopsReadingBeforeItsSuccessorServes) {
  Isolate(0);
  EXPECT_EQ(Read(0, "k"), "v1");
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, RepliesWithANewerMapVersionDoNotRenewTheOldLease) {
  WithholdMaps(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, LiveOldLeaderHandsOverWithoutLeaseWait) {
  EXPECT_TRUE(Reconfigure({1, 0, 2}, milliseconds(20)));
  EXPECT_EQ(Read(0, "k"), "unavailable");
  EXPECT_EQ(Read(1, "k"), "v1");
}

TEST_F(ReconfigurationTest, LearnerDoesNotSupportTheLeader) {
  ASSERT_TRUE(Reconfigure({0, 1}));
  Disconnect(0, 1);
  RunFor(kLeaseDuration);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, RestartedVoterDoesNotSupportTheLeader) {
  Disconnect(0, 1);
  Restart(2);
  RunFor(kLeaseDuration);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, RestartedVoterDoesNotCountTowardsACommit) {
  Disconnect(0, 1);
  Restart(2);
  RunFor(milliseconds(500));
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
  EXPECT_EQ(GetDisk(2).log.last, GetDisk(0).log.last);
}

TEST_F(ReconfigurationTest, RestartedVoterDoesNotCountTowardsASeal) {
  const FakeDisk old_disk = GetDisk(2);
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Isolate(0);
  Restart(2, old_disk);
  EXPECT_FALSE(Reconfigure({1, 2}));

  Heal();
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, RestartedVotersWaitOutTheSupportOfTheirPreviousProcesses) {
  Isolate(0);
  const Instant restart_time = GetTime();
  for (const NodeId node : {1, 2}) Restart(node);
  Restart(0);
  Heal();
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  EXPECT_GE(GetTime() - restart_time, kLeaseDuration);
  EXPECT_EQ(LeaseTable(restart_time).GetGivenSupportExpiry(0), restart_time + kLeaseDuration);
}

TEST_F(ReconfigurationTest, SealedVotersRefuseAppendsOfTheOldEpoch) {
  WithholdMaps(0);
  Propose({1, 2});
  RunFor(milliseconds(10));
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(100));
  EXPECT_EQ(write.status, std::nullopt);
  EXPECT_LT(GetDisk(2).log.last, GetDisk(0).log.last);
}

TEST_F(ReconfigurationTest, ReplacedPendingLeaderCannotSeal) {
  Disconnect(1, 0);
  Disconnect(1, 2);
  Propose({1, 2});
  RunFor(milliseconds(10));
  WithholdMaps(1);
  ASSERT_TRUE(Reconfigure({0, 2}));
  const LogPosition stale_last = GetDisk(1).log.last;
  Heal();
  WithholdMaps(1);
  RunFor(seconds(2));
  EXPECT_EQ(GetDisk(1).log.last, stale_last);
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(ReconfigurationTest, SealReportsEntriesThatAreNotSyncedYet) {
  Disconnect(0, 1);
  StallDisk(2);
  Submit(0, "k", "v2");
  RunFor(milliseconds(5));
  Isolate(0);
  Propose({1, 2});
  RunFor(seconds(1));
  Heal();
  Isolate(0);
  RunFor(milliseconds(300));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, SealReportsEntriesThatWereCleaned) {
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "k", nullptr), KeyStatus::kOk);
  GetPartition(2).ForgetRetainedEntries();
  Isolate(0);
  EXPECT_FALSE(Reconfigure({1, 2}));
  EXPECT_TRUE(HasReport(ReportType::kLeaderLagging, 2));

  ASSERT_TRUE(Reconfigure({2, 1}));
  EXPECT_EQ(Read(2, "k"), "absent");
  EXPECT_TRUE(GetDisk(1).contents.empty());
}

TEST_F(ReconfigurationTest, ActivationNeedsTheEpochStartOnEveryNewVoter) {
  StallDisk(2);
  EXPECT_FALSE(Reconfigure({0, 1, 2}));
  Heal();
  RunFor(milliseconds(10));
  EXPECT_TRUE(Activate());
}

TEST_F(ReconfigurationTest, NothingIsCommittedInAPendingEpoch) {
  StallDisk(1);
  StallDisk(2);
  const ScriptedWrite& appended = Submit(0, "k", "v2");
  RunFor(milliseconds(5));
  Propose({0, 1, 2});
  RunFor(milliseconds(5));
  Heal();
  const ScriptedWrite& held = Submit(0, "other", "v1");
  RunFor(4 * kRetryTickInterval);  // A provisional activation needs five ticks.
  ASSERT_TRUE(HasReport(ReportType::kActivate, 0));
  EXPECT_EQ(appended.status, std::nullopt);
  EXPECT_EQ(held.status, std::nullopt);
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_EQ(Read(0, "other"), "absent");
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(GetDisk(node).contents.at("k"), "v1");
    EXPECT_EQ(GetDisk(node).log.last.sequence, appended.operation.position.sequence + 1);
  }

  ASSERT_TRUE(Activate());
  EXPECT_EQ(appended.status, KeyStatus::kOk);
  EXPECT_EQ(held.status, KeyStatus::kOk);
}

TEST_F(ReconfigurationTest, NoNodeServesInAPendingEpochThatOutlastsTheOldLease) {
  WithholdMessages([](NodeId, NodeId, MessageType type) { return type == MessageType::kPromise; });
  Propose({1, 0, 2});
  RunFor(seconds(1));
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(Read(node, "k"), "unavailable");
  EXPECT_EQ(Write(1, "k", "v2"), std::nullopt);
}

TEST_F(ReconfigurationTest, LeaderKeepsReadingWhileItsFollowersChange) {
  // Each pending configuration replaces the previous one.
  for (const protocol::NodeList& voters : {protocol::NodeList{0, 1}, {0, 2, 3}, {0, 1, 3}}) {
    Propose(voters);
    for (int step = 0; step < 1000; ++step) {
      RunFor(milliseconds(1));
      ASSERT_EQ(Read(0, "k"), "v1");
    }
  }
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(ReconfigurationTest, LeaderWithoutACommonFollowerStopsReading) {
  Propose({0, 3});
  RunFor(milliseconds(10));
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, JoiningVoterDoesNotSupportTheLeader) {
  Propose({0, 1, 3});
  RunFor(milliseconds(10));
  for (const NodeId node : {0, 3}) WithholdMaps(node);
  for (const NodeId node : {1, 2}) Disconnect(0, node);
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, LeavingVoterDoesNotSupportALeaderThatMissedItsActivation) {
  Propose({0, 1, 3});
  RunFor(milliseconds(300));
  for (const NodeId node : {0, 2}) WithholdMaps(node);
  for (const NodeId node : {1, 3}) Disconnect(0, node);
  ASSERT_TRUE(Activate());
  ASSERT_TRUE(Reconfigure({1, 3}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "unavailable");
}

TEST_F(ReconfigurationTest, LeaderThatSkippedAnotherLeadersEpochDoesNotKeepReading) {
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  Propose({0, 1, 2});
  Heal();
  Disconnect(0, 1);  // Otherwise node 1 passes its lease on.
  RunFor(milliseconds(300));
  EXPECT_EQ(Read(0, "k"), "unavailable");
  Heal();
  RunFor(milliseconds(300));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v2");
}

TEST_F(ReconfigurationTest, LeaderThatSkippedItsOwnActivationKeepsReading) {
  Propose({0, 1});
  RunFor(milliseconds(10));
  WithholdMaps(0);
  ASSERT_TRUE(Activate());
  Propose({0, 1, 2});
  Heal();
  RunFor(seconds(1));
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(ReconfigurationTest, AbandonedPendingEpochDoesNotOutrankALaterCommit) {
  Disconnect(1, 2);
  EXPECT_FALSE(Reconfigure({1, 2}, milliseconds(50)));
  Isolate(1);
  ASSERT_TRUE(Reconfigure({0, 2}));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Heal();
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, ColdStartToleratesOneEmptyDisk) {
  Disconnect(0, 2);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Restart(0, FakeDisk{});
  for (const NodeId node : {1, 2}) Restart(node);
  Heal();
  ASSERT_TRUE(Reconfigure({2, 1, 0}));
  EXPECT_EQ(Read(2, "k"), "v2");
}

TEST_F(ReconfigurationTest, ColdStartRefusesTwoEmptyDisks) {
  for (const NodeId node : {0, 1}) Restart(node, FakeDisk{});
  Restart(2);
  EXPECT_FALSE(Reconfigure({2, 1, 0}));
}

TEST_F(ReconfigurationTest, SealAfterALostActivationAwaitsThePendingFollower) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  const protocol::Configuration old_configuration = GetActiveConfiguration();
  Isolate(1);
  ASSERT_TRUE(Reconfigure({0, 3}));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Restart(0, FakeDisk{});
  Restart(3);

  Heal();
  Isolate(3);
  RestoreConfiguration(old_configuration, {3});
  EXPECT_FALSE(Reconfigure({1, 0}));
  Heal();
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, PendingFollowerDoesNotMakeUpForTwoEmptyDisks) {
  for (const NodeId node : {0, 1}) Restart(node, FakeDisk{});
  Restart(2);
  RestoreConfiguration(GetActiveConfiguration(), {3});
  EXPECT_FALSE(Reconfigure({2, 1, 0}));
}

TEST_F(ReconfigurationTest, SurvivorOfTwoVotersSealsAlone) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Heal();
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(ReconfigurationTest, LeaderThatOutlivesBothFollowersAwaitsOneOfThem) {
  for (const NodeId node : {1, 2}) Isolate(node);
  ASSERT_FALSE(Reconfigure({0, 3}, seconds(20)));
  Heal();
  Isolate(1);
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(ReconfigurationTest, LeaderThatOutlivesBothFollowersAwaitsTheRestartsOfBoth) {
  Isolate(2);
  Restart(1);
  ASSERT_FALSE(Reconfigure({0, 1}, seconds(20)));
  Restart(2, FakeDisk{});
  Heal();
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(ReconfigurationTest, ForcedRecoveryReplacesBothFollowersWithoutALoss) {
  for (const NodeId node : {1, 2}) Isolate(node);
  SetTarget({0, 3, 4});
  ForceRecovery({0, 3}, {0});
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(ReconfigurationTest, ForcedRecoveryReplacesADivergedReplica) {
  Disconnect(0, 2);
  ASSERT_EQ(Write(0, "lost", "v1"), KeyStatus::kOk);
  for (const NodeId node : {0, 1}) Isolate(node);
  SetTarget({2, 3, 0});
  EXPECT_FALSE(Reconfigure({2, 3}));

  ForceRecovery({2, 3}, {2});
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  ASSERT_EQ(Write(2, "k", "v2"), KeyStatus::kOk);
  Heal();
  RunFor(seconds(1));
  EXPECT_EQ(GetDisk(0).contents, GetDisk(2).contents);
  EXPECT_FALSE(GetDisk(0).contents.contains("lost"));
}

TEST_F(ReconfigurationTest, ReplacedNodeKeepsItsReplicaUntilTheSlotHasThreeVoters) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  SetTarget({0, 1, 3});
  Restart(2);
  Heal();
  RunFor(seconds(2));
  EXPECT_FALSE(GetPartition(2).GetDisk().contents.empty());
  ASSERT_TRUE(Reconfigure({0, 1, 3}));
  EXPECT_TRUE(GetPartition(2).GetDisk().contents.empty());
}

TEST_F(ReconfigurationTest, HandOverSurvivesTheLossOfEachMessageType) {
  NodeId leader = 0;
  for (const MessageType type :
       {MessageType::kSeal, MessageType::kSealReply, MessageType::kFetch, MessageType::kFetchReply,
        MessageType::kAppend, MessageType::kAppendReply, MessageType::kCommitNotice}) {
    const std::string value = std::to_string(static_cast<int>(type));
    SCOPED_TRACE("message type " + value);
    const NodeId next_leader = (leader + 1) % 3;
    Disconnect(leader, next_leader);
    ASSERT_EQ(Write(leader, "k", value.c_str()), KeyStatus::kOk);
    Heal();
    SetDeliveryCount([type, drop_count = 0](const MessageHeader& header) mutable {
      return header.type == type && drop_count++ < 2 ? 0 : 1;
    });
    ASSERT_TRUE(Reconfigure({next_leader, leader, static_cast<NodeId>((leader + 2) % 3)}));
    EXPECT_EQ(Read(next_leader, "k"), value);
    EXPECT_EQ(Write(leader, "k", "stale"), KeyStatus::kMoved);
    Heal();
    leader = next_leader;
  }
}

}  // namespace
}  // namespace slotkv::replication
