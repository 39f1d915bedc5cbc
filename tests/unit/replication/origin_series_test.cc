// How an OriginTable recognizes a settled write of a series, with which any resend may begin.
#include <gtest/gtest.h>

#include "protocol/origin_collector.h"
#include "replication/resend/origin_table.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using enum ClientLiveness;
using protocol::WriteOrigin;

constexpr SlotId kSlot = 5;
constexpr uint64_t kLostId = 1;
constexpr uint64_t kResendId = 1'000'000;
constexpr uint64_t kFirstNewCommand = 1'000'000'000;

WriteOrigin MakeWrite(uint64_t command, uint64_t connection_id, uint8_t flags = 0) {
  return {.fingerprint = WriteOrigin::MakeFingerprint(kSlot, 0, ComputeChecksum(AsBytes(command))),
          .connection_id = connection_id,
          .sequence = command,
          .flags = flags};
}

class OriginSeriesTest : public testing::Test {
 protected:
  // Adds and settles the commands 1 through `count`, after `first_command`.
  void AddSeries(uint64_t count, uint64_t id = kLostId, uint64_t first_command = 0) {
    for (uint64_t command = first_command + 1; command <= first_command + count; ++command) {
      const WriteOrigin origin = MakeWrite(command, id, protocol::kSeriesFlag);
      table_.AddOrigin(origin, 0, now_);
      AppendFixed(log_, origin);
      ApplyReport({{id, kOpen, command, command}});
    }
    RunFor({});
  }
  void ApplyReport(const ConnectionReport& report) {
    OriginConnection& connection = table_.GetConnections().at(report.connection_id);
    table_.ApplyReport(connection, report);
    table_.ApplyPipelines(connection, report, now_);
  }
  void RunFor(Duration duration) {
    now_ += duration;
    while (table_.ContinueSweep(now_)) {
    }
    log_ += table_.FinishInterval(now_);
  }
  void Recover(std::string_view log) {
    protocol::OriginCollector collector;
    protocol::VisitOrigins(log, [&](const WriteOrigin& origin) {
      if (origin.kind == protocol::OriginKind::kSettled) collector.AddSettlement(origin);
    });
    protocol::VisitOrigins(log, [&](const WriteOrigin& origin) { collector.AddOrigin(origin); });
    table_ = OriginTable(kTableBytes);
    protocol::VisitOrigins(collector.TakeOrigins(),
                           [&](const WriteOrigin& origin) { table_.AddOrigin(origin, 0, now_); });
  }
  uint64_t CountMatches(uint64_t first_command, uint64_t count) {
    uint64_t match_count = 0;
    for (uint64_t command = first_command; command < first_command + count; ++command) {
      table_.VisitSeriesMatches(MakeWrite(command, kResendId), {}, now_, [&](const auto&) {
        ++match_count;
        return false;
      });
    }
    return match_count;
  }

  static constexpr size_t kTableBytes = 384 * kKiB;  // As on a node of 64 MiB.
  Instant now_{1000s};
  OriginTable table_{kTableBytes};
  std::string log_;
};

TEST_F(OriginSeriesTest, MatchesEveryWriteAndFewOthers) {
  AddSeries(5000);
  EXPECT_EQ(CountMatches(1, 5000), 5000);
  EXPECT_EQ(CountMatches(kFirstNewCommand, 5000), 0);
}

TEST_F(OriginSeriesTest, SaturatedSketchMatchesEveryWriteAndMissesSomeOthers) {
  AddSeries(500'000);
  EXPECT_EQ(CountMatches(1, 500'000), 500'000);
  EXPECT_LT(CountMatches(kFirstNewCommand, 1000), 1000);
}

TEST_F(OriginSeriesTest, OnlyAnEarlierAndRecentNewWriteEndsTheMatches) {
  AddSeries(100);
  table_.AddOrigin(MakeWrite(60, kResendId, protocol::kNewWriteFlag), 0, now_);
  EXPECT_EQ(CountMatches(1, 100), 60);
  RunFor(30s);
  EXPECT_EQ(CountMatches(61, 40), 0);
  AddSeries(1, kLostId, 100);
  EXPECT_EQ(CountMatches(61, 40), 40);
}

TEST_F(OriginSeriesTest, EndsWithACleanCloseAlsoInTheLog) {
  AddSeries(100);
  ApplyReport({{kLostId, kClosed}});
  RunFor({});
  RunFor({});
  EXPECT_EQ(table_.GetUsage(), 0);
  Recover(log_);
  EXPECT_EQ(CountMatches(1, 100), 0);
}

TEST_F(OriginSeriesTest, EndsOnceTheClientHasAwaitedALaterReplyAlsoInTheLog) {
  AddSeries(100);
  ConnectionReport report{{kLostId, kOpen, 200, 200}};
  ApplyReport(report);
  EXPECT_EQ(CountMatches(1, 100), 100);
  report.series_sequence = 150;
  ApplyReport(report);
  RunFor({});
  EXPECT_EQ(CountMatches(1, 100), 0);
  Recover(log_);
  EXPECT_EQ(CountMatches(1, 100), 0);
}

TEST_F(OriginSeriesTest, LastsForTheWindowAfterItsConnectionWasLastOpen) {
  AddSeries(100);
  for (int count = 0; count < 10; ++count) {
    RunFor(30s);
    ApplyReport({{kLostId, kOpen}});
  }
  ApplyReport({{kLostId, kLost}});
  RunFor(kMinResendWindow - 1ms);
  EXPECT_EQ(CountMatches(1, 100), 100);
  RunFor(1ms);
  EXPECT_EQ(CountMatches(1, 100), 0);
}

TEST_F(OriginSeriesTest, CrowdedSketchKeepsEachWriteForTheWindow) {
  for (uint64_t round = 0; round < 20; ++round) {
    AddSeries(3000, kLostId, 3000 * round);
    RunFor(kMinResendWindow / 4);
    const uint64_t count = 3000 * std::min<uint64_t>(round + 1, 3);
    ASSERT_EQ(CountMatches(3000 * (round + 1) - count + 1, count), count) << round;
  }
  EXPECT_LT(CountMatches(1, 3000), 30);
}

TEST_F(OriginSeriesTest, SurvivesARestartACopyAndTheEndOfItsSegment) {
  AddSeries(500);
  const std::array<std::string, 3> logs = {
      log_, table_.ExportSlot(kSlot, 64 * kKiB, now_),
      table_.CarryOrigins([](SlotId) { return true; }, 1, 2, 64 * kKiB, now_)};
  for (const std::string& log : logs) {
    Recover(log);
    EXPECT_EQ(CountMatches(1, 500), 500);
  }
}

TEST_F(OriginSeriesTest, DoesNotStandForTheWritesOfAClosedConnection) {
  AddSeries(100);
  AddSeries(100, 2, 100);
  ApplyReport({{2, kClosed}});
  EXPECT_EQ(CountMatches(101, 100), 0);
}

TEST_F(OriginSeriesTest, IdlePoolDisplacesNoLongerSeriesAndNoRecordAndIsNotLost) {
  constexpr uint64_t kConnectionCount = 6000;
  AddSeries(100);
  for (uint64_t id = 2; id <= kConnectionCount; ++id) AddSeries(1, id, 100 + id);
  EXPECT_EQ(CountMatches(1, 100), 100);
  for (const auto& [id, connection] : table_.GetConnections()) ASSERT_FALSE(connection.HasEnded());
  EXPECT_LT(table_.GetConnections().size(), kConnectionCount / 2);
  EXPECT_LE(table_.GetUsage(), table_.GetCapacity() / 3);
}

}  // namespace
}  // namespace slotkv::replication
