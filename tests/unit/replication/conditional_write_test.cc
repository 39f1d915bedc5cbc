// The scripted nodes have an empty index, so a condition sees only the uncommitted entries.
#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using protocol::WriteCondition;

constexpr protocol::RequestId kRequest{.nonce = 77, .timestamp_ms = 1000};

class ConditionalWriteTest : public ScenarioFixture {
 protected:
  const ScriptedWrite& SubmitIf(NodeId node, WriteCondition condition,
                                const protocol::Mutation& mutation,
                                protocol::RequestId request = {}, bool is_retry = false) {
    auto& [write, rule] = writes_.emplace_back();
    rule.condition = condition;
    protocol::AppendMutation(write.mutations, mutation);
    write.operation = {kTestSlot, is_retry, request, write.mutations, &write, &rule};
    GetReplicator(node).SubmitWrite(write.operation, GetTime());
    GetReplicator(node).FlushWrites(GetTime());
    return write;
  }

  // Makes "x" a key of node 0 whose expiry time has passed.
  void AddExpiredKey() {
    const storage::IndexKey key = storage::MakeIndexKey("x", {});
    storage::PartitionIndex& index = GetReplicator(0).GetOptions().index->GetPartition(0);
    index.ExpectExpiringKeys();
    ASSERT_TRUE(index.CanInsert(2));
    index.Set({kTestSlot}, key, {.offset = 4096, .size = 8, .has_expiry = true}, std::nullopt,
              storage::CachePriority::kStandby);
    index.SetExpiry({kTestSlot}, key, /*time_ms=*/1);
    GetSlotClocks(0).AnchorClock(kTestSlot, 1, {std::chrono::seconds(1), GetTime()});
  }

  static constexpr protocol::Mutation kPut{.key = "x", .value = "conditional"};

 private:
  std::list<std::pair<ScriptedWrite, ConditionalWrite>> writes_;
};

TEST_F(ConditionalWriteTest, FailureUnderALeaseAppendsNothing) {
  const Sequence last_sequence = GetDisk(0).log.last.sequence;
  EXPECT_EQ(SubmitIf(0, WriteCondition::kIfPresent, kPut).status, KeyStatus::kConditionFailed);
  EXPECT_EQ(GetDisk(0).log.last.sequence, last_sequence);
}

TEST_F(ConditionalWriteTest, ReplacedLeaderReportsNoFailure) {
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  ASSERT_EQ(Write(1, "x", "plain"), KeyStatus::kOk);
  const ScriptedWrite& write = SubmitIf(0, WriteCondition::kIfPresent, kPut);
  RunFor(kHoldTimeout + milliseconds(200));
  EXPECT_EQ(write.status, KeyStatus::kUnavailable);
}

TEST_F(ConditionalWriteTest, FailureAwaitsTheEntryThatCausesIt) {
  StallDisk(0);
  for (int index = 0; index < 20; ++index) Submit(0, index == 3 ? "x" : "y", "plain");
  const ScriptedWrite& write = SubmitIf(0, WriteCondition::kIfAbsent, kPut);
  RunFor(milliseconds(50));
  EXPECT_EQ(write.status, std::nullopt);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kConditionFailed);
  EXPECT_EQ(Read(0, "x"), "plain");
}

TEST_F(ConditionalWriteTest, RetryOfASuccessDoesNotFailOnItsOwnValue) {
  SubmitIf(0, WriteCondition::kIfAbsent, kPut, kRequest);
  const ScriptedWrite& retry = SubmitIf(0, WriteCondition::kIfAbsent, kPut, kRequest, true);
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kOk);
}

TEST_F(ConditionalWriteTest, FirstAttemptCannotSucceedAfterItsRetryHasFailed) {
  const ScriptedWrite& retry = SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest, true);
  RunFor(milliseconds(10));
  ASSERT_EQ(retry.status, KeyStatus::kConditionFailed);
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  Submit(1, "x", "plain");
  const ScriptedWrite& first_attempt = SubmitIf(1, WriteCondition::kIfPresent, kPut, kRequest);
  RunFor(milliseconds(10));
  EXPECT_EQ(first_attempt.status, KeyStatus::kConditionFailed);
  EXPECT_EQ(Read(1, "x"), "plain");
}

TEST_F(ConditionalWriteTest, RetryDoesNotReportTheFailureOfARefusedAttempt) {
  // Only the delete of an expired key makes a leader with a lease log the failure.
  AddExpiredKey();
  StallDisk(0);
  const ScriptedWrite& refused = SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest);
  RunFor(kHoldTimeout + milliseconds(200));
  ASSERT_EQ(refused.status, KeyStatus::kUnavailable);
  Heal();
  RunFor(milliseconds(10));

  // The second attempt is again a first one, and is overtaken by its retry.
  Submit(0, "x", "plain");
  const ScriptedWrite& retry = SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest, true);
  SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest);
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kOk);
  EXPECT_EQ(Read(0, "x"), "conditional");
}

TEST_F(ConditionalWriteTest, ExpiredKeyIsDeletedOnlyUnderALease) {
  AddExpiredKey();
  const LogPosition last = GetDisk(0).log.last;
  Isolate(0);
  RunFor(kLeaseDuration);
  GetReplicator(0).DeleteExpiredKeys(kTestSlot, {&kPut.key, 1});
  EXPECT_EQ(GetDisk(0).log.last, last);
  Heal();
  RunFor(milliseconds(1));
  GetReplicator(0).DeleteExpiredKeys(kTestSlot, {&kPut.key, 1});
  EXPECT_GT(GetDisk(0).log.last, last);
}

TEST_F(ConditionalWriteTest, FailedRetryIsATypedEntryWithoutMutations) {
  SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest, true);
  RunFor(milliseconds(10));
  const FakeDisk::Entry& entry = GetDisk(1).entries.rbegin()->second;
  EXPECT_EQ(entry.type, protocol::EntryType::kConditionFailed);
  EXPECT_EQ(entry.request, kRequest);
  EXPECT_EQ(entry.mutations, "");
}

TEST_F(ConditionalWriteTest, CopyCarriesTheFailureOfARetry) {
  SubmitIf(0, WriteCondition::kIfPresent, kPut, kRequest, true);
  RunFor(milliseconds(10));
  GetPartition(0).ForgetRetainedEntries();
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  ASSERT_TRUE(Reconfigure({3, 0, 1}));
  EXPECT_EQ(SubmitIf(3, WriteCondition::kIfPresent, kPut, kRequest).status,
            KeyStatus::kConditionFailed);
}

TEST_F(ConditionalWriteTest, IsNotAbsorbedAndSeesTheDeferredPuts) {
  for (const char* const value : {"1", "2"}) SubmitInBatch(0, kTestSlot, "x", value);
  const ScriptedWrite& write = SubmitIf(0, WriteCondition::kIfAbsent, kPut);
  SubmitInBatch(0, kTestSlot, "x", "3");
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kConditionFailed);
  EXPECT_EQ(Read(0, "x"), "3");
}

}  // namespace

}  // namespace slotkv::replication
