// Bytes of an earlier write, or of another file, never pass for those that a partition has written.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "storage/format/geometry.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using simulation::CrashKind;
using simulation::DiskSnapshot;

constexpr SlotId kSlot = 1;
constexpr SlotId kOtherSlot = 2;
constexpr size_t kSectorBytes = 512;

Geometry ReadGeometry(TestNode& node) {
  return LoadFixed<Geometry>(node.GetDisk().GetSmallFiles().at("storage.layout").data() + 16);
}

std::string ReadBytes(const DiskSnapshot& snapshot, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  snapshot.files.at(TestNode::kFileName).Read(offset, bytes);
  return bytes;
}

void WriteBytes(TestNode& node, uint64_t offset, std::string_view bytes) {
  node.GetDisk().GetFiles().at(TestNode::kFileName)->Write(offset, bytes, /*is_durable=*/true);
}

// Gives each sector in turn its contents from `before`, as if the disk had lost the later writes.
// The keys of kSlot are the numbers below `key_count`.
void CheckEachLostWrite(TestNode& node, const DiskSnapshot& before, const KeyValueMap& expected,
                        int key_count) {
  node.Write(kOtherSlot, EncodePut("last batch", "may be lost"));
  const DiskSnapshot after = node.TakeSnapshot();
  for (const uint64_t offset : before.files.at(TestNode::kFileName).ListNonZeroSectors()) {
    const std::string sector = ReadBytes(before, offset, kSectorBytes);
    if (sector == ReadBytes(after, offset, kSectorBytes)) continue;
    node.RestoreSnapshot(after);
    WriteBytes(node, offset, sector);
    if (!node.TryStart().value().damage.ok()) continue;
    node.CommitDurableEntries(kSlot);
    if (const auto contents = node.TryScan(kSlot); contents.ok()) {
      ASSERT_TRUE(*contents == expected) << "offset " << offset;
      continue;
    }
    for (int number = 0; number < key_count; ++number) {
      const auto found = expected.find(std::to_string(number));
      const auto value = node.Get(kSlot, std::to_string(number));
      if (!value.ok()) continue;
      ASSERT_EQ(*value, found == expected.end() ? std::nullopt : std::optional(found->second))
          << "offset " << offset;
    }
  }
}

TEST(StaleDataTest, FooterPageThatRecoveryRewrites) {
  constexpr int kKeyCount = 40;
  TestNode node;
  node.options.disk_bytes = 16 * kMiB;
  KeyValueMap expected;
  std::string puts;
  for (int number = 0; number < kKeyCount; ++number) puts += EncodePut(std::to_string(number), "v");
  // The footer lists the slots in commit order, and recovery lists them in log order.
  node.Append(kOtherSlot, puts);
  node.Write(kSlot, puts, expected);
  node.CommitDurableEntries(kOtherSlot);
  node.WaitForDurableCommits();
  const DiskSnapshot before = node.TakeSnapshot();

  node.Restart();
  for (int count = 0; count < 100; ++count) {
    node.Write(kOtherSlot, EncodePut("filler", std::string(1400, 'f')));
  }
  CheckEachLostWrite(node, before, expected, kKeyCount);
}

TEST(StaleDataTest, SurvivorsOfAnInterruptedPass) {
  constexpr int kKeyCount = 150;
  TestNode node;
  KeyValueMap expected;
  const auto write_keys = [&](int count) {
    for (int index = 0; index < count; ++index) {
      const uint64_t number = node.world.GetRandom().DrawBelow(kKeyCount);
      node.Write(kSlot, EncodePut(std::to_string(number), fmt::format("{:100}", index)), expected);
    }
  };
  write_keys(600);
  node.WaitForDurableCommits();
  const KeyValueMap initial_contents = expected;
  const DiskSnapshot initial = node.TakeSnapshot();
  for (uint64_t operation_count = 1; operation_count < 80; operation_count += 3) {
    SCOPED_TRACE(operation_count);
    node.RestoreSnapshot(initial);
    expected = initial_contents;
    node.Restart();
    node.GetDisk().CrashAtOperation(operation_count, CrashKind::kProcess);
    node.CleanSegments(1000);
    const DiskSnapshot before = node.TakeSnapshot();
    node.Restart();
    write_keys(30);
    ASSERT_NO_FATAL_FAILURE(CheckEachLostWrite(node, before, expected, kKeyCount));
  }
}

