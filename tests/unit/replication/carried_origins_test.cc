// What an OriginTable knows after restarts, with a log that has little room for origins.
#include <gtest/gtest.h>

#include "replication/resend/origin_table.h"

namespace slotkv::replication {
namespace {

using protocol::WriteOrigin;

constexpr Instant kNow{std::chrono::seconds(1000)};
constexpr size_t kCarriedBytes = 256 * sizeof(WriteOrigin);

WriteOrigin MakeWrite(uint64_t sequence, uint64_t connection_id = 1) {
  return {WriteOrigin::MakeFingerprint(sequence % 100, 0, ComputeChecksum(AsBytes(sequence))),
          connection_id, sequence};
}

class CarriedOriginsTest : public testing::Test {
 protected:
  void AddWrites(uint64_t count) {
    for (uint64_t sequence = 1; sequence <= count; ++sequence) {
      table_.AddOrigin(MakeWrite(sequence), 0, kNow);
      AppendFixed(log_, MakeWrite(sequence));
    }
  }
  void Recover(std::string_view origins) {
    table_ = OriginTable(kMiB);
    protocol::VisitOrigins(origins, [&](auto origin) { table_.AddOrigin(origin, 0, kNow); });
  }
  void CarryAndRecover() {
    const std::string origins =
        table_.CarryOrigins([](SlotId) { return true; }, 1, 2, kCarriedBytes, kNow);
    EXPECT_LE(origins.size(), kCarriedBytes);
    Recover(origins);
  }
  size_t CountMatches(uint64_t first_sequence, uint64_t last_sequence) {
    size_t match_count = 0;
    for (uint64_t sequence = first_sequence; sequence <= last_sequence; ++sequence) {
      const WriteOrigin resend = MakeWrite(sequence, /*connection_id=*/2);
      if (!table_.MayContain(resend)) continue;
      table_.VisitMatches(resend, /*includes_ineffective=*/true, [&](const OriginTable::Match&) {
        ++match_count;
        return false;
      });
    }
    return match_count;
  }

  OriginTable table_{kMiB};
  std::string log_;
};

TEST_F(CarriedOriginsTest, UnacknowledgedWritesThatDoNotFitMatchNoOtherWrite) {
  AddWrites(1000);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    CarryAndRecover();
    EXPECT_EQ(CountMatches(1, 1000), 1000);
    EXPECT_EQ(CountMatches(10'000, 11'000), 0);
  }
  Recover(table_.ExportSlot(7, kCarriedBytes, kNow));
  EXPECT_EQ(CountMatches(1, 1000), 10);
  EXPECT_EQ(CountMatches(10'000, 11'000), 0);
}

TEST_F(CarriedOriginsTest, AcknowledgementSurvivesARestart) {
  AddWrites(5000);
  table_.ApplyReport(
      table_.GetConnections().at(1),
      {.connection_id = 1, .acknowledged_sequence = 4950, .pipeline_sequence = 4901});
  Recover(log_ + table_.FinishInterval(kNow));
  EXPECT_EQ(CountMatches(1, 5000), 5000);
  CarryAndRecover();
  EXPECT_EQ(CountMatches(4901, 5000), 100);
  EXPECT_EQ(CountMatches(10'000, 11'000), 0);
}

TEST_F(CarriedOriginsTest, AcknowledgedPartOfTheLastPipelineIsKept) {
  AddWrites(1000);
  table_.ApplyReport(table_.GetConnections().at(1),
                     {.connection_id = 1, .acknowledged_sequence = 1000, .pipeline_sequence = 1});
  const std::string acknowledgements = table_.FinishInterval(kNow);
  CarryAndRecover();
  EXPECT_EQ(CountMatches(1, 1000), 1000);
  Recover(log_ + acknowledgements);
  CarryAndRecover();
  EXPECT_EQ(CountMatches(1, 1000), 1000);
}

}  // namespace
}  // namespace slotkv::replication
