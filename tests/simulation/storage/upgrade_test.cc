// Logs that release 0.2.0 wrote in 512-byte sectors, continued with 4 KiB writes.
#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 1;

TEST(StorageUpgradeTest, UnalignedTornBatchMayExtendBeyondTheLaterBatches) {
  TestNode node;
  node.options = {.memory_bytes = 16 * kMiB, .disk_bytes = 4 * kMiB, .max_entry_bytes = 64 * kKiB};
  simulation::DiskConditions& conditions = node.GetDisk().GetConditions();
  conditions.physical_sector_bytes = 4 * kKiB;
  node.Restart();  // Chooses the footer page size of a real node.
  conditions.physical_sector_bytes = 512;
  node.Restart();

  KeyValueMap expected;
  node.Write(kSlot, EncodePut("old", "1"), expected);
  node.WaitForDurableCommits();
  const std::string tail = "the last sector of the batch";
  node.Append(kSlot, EncodePut("torn", std::string(60 * kKiB, 'v') + tail));
  node.Stop();
  std::string contents(node.options.disk_bytes, '\0');
  node.GetDisk().GetFiles().at(TestNode::kFileName)->Read(0, contents);
  node.GetDisk().CorruptByte(TestNode::kFileName, contents.find(tail));

  conditions.physical_sector_bytes = 4 * kKiB;
  for (int index = 0; index < 40; ++index) {
    node.Restart();
    ASSERT_EQ(node.Scan(kSlot), expected);
    node.Write(kSlot, EncodePut(std::to_string(index), "2"), expected);
    node.WaitForDurableCommits();
  }
}

TEST(StorageUpgradeTest, MarksFillThePaddingOnlyUpToTheOldBatchLimit) {
  TestNode node;
  node.options = {.memory_bytes = 32 * kMiB, .disk_bytes = 64 * kMiB};
  node.Restart();
  node.Stop(simulation::CrashKind::kPowerLoss);
  node.GetDisk().GetConditions().physical_sector_bytes = 4096;
  for (SlotId slot = 1; slot <= 100; ++slot) node.Append(slot, EncodePut("key", "value"));
  node.WaitForDurableCommits();
  for (SlotId slot = 1; slot <= 100; ++slot) node.CommitDurableEntries(slot);

  KeyValueMap expected;
  node.Write(0,
             EncodePut(std::string(protocol::kMaxKeyBytes, 'k'),
                       std::string(protocol::kMaxValueBytes, 'v')),
             expected);
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_TRUE(node.Scan(0) == expected);
}

}  // namespace
}  // namespace slotkv::storage
