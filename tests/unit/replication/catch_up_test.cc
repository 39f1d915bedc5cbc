#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class CatchUpTest : public ScenarioFixture {
 protected:
  // Each put gets an entry of its own, since a retry is never absorbed.
  void SubmitEntries(int count) {
    while (count-- > 0) Submit(0, "k", "v2", {}, /*is_retry=*/true);
  }

  // Fills the slot, and leaves the leader without a retained log.
  void RequireCopies() {
    for (char key = 'a'; key <= 'j'; ++key) ASSERT_EQ(Write(0, {key}, "v1"), KeyStatus::kOk);
    GetPartition(0).ForgetRetainedEntries();
  }

  // Counts the copies that are completed from now on.
  void CountCopies() {
    SetDeliveryCount([this](const MessageHeader& header) {
      copy_count_ += static_cast<int>(header.type == MessageType::kCopyEnd);
      return 1;
    });
  }

  int copy_count_ = 0;
};

TEST_F(CatchUpTest, RestartedNodeCatchesUpFromTheRetainedLog) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Restart(2);
  Heal();
  CountCopies();
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
  EXPECT_EQ(copy_count_, 0);
}

TEST_F(CatchUpTest, RestartedNodeCatchesUpFromTheLogAfterTheRetainedLogHasWrapped) {
  Restart(2);
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  ASSERT_EQ(Write(0, "k", nullptr), KeyStatus::kOk);
  GetPartition(0).WrapRetainedLog();
  ASSERT_EQ(Write(0, "other", "v2"), KeyStatus::kOk);
  Heal();
  CountCopies();
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
  EXPECT_EQ(copy_count_, 0);
}

TEST_F(CatchUpTest, RestartedNodeGetsACopyIfTheLogHasAGap) {
  Restart(2);
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "k", nullptr), KeyStatus::kOk);
  GetPartition(0).ForgetRetainedEntries();
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  GetPartition(0).WrapRetainedLog();
  Heal();
  CountCopies();
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
  EXPECT_EQ(copy_count_, 1);
}

TEST_F(CatchUpTest, LearnerThatLacksMoreEntriesThanTheSlotHasKeysGetsACopy) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  for (int count = 0; count < 20; ++count) ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Restart(2);
  Heal();
  CountCopies();
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
  EXPECT_EQ(copy_count_, 1);
}

TEST_F(CatchUpTest, WritesDuringAnInstallationCauseNoSecondCopy) {
  CountCopies();
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kCopyReply; });
  SetTarget({0, 1, 3});
  RunFor(milliseconds(100));
  ASSERT_EQ(copy_count_, 1);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  DeliverWithheldMessages(MessageType::kCopyReply);
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 3));
  EXPECT_EQ(copy_count_, 1);
}

TEST_F(CatchUpTest, LearnerThatFallsFarBehindAfterItsCopyGetsAnotherOne) {
  CountCopies();
  SetTarget({0, 1, 3});
  RunFor(milliseconds(300));
  ASSERT_EQ(copy_count_, 1);
  Isolate(3);
  SubmitEntries(3000);
  RunFor(milliseconds(10));
  Heal();
  CountCopies();
  RunFor(seconds(1));
  EXPECT_EQ(GetDisk(3).log.last, GetDisk(0).log.last);
  EXPECT_EQ(copy_count_, 2);
}

TEST_F(CatchUpTest, WritersCannotOutpaceACatchUp) {
  Isolate(2);
  SubmitEntries(100);
  RunFor(milliseconds(10));
  Heal();
  CountCopies();
  // A read of the fake log returns one entry and takes at least a millisecond.
  const ScriptedWrite* last_write = &Submit(0, "k", "v3", {}, true);
  const auto get_lag = [&] { return GetDisk(0).log.last.sequence - GetDisk(2).log.last.sequence; };
  for (int step = 0; step < 30000 && get_lag() > 40; ++step) {
    if (last_write->status) {
      ASSERT_EQ(last_write->status, KeyStatus::kOk);
      for (int count = 0; count < 20; ++count) last_write = &Submit(0, "k", "v3", {}, true);
    }
    RunFor(milliseconds(1));
  }
  EXPECT_LE(get_lag(), 40);
  EXPECT_EQ(copy_count_, 0);
}

