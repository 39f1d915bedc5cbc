// How an OriginTable recognizes the resend of a pipeline whose writes it has forgotten.
#include <gtest/gtest.h>

#include "replication/resend/origin_table.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using protocol::PipelineId;
using protocol::WriteOrigin;

constexpr PipelineId kId{7, 8};
constexpr uint32_t kWriteCount = 5000;
constexpr uint64_t kFirstConnection = 1;

class ForgottenPipelineTest : public testing::Test {
 protected:
  ForgottenPipelineTest() {
    table_.AddOrigin({.connection_id = kFirstConnection, .sequence = 10}, 0, now_);
    ApplyReport(ClientLiveness::kOpen, /*consumed_sequence=*/10);
  }

  void ApplyReport(ClientLiveness liveness, uint64_t consumed_sequence, PipelineId id = kId) {
    const ConnectionReport report{{kFirstConnection, liveness, 100, consumed_sequence},
                                  {{{id, consumed_sequence, kWriteCount}}}};
    OriginConnection& connection = table_.GetConnections().at(kFirstConnection);
    table_.ApplyReport(connection, report);
    table_.ApplyPipelines(connection, report, now_);
    RunFor({});
  }
  // Fills the table with the pipelines of other, open connections.
  void AddLongerPipelines() {
    for (uint32_t id = 100; id < 100 + table_.GetCapacity(); ++id) {
      const ConnectionReport report{{id, ClientLiveness::kOpen}, {{{{id, 0}, 1, kWriteCount + 1}}}};
      table_.ApplyPipelines(table_.GetConnection({.connection_id = id}), report, now_);
    }
  }
  void RunFor(Duration duration) {
    now_ += duration;
    while (table_.ContinueSweep(now_)) {
    }
    log_ += table_.FinishInterval(now_);
  }
  void Recover(std::string_view origins) {
    table_ = OriginTable(kMiB);
    protocol::VisitOrigins(origins, [&](auto origin) { table_.AddOrigin(origin, 0, now_); });
  }
  std::vector<OriginTable::Match> FindMatches(uint32_t offset, PipelineId id = kId,
                                              uint32_t start_index = 0) {
    return table_.FindPipelineMatches({.connection_id = 2},
                                      {start_index + offset, {{{id, start_index}}}}, now_);
  }

  Instant now_{1000s};
  OriginTable table_{kMiB};
  std::string log_;
};

TEST_F(ForgottenPipelineTest, MatchesOnlyTheWritesAfterAnEqualStart) {
  EXPECT_EQ(FindMatches(kWriteCount - 1).size(), 1);
  EXPECT_EQ(FindMatches(kWriteCount - 1, kId, UINT32_MAX).size(), 1);
  EXPECT_EQ(FindMatches(kWriteCount).size(), 0);
  EXPECT_EQ(FindMatches(0, {1, kId.prefix_hash}).size(), 0);
  EXPECT_EQ(FindMatches(0, {kId.first_hash, 0}).size(), 1);
  EXPECT_EQ(FindMatches(1, {kId.first_hash, 1}).size(), 0);
}

TEST_F(ForgottenPipelineTest, EqualFirstWriteIsRefusedOnceAndClaimsNothing) {
  table_.ClaimPipelines({.connection_id = 3}, {0, {{{{kId.first_hash, 0}, 0}}}},
                        FindMatches(0).at(0).connection, now_);
  EXPECT_EQ(FindMatches(0).size(), 0);
  EXPECT_EQ(FindMatches(1).at(0).connection.id, kFirstConnection);
}

TEST_F(ForgottenPipelineTest, EndsWithACleanClose) {
  ApplyReport(ClientLiveness::kClosed, 10);
  EXPECT_EQ(table_.GetUsage(), 0);
}

TEST_F(ForgottenPipelineTest, OutlastsTheWindowOnlyDuringItsResend) {
  ApplyReport(ClientLiveness::kLost, 10);
  RunFor(kMinResendWindow - 2s);
  for (int index = 0; index < 100; ++index) {
    RunFor(1s);
    EXPECT_EQ(FindMatches(100 + index).size(), 1);
  }
  RunFor(10s);
  EXPECT_EQ(table_.GetUsage(), 0);
}

