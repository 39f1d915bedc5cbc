#include "replication/resend/origin_table.h"

#include <gtest/gtest.h>

#include "replication/resend/recent_writes.h"
#include "replication/resend/resend_rules.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using enum ClientLiveness;
using enum Evidence;
using protocol::WriteOrigin;

constexpr Instant kStartTime{1000s};
constexpr SlotId kSlot = 5;
constexpr uint64_t kResendConnection = 1'000'000;

WriteOrigin MakeWrite(uint64_t command, uint64_t connection_id, uint64_t sequence,
                      uint64_t source_id = 0) {
  return {WriteOrigin::MakeFingerprint(kSlot, source_id, ComputeChecksum(AsBytes(command))),
          connection_id, sequence};
}

std::optional<OriginTable::Match> FindMatch(OriginTable& table, const WriteOrigin& origin) {
  std::optional<OriginTable::Match> result;
  table.VisitMatches(origin, /*includes_ineffective=*/true, [&](const OriginTable::Match& match) {
    result.emplace(match);
    return false;
  });
  return result;
}

bool Remembers(OriginTable& table, uint64_t command) {
  const WriteOrigin origin = MakeWrite(command, kResendConnection, 1);
  return table.MayContain(origin) && FindMatch(table, origin).has_value();
}

class OriginTableTest : public testing::Test {
 protected:
  void ApplyReport(const DeliveryReport& report) {
    table_.ApplyReport(table_.GetConnections().at(report.connection_id), report);
  }
  void Sweep(Instant now) {
    table_.FinishInterval(now);
    while (table_.ContinueSweep(now)) {
    }
    table_.FinishInterval(now);
  }

  OriginTable table_{64 * kKiB};
};

TEST_F(OriginTableTest, ForgetsConsumedWritesButNotAcknowledgedOnes) {
  for (uint64_t index = 1; index <= 3; ++index) {
    table_.AddOrigin(MakeWrite(index, 1, index), 0, kStartTime);
  }
  EXPECT_FALSE(FindMatch(table_, MakeWrite(1, 1, 4))) << "a connection resends nothing itself";
  ApplyReport({.connection_id = 1, .acknowledged_sequence = 2, .consumed_sequence = 1});
  EXPECT_FALSE(Remembers(table_, 1));
  EXPECT_TRUE(Remembers(table_, 2));
  ApplyReport({.connection_id = 1, .liveness = kClosed});
  Sweep(kStartTime);
  EXPECT_EQ(table_.GetUsage(), 0);
}

TEST_F(OriginTableTest, KeepsALostWriteForTheWindow) {
  table_.AddOrigin(MakeWrite(1, 1, 1), 0, kStartTime);
  Sweep(kStartTime + kResendWindow - 1ms);
  EXPECT_TRUE(Remembers(table_, 1));
  Sweep(kStartTime + kResendWindow + 10s);
  EXPECT_EQ(table_.GetUsage(), 0);
}

TEST_F(OriginTableTest, RefusalMovesTheDoubtToTheConnectionOfTheResend) {
  table_.AddOrigin(MakeWrite(1, 1, 1), 0, kStartTime);
  const WriteOrigin resend = MakeWrite(1, 2, 7);
  table_.RecordRefusal(resend, FindMatch(table_, resend).value(), kStartTime);
  EXPECT_TRUE(table_.HasRefusal(resend));
  EXPECT_FALSE(FindMatch(table_, MakeWrite(1, 2, 8)));
  EXPECT_EQ(FindMatch(table_, MakeWrite(1, 3, 1)).value().connection.id, 2);
}

TEST_F(OriginTableTest, BusyConnectionDoesNotDisplaceTheUnreadReplyOfAnother) {
  table_.AddOrigin(MakeWrite(0, 1, 1), 0, kStartTime);
  ApplyReport({.connection_id = 1, .acknowledged_sequence = 1});
  for (uint64_t index = 1; index < 100 * table_.GetCapacity(); ++index) {
    table_.AddOrigin(MakeWrite(index, 2, index), 0, kStartTime);
    if (index % 32 == 0) ApplyReport({.connection_id = 2, .acknowledged_sequence = index});
    ASSERT_FALSE(table_.GetConnections().at(2).HasSummary());
  }
  EXPECT_TRUE(Remembers(table_, 0));
}