TEST_F(CatchUpTest, SupersededEntriesDoNotBlockTheirReplacement) {
  Isolate(0);
  for (int count = 0; count < 3; ++count) Submit(0, "k", "superseded", {}, true);
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "k", "v2"), KeyStatus::kOk);
  GetPartition(1).ForgetRetainedEntries();
  GetPartition(0).SetUncommittedLimit(3);
  Heal();
  int refusal_count = 0;
  SetDeliveryCount([&](const MessageHeader& header) {
    refusal_count += static_cast<int>(header.type == MessageType::kCopyReply &&
                                      (header.flags & kRefusedFlag) != 0);
    return 1;
  });
  RunFor(seconds(1));
  EXPECT_EQ(refusal_count, 0);
  EXPECT_EQ(GetDisk(0).contents, GetDisk(1).contents);
}

TEST_F(CatchUpTest, OtherSlotsUncommittedEntriesBlockNeitherReplayNorCopy) {
  GetPartition(2).SetUncommittedLimit(0);
  for (const bool needs_copy : {false, true}) {
    SCOPED_TRACE(needs_copy);
    Isolate(2);
    ASSERT_EQ(Write(0, "k", needs_copy ? "copied" : "replayed"), KeyStatus::kOk);
    if (needs_copy) GetPartition(0).ForgetRetainedEntries();
    Heal();
    RunFor(seconds(1));
    EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
  }
}

TEST_F(CatchUpTest, ThrottledPendingVoterDoesNotRefuseAfterABacklog) {
  for (const NodeId node : {1, 2}) GetPartition(node).SetUncommittedLimit(0);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(50));
  GetPartition(1).SetThrottled(true);
  Propose({0, 1});
  RunFor(milliseconds(30));
  EXPECT_FALSE(HasReport(protocol::SlotReport::Type::kVoterLagging, 1));
  GetPartition(1).SetThrottled(false);
  RunFor(milliseconds(30));
  ASSERT_TRUE(Activate());
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(CatchUpTest, StalledCopyHoldsWritersOnlyBriefly) {
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kCopyReply; });
  SetTarget({0, 1, 3});
  RunFor(milliseconds(100));
  SubmitEntries(2000);
  const ScriptedWrite& last_write = Submit(0, "k", "v3");
  RunFor(milliseconds(100));
  EXPECT_EQ(last_write.status, std::nullopt);
  RunFor(seconds(1));
  EXPECT_EQ(last_write.status, KeyStatus::kOk);
}

TEST_F(CatchUpTest, CopyThatItsScanLimitsDoesNotHoldOverwrites) {
  for (int index = 0; index < 2000; ++index) Submit(0, std::to_string(index), "v1");
  RunFor(milliseconds(100));
  GetPartition(0).ForgetRetainedEntries();
  CountCopies();
  SetTarget({0, 1, 3});
  // A scan of the fake partition returns one key and takes at least a millisecond.
  for (int step = 0; step < 600; ++step) {
    SubmitEntries(4);
    RunFor(milliseconds(1));
  }
  const ScriptedWrite& last_write = Submit(0, "k", "v3");
  RunFor(milliseconds(20));
  EXPECT_EQ(last_write.status, KeyStatus::kOk);
  EXPECT_EQ(copy_count_, 0);
  RunFor(seconds(5));
  EXPECT_EQ(copy_count_, 1);
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

TEST_F(CatchUpTest, LearnerThatFellBehindDuringItsSuspensionCatchesUpAgain) {
  SetNodeState(2, protocol::NodeState::kSuspended);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(milliseconds(300));
  StallDisk(2);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  SetNodeState(2, protocol::NodeState::kUp);
  RunFor(milliseconds(300));
  EXPECT_FALSE(HasReport(ReportType::kLearnerReady, 2));
  Heal();
  RunFor(milliseconds(300));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
}

TEST_F(CatchUpTest, ReplayWaitsForAcknowledgements) {
  Isolate(2);
  SubmitEntries(1500);
  RunFor(milliseconds(10));
  Heal();
  StallDisk(2);
  RunFor(seconds(5));
  EXPECT_LT(GetDisk(2).log.last.sequence, 1100);
  Heal();
  RunFor(seconds(2));
  EXPECT_EQ(GetDisk(2).log.last, GetDisk(0).log.last);
}

TEST_F(CatchUpTest, SlowReplayDoesNotTimeOutWrites) {
  Isolate(2);
  SubmitEntries(5000);
  RunFor(milliseconds(10));
  Heal();
  RunFor(milliseconds(300));
  // The replay grants at most 500 entries per second.
  SubmitEntries(4000);
  const ScriptedWrite& last_write = Submit(0, "k", "v3");
  RunFor(milliseconds(500));
  EXPECT_EQ(last_write.status, std::nullopt);
  RunFor(seconds(1));
  EXPECT_EQ(last_write.status, KeyStatus::kOk);
}

TEST_F(CatchUpTest, DeleteThatAStoppedFollowerMissedStaysDeletedAfterCleaning) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "k", nullptr), KeyStatus::kOk);
  GetPartition(0).ForgetRetainedEntries();
  Heal();
  RunFor(milliseconds(500));
  ASSERT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  ASSERT_TRUE(Reconfigure({2, 0, 1}));
  EXPECT_EQ(Read(2, "k"), "absent");
}

