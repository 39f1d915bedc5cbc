// Crash and cleaning scenarios that lost or resurrected data in other storage engines.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/instrumentation.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using simulation::CrashKind;

constexpr SlotId kSlot = 1;
constexpr SlotId kColdSlot = 2;

// Fills about one segment with data that stays live, so that the cleaner leaves the segment alone.
void WriteColdData(TestNode& node) {
  for (int i = 0; i < 3; ++i) {
    const Sequence sequence = node.GetPartition().GetLogState(kColdSlot).last.sequence;
    node.Write(kColdSlot, EncodePut(std::to_string(sequence), std::string(1400, 'c')));
  }
}

// Leaves v1 in a segment that is not worth cleaning, and v2 and the delete in two that are.
void DeleteKeyAfterTwoVersions(TestNode& node) {
  node.Write(kSlot, EncodePut("key", "v1"));
  WriteColdData(node);
  node.CleanSegments(1);
  node.Write(kSlot, EncodePut("key", "v2"));
  node.CleanSegments(1);
  node.Write(kSlot, EncodeDelete("key"));
  node.CleanSegments(60);
}

// Returns whether idle slots keep their contents and positions across power losses that interrupt a
// write at each phase of the renewal of their marks.
bool DoIdleSlotsSurvivePowerLosses() {
  constexpr SlotId kEndSlot = 20;
  TestNode node;
  node.options.disk_bytes = 2 * kMiB;  // The replay window has about nine segments.
  for (SlotId slot = kColdSlot; slot < kEndSlot; ++slot) node.Write(slot, EncodePut("key", "idle"));
  const std::string put = EncodePut("key", std::string(1400, 'h'));
  for (int write_count = 1; write_count < 80; ++write_count) {
    for (int index = 0; index < write_count; ++index) node.Write(kSlot, put);
    const Sequence sequence = node.GetPartition().GetLogState(kSlot).last.sequence;
    node.AppendUnchecked(kSlot, {{1, sequence + 1}, {}, put});
    node.world.RunFor(std::chrono::microseconds(5 * write_count));
    node.Stop(CrashKind::kPowerLoss);
    if (!node.TryStart().ok() || node.GetPartition().GetLogState(kSlot).last.sequence < sequence) {
      return false;
    }
    for (SlotId slot = kColdSlot; slot < kEndSlot; ++slot) {
      if (node.GetPartition().GetLogState(slot).committed != LogPosition{1, 1} ||
          node.Scan(slot) != KeyValueMap{{"key", "idle"}}) {
        return false;
      }
    }
  }
  return true;
}

TEST(CrashScenarioTest, IdleSlotsSurviveSealsThatRenewNoMark) {
  const uint64_t skip_count = GetProbeCount("storage.marks_still_in_window");
  EXPECT_TRUE(DoIdleSlotsSurvivePowerLosses());
  EXPECT_GT(GetProbeCount("storage.marks_still_in_window"), skip_count + 100);

  const instrumentation::ScopedPlantedBug bug("renew_too_few_marks");
  EXPECT_FALSE(DoIdleSlotsSurvivePowerLosses());
}

TEST(CrashScenarioTest, Scylladb14870IdleSlotKeepsItsDeleteAndPosition) {
  TestNode node;
  DeleteKeyAfterTwoVersions(node);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), KeyValueMap{});
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).committed, (LogPosition{1, 3}));
}

TEST(CrashScenarioTest, DroppingTombstoneEarlyResurrectsFirstVersion) {
  const instrumentation::ScopedPlantedBug bug("drop_tombstone_early");
  TestNode node;
  DeleteKeyAfterTwoVersions(node);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "v1"}}));
}

TEST(CrashScenarioTest, Scylladb20788CleanerRunsDuringCopy) {
  TestNode node;
  node.Write(kSlot, EncodePut("old", "1"));
  node.GetPartition().BeginCopy(kSlot);
  node.AppendToCopy(kSlot, EncodePut("deleted", "2"));
  WriteColdData(node);
  node.CleanSegments(1);
  node.AppendToCopy(kSlot, EncodeDelete("deleted") + EncodePut("kept", "3"));
  const uint64_t relocated_count = GetProbeCount("cleaner.copy_record_relocated");
  node.CleanSegments(60);
  EXPECT_GT(GetProbeCount("cleaner.copy_record_relocated"), relocated_count);
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"old", "1"}}));

  node.InstallCopy(kSlot, {7, 70});
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"kept", "3"}}));
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"kept", "3"}}));
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last, (LogPosition{7, 70}));
}

