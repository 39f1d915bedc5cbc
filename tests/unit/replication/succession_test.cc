#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class SuccessionTest : public ScenarioFixture {
 protected:
  // Each node has one row that is not cached.
  SuccessionTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) SetCachedValue(node, std::nullopt);
  }

  void SetCachedValue(NodeId node, std::optional<std::string_view> value) {
    storage::PartitionIndex& index = GetReplicator(node).GetOptions().index->GetPartition(0);
    ASSERT_TRUE(index.CanInsert(1));
    index.Set({kTestSlot}, storage::MakeIndexKey("k", {}), {.offset = 4096, .size = 8}, value,
              storage::CachePriority::kStandby);
  }
};

TEST_F(SuccessionTest, WarmingNodeVotesButLeadsOnlyOnceItIsWarm) {
  ASSERT_TRUE(Reconfigure({0, 1}));
  GetPartition(2).SetCacheWarm(false);
  SetTarget({2, 0, 1});
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  RunFor(seconds(2));
  EXPECT_FALSE(HasReport(ReportType::kSuccessorReady, 2));

  GetPartition(2).SetCacheWarm(true);
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kSuccessorReady, 2));
}

TEST_F(SuccessionTest, RestartedNodeLeadsOnlyOnceNoRetryNeedsTheIdsThatItLost) {
  GetReplicator(1).AddRecoveredSlots({.forgotten_timestamp_ms = 500});
  SetTarget({1, 0, 2});
  RunFor(seconds(3));
  EXPECT_FALSE(HasReport(ReportType::kSuccessorReady, 1));
  RunFor(seconds(1));
  EXPECT_TRUE(HasReport(ReportType::kSuccessorReady, 1));
}

TEST_F(SuccessionTest, CopiedNodeLeadsOnlyOnceNoRetryNeedsTheIdsThatItLacks) {
  SetRequestTableBytes(4 * kMiB);
  Restart(3);
  ASSERT_TRUE(Reconfigure({3, 0, 1}));
  for (uint64_t nonce = 1; nonce <= 70'000; ++nonce) {
    SubmitInBatch(3, kTestSlot, "k", "v2", {nonce, 1000});
    if (nonce % 100 == 0) RunFor(milliseconds(10));
  }
  GetPartition(3).ForgetRetainedEntries();
  SetTarget({4, 0, 1});
  RunFor(seconds(3));
  ASSERT_EQ(GetDisk(4).contents, GetDisk(3).contents);
  EXPECT_FALSE(HasReport(ReportType::kSuccessorReady, 4));
  RunFor(seconds(2));
  EXPECT_TRUE(HasReport(ReportType::kSuccessorReady, 4));
}

TEST_F(SuccessionTest, SuccessorWithAllRowsInMemoryIsSentNoValues) {
  SetCachedValue(1, "v1");
  SetTarget({1, 0, 2});
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kSuccessorReady, 1));
  EXPECT_TRUE(GetPartition(1).GetImportedValues().empty());
}

TEST_F(SuccessionTest, PreferredVoterIsReadyOnceItHasTheCachedValues) {
  ASSERT_EQ(Write(0, "other", "v2"), KeyStatus::kOk);
  SetTarget({1, 0, 2});
  for (int step = 0; step < 500 && !HasReport(ReportType::kSuccessorReady, 1); ++step) {
    RunFor(milliseconds(1));
  }
  ASSERT_TRUE(HasReport(ReportType::kSuccessorReady, 1));
  EXPECT_EQ(GetPartition(1).GetImportedValues(), GetDisk(0).contents);
  EXPECT_TRUE(GetPartition(2).GetImportedValues().empty());
}

TEST_F(SuccessionTest, LearnerThatReplacesTheLeaderIsReportedOnlyAsItsSuccessor) {
  SetTarget({3, 1, 2});
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kSuccessorReady, 3));
  EXPECT_FALSE(HasReport(ReportType::kLearnerReady, 3));
  EXPECT_EQ(GetPartition(3).GetImportedValues(), GetDisk(0).contents);
  ASSERT_TRUE(Reconfigure({3, 1, 2}, milliseconds(20)));
  EXPECT_EQ(Read(3, "k"), "v1");
}

TEST_F(SuccessionTest, ThirdVoterIsPromotedBeforeItIsWarmedUp) {
  ASSERT_TRUE(Reconfigure({0, 1}));
  SetTarget({2, 0, 1});
  RunFor(milliseconds(500));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
  EXPECT_FALSE(HasReport(ReportType::kSuccessorReady, 2));
}

TEST_F(SuccessionTest, LearnerThatHasNotCaughtUpIsNotReady) {
  StallDisk(3);
  SetTarget({3, 1, 2});
  RunFor(seconds(1));
  EXPECT_FALSE(HasReport(ReportType::kSuccessorReady, 3));
}

TEST_F(SuccessionTest, SuccessorIgnoresValuesOfAPositionThatItHasNotCommitted) {
  StallDisk(1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  SetTarget({1, 0, 2});
  RunFor(milliseconds(500));
  ASSERT_TRUE(HasReport(ReportType::kSuccessorReady, 1));
  EXPECT_TRUE(GetPartition(1).GetImportedValues().empty());
}

}  // namespace
}  // namespace slotkv::replication