TEST_F(ForgottenPipelineTest, RecoveryKeepsOnlyTheLastPipeline) {
  ApplyReport(ClientLiveness::kOpen, 20, {9, 9});
  Recover(log_);
  EXPECT_EQ(FindMatches(0).size(), 0);
  EXPECT_EQ(FindMatches(kWriteCount - 1, {9, 9}).size(), 1);
  EXPECT_EQ(FindMatches(kWriteCount, {9, 9}).size(), 0);
}

TEST_F(ForgottenPipelineTest, ReportAfterARecoveryKeepsIt) {
  Recover(log_);
  const ConnectionReport report{{kFirstConnection, ClientLiveness::kLost},
                                {{{kId, 10, kWriteCount}}}};
  table_.ApplyPipelines(table_.GetConnections().at(kFirstConnection), report, now_);
  EXPECT_EQ(FindMatches(100).size(), 1);
}

TEST_F(ForgottenPipelineTest, ClaimSurvivesARecovery) {
  table_.ClaimPipelines({.connection_id = 2}, {100, {{{kId, 0}}}}, FindMatches(0).at(0).connection,
                        now_);
  Recover(table_.FinishInterval(now_));
  EXPECT_EQ(FindMatches(101).size(), 1);
}

TEST_F(ForgottenPipelineTest, CopiesDoNotRenewIt) {
  RunFor(kMinResendWindow / 2);
  Recover(table_.CarryOrigins([](SlotId) { return true; }, 1, 2, 4 * kKiB, now_));
  EXPECT_GT(table_.GetUsage(), 0);
  RunFor(kMinResendWindow / 2);
  EXPECT_EQ(table_.GetUsage(), 0);
}

TEST_F(ForgottenPipelineTest, ClaimCoversOneResendAlsoAfterAMove) {
  table_.ClaimPipelines({.connection_id = 2}, {100, {{{kId, 0}}}}, FindMatches(0).at(0).connection,
                        now_);
  EXPECT_EQ(FindMatches(kWriteCount - 1).at(0).connection.id, 2);
  EXPECT_EQ(FindMatches(0, kId, kWriteCount).size(), 0);
  Recover(table_.ExportSlot(0, 4 * kKiB, now_));
  EXPECT_EQ(FindMatches(kWriteCount - 1).at(0).connection.liveness, ClientLiveness::kLost);
}

TEST_F(ForgottenPipelineTest, LongerPipelinesDoNotEvictALostOne) {
  ApplyReport(ClientLiveness::kLost, 10);
  AddLongerPipelines();
  EXPECT_EQ(FindMatches(100).size(), 1);
}

TEST_F(ForgottenPipelineTest, LongerPipelinesDoNotEvictAClaim) {
  table_.ClaimPipelines({.connection_id = 2}, {100, {{{kId, 0}}}}, FindMatches(0).at(0).connection,
                        now_);
  RunFor({});
  AddLongerPipelines();
  EXPECT_EQ(FindMatches(101).size(), 1);
}

TEST(PipelineTableTest, LostPipelinesLeaveHalfOfTheTableToLongerOnes) {
  PipelineTable table(10);
  for (uint64_t id = 0; id < 10; ++id) table.AddPipeline(id, {{kId, 0, 100}});
  table.ProtectPipelines([](uint64_t) { return true; });
  for (uint64_t id = 100; id < 200; ++id) table.AddPipeline(id, {{kId, 0, kWriteCount}});
  EXPECT_EQ(
      std::ranges::count_if(table.GetPipelines(), [](auto& entry) { return entry.first < 10; }), 5);
  EXPECT_EQ(table.GetCount(), 10);
}

TEST(PipelineTableTest, ShortPipelinesLeaveRoomForLongOnes) {
  PipelineTable table(10);
  for (uint64_t id = 0; id < 100; ++id) table.AddPipeline(id, {{kId, 0, 100}});
  table.AddPipeline(100, {{kId, 0, kWriteCount}});
  EXPECT_EQ(table.GetCount(), 10);
  EXPECT_EQ(table.GetPipelines(100).size(), 1);
}

}  // namespace
}  // namespace slotkv::replication