TEST_F(OriginTableTest, BurstsOfOtherConnectionsDoNotDisplaceAShortPipeline) {
  for (const uint64_t write_count : {1, 10, 50}) {
    table_ = OriginTable(64 * kKiB);
    for (uint64_t index = 1; index <= write_count; ++index) {
      table_.AddOrigin(MakeWrite(index, 1, index), 0, kStartTime);
    }
    ApplyReport({.connection_id = 1, .acknowledged_sequence = write_count, .pipeline_sequence = 1});
    for (uint64_t index = 100; index < 20 * table_.GetCapacity(); ++index) {
      table_.AddOrigin(MakeWrite(index, 2, index), 0, kStartTime);
      if (index % 400 != 0) continue;
      ApplyReport({.connection_id = 2, .acknowledged_sequence = index});
      table_.FinishInterval(kStartTime);
    }
    for (uint64_t index = 1; index <= write_count; ++index) {
      ASSERT_TRUE(Remembers(table_, index)) << index << " of " << write_count;
    }
  }
}

TEST_F(OriginTableTest, FullTableAndItsExportsLoseNoUnacknowledgedWrite) {
  for (const uint64_t connection_count : {1, 10, 5000}) {
    SCOPED_TRACE(connection_count);
    OriginTable table(64 * kKiB);
    const uint64_t write_count = 10 * table.GetCapacity();
    for (uint64_t index = 1; index <= write_count; ++index) {
      table.AddOrigin(MakeWrite(index, 1 + index % connection_count, index), 0, kStartTime);
      ASSERT_LE(table.GetUsage(), table.GetMaxUsage());
    }
    for (const std::string& origins :
         {table.ExportSlot(kSlot, 4 * kKiB, kStartTime),
          table.CarryOrigins([](SlotId) { return true; }, 1, 2, 4 * kKiB, kStartTime)}) {
      ASSERT_LE(origins.size(), 4 * kKiB);
      OriginTable receiver(64 * kKiB);
      protocol::VisitOrigins(origins,
                             [&](auto origin) { receiver.AddOrigin(origin, 0, kStartTime); });
      for (uint64_t index = 1; index <= write_count; ++index) {
        ASSERT_TRUE(Remembers(table, index) && Remembers(receiver, index)) << index;
      }
    }
  }
}

TEST_F(OriginTableTest, SummaryMatchesFewOtherWritesAndExpires) {
  const uint64_t write_count = 10 * table_.GetCapacity();
  for (uint64_t index = 1; index <= write_count; ++index) {
    table_.AddOrigin(MakeWrite(index, 1, index), 0, kStartTime);
  }
  size_t match_count = 0;
  for (uint64_t index = 1; index <= 10'000; ++index) {
    match_count += Remembers(table_, write_count + index) ? 1 : 0;
  }
  EXPECT_LT(match_count, 10);
  Sweep(kStartTime + kMinResendWindow);
  EXPECT_FALSE(Remembers(table_, write_count));
}

TEST_F(OriginTableTest, SummaryDoesNotStandForTheSummarizedWriteOfAnotherConnection) {
  for (uint64_t index = 1; index <= 2 * table_.GetCapacity(); ++index) {
    table_.AddOrigin(MakeWrite(index, 1, index), 0, kStartTime);
  }
  table_.AddOrigin(MakeWrite(0, 2, 1), 0, kStartTime);
  EXPECT_FALSE(FindMatch(table_, MakeWrite(0, 2, 2)));
  EXPECT_EQ(FindMatch(table_, MakeWrite(0, 3, 1)).value().connection.id, 2);
}

TEST(OriginSummaryTest, CopiesNeitherRenewNorShortenItsWindow) {
  for (const uint64_t connection_count : {1, 100}) {
    SCOPED_TRACE(connection_count);
    std::array tables{OriginTable(64 * kKiB), OriginTable(64 * kKiB)};
    for (uint64_t id = 1; id <= connection_count; ++id) {
      WriteOrigin summary{WriteOrigin::MakeFingerprint(kSlot, 0, 0), id, 1};
      summary.kind = protocol::OriginKind::kSlotSummary;
      tables[0].AddOrigin(summary, 0, kStartTime);
    }
    for (int copy_count = 1; copy_count <= 20; ++copy_count) {
      const Instant now = kStartTime + copy_count * 10s;
      OriginTable& sender = tables[(copy_count + 1) % 2];
      OriginTable& receiver = tables[copy_count % 2];
      protocol::VisitOrigins(sender.ExportSlot(kSlot, 4 * kKiB, now),
                             [&](auto origin) { receiver.AddOrigin(origin, 0, now); });
      for (OriginTable& table : tables) table.FinishInterval(now);
      ASSERT_EQ(Remembers(receiver, 1), now < kStartTime + kMinResendWindow) << copy_count;
    }
  }
}