TEST_F(CatchUpTest, PendingVoterWhoseLogIsStuckIsReportedEvenIfItLeads) {
  for (const NodeId node : {2, 1}) {
    StallDisk(node);
    Propose({1, 0, 2});
    RunFor(milliseconds(800));
    EXPECT_FALSE(HasReport(ReportType::kVoterLagging, node));
    RunFor(milliseconds(800));
    EXPECT_TRUE(HasReport(ReportType::kVoterLagging, node));
    Heal();
    ASSERT_TRUE(Reconfigure({0, 1, 2}));
  }
}

TEST_F(CatchUpTest, FullVoterThatBlocksAnActivationIsReported) {
  GetPartition(2).SetKeyLimit(1);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  EXPECT_FALSE(HasReport(ReportType::kVoterLagging, 2));
  EXPECT_FALSE(Reconfigure({1, 0, 2}));
  EXPECT_TRUE(HasReport(ReportType::kVoterLagging, 2));
}

TEST_F(CatchUpTest, LearnerDropsOldContentsIfTheCopyDoesNotFitBesideThem) {
  RequireCopies();
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  GetPartition(0).ForgetRetainedEntries();
  GetPartition(2).SetKeyLimit(GetDisk(0).contents.size() + 1);
  Heal();
  RunFor(seconds(5));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

TEST_F(CatchUpTest, FullLearnerGetsACopyInsteadOfPutsThatWereDeletedSince) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  for (char key = 'a'; key <= 'j'; ++key) ASSERT_EQ(Write(0, {key}, "v1"), KeyStatus::kOk);
  for (char key = 'a'; key <= 'j'; ++key) ASSERT_EQ(Write(0, {key}, nullptr), KeyStatus::kOk);
  GetPartition(2).SetKeyLimit(3);
  GetPartition(2).SetDiskFull(true);
  Heal();
  RunFor(seconds(2));
  EXPECT_EQ(GetDisk(2).log.committed, GetDisk(0).log.committed);
}

TEST_F(CatchUpTest, NodeThatAConfigurationNamesKeepsItsContentsIfTheCopyDoesNotFit) {
  Isolate(2);
  RequireCopies();
  const FakeDisk old_disk = GetDisk(2);
  GetPartition(2).SetKeyLimit(GetDisk(0).contents.size());
  const auto expect_old_contents = [&](const char* role) {
    Heal();
    RunFor(seconds(5));
    EXPECT_EQ(GetDisk(2).contents, old_disk.contents) << role;
    EXPECT_EQ(GetDisk(2).log.last, old_disk.log.last) << role;
  };
  expect_old_contents("active voter");
  Propose({0, 1});
  expect_old_contents("active voter that the pending configuration omits");
  Restart(2);
  GetPartition(2).SetKeyLimit(GetDisk(0).contents.size());
  expect_old_contents("active voter in an earlier incarnation");
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  Propose({0, 2});
  expect_old_contents("pending voter");
}