TEST(CrashScenarioTest, Scylladb14823SlotReturnsWithoutKeysDeletedElsewhere) {
  TestNode node;
  node.Write(kSlot, EncodePut("deleted elsewhere", "1"));
  WriteColdData(node);
  node.CleanSegments(1);
  node.GetPartition().DropSlot(kSlot);
  node.GetPartition().BeginCopy(kSlot);
  node.AppendToCopy(kSlot, EncodePut("kept", "2"));
  node.InstallCopy(kSlot, {2, 9});
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"kept", "2"}}));
}

TEST(CrashScenarioTest, AerospikeColdStartIgnoresFreedSegments) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "a value that must not return"));
  node.Write(kSlot, EncodeDelete("key"));
  node.CleanSegments(1);
  node.Stop();
  std::string bytes(node.options.disk_bytes / 2, '\0');
  node.GetDisk().GetFiles().at(TestNode::kFileName)->Read(0, bytes);
  ASSERT_NE(bytes.find("a value that must not return"), std::string::npos);

  node.Restart();
  EXPECT_EQ(node.GetPartition().GetStats().tombstone_count.Get(), 0);
  EXPECT_EQ(node.Scan(kSlot), KeyValueMap{});
}

TEST(CrashScenarioTest, Garnet2127EveryShortSequenceRecovers) {
  constexpr std::string_view kOperations = "PDFCR";  // Put, delete, fill, clean, restart.
  constexpr int kSequenceCount = 5 * 5 * 5 * 5 * 5;
  TestNode node;
  node.CleanSegments(1);
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  for (int number = 0; number < kSequenceCount; ++number) {
    node.RestoreSnapshot(snapshot);
    node.Restart();
    KeyValueMap expected;
    std::string operations;
    for (int divisor = 1; divisor < kSequenceCount; divisor *= 5) {
      operations.push_back(kOperations[number / divisor % 5]);
      if (operations.back() == 'F') {
        WriteColdData(node);
      } else if (operations.back() == 'C') {
        node.CleanSegments(25);
      } else if (operations.back() == 'R') {
        node.Restart();
        node.CommitDurableEntries(kSlot);
      } else {
        const auto mutation =
            operations.back() == 'P' ? EncodePut("key", operations) : EncodeDelete("key");
        node.Write(kSlot, mutation, expected);
      }
    }
    node.Restart();
    node.CommitDurableEntries(kSlot);
    ASSERT_EQ(node.Scan(kSlot), expected) << operations;
  }
}

TEST(CrashScenarioTest, RaftEngine288CrashAtEveryCleanerIoAndDuringRecovery) {
  TestNode node;
  KeyValueMap expected;
  for (int i = 0; i < 150; ++i) {
    const std::string key = std::to_string(i * 7 % 60);
    const auto mutation =
        i % 5 == 4 ? EncodeDelete(key) : EncodePut(key, std::string(300 + i, 'v'));
    node.Write(kSlot, mutation, expected);
  }
  node.WaitForDurableCommits();
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  bool has_crashed = true;
  for (uint64_t operation_count = 1; has_crashed; ++operation_count) {
    const CrashKind kind = operation_count % 2 == 0 ? CrashKind::kProcess : CrashKind::kPowerLoss;
    node.RestoreSnapshot(snapshot);
    node.Restart();
    node.GetDisk().CrashAtOperation(operation_count, kind);
    node.CleanSegments(15);
    has_crashed = node.IsCrashed();
    // Each attempt to recover gets one operation further.
    node.Stop(kind);
    for (uint64_t recovery_count = 1;; ++recovery_count) {
      node.GetDisk().CrashAtOperation(recovery_count, CrashKind::kPowerLoss);
      if (!absl::IsAborted(node.TryStart().status())) break;
      recovery_count += operation_count % 16 == 0 ? 0 : 7;
    }
    node.GetDisk().CrashAtOperation(0, kind);
    node.Restart();
    ASSERT_EQ(node.Scan(kSlot), expected) << operation_count;
  }
}