TEST(StaleDataTest, RecordsOfATornBatch) {
  const auto encode_puts = [](char filler) {
    return EncodePut("0", std::string(500, filler)) + EncodePut("1", std::string(8, filler));
  };
  TestNode node;
  node.Write(kSlot, EncodePut("0", "old"));
  node.WaitForDurableCommits();
  node.Append(kSlot, encode_puts('t') + EncodePut("2", std::string(900, 't') + "torn sector"));
  node.Stop();
  node.CorruptOccurrences("torn sector");
  node.Restart();
  const DiskSnapshot before = node.GetDisk().TakeSnapshot();
  EXPECT_EQ(ReadBytes(before, 0, node.options.disk_bytes).find("tttttttt"), std::string::npos);

  KeyValueMap expected;
  node.Write(kSlot, encode_puts('n'), expected);
  for (int count = 0; count < 20; ++count) {
    node.Write(kOtherSlot, EncodePut("filler", std::string(1400, 'f')));
  }
  CheckEachLostWrite(node, before, expected, 2);
}

// A copy of a live file has older manifests than segments.
TEST(StaleDataTest, BatchesThatAreNewerThanTheManifest) {
  TestNode node;
  node.options.disk_bytes = kMiB;
  const auto write_keys = [&](int count, char filler) {
    for (int number = 0; number < count; ++number) {
      node.Write(kSlot, EncodePut(std::to_string(number), std::string(100, filler)));
    }
  };
  write_keys(1, 'a');
  node.WaitForDurableCommits();
  const std::string manifests =
      ReadBytes(node.TakeSnapshot(), 0, ReadGeometry(node).GetSegmentOffset(0));
  write_keys(60, 'b');
  const DiskSnapshot snapshot = node.TakeSnapshot();

  for (int count = 1; count < 30; ++count) {
    SCOPED_TRACE(count);
    node.RestoreSnapshot(snapshot);
    WriteBytes(node, 0, manifests);
    node.Restart();
    write_keys(count, 'c');
    const KeyValueMap expected = node.Scan(kSlot);
    ASSERT_TRUE(node.TryStart().value().damage.ok());
    node.CommitDurableEntries(kSlot);
    ASSERT_TRUE(node.Scan(kSlot) == expected);
  }
}

TEST(StaleDataTest, FileWithoutAManifestIsKeptIfItHasData) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "value"));
  node.Stop();
  WriteBytes(node, 0, std::string(ReadGeometry(node).GetSegmentOffset(0), '\0'));
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
  EXPECT_TRUE(node.GetDisk().GetFiles().contains("partition-0.data.damaged"));
}

TEST(StaleDataTest, FileThatBeginsWithZerosIsKeptIfALaterSegmentHasData) {
  TestNode node;
  node.options.disk_bytes = kMiB;
  for (int number = 0; number < 70; ++number) {
    node.Write(kSlot, EncodePut(std::to_string(number), std::string(1400, 'v')));
  }
  const DiskSnapshot snapshot = node.TakeSnapshot();
  for (SegmentIndex zeroed_count = 1; zeroed_count <= 16; ++zeroed_count) {
    SCOPED_TRACE(zeroed_count);
    node.RestoreSnapshot(snapshot);
    WriteBytes(node, 0, std::string(ReadGeometry(node).GetSegmentOffset(zeroed_count), '\0'));
    ASSERT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
    ASSERT_TRUE(node.GetDisk().GetFiles().contains("partition-0.data.damaged"));
  }
}

TEST(StaleDataTest, FileWithAnotherGeometryIsKept) {
  TestNode other_node;
  other_node.options.disk_bytes = 64 * kMiB;
  other_node.Write(kSlot, EncodePut("key", "value"));
  TestNode node;
  node.Restart();
  DiskSnapshot snapshot = node.TakeSnapshot();
  snapshot.files = other_node.TakeSnapshot().files;
  node.RestoreSnapshot(snapshot);
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
  EXPECT_TRUE(node.GetDisk().GetFiles().contains("partition-0.data.damaged"));
}

TEST(StaleDataTest, NoCorruptByteChangesARetainedEntry) {
  const std::string put = EncodePut("key", "retained value");
  TestNode node;
  node.Write(kSlot, put);
  node.WaitForDurableCommits();
  const DiskSnapshot snapshot = node.GetDisk().TakeSnapshot();
  const std::string bytes = ReadBytes(snapshot, 0, node.options.disk_bytes);
  const size_t end_offset = bytes.find(put) + put.size();
  for (size_t offset = end_offset / kSectorBytes * kSectorBytes; offset < end_offset; ++offset) {
    for (int value = 0; value < 256; ++value) {
      WriteBytes(node, offset, std::string(1, static_cast<char>(value)));
      bool is_done = false;
      node.GetPartition().ReadRetainedEntries(
          kSlot, 1, kMiB, [&](std::span<const protocol::LogEntry> entries) {
            EXPECT_TRUE(entries.empty() || entries.front().mutations == put)
                << "value " << value << " at offset " << offset;
            is_done = true;
          });
      node.WaitUntil([&] { return is_done; }, "a read of the retained log ends");
    }
    WriteBytes(node, offset, bytes.substr(offset, 1));
  }
}

}  // namespace
}  // namespace slotkv::storage