TEST(RecentWritesTest, KnowsEachWriteOrAGapThatCoversIt) {
  RecentWrites writes(4 * kKiB);
  const auto get_time = [](int64_t index) { return kStartTime + index * 1ms; };
  for (int64_t index = 0; index < 1000; ++index) {
    writes.AddWrite(MakeWrite(index, 1, 1), get_time(index));
    writes.AddWrite(MakeWrite(index, 2, 1), get_time(index));
  }
  EXPECT_LT(writes.GetGapEndTime(MakeWrite(0, 2, 2)), get_time(990));
  for (int64_t index = 0; index < 1000; ++index) {
    EXPECT_GE(std::max(writes.FindTimeOfOthers(MakeWrite(index, 2, 2)),
                       writes.GetGapEndTime(MakeWrite(index, 2, 2))),
              get_time(index));
  }
}

TEST(RecentWritesTest, ForgottenWritesOfAConnectionAreAGapOnlyForOthers) {
  RecentWrites writes(4 * kKiB);
  writes.AddWrite(MakeWrite(0, 2, 1), kStartTime);
  for (int64_t index = 1; index < 1000; ++index) {
    writes.AddWrite(MakeWrite(index, 1, 1), kStartTime + index * 1ms);
  }
  EXPECT_EQ(writes.GetGapEndTime(MakeWrite(0, 1, 2)), kStartTime);
  EXPECT_GT(writes.GetGapEndTime(MakeWrite(0, 2, 2)), kStartTime + 900ms);
}

TEST(ResendRulesTest, WriteAwaitsOnlyTheRepliesOfEarlierWrites) {
  // The times of the other write are relative to the start and arrival of this one.
  struct TestCase {
    std::string_view name;
    ClientLiveness liveness;
    Duration start_time;
    Duration append_time;
    bool is_acknowledged;
    Duration report_age;
    Evidence expected;
  };
  const std::vector<TestCase> test_cases = {
      {"acknowledged", kOpen, -2ms, -1ms, true, 0ms, kDistinct},
      {"acknowledged by an old report", kOpen, -2ms, -1ms, true, 1ms, kIncomplete},
      {"earlier and unacknowledged", kOpen, -2ms, -1ms, false, 0ms, kIncomplete},
      {"started later", kOpen, 1ms, 0ms, false, 0ms, kDistinct},
      {"concurrent", kOpen, -2ms, 1ms, false, 0ms, kDistinct},
      {"appended later, but started much earlier", kOpen, -1s, 1ms, false, 0ms, kIncomplete},
      {"later, of a client that has hung up", kHungUp, 1ms, 1ms, false, 0ms, kIncomplete},
      {"acknowledged, but a reset may follow", kClosing, -2ms, -1ms, true, 0ms, kIncomplete},
      {"acknowledged before a reset", kLost, -2ms, -1ms, true, 1ms, kInDoubt},
  };
  const auto get_sequence = [](Duration time) -> uint64_t {
    return (kStartTime + time).time_since_epoch().count();
  };
  const WriteOrigin origin = MakeWrite(1, 2, get_sequence(0ms));
  const OriginConnection connection{.query_time = kStartTime};
  for (const TestCase& test_case : test_cases) {
    const uint64_t sequence = get_sequence(test_case.start_time);
    OriginTable table(64 * kKiB);
    table.AddOrigin(MakeWrite(1, 1, sequence), 0, kStartTime + test_case.append_time);
    OriginConnection& other = table.GetConnections().at(1);
    table.ApplyReport(other,
                      {1, test_case.liveness, sequence - (test_case.is_acknowledged ? 0 : 1)});
    other.query_time = kStartTime - test_case.report_age;
    EXPECT_EQ(CheckForResend({origin, connection, kStartTime}, FindMatch(table, origin).value()),
              test_case.expected)
        << test_case.name;
  }
}

TEST(ResendRulesTest, OnlyADelayedWriteCanHaveBeenOvertaken) {
  struct TestCase {
    std::string_view name;
    ClientLiveness liveness;
    Duration delay;
    Duration other_delay;  // From the start of the write to the equal one.
    Evidence expected;
    Duration report_delay{};  // After the arrival.
  };
  const std::vector<TestCase> test_cases = {
      {"open and prompt", kOpen, 500ms, 1ms, kUnprobed},
      {"open after a silence, and a FIN may follow", kOpen, 500ms, 200ms, kUnprobed},
      {"open after a silence, and no FIN has followed", kOpen, 500ms, 200ms, kUnprobed, 20ms},
      {"open and delayed", kOpen, 2s, 1ms, kUnprobed},
      {"open and delayed, after the other", kOpen, 2s, -1ms, kUnprobed},
      {"half-closed and prompt", kHungUp, 5ms, 1ms, kDistinct},
      {"half-closed and delayed", kHungUp, 500ms, 101ms, kInDoubt},
      {"half-closed and delayed, beside the other", kHungUp, 500ms, 1ms, kUnprobed},
      {"half-closed and delayed, after the other", kHungUp, 500ms, -1ms, kDistinct},
      {"reset", kLost, 5ms, 1ms, kInDoubt},
  };
  const uint64_t start_ns = kStartTime.time_since_epoch().count();
  for (const TestCase& test_case : test_cases) {
    const Instant now = kStartTime + test_case.delay;
    const OriginConnection connection{.liveness = test_case.liveness,
                                      .query_time = now + test_case.report_delay,
                                      .alive_time = start_ns};
    EXPECT_EQ(CheckForLateAttempt({MakeWrite(1, 1, start_ns), connection, now},
                                  kStartTime + test_case.other_delay, Instant::min(), now),
              test_case.expected)
        << test_case.name;
  }
}

