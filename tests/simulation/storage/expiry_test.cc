#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 3;

uint64_t ReadLayoutVersion(TestNode& node) {
  const std::string layout = node.GetFileSystem().ReadSmallFile("storage.layout").value().value();
  return LoadFixed<uint64_t>(layout.data() + 8);
}

TEST(StorageExpiryTest, LayoutVersionRisesOnlyWithTheFirstExpiryTimeAndStays) {
  TestNode node;
  node.Write(kSlot, EncodePut("plain", "value"));
  EXPECT_EQ(ReadLayoutVersion(node), 1);
  node.Write(kSlot, EncodePut("expiring", "@value"));
  EXPECT_EQ(ReadLayoutVersion(node), 2);
  node.options.disk_bytes *= 2;
  node.Restart();
  EXPECT_EQ(ReadLayoutVersion(node), 2);
}

TEST(StorageExpiryTest, FullFileSystemRefusesTheFirstExpiryTimeUntilItHasSpace) {
  TestNode node;
  node.Write(kSlot, EncodePut("plain", "value"));
  simulation::DiskConditions& conditions = node.GetDisk().GetConditions();
  conditions.capacity_bytes = node.GetDisk().GetAllocatedBytes();
  ASSERT_EQ(node.WaitForAdmission(kSlot, EncodePut("expiring", "@value")), Admission::kDiskFull);
  EXPECT_EQ(ReadLayoutVersion(node), 1);
  node.Write(kSlot, EncodeDelete("plain"));

  conditions.capacity_bytes = UINT64_MAX;
  node.world.RunFor(std::chrono::seconds(1));
  node.Write(kSlot, EncodePut("expiring", "@value"));
  EXPECT_EQ(ReadLayoutVersion(node), 2);
  EXPECT_TRUE(node.failure.ok());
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

TEST(StorageExpiryTest, DeleteDoesNotCountAnExpiredKey) {
  TestNode node;
  std::string put;
  protocol::AppendMutation(put, {.key = "expired", .expiry_time_ms = 1});
  node.Write(kSlot, put + EncodePut("live", "@value"));
  node.Append(kSlot, EncodeDelete("expired") + EncodeDelete("live"));
  EXPECT_EQ(node.GetPartition().CommitNextEntry(kSlot, /*should_cache=*/false), 1);
  EXPECT_TRUE(node.Scan(kSlot).empty());
}

}  // namespace
}  // namespace slotkv::storage
