#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 3;

TEST(StorageExpiryTest, FirstExpiryTimeNeedsNoSpaceInTheFileSystem) {
  TestNode node;
  node.Write(kSlot, EncodePut("plain", "value"));
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().capacity_bytes = node.GetDisk().GetAllocatedBytes();
  node.Write(kSlot, EncodePut("expiring", "@value"));
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"plain", "value"}, {"expiring", "@value"}}));
}

TEST(StorageExpiryTest, LargestKeyAndValueFitWithAnExpiryTime) {
  TestNode node;
  node.options = {.memory_bytes = 32 * kMiB, .disk_bytes = 64 * kMiB};
  const std::string key(protocol::kMaxKeyBytes, 'k');
  const std::string value(protocol::kMaxValueBytes, kExpiringValuePrefix);
  for (int count = 0; count < 5; ++count) node.Write(kSlot, EncodePut(key, value));
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_TRUE(node.Scan(kSlot) == (KeyValueMap{{key, value}}));
}

// Such a footer is read in several transfers, which overlap with the steps over earlier entries.
TEST(StorageExpiryTest, CleanerKeepsEveryRecordOfALargeFooterWithExpiryTimes) {
  TestNode node;
  node.options = {.memory_bytes = 32 * kMiB, .disk_bytes = 64 * kMiB};
  KeyValueMap expected_contents;
  while (node.GetPartition().GetStats().cleaner_written_bytes.Get() < 8 * kMiB) {
    std::string puts;
    for (int count = 0; count < 500; ++count) {
      puts += EncodePut(std::to_string(node.world.GetRandom().DrawBelow(100'000)),
                        std::string(200, count % 2 == 0 ? kExpiringValuePrefix : 'v'));
    }
    node.Write(kSlot, puts);
    ApplyMutations(puts, expected_contents);
  }
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_TRUE(node.Scan(kSlot) == expected_contents);
}

TEST(StorageExpiryTest, ClockIsDurableWithTheNextEntry) {
  TestNode node;
  const StoredClock clock{kSlot, 5, Duration(6), Instant(Duration(7))};
  node.GetPartition().StoreClock({.slot = kSlot, .slot_time = Duration(100)});
  node.Write(kSlot, EncodePut("first", "@value"));
  node.GetPartition().StoreClock(clock);
  node.Append(kSlot, EncodePut("second", "@value"));
  EXPECT_EQ(node.Restart().clocks, std::vector{clock});
}

TEST(StorageExpiryTest, ClockOfAnIdleSlotOutlivesItsSegment) {
  TestNode node;
  const StoredClock clock{kSlot, 5, Duration(6), Instant(Duration(7))};
  node.GetPartition().StoreClock(clock);
  node.Write(kSlot, EncodePut("key", "@value"));
  for (int round = 0; round < 3; ++round) {
    node.CleanSegments(50);
    EXPECT_EQ(node.Restart().clocks, std::vector{clock});
  }
}

TEST(StorageExpiryTest, DeleteDoesNotCountAnExpiredKey) {
  TestNode node;
  std::string put;
  protocol::AppendMutation(put, {.key = "expired", .expiry_time_ms = 1});
  node.Write(kSlot, put + EncodePut("live", "@value"));
  node.Append(kSlot, EncodeDelete("expired") + EncodeDelete("live"));
  EXPECT_EQ(
      node.GetPartition().CommitNextEntry(kSlot, CachePriority::kStandby, /*expired_by_ms=*/1), 1);
  EXPECT_TRUE(node.Scan(kSlot).empty());
}

}  // namespace
}  // namespace slotkv::storage