// Node 2 is an active voter that lacks a commit, and has no room for a copy beside its contents.
class FullVoterTest : public CatchUpTest {
 protected:
  void SetUp() override {
    CatchUpTest::SetUp();
    Isolate(2);
    RequireCopies();
    contents_ = GetDisk(0).contents;
    GetPartition(2).SetKeyLimit(contents_.size());
    GetPartition(2).SetDiskFull(true);
    Propose({0, 2});
    Heal();
  }

  // Restarts all nodes while node 2 has only a placeholder.
  void RestartWithEmptyDisks(const std::set<NodeId>& empty_nodes) {
    for (int count = 0; count < 5000 && !GetDisk(2).contents.empty(); ++count) {
      RunFor(milliseconds(1));
    }
    ASSERT_EQ(GetDisk(2).log.last, (LogPosition{GetActiveConfiguration().epoch, 0}));
    for (const NodeId node : {0, 1, 2}) {
      Restart(node, empty_nodes.contains(node) ? std::optional(FakeDisk{}) : std::nullopt);
    }
  }

  decltype(FakeDisk::contents) contents_;
};

TEST_F(FullVoterTest, DropsItsContentsForTheCopyThatAnActivationAwaits) {
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(GetDisk(2).contents, contents_);
}

TEST_F(FullVoterTest, DropsItsContentsWhileTheSlotHasRecoverySources) {
  RestoreConfiguration(GetActiveConfiguration(), /*sources=*/{1, 2});
  Propose({0, 2});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(GetDisk(2).contents, contents_);
}

TEST_F(FullVoterTest, KeepsItsContentsInAForcedRecovery) {
  const auto old_contents = GetDisk(2).contents;
  ForceRecovery({0, 2}, /*sources=*/{0, 2});
  RunFor(seconds(5));
  EXPECT_EQ(GetDisk(2).contents, old_contents);
}

TEST_F(FullVoterTest, KeepsItsContentsWhileAnotherVoterHasAnEmptyDisk) {
  const auto old_contents = GetDisk(2).contents;
  Restart(1, FakeDisk{});
  WithholdMessages(
      [](NodeId sender, NodeId receiver, MessageType) { return sender == 0 && receiver == 1; });
  RunFor(seconds(5));
  EXPECT_EQ(GetDisk(2).contents, old_contents);
  Heal();
  RunFor(seconds(5));
  EXPECT_EQ(GetDisk(1).contents, contents_);
  EXPECT_TRUE(Activate());
}

TEST_F(CatchUpTest, CopyHasTheRequestIdsOfTenThousandWrites) {
  SetRequestTableBytes(kMiB);
  for (const NodeId node : {3, 4}) Restart(node);
  ASSERT_TRUE(Reconfigure({0, 1, 3}));
  ASSERT_TRUE(Reconfigure({3, 0, 1}));
  const auto make_request = [](uint64_t nonce) { return protocol::RequestId{nonce, 1000}; };
  for (uint64_t nonce = 1; nonce <= 10'000; ++nonce) {
    ASSERT_EQ(Write(3, "k", "v2", make_request(nonce)), KeyStatus::kOk);
  }
  ASSERT_EQ(Write(3, "k", "v3"), KeyStatus::kOk);
  GetPartition(3).ForgetRetainedEntries();
  ASSERT_TRUE(Reconfigure({3, 0, 4}));
  ASSERT_TRUE(Reconfigure({4, 3, 0}));
  EXPECT_EQ(Write(4, "k", "v2", make_request(1), /*is_retry=*/true), KeyStatus::kOk);
  EXPECT_EQ(Read(4, "k"), "v3");
}

TEST_F(FullVoterTest, PlaceholderLetsAColdStartTolerateOneEmptyDisk) {
  RestartWithEmptyDisks({0});
  EXPECT_FALSE(Reconfigure({2, 1}));
  EXPECT_TRUE(HasReport(ReportType::kLeaderLagging, 1));
  ASSERT_TRUE(Reconfigure({1, 2}));
  RunFor(seconds(1));
  EXPECT_EQ(GetDisk(2).contents, contents_);
}