TEST(CrashScenarioTest, Cockroach32631FullFileSystemRefusesPutsAndRecovers) {
  TestNode node;
  simulation::DiskConditions& conditions = node.GetDisk().GetConditions();
  conditions.capacity_bytes = node.options.disk_bytes / 2;
  KeyValueMap expected;
  const std::string value(900, 'v');
  while (node.TryWrite(kSlot, EncodePut(std::to_string(expected.size()), value)) ==
         Admission::kAdmitted) {
    expected[std::to_string(expected.size())] = value;
  }
  EXPECT_GT(expected.size(), 20);
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodePut("new", value)).admission,
            Admission::kDiskFull);
  EXPECT_TRUE(node.failure.ok());

  conditions.capacity_bytes = node.GetDisk().GetAllocatedBytes();
  node.Restart();
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot), expected);
  node.Write(kSlot, EncodeDelete("0"));
  expected.erase("0");

  conditions.capacity_bytes = UINT64_MAX;
  node.world.RunFor(std::chrono::seconds(1));
  node.Write(kSlot, EncodePut("new", value));
  expected["new"] = value;
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), expected);
}

TEST(CrashScenarioTest, RaftEngine344FailedWriteStopsThePartition) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().write_error_probability = 1;
  node.AppendUnchecked(kSlot, {.position = {1, 2}, .mutations = EncodePut("key", "2")});
  node.WaitUntil([&] { return !node.failure.ok(); }, "OnFailure()");
  node.GetDisk().GetConditions().write_error_probability = 0;
  node.AppendUnchecked(kSlot, {.position = {1, 3}, .mutations = EncodePut("key", "3")});
  node.WaitForDurableCommits();
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).durable_sequence, 1);

  node.GetDisk().GetConditions().sync_error_probability = 1;
  EXPECT_FALSE(node.TryStart().ok());
  node.GetDisk().GetConditions().sync_error_probability = 0;
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
  EXPECT_LE(node.GetPartition().GetLogState(kSlot).last.sequence, 2);
}

TEST(CrashScenarioTest, Etcd5230TornTailIsCutForEverySubsetOfSectors) {
  constexpr size_t kSectorBytes = 512;
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  const simulation::DiskSnapshot before = node.GetDisk().TakeSnapshot();
  const std::string torn_mutations =
      EncodePut("key", std::string(900, 'a')) + EncodePut("other", std::string(900, 'b'));
  node.Append(kSlot, torn_mutations);
  const simulation::SparseFile after = node.GetDisk().TakeSnapshot().files.at(TestNode::kFileName);
  std::vector<uint64_t> offsets = after.ListNonZeroSectors();
  const auto old_offsets = before.files.at(TestNode::kFileName).ListNonZeroSectors();
  std::erase_if(offsets,
                [&](uint64_t offset) { return std::ranges::binary_search(old_offsets, offset); });
  ASSERT_EQ(offsets.size(), 4);

  for (uint32_t subset = 0; subset < 16; ++subset) {
    SCOPED_TRACE(subset);
    node.RestoreSnapshot(before);
    for (size_t i = 0; i < offsets.size(); ++i) {
      if ((subset >> i & 1) == 0) continue;
      std::string sector(kSectorBytes, '\0');
      after.Read(offsets[i], sector);
      node.GetDisk()
          .GetFiles()
          .at(TestNode::kFileName)
          ->Write(offsets[i], sector, /*is_durable=*/true);
    }
    node.Restart();
    EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last.sequence, subset == 15 ? 2 : 1);
    EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
    // The next batch is shorter than the torn one, whose remains follow it.
    node.Write(kColdSlot, EncodePut("later", "2"));
    node.Restart();
    EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last.sequence, subset == 15 ? 2 : 1);
    EXPECT_EQ(node.GetPartition().GetLogState(kColdSlot).last.sequence, 1);
  }
}

}  // namespace
}  // namespace slotkv::storage
