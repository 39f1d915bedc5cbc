#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using WriteOutcomeTest = ScenarioFixture;

constexpr protocol::RequestId kRequest{.nonce = 77, .timestamp_ms = 1000};

TEST_F(WriteOutcomeTest, AcknowledgementNeedsTwoDurableReplicas) {
  StallDisk(1);
  StallDisk(2);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(seconds(1));
  EXPECT_EQ(write.status, std::nullopt);
  EXPECT_EQ(Read(0, "k"), "v1");
  GetPartition(2).Sync();
  RunFor(milliseconds(2));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, DeleteCountsExistingKeys) {
  const ScriptedWrite& first = Submit(0, "k", nullptr);
  const ScriptedWrite& second = Submit(0, "k", nullptr);
  RunFor(milliseconds(10));
  EXPECT_EQ(first.operation.deleted_key_count, 1);
  EXPECT_EQ(second.operation.deleted_key_count, 0);
}

TEST_F(WriteOutcomeTest, ExpiredWriteIsRefusedUnlessItWasAppended) {
  ScriptedWrite& appended_write = Submit(0, "k", "v2");
  appended_write.operation.client_deadline = GetTime();
  Propose({0, 1});
  RunFor(milliseconds(50));
  ScriptedWrite& held_write = Submit(0, "k", "v3");
  held_write.operation.client_deadline = GetTime() + milliseconds(10);
  RunFor(milliseconds(50));
  ASSERT_TRUE(Activate());
  RunFor(milliseconds(50));
  EXPECT_EQ(appended_write.status, KeyStatus::kOk);
  EXPECT_EQ(held_write.status, KeyStatus::kUnavailable);
  EXPECT_EQ(Read(0, "k"), "v2");
}

TEST_F(WriteOutcomeTest, AppendedWriteIsNeverRefusedAsRetryable) {
  Isolate(0);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(kHoldTimeout + milliseconds(200));
  EXPECT_EQ(write.status, KeyStatus::kUnknownOutcome);
  Heal();
  RunFor(milliseconds(300));
  EXPECT_EQ(Read(0, "k"), "v2");
}

TEST_F(WriteOutcomeTest, HeldWriteIsRefusedAfterTheHoldTimeoutAndNeverTakesEffect) {
  Propose({0, 3});  // It has no joint quorum.
  RunFor(milliseconds(10));
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(kHoldTimeout + milliseconds(200));
  EXPECT_EQ(write.status, KeyStatus::kUnavailable);
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(WriteOutcomeTest, LeaderThatLosesItsReplicaStillLearnsItsOutcomes) {
  SetTarget({3, 1, 2});
  RunFor(milliseconds(500));
  const ScriptedWrite& appended = Submit(0, "k", "v2");
  Propose({3, 1, 2});
  RunFor(milliseconds(2));
  const ScriptedWrite& held = Submit(0, "k", "v3");
  RunFor(milliseconds(20));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(appended.status, KeyStatus::kOk);
  EXPECT_EQ(held.status, KeyStatus::kMoved);
  EXPECT_EQ(held.operation.leader, 3);
  EXPECT_EQ(Read(3, "k"), "v2");
}

TEST_F(WriteOutcomeTest, LeaderWithoutALeaseHoldsAWriteAndThenRedirectsIt) {
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  const LogPosition last = GetDisk(0).log.last;
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(200));
  EXPECT_EQ(GetDisk(0).log.last, last);
  EXPECT_EQ(write.status, std::nullopt);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kMoved);
}

TEST_F(WriteOutcomeTest, HeldWriteIsAppendedOnceTheLeaseIsRenewed) {
  Isolate(0);
  RunFor(kLeaseDuration);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, PausedLeaderLearnsItsOutcomesAfterTheirDeadline) {
  StallDisk(0);
  const ScriptedWrite& adopted = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  Isolate(0);
  const ScriptedWrite& discarded = Submit(0, "k", "v3");
  SuspendPolls(0);
  // No log reaches the old leader any more, and the takeover is not the latest epoch.
  SetTarget({1, 2, 3});
  ASSERT_TRUE(Reconfigure({1, 2}));
  RunFor(kHoldTimeout);
  ASSERT_TRUE(Reconfigure({1, 2, 3}));
  Heal();
  RunFor(milliseconds(20));
  EXPECT_EQ(adopted.status, KeyStatus::kOk);
  EXPECT_EQ(discarded.status, KeyStatus::kMoved);
  EXPECT_EQ(discarded.operation.leader, 1);
  EXPECT_EQ(Read(1, "k"), "v2");
}