TEST_F(FullVoterTest, PlaceholderHidesNoSecondEmptyDisk) {
  RestartWithEmptyDisks({0, 1});
  EXPECT_FALSE(Reconfigure({2, 1}));
  EXPECT_FALSE(Reconfigure({1, 2}));
  ForceRecovery({2, 1}, {0, 1, 2});
  RunFor(seconds(2));
  EXPECT_TRUE(Activate());
}

TEST_F(CatchUpTest, FetchFromASuspendedLeaderWithALossyLinkIsAbandoned) {
  SetDeliveryCount([](const MessageHeader&) { return 0; });
  for (int count = 0; count < 100; ++count) Submit(0, "uncommitted" + std::to_string(count), "v1");
  SetDeliveryCount([reply_count = 0](const MessageHeader& header) mutable {
    if (header.type == MessageType::kFetch) reply_count = 0;
    return header.type != MessageType::kFetchReply || reply_count++ == 0 ? 1 : 0;
  });
  SetNodeState(0, protocol::NodeState::kSuspended);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Read(1, "k"), "v1");
}

TEST_F(CatchUpTest, ColdStartDoesNotAwaitALongReplayToAnEmptyVoter) {
  SubmitEntries(200);
  RunFor(milliseconds(100));
  for (const NodeId node : {0, 1}) Restart(node);
  Restart(2, FakeDisk{});
  StallDisk(2);
  EXPECT_FALSE(Reconfigure({0, 1, 2}, seconds(1)));
  EXPECT_TRUE(HasReport(ReportType::kVoterLagging, 2));
}

