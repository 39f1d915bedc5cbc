#include "tests/unit/replication/mock_host.h"
#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using ExpirySweeperTest = ScenarioFixture;

TEST_F(ExpirySweeperTest, DeleteOfAnExpiredKeyPrecedesTheWritesThatCongestionHolds) {
  GetPartition(0).SetThrottled(true);
  const ScriptedWrite& write = Submit(0, "other", "v1");
  const std::string_view key = "k";
  storage::PartitionIndex& index = GetReplicator(0).GetOptions().index->GetPartition(0);
  index.ExpectExpiringKeys();
  ASSERT_TRUE(index.CanInsert(2));
  index.Set({kTestSlot}, storage::MakeIndexKey(key, {}),
            {.offset = 4096, .size = 8, .has_expiry = true}, std::nullopt,
            storage::CachePriority::kStandby);
  index.SetExpiry({kTestSlot}, storage::MakeIndexKey(key, {}), /*time_ms=*/1);
  GetSlotClocks(0).AnchorClock(kTestSlot, 1, {std::chrono::seconds(1), GetTime()});
  GetReplicator(0).DeleteExpiredKeys(kTestSlot, {&key, 1});
  RunFor(milliseconds(20));

  GetPartition(0).SetThrottled(false);
  RunFor(milliseconds(20));
  EXPECT_FALSE(GetDisk(0).contents.contains("k"));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_EQ(write.operation.position, GetDisk(0).log.last);
}

TEST(SlotSweepTest, InterruptedSweepIsResumed) {
  testing::NiceMock<MockHost> host;
  PollTimer timer(host);
  SlotSweep sweep(timer);
  for (const SlotId slot : {1, 2}) sweep.ScheduleSlot(slot, {});
  ASSERT_EQ(sweep.PopDue({}), 1);
  sweep.Interrupt(milliseconds(1));
  EXPECT_EQ(sweep.PopDue({}), std::nullopt);
  EXPECT_EQ(sweep.PopDue(Instant(milliseconds(1))), 2);
}

}  // namespace
}  // namespace slotkv::replication