TEST_F(WriteOutcomeTest, AdoptedWriteIsNotRedirectedWhileItAwaitsTheOldLeadersDisk) {
  StallDisk(0);
  const ScriptedWrite& adopted = Submit(0, "k", "v2");
  RunFor(milliseconds(10));
  ASSERT_TRUE(Reconfigure({1, 2}));
  RunFor(milliseconds(300));
  EXPECT_EQ(adopted.status, std::nullopt);
  Heal();
  RunFor(milliseconds(20));
  EXPECT_EQ(adopted.status, KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, FirstAttemptCannotSucceedAfterItsRetryFoundNoSpace) {
  for (const NodeId node : {0, 1, 2}) GetPartition(node).SetDiskFull(true);
  Write(0, "other", nullptr);
  SetImpairment(0, protocol::Impairment::kDiskFull);
  RunFor(seconds(2));
  ASSERT_EQ(Write(0, "k", "v2", kRequest, /*is_retry=*/true), KeyStatus::kDiskFull);
  for (const NodeId node : {0, 1, 2}) GetPartition(node).SetDiskFull(false);
  RunFor(milliseconds(200));
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  EXPECT_EQ(Write(1, "k", "v2", kRequest), KeyStatus::kDiskFull);
  EXPECT_EQ(Read(1, "k"), "v1");
  EXPECT_EQ(Write(1, "k", "v3"), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, DuplicateOfARefusedRetryNamesTheSameLimit) {
  GetPartition(1).SetIndexFull(true);
  Write(0, "other", nullptr);
  SetImpairment(1, protocol::Impairment::kIndexFull);
  RunFor(seconds(2));
  ASSERT_EQ(Write(0, "new", "v", kRequest, /*is_retry=*/true), KeyStatus::kIndexFull);
  EXPECT_EQ(Write(0, "new", "v", kRequest, /*is_retry=*/true), KeyStatus::kIndexFull);
}

TEST_F(WriteOutcomeTest, ClientsConvergeOnTimestampsThatAreHoursAhead) {
  constexpr uint64_t kTimestampMs = 7'200'000;
  ASSERT_EQ(Write(0, "k", "v2", {1, kTimestampMs}, /*is_retry=*/true), KeyStatus::kOk);
  EXPECT_EQ(GetReplicator(1).GetMaxRequestTimestampMs(), kTimestampMs);
  const ScriptedWrite& write = Submit(0, "k", "v3", kRequest);
  EXPECT_EQ(write.status, KeyStatus::kRequestIdRejected);
  EXPECT_EQ(write.operation.accepted_timestamp_ms, kTimestampMs + 1);
}

TEST_F(WriteOutcomeTest, AdvancingTimestampsDoNotLockOutAnotherClient) {
  uint64_t nonce = 100;
  uint64_t timestamp_ms = 7'200'000;
  const auto advance_timestamps = [&] {
    for (int count = 0; count < 10; ++count) {
      Submit(0, "other", "v", {++nonce, timestamp_ms += 60'000}, /*is_retry=*/true);
    }
    RunFor(milliseconds(5));
  };
  advance_timestamps();
  const ScriptedWrite& write = Submit(0, "k", "v2", kRequest);
  ASSERT_EQ(write.status, KeyStatus::kRequestIdRejected);
  advance_timestamps();
  EXPECT_EQ(Write(0, "k", "v2", {++nonce, write.operation.accepted_timestamp_ms + 5}),
            KeyStatus::kOk);
  RunFor(seconds(1));
  EXPECT_EQ(Write(0, "k", "v3", {++nonce, timestamp_ms}, /*is_retry=*/true), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, RetryAfterFailoverDoesNotRestoreAnOlderValue) {
  ASSERT_EQ(Write(0, "k", "v2", kRequest), KeyStatus::kOk);
  ASSERT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_EQ(Write(1, "k", "v2", kRequest, /*is_retry=*/true), KeyStatus::kOk);
  EXPECT_EQ(Read(1, "k"), "v3");
}

TEST_F(WriteOutcomeTest, RequestIdsTravelWithACopy) {
  ASSERT_EQ(Write(0, "k", "v2", kRequest), KeyStatus::kOk);
  ASSERT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  GetPartition(0).ForgetRetainedEntries();
  SetTarget({3, 1, 2});
  RunFor(milliseconds(500));
  ASSERT_TRUE(Reconfigure({3, 1, 2}));
  EXPECT_EQ(Write(3, "k", "v2", kRequest, /*is_retry=*/true), KeyStatus::kOk);
  EXPECT_EQ(Read(3, "k"), "v3");
}

TEST_F(WriteOutcomeTest, FirstAttemptThatArrivesAfterItsRetryIsDeduplicated) {
  ASSERT_EQ(Write(0, "k", "v2", kRequest, /*is_retry=*/true), KeyStatus::kOk);
  ASSERT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  EXPECT_EQ(Write(0, "k", "v2", kRequest), KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(WriteOutcomeTest, RetryOfAnUncommittedWriteWaitsForIt) {
  StallDisk(0);
  Submit(0, "k", "v2", kRequest);
  Submit(0, "k", "v3");
  const ScriptedWrite& retry = Submit(0, "k", "v2", kRequest, /*is_retry=*/true);
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, std::nullopt);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(WriteOutcomeTest, FirstAttemptIsRejectedAfterItsRetryWas) {
  for (uint64_t nonce = 1; nonce <= 10; ++nonce) {
    ASSERT_EQ(Write(0, "k", "v2", {kRequest.nonce + nonce, kRequest.timestamp_ms}), KeyStatus::kOk);
  }
  ASSERT_EQ(Write(0, "k", "late", kRequest, /*is_retry=*/true), KeyStatus::kRequestIdRejected);
  ASSERT_EQ(Write(0, "k", "v3"), KeyStatus::kOk);
  EXPECT_EQ(Write(0, "k", "late", kRequest), KeyStatus::kRequestIdRejected);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(WriteOutcomeTest, RetryBeyondTheWindowIsRejected) {
  ASSERT_EQ(Write(0, "k", "v2", kRequest), KeyStatus::kOk);
  for (uint64_t nonce = 1; nonce <= 10; ++nonce) {
    ASSERT_EQ(Write(0, "k", "v3", {nonce, 1000 + nonce}), KeyStatus::kOk);
  }
  const ScriptedWrite& retry = Submit(0, "k", "v2", kRequest, /*is_retry=*/true);
  EXPECT_EQ(retry.status, KeyStatus::kRequestIdRejected);
  EXPECT_EQ(retry.operation.accepted_timestamp_ms, 1011);
  EXPECT_EQ(Read(0, "k"), "v3");
}

TEST_F(WriteOutcomeTest, FirstAttemptFarBehindAnEarlierLeadersClockIsRejected) {
  ASSERT_EQ(Write(0, "k", "v2", {1, 60'000}, /*is_retry=*/true), KeyStatus::kOk);
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  const ScriptedWrite& write = Submit(1, "k", "v3", {2, 10'000});
  EXPECT_EQ(write.status, KeyStatus::kRequestIdRejected);
  EXPECT_EQ(write.operation.accepted_timestamp_ms, 60'001);
  EXPECT_EQ(Write(1, "k", "v3", {3, 59'500}), KeyStatus::kOk);
}

// The leader cannot tell a clock that has stopped from a slow link, so the client corrects itself.
TEST_F(WriteOutcomeTest, RetryThatIsOlderThanAForgottenRequestIsRejected) {
  ASSERT_EQ(Write(0, "k", "v2", {1, 1000}), KeyStatus::kOk);
  for (uint64_t nonce = 2; nonce <= 20; ++nonce) {
    ASSERT_EQ(Write(0, "k", "v2", {nonce, 5000}), KeyStatus::kOk);
  }
  EXPECT_EQ(Write(0, "k", "v3", {21, 2000}), KeyStatus::kOk);
  EXPECT_EQ(Write(0, "k", "v4", {22, 2001}, /*is_retry=*/true), KeyStatus::kRequestIdRejected);
  EXPECT_EQ(Write(0, "k", "v4", {23, 5001}, /*is_retry=*/true), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, ClockThatFollowsAHighTimestampStaysAccepted) {
  constexpr uint64_t kTimestampMs = 7'200'000;
  ASSERT_EQ(Write(0, "k", "v2", {1, kTimestampMs}, /*is_retry=*/true), KeyStatus::kOk);
  RunFor(seconds(6));
  EXPECT_EQ(Write(0, "k", "v3", {2, kTimestampMs + 6000}), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, TimestampFarInTheFutureIsRejected) {
  EXPECT_EQ(Write(0, "k", "v2", {1, UINT64_MAX}), KeyStatus::kRequestIdRejected);
}

TEST_F(WriteOutcomeTest, FirstAttemptOfAFastClockIsRejected) {
  const ScriptedWrite& write = Submit(0, "k", "v2", {1, 3'000'000});
  EXPECT_EQ(write.status, KeyStatus::kRequestIdRejected);
  EXPECT_EQ(write.operation.accepted_timestamp_ms, 1000);
  EXPECT_EQ(Write(0, "k", "v2", {2, 1000}), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, TimestampWithoutANonceIsNotStored) {
  ASSERT_EQ(Write(0, "k", "v2", {0, UINT64_MAX}, /*is_retry=*/true), KeyStatus::kOk);
  EXPECT_EQ(GetDisk(1).entries.rbegin()->second.request, protocol::RequestId{});
  EXPECT_EQ(Write(0, "k", "v3", kRequest), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, StoredTimestampThatNoRequestCanExceedIsRepaired) {
  Restart(1);
  GetReplicator(1).AddRecoveredSlots({.slots = {kTestSlot}, .forgotten_timestamp_ms = UINT64_MAX});
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  const ScriptedWrite& write = Submit(1, "k", "v2", kRequest);
  ASSERT_EQ(write.status, KeyStatus::kRequestIdRejected);
  EXPECT_EQ(Write(1, "k", "v2", {2, write.operation.accepted_timestamp_ms}), KeyStatus::kOk);

  RequestTable table(kKiB);
  EXPECT_EQ(table.Import(AsBytes(uint64_t{UINT64_MAX}), 1000).max_timestamp_ms, 3'601'000);
}

TEST_F(WriteOutcomeTest, WriteThatWasHeldUntilItsDeadlineHasTimeToCommit) {
  GetPartition(0).SetThrottled(true);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(kHoldTimeout - milliseconds(10));
  StallDisk(0);
  GetPartition(0).SetThrottled(false);
  RunFor(milliseconds(500));
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, PutWaitsForAFollowerThatDamagedSegmentsHaveFilled) {
  GetPartition(2).SetDiskFull(true);
  GetPartition(2).SetRepairing(true);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(milliseconds(200));
  EXPECT_EQ(write.status, std::nullopt);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(milliseconds(50));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, FullFollowerMakesTheLeaderRefusePutsButNotDeletes) {
  GetPartition(2).SetDiskFull(true);
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  RunFor(seconds(2));
  // The put waits for the controller, which could suspend the follower instead.
  const ScriptedWrite& write = Submit(0, "k", "v2");
  RunFor(seconds(1));
  EXPECT_FALSE(write.status);
  SetImpairment(2, protocol::Impairment::kDiskFull);
  RunFor(milliseconds(100));
  EXPECT_EQ(write.status, KeyStatus::kDiskFull);
  EXPECT_EQ(Write(0, "other", nullptr), KeyStatus::kOk);
  GetPartition(2).SetDiskFull(false);
  RunFor(milliseconds(200));
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
}

TEST_F(WriteOutcomeTest, PutIsRefusedBeforeDeletesTimeOutIfTheMapNeverShowsTheShortage) {
  for (const NodeId full_node : {1, 2}) {
    SCOPED_TRACE(full_node);
    GetPartition(full_node).SetDiskFull(true);
    ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
    RunFor(seconds(2));
    const ScriptedWrite& put = Submit(0, "k", "v2");
    const ScriptedWrite& deletion = Submit(0, "other", nullptr);
    RunFor(milliseconds(1500));
    EXPECT_FALSE(put.status);
    RunFor(seconds(1));
    EXPECT_EQ(put.status, KeyStatus::kDiskFull);
    EXPECT_EQ(deletion.status, KeyStatus::kOk);
    const ScriptedWrite& next_put = Submit(0, "k", "v2");
    RunFor(milliseconds(10));
    EXPECT_EQ(next_put.status, KeyStatus::kDiskFull);
    GetPartition(full_node).SetDiskFull(false);
    RunFor(seconds(2));
  }
}

TEST_F(WriteOutcomeTest, EntryThatTheOnlyOtherVoterRefusesIsDiscardedByThatVoter) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  GetPartition(1).SetKeyLimit(1);
  const ScriptedWrite& write = Submit(0, "other", "v1");
  for (int count = 0; count < 25 && !HasReport(ReportType::kDamaged, 0); ++count) {
    RunFor(milliseconds(100));
  }
  ASSERT_TRUE(HasReport(ReportType::kDamaged, 0));
  ASSERT_TRUE(Reconfigure({1, 0}));
  EXPECT_EQ(write.status, KeyStatus::kMoved);
  EXPECT_EQ(Read(1, "k"), "v1");
  EXPECT_EQ(Read(1, "other"), "absent");
}

TEST_F(WriteOutcomeTest, RetriesAreFoundAmongManyUncommittedEntries) {
  constexpr uint64_t kWriteCount = 3 * kMaxLinearSearchLength;
  StallDisk(0);
  const Sequence first_sequence = GetDisk(0).log.last.sequence;
  for (const uint64_t count : {kWriteCount - 1, kWriteCount, kWriteCount}) {
    for (uint64_t nonce = 1; nonce <= count; ++nonce) {
      Submit(0, "k", "v2", {nonce, 1000}, /*is_retry=*/true);
    }
  }
  EXPECT_EQ(GetDisk(0).log.last.sequence, first_sequence + kWriteCount);
}

TEST(RequestTableTest, IndexedSearchFollowsAGrowingHistoryAndKnowsWhatWasForgotten) {
  constexpr uint64_t kCapacity = 1000;
  RequestTable table(kCapacity * 24);
  RequestHistory history;
  RequestTable::SearchIndex index;
  uint64_t count = 0;
  const auto record_requests = [&](uint64_t total_count) {
    while (count < total_count) {
      ++count;
      table.Record(history, {count, count}, protocol::EntryType::kDiskFull);
    }
  };
  const auto search = [&](uint64_t nonce, uint64_t timestamp_ms) {
    return table.Search(history, {nonce, timestamp_ms}, index);
  };
  record_requests(500);
  EXPECT_FALSE(table.Search(history, {400, 400}).has_value());
  EXPECT_EQ(search(400, 400).outcome, protocol::EntryType::kDiskFull);
  record_requests(900);
  for (const uint64_t nonce : {900, 501, 500, 1}) EXPECT_TRUE(search(nonce, nonce).outcome);
  EXPECT_FALSE(search(9999, 1).outcome);
  EXPECT_FALSE(search(9999, 1).may_be_forgotten);

  record_requests(900 + 2 * kCapacity);
  EXPECT_TRUE(search(1000, 1000).may_be_forgotten);
  EXPECT_TRUE(search(2000, 2000).outcome);
  EXPECT_FALSE(search(9999, 2000).may_be_forgotten);
}

}  // namespace
}  // namespace slotkv::replication