TEST_F(CatchUpTest, SuccessorFetchesFromTheOtherVoterWhatAStoppingLeaderDoesNotRetain) {
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Disconnect(0, 2);
  Submit(0, "uncommitted", "v1");
  GetPartition(0).ForgetRetainedEntries();
  SetNodeState(0, protocol::NodeState::kStopping);
  Propose({1, 2});
  Heal();
  RunFor(milliseconds(1500));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(CatchUpTest, RemovedLeaderThatCannotReadItsLogIsNotAskedToLeadAgain) {
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Disconnect(0, 2);
  Submit(0, "uncommitted", "v1");
  GetPartition(0).ForgetRetainedEntries();
  Propose({1, 2});
  Heal();
  RunFor(milliseconds(1500));
  EXPECT_FALSE(HasReport(ReportType::kLeaderLagging, 0));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(CatchUpTest, LearnerCatchesUpWithAPendingLeaderThatAFullVoterBlocks) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  Isolate(1);
  Submit(0, "other", "v1");
  GetPartition(0).ForgetRetainedEntries();
  GetPartition(1).SetKeyLimit(1);
  Propose({0, 1});
  Heal();
  RunFor(seconds(1));
  ASSERT_FALSE(Activate());
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  ASSERT_TRUE(Reconfigure({0, 2}));
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(CatchUpTest, OnlyOneOfTwoPendingVotersExceedsItsCapacity) {
  GetPartition(2).SetKeyLimit(3);
  GetPartition(2).ReserveKeys(2);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  EXPECT_FALSE(Reconfigure({0, 1, 2}));
  EXPECT_FALSE(GetDisk(2).contents.contains("other"));
  ASSERT_TRUE(Reconfigure({0, 2}));
  RunFor(milliseconds(50));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

TEST_F(CatchUpTest, DamagedVoterIsNoReadyLearnerBeforeItsCopy) {
  GetPartition(2).DetectCorruptFooter();
  SetDeliveryCount([](const MessageHeader& header) {
    return static_cast<int>(header.type != MessageType::kCopyEnd);
  });
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(1));
  EXPECT_FALSE(HasReport(ReportType::kLearnerReady, 2));
}

TEST_F(CatchUpTest, CopyIncludesWritesCommittedAtEachOfItsSteps) {
  RequireCopies();
  SetTarget({0, 1, 3});
  for (int step = 0; step < 40; ++step) {
    const std::string key{static_cast<char>('a' + step * 7 % 10)};
    Submit(0, key, step % 3 == 0 ? nullptr : std::to_string(step).c_str());
    Submit(0, "new" + std::to_string(step), "v1");
    RunFor(milliseconds(1));
  }
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 3));
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

TEST_F(CatchUpTest, CopySurvivesDuplicatedAndLostChunks) {
  RequireCopies();
  SetDeliveryCount([chunk_count = 0](const MessageHeader& header) mutable {
    return header.type == MessageType::kCopyChunk && ++chunk_count == 7 ? 0 : 2;
  });
  SetTarget({0, 1, 3});
  RunFor(milliseconds(50));
  ASSERT_EQ(Write(0, "a", nullptr), KeyStatus::kOk);
  EXPECT_TRUE(GetDisk(3).contents.empty());
  RunFor(seconds(4));
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

TEST_F(CatchUpTest, OldLogAnswersSealsUntilACopyIsInstalled) {
  Disconnect(0, 2);
  RequireCopies();
  const storage::SlotLogState old_log = GetDisk(2).log;
  Heal();
  SetDeliveryCount([](const MessageHeader& header) {
    return static_cast<int>(header.type != MessageType::kCopyEnd);
  });
  RunFor(seconds(1));
  ASSERT_TRUE(HasReport(ReportType::kVoterLagging, 2));
  EXPECT_EQ(GetDisk(2).log.last, old_log.last);

  Heal();
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Read(1, "j"), "v1");
}

TEST_F(CatchUpTest, LearnerThatIsWipedBeforeItsPromotionCatchesUpAgain) {
  SetTarget({3, 0, 1});
  RunFor(milliseconds(500));
  ASSERT_TRUE(HasReport(ReportType::kLearnerReady, 3));
  Restart(3, FakeDisk{});
  ASSERT_TRUE(Reconfigure({3, 0, 1}));
  EXPECT_EQ(Read(3, "k"), "v1");
}

TEST_F(CatchUpTest, ReplicaIsKeptWhileAnyConfigurationNamesItsNode) {
  Restart(2);
  SetTarget({0, 1, 3});
  Propose({0, 1, 3});
  RunFor(seconds(1));
  EXPECT_FALSE(GetDisk(2).contents.empty());
  ASSERT_TRUE(Activate());
  EXPECT_TRUE(GetDisk(2).contents.empty());
}

TEST_F(CatchUpTest, DamagedVoterIsReplacedOnlyAfterItsRemoval) {
  CountCopies();
  GetPartition(2).DetectCorruptFooter();
  RunFor(seconds(1));
  EXPECT_TRUE(HasReport(ReportType::kDamaged, 2));
  EXPECT_EQ(copy_count_, 0);

  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(1));
  EXPECT_EQ(copy_count_, 1);
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  RunFor(seconds(1));
  EXPECT_FALSE(HasReport(ReportType::kDamaged, 2));
}

TEST_F(CatchUpTest, CorruptRecordIsDroppedOnlyByAForcedRecoveryWithoutAlternative) {
  RequireCopies();
  GetPartition(0).CorruptRecord("k");
  Restart(1, FakeDisk{});
  EXPECT_FALSE(Reconfigure({0, 1}));

  // Node 2 has the record, and can replace node 1 as a voter.
  ForceRecovery({0, 1}, {0, 1, 2});
  RunFor(seconds(2));
  EXPECT_FALSE(Activate());
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));

  Restart(2, FakeDisk{});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  auto expected_contents = GetDisk(0).contents;
  ASSERT_EQ(expected_contents.erase("k"), 1);
  EXPECT_EQ(GetDisk(1).contents, expected_contents);
  EXPECT_EQ(GetDisk(2).contents, expected_contents);
}

TEST_F(CatchUpTest, FollowerRecoversALostCommitNotice) {
  SetDeliveryCount([](const MessageHeader& header) {
    return static_cast<int>(header.type != MessageType::kCommitNotice);
  });
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(GetDisk(1).contents.at("k"), "v1");
  Heal();
  RunFor(milliseconds(300));
  EXPECT_EQ(GetDisk(1).contents.at("k"), "v2");
}

}  // namespace
}  // namespace slotkv::replication