TEST(ResendRulesTest, DelayedWriteRunsOnceItsConnectionHasOutlastedAProbe) {
  const Instant now = kStartTime + 2s;
  const uint64_t start_ns = kStartTime.time_since_epoch().count();
  const WriteOrigin origin = MakeWrite(1, 1, start_ns);
  OriginConnection connection{.query_time = now, .alive_time = start_ns};
  const auto check_write = [&] {
    return CheckForLateAttempt({origin, connection, now}, now, Instant::min(), now);
  };
  EXPECT_EQ(check_write(), kUnprobed);
  connection.open_time = now.time_since_epoch().count();
  EXPECT_EQ(check_write(), kIncomplete);
  connection.confirmed_open_time = connection.open_time;
  EXPECT_EQ(check_write(), kDistinct);
  connection.has_long_input = true;
  EXPECT_EQ(check_write(), kInDoubt);
  connection.has_long_input = false;
  connection.liveness = kLost;
  EXPECT_EQ(check_write(), kInDoubt);
}

TEST(ResendRulesTest, ProbeStaysValidWhileTheResendsAwaitItsWrite) {
  const uint64_t start_ns = kStartTime.time_since_epoch().count();
  const Instant now = kStartTime + 4s;
  const WriteOrigin origin = MakeWrite(1, 1, start_ns);
  const OriginConnection connection{.query_time = now, .open_time = start_ns};
  const ArrivedWrite retry{origin, connection, now};
  EXPECT_EQ(CheckForLateAttempt(retry, now, Instant::min(), now), kUnprobed);
  EXPECT_EQ(CheckForLateAttempt(retry, now, Instant::min(), kStartTime), kDistinct);
}

TEST(ResendRulesTest, WriteIsNoResendOfAConnectionThatWasOpenAfterItsArrival) {
  const uint64_t start_ns = kStartTime.time_since_epoch().count();
  const WriteOrigin origin = MakeWrite(1, 2, start_ns);
  const OriginConnection connection{.query_time = kStartTime};
  OriginTable table(64 * kKiB);
  table.AddOrigin(MakeWrite(1, 1, start_ns / 2), 0, kStartTime - 1s);
  OriginConnection& other = table.GetConnections().at(1);
  other.query_time = kStartTime;
  const auto check_write = [&] {
    return CheckForResend({origin, connection, kStartTime}, FindMatch(table, origin).value());
  };
  other.open_time = start_ns + 1;
  other.confirmed_open_time = start_ns - 1;
  EXPECT_EQ(check_write(), kIncomplete);
  other.confirmed_open_time = other.open_time;
  EXPECT_EQ(check_write(), kDistinct);
  other.has_long_input = true;
  EXPECT_EQ(check_write(), kIncomplete);
  other.has_long_input = false;
  other.liveness = kHungUp;
  EXPECT_EQ(check_write(), kIncomplete);
}

TEST_F(OriginTableTest, WaitForAReplyCountsOnlyWhileOutputIsUnacknowledged) {
  table_.AddOrigin(MakeWrite(1, 1, 1), 0, kStartTime);
  OriginConnection& connection = table_.GetConnections().at(1);
  connection.wait_start_time = kStartTime;
  ApplyReport({.connection_id = 1, .pending_bytes = 5});
  EXPECT_EQ(connection.wait_start_time, kStartTime);
  ApplyReport({.connection_id = 1, .pending_bytes = 0});
  EXPECT_EQ(connection.wait_start_time, Instant::max());
  connection.wait_start_time = kStartTime;
  ApplyReport({.connection_id = 1, .liveness = kHungUp, .pending_bytes = 0});
  EXPECT_EQ(connection.wait_start_time, kStartTime);
}

}  // namespace
}  // namespace slotkv::replication
