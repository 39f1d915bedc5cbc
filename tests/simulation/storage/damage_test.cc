// Corruption of durable data is reported, and never turns into a wrong answer.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "storage/format/geometry.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kSlot = 1;
constexpr SlotId kOtherSlot = 2;

// A footer pads short keys with zeros, and a record does not.
std::string GetFooterKey(std::string key) {
  key.resize(16);
  return key;
}

void ReplaceByCopy(TestNode& node, SlotId slot, const KeyValueMap& contents) {
  node.GetPartition().BeginCopy(slot);
  for (const auto& [key, value] : contents) node.AppendToCopy(slot, EncodePut(key, value));
  node.InstallCopy(slot, {1, 1000});
}

TEST(DamageTest, CorruptionBelowSyncedOffsetSetsFileAside) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.Write(kSlot, EncodeDelete("key") + EncodeDelete("the deleted key"));
  node.Write(kSlot, EncodePut("later", "2"));
  node.Stop();
  node.CorruptOccurrences("the deleted key");

  const auto report = node.TryStart();
  ASSERT_TRUE(report.ok());
  EXPECT_TRUE(absl::IsDataLoss(report->damage));
  EXPECT_TRUE(report->slots.empty());
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last, LogPosition{});
  EXPECT_TRUE(node.GetDisk().GetFiles().contains("partition-0.data.damaged"));
  node.Write(kSlot, EncodePut("new", "3"));
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"new", "3"}}));
}

TEST(DamageTest, FileIsSetAsideOnAFullFileSystem) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "the damaged value"));
  node.Write(kSlot, EncodePut("later", "2"));
  node.Stop();
  node.CorruptOccurrences("the damaged value");
  uint64_t& capacity_bytes = node.GetDisk().GetConditions().capacity_bytes;
  capacity_bytes = node.GetDisk().GetAllocatedBytes();
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
  node.Restart();
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodePut("new", "3")).admission, Admission::kDiskFull);

  capacity_bytes = UINT64_MAX;
  node.world.RunFor(1s);
  node.Write(kSlot, EncodePut("new", "3"));
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"new", "3"}}));
}

TEST(DamageTest, NoCorruptSectorGivesWrongAnswer) {
  constexpr int kKeyCount = 70;
  TestNode node;
  KeyValueMap expected;
  for (int i = 0; i < 500; ++i) {
    const std::string key = std::to_string(node.world.GetRandom().DrawBelow(kKeyCount));
    const auto mutation =
        i % 4 == 3 ? EncodeDelete(key) : EncodePut(key, std::string(400 + i, 'v'));
    node.Write(kSlot, mutation, expected);
  }
  node.WaitForDurableCommits();
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();

  int damage_count = 0;
  int unreadable_count = 0;
  for (const uint64_t offset : snapshot.files.at(TestNode::kFileName).ListNonZeroSectors()) {
    for (const char filler : {'\0', 'x'}) {
      node.RestoreSnapshot(snapshot);
      node.GetDisk()
          .GetFiles()
          .at(TestNode::kFileName)
          ->Write(offset, std::string(512, filler), true);
      const auto report = node.TryStart();
      ASSERT_TRUE(report.ok()) << offset;
      if (!report->damage.ok()) {
        ++damage_count;
        ASSERT_EQ(node.GetPartition().GetStats().live_bytes.Get(), 0) << offset;
        continue;
      }
      node.CommitDurableEntries(kSlot);
      for (int i = 0; i < kKeyCount; ++i) {
        const std::string key = std::to_string(i);
        const auto value = node.Get(kSlot, key);
        unreadable_count += !value.ok();
        ASSERT_TRUE(value.ok() || expected.contains(key)) << offset;
        if (!value.ok()) continue;
        ASSERT_EQ(*value, expected.contains(key) ? std::optional(expected[key]) : std::nullopt)
            << offset;
      }
    }
  }
  EXPECT_GT(damage_count, 0);
  EXPECT_GT(unreadable_count, 0);
}

TEST(DamageTest, OneCorruptManifestCopyIsRepairedAndTwoAreDamage) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  const std::string& layout = node.GetDisk().GetSmallFiles().at("storage.layout");
  const uint64_t second_offset = LoadFixed<Geometry>(layout.data() + 16).manifest_region_bytes;
  for (const uint64_t offset : {uint64_t{0}, second_offset}) {
    node.Stop();
    node.GetDisk().CorruptByte(TestNode::kFileName, offset);
    node.Restart();
    EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
  }
  node.Stop();
  node.GetDisk().CorruptByte(TestNode::kFileName, 0);
  node.GetDisk().CorruptByte(TestNode::kFileName, second_offset);
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart()->damage));
}

TEST(DamageTest, UnknownFormatVersionIsErrorAndChangesNothing) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  node.Stop();
  std::string& layout = node.GetDisk().GetSmallFiles().at("storage.layout");
  std::string future_layout = layout;
  future_layout[8] = 6;
  AppendFixed(future_layout, ComputeChecksum(future_layout));
  layout.swap(future_layout);
  EXPECT_EQ(node.TryStart().status().message(),
            "storage.layout has storage format version 6; this build reads versions up to 5");
  layout.swap(future_layout);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
}

TEST(DamageTest, UnreadableLayoutIsRestoredFromItsCopy) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().unreadable_small_file = "storage.layout";
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
  EXPECT_EQ(node.GetDisk().GetConditions().unreadable_small_file, "");
}

// Some drives fail the reads of a sector whose write a power loss has interrupted.
TEST(DamageTest, UnreadableSectorsOfAnInterruptedWriteAreCut) {
  TestNode node;
  KeyValueMap expected;
  const auto write_keys = [&](int count) {
    for (int index = 0; index < count; ++index) {
      const uint64_t number = node.world.GetRandom().DrawBelow(60);
      node.Write(kSlot, EncodePut(std::to_string(number), std::string(index * 97 % 900, 'v')),
                 expected);
    }
  };
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    write_keys(round % 7 + 1);
    node.world.RunFor(1s);
    // The sectors that one more entry changes, with any footer or cleaning beside it.
    const simulation::DiskSnapshot before = node.GetDisk().TakeSnapshot();
    node.Append(kOtherSlot, EncodePut("interrupted", std::string(round * 9, 'i')));
    const simulation::DiskSnapshot after = node.TakeSnapshot();
    node.RestoreSnapshot(before);
    const auto geometry =
        LoadFixed<Geometry>(node.GetDisk().GetSmallFiles().at("storage.layout").data() + 16);
    std::set<uint64_t>& unreadable_offsets = node.GetDisk().GetConditions().unreadable_offsets;
    for (const uint64_t offset : after.files.at(TestNode::kFileName).ListNonZeroSectors()) {
      std::string old_sector(512, '\0');
      std::string new_sector = old_sector;
      before.files.at(TestNode::kFileName).Read(offset, old_sector);
      after.files.at(TestNode::kFileName).Read(offset, new_sector);
      if (offset >= geometry.GetSegmentOffset(0) && new_sector != old_sector) {
        unreadable_offsets.insert(offset);
      }
    }
    ASSERT_FALSE(unreadable_offsets.empty());
    node.Restart();
    ASSERT_EQ(node.Scan(kSlot), expected);
    ASSERT_TRUE(node.damaged_slots.empty());
  }
}

TEST(DamageTest, UnreadableSectorNeverPassesForItsContents) {
  for (const char filler : {'\0', '\xFF'}) {
    TestNode node;
    node.Write(kSlot, EncodePut("key", "acknowledged"));
    node.WaitForDurableCommits();
    node.Append(kSlot, EncodePut("key", "interrupted" + std::string(1500, filler)));
    std::string bytes(node.options.disk_bytes, '\0');
    node.TakeSnapshot().files.at(TestNode::kFileName).Read(0, bytes);
    node.GetDisk().GetConditions().unreadable_offsets = {bytes.find("interrupted") + 700};
    node.Restart();
    node.CommitDurableEntries(kSlot);
    EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "acknowledged"}}));
  }
}

TEST(DamageTest, OutageOfTheDeviceDuringRecoveryIsNoTornTail) {
  TestNode node;
  node.options.disk_bytes = 16 * kMiB;
  KeyValueMap expected;
  for (int number = 0; number < 60; ++number) {
    node.Write(kSlot, EncodePut(std::to_string(number), "value"), expected);
  }
  node.WaitForDurableCommits();
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  double& error_probability = node.GetDisk().GetConditions().read_error_probability;
  int recovery_count = 0;
  for (Duration delay = 50us; delay < 6ms; delay += 50us) {
    node.RestoreSnapshot(snapshot);
    node.world.Schedule(delay, [&] { error_probability = 1; });
    node.world.Schedule(delay + 600ms, [&] { error_probability = 0; });
    const auto report = node.TryStart();
    node.world.RunFor(1s);
    if (!report.ok() || !report->damage.ok()) continue;
    ++recovery_count;
    ASSERT_EQ(node.GetPartition().GetLogState(kSlot).committed.sequence, expected.size())
        << "after " << delay.count() << " ns";
  }
  EXPECT_GT(recovery_count, 0);
}

TEST(DamageTest, UnreadableSectorBeforeALaterBatchIsDamage) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "first value"));
  node.Write(kSlot, EncodePut("key", "unreadable value"));
  node.Write(kSlot, EncodePut("key", "last value"));
  std::string bytes(node.options.disk_bytes, '\0');
  node.TakeSnapshot().files.at(TestNode::kFileName).Read(0, bytes);
  node.GetDisk().GetConditions().unreadable_offsets = {bytes.find("unreadable value")};
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
}

// Logs more than `max_batch_bytes` after the last manifest write, within one segment, and stops
// `node`. Returns the offset of each of those batches, followed by the end of the log.
std::vector<uint64_t> WriteLongTail(TestNode& node) {
  node.options.disk_bytes = 2048 * kMiB;
  node.options.memory_bytes = 64 * kMiB;
  node.options.max_entry_bytes = 4 * kKiB;
  node.Write(kSlot, EncodePut("key", "first value"));
  node.WaitForDurableCommits();
  node.Restart();
  node.world.RunFor(1s);
  for (int number = 0; number < 400; ++number) {
    node.Write(kSlot, EncodePut(std::to_string(number), "tail value" + std::string(3500, 'v')));
  }
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  std::string bytes(16 * kMiB, '\0');
  snapshot.files.at(TestNode::kFileName).Read(0, bytes);
  std::vector<uint64_t> offsets;
  for (size_t offset = 0; (offset = bytes.find("tail value", offset + 1)) != bytes.npos;) {
    offsets.push_back(offset / 512 * 512);
  }
  offsets.push_back(offsets.back() + 8 * kKiB);
  return offsets;
}

// A cut would erase acknowledged batches that may become readable again.
TEST(DamageTest, UnreadableTailLongerThanOneBatchIsDamage) {
  TestNode node;
  const std::vector<uint64_t> offsets = WriteLongTail(node);
  for (uint64_t offset = offsets.front(); offset < offsets.back(); offset += 512) {
    node.GetDisk().GetConditions().unreadable_offsets.insert(offset);
  }
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
  EXPECT_TRUE(node.GetDisk().GetFiles().contains("partition-0.data.damaged"));
}

// Overwrites all batches of WriteLongTail() before the one at `end_index` with zeros.
void ZeroBatches(TestNode& node, std::span<const uint64_t> offsets, size_t end_index) {
  node.GetDisk()
      .GetFiles()
      .at(TestNode::kFileName)
      ->Write(offsets.front(), std::string(offsets[end_index] - offsets.front(), '\0'), true);
}

TEST(DamageTest, IntactBatchFarBeyondCorruptOnesIsDamage) {
  TestNode node;
  const std::vector<uint64_t> offsets = WriteLongTail(node);
  ZeroBatches(node, offsets, offsets.size() - 2);
  EXPECT_TRUE(absl::IsDataLoss(node.TryStart().value().damage));
}

bool HasTailValue(TestNode& node) {
  std::string bytes(16 * kMiB, '\0');
  node.TakeSnapshot().files.at(TestNode::kFileName).Read(0, bytes);
  return bytes.find("tail value") != bytes.npos;
}

TEST(DamageTest, UnreadableBatchFarBeyondCorruptOnesNeverReturns) {
  TestNode node;
  const std::vector<uint64_t> offsets = WriteLongTail(node);
  ZeroBatches(node, offsets, offsets.size() - 2);
  std::set<uint64_t>& unreadable_offsets = node.GetDisk().GetConditions().unreadable_offsets;
  for (uint64_t offset = offsets[offsets.size() - 2]; offset < offsets.back(); offset += 512) {
    unreadable_offsets.insert(offset);
  }
  node.Restart();
  EXPECT_TRUE(unreadable_offsets.empty());
  EXPECT_FALSE(HasTailValue(node));
}

// If these headers were wrong in only one recovery, a later one could replay the batches.
TEST(DamageTest, BatchesThatOneRecoveryMisreadsNeverReturn) {
  TestNode node;
  const std::vector<uint64_t> offsets = WriteLongTail(node);
  for (const uint64_t offset : std::span(offsets).first(offsets.size() - 1)) {
    node.GetDisk().CorruptByte(TestNode::kFileName, offset);
  }
  node.Restart();
  EXPECT_FALSE(HasTailValue(node));
}

// No recovery reads a free segment, so a sector that the cleaner tore is first found in the log.
TEST(DamageTest, TornSectorOfAnEarlierUseOfTheOpenSegmentIsRewritten) {
  for (const bool is_last_batch_torn : {false, true}) {
    TestNode node;
    const std::vector<uint64_t> offsets = WriteLongTail(node);
    std::set<uint64_t>& unreadable_offsets = node.GetDisk().GetConditions().unreadable_offsets;
    unreadable_offsets = {offsets.back() + 3 * kMiB / 2};
    if (is_last_batch_torn) unreadable_offsets.insert(offsets[offsets.size() - 2]);
    node.Restart();
    node.CommitDurableEntries(kSlot);
    EXPECT_EQ(node.Scan(kSlot).size(), is_last_batch_torn ? 400 : 401);
    EXPECT_TRUE(unreadable_offsets.empty());
  }
}

TEST(DamageTest, TransientReadErrorsAreNotDamage) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  double& error_probability = node.GetDisk().GetConditions().read_error_probability;
  for (int i = 0; i < 10; ++i) {
    // Store::Open() returns an error in reading the layout file, so errors begin after it.
    error_probability = 0;
    node.world.Schedule(0s, [&] { error_probability = 0.02; });
    node.Restart();
    node.CleanSegments(10);
    EXPECT_TRUE(node.damaged_slots.empty());
  }
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
}

class RecordDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    node_.options.scrub_period = 1min;
    node_.Write(kSlot, EncodePut("key", "the damaged value"));
    node_.Write(kOtherSlot, EncodePut("key", "an intact value"));
    for (int i = 0; i < 30; ++i)
      node_.Write(kOtherSlot, EncodePut("filler", std::string(900, 'f')));
    node_.WaitForDurableCommits();
    node_.Restart();  // Empties the cache, from which the cleaner would rewrite the record.
    node_.CorruptOccurrences("the damaged value");
  }

  void TearDown() override { EXPECT_EQ(node_.damaged_slots, std::set{kSlot}); }

  TestNode node_;
};

TEST_F(RecordDamageTest, GetReportsIt) {
  EXPECT_TRUE(absl::IsDataLoss(node_.Get(kSlot, "key").status()));
  node_.WaitUntil([&] { return !node_.damaged_slots.empty(); }, "OnDamage()");
}

TEST_F(RecordDamageTest, ScanReportsIt) {
  EXPECT_TRUE(absl::IsDataLoss(node_.TryScan(kSlot).status()));
}

TEST_F(RecordDamageTest, ScrubReportsItWithinOnePeriod) {
  node_.world.RunFor(70s);
  EXPECT_GT(node_.GetPartition().GetStats().scrubbed_bytes.Get(), 0);
}

TEST_F(RecordDamageTest, CleanerKeepsItUnreadableUntilOverwritten) {
  node_.CleanSegments(60);
  EXPECT_EQ(node_.damaged_slots, std::set{kSlot});
  node_.Restart();
  EXPECT_EQ(node_.Get(kOtherSlot, "key").value(), "an intact value");
  EXPECT_TRUE(absl::IsDataLoss(node_.TryScan(kSlot).status()));
  node_.Write(kSlot, EncodePut("key", "new"));
  EXPECT_EQ(node_.Get(kSlot, "key").value(), "new");
}

TEST_F(RecordDamageTest, IsRememberedAcrossRestartsUntilOverwritten) {
  node_.CleanSegments(60);
  for (int i = 0; i < 2; ++i) {
    node_.Restart();
    EXPECT_TRUE(node_.GetPartition().IsDamaged(kSlot));
    EXPECT_FALSE(node_.GetPartition().IsDamaged(kOtherSlot));
    node_.world.RunFor(100ms);
    EXPECT_NE(node_.GetPartition().FindCorruptRecord(kSlot, "key"), nullptr);
  }
  node_.Write(kSlot, EncodePut("other key", "new"));
  EXPECT_TRUE(node_.GetPartition().IsDamaged(kSlot));
  node_.Write(kSlot, EncodePut("key", "new"));
  EXPECT_FALSE(node_.GetPartition().IsDamaged(kSlot));
}

TEST_F(RecordDamageTest, EndsWithAnIntactCopy) {
  ASSERT_FALSE(node_.TryScan(kSlot).ok());
  ReplaceByCopy(node_, kSlot, {{"key", "copied"}});
  EXPECT_FALSE(node_.GetPartition().IsDamaged(kSlot));
}

TEST(DamageTest, DamageOfACopyOutlastsItsInstallation) {
  TestNode node;
  node.options.scrub_period = 1min;
  node.GetPartition().BeginCopy(kSlot);
  node.AppendToCopy(kSlot, EncodePut("key", "the damaged value"));
  node.WaitForDurableCommits();
  node.CorruptOccurrences("the damaged value");
  node.world.RunFor(130s);
  node.InstallCopy(kSlot, {1, 1000});
  EXPECT_TRUE(node.GetPartition().IsDamaged(kSlot));
  node.WaitForDurableCommits();
  EXPECT_NE(node.GetPartition().FindCorruptRecord(kSlot, "key"), nullptr);
  node.Restart();
  EXPECT_TRUE(node.GetPartition().IsDamaged(kSlot));
}

TEST(DamageTest, CorruptRecordOfACopyKeepsItsExpiryTime) {
  TestNode node;
  const std::string value = "@the damaged value";
  node.Write(kSlot, EncodePut("key", "@an earlier value"));
  node.GetPartition().BeginCopy(kSlot);
  node.AppendToCopy(kSlot, EncodePut("key", value));
  node.WaitForDurableCommits();
  node.CorruptOccurrences(value);
  node.CleanSegments(60);
  node.InstallCopy(kSlot, {1, 1000});
  node.Restart();
  const IndexKey key = MakeIndexKey("key", {});
  EXPECT_EQ(node.GetStore().GetIndex().GetPartition(0).FindExpiry({kSlot}, key),
            DeriveExpiryTime(value));
}

TEST(DamageTest, ScrubReachesTheOpenSegmentAndRecoverySkipsItAfterwards) {
  TestNode node;
  node.options.scrub_period = 1min;
  node.Write(kSlot, EncodePut("key", "the damaged value"));
  node.Write(kOtherSlot, EncodePut("key", "an intact value"));
  node.CorruptOccurrences("the damaged value");
  node.world.RunFor(70s);
  EXPECT_EQ(node.damaged_slots, std::set{kSlot});

  const uint64_t used_bytes = node.GetPartition().GetStats().used_bytes.Get();
  node.world.RunFor(5min);
  EXPECT_EQ(node.GetPartition().GetStats().used_bytes.Get(), used_bytes) << "the log is idle";
  node.Restart();
  EXPECT_EQ(node.Get(kOtherSlot, "key").value(), "an intact value");
}

TEST(DamageTest, NoSectorThatWasCorruptDuringAScrubDiscardsThePartition) {
  TestNode node;
  node.options.scrub_period = 1min;
  for (int i = 0; i < 20; ++i) node.Write(kOtherSlot, EncodePut("key", std::to_string(i)));
  node.Write(kOtherSlot, EncodeDelete("key"));
  node.world.RunFor(70s);
  node.Append(kSlot, "");
  node.Restart();
  const simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  const std::string& layout = snapshot.small_files.at("storage.layout");
  const uint64_t second_offset = LoadFixed<Geometry>(layout.data() + 16).manifest_region_bytes;
  for (const uint64_t offset : snapshot.files.at(TestNode::kFileName).ListNonZeroSectors()) {
    node.RestoreSnapshot(snapshot);
    node.Restart();
    node.CommitDurableEntries(kSlot);
    node.GetDisk().CorruptByte(TestNode::kFileName, offset + 40);
    node.world.RunFor(130s);
    if (!node.damaged_slots.empty()) continue;  // A corrupt footer awaits copies.
    if (offset == 0) node.GetDisk().CorruptByte(TestNode::kFileName, second_offset);
    ASSERT_TRUE(node.TryStart().value().damage.ok()) << offset;
    ASSERT_EQ(node.GetPartition().GetLogState(kOtherSlot).committed.sequence, 21) << offset;
  }
}

TEST(DamageTest, RecoverySkipsAFrameThatCatchUpHasFoundCorrupt) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "the damaged value"));
  node.Write(kSlot, EncodePut("key", "new"));
  node.CorruptOccurrences("the damaged value");
  node.GetPartition().ReadRetainedEntries(kSlot, 1, kMiB,
                                          [](std::span<const protocol::LogEntry>) {});
  node.world.RunFor(1s);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "new"}}));
}

TEST(DamageTest, FailedScanStepReportsAllOfItsCorruptRecords) {
  TestNode node;
  for (const char* const key : {"a", "b", "c"}) node.Write(kSlot, EncodePut(key, "damaged value"));
  node.WaitForDurableCommits();
  node.Restart();
  node.CorruptOccurrences("damaged value");
  EXPECT_TRUE(absl::IsDataLoss(node.TryScan(kSlot).status()));
  EXPECT_EQ(node.GetPartition().ListCorruptRecords(kSlot).size(), 3);
}

TEST(DamageTest, ScanContinuesAfterAFailedReadOfItsFirstRecord) {
  TestNode node;
  KeyValueMap expected;
  for (const char* const key : {"a", "b", "c"})
    node.Write(kSlot, EncodePut(key, "value"), expected);
  node.WaitForDurableCommits();
  node.Restart();
  node.GetDisk().GetConditions().read_error_probability = 0.85;
  for (int count = 0; count < 100; ++count) {
    const absl::StatusOr<KeyValueMap> contents = node.TryScan(kSlot);
    ASSERT_TRUE(contents.ok() ? *contents == expected : absl::IsDataLoss(contents.status()));
  }
}

TEST(DamageTest, ScanReportsAReadErrorOfAKeyThatIsOverwrittenMeanwhile) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.GetDisk().GetConditions().read_error_probability = 1;
  node.GetPartition().QuerySlot(kSlot, {}, {.source = ScanSource::kFlash},
                                [](const ScanResult&) {});
  node.world.RunFor(10ms);
  node.Write(kSlot, EncodePut("key", "2"));
  node.world.RunFor(1s);
  EXPECT_EQ(node.damaged_slots, std::set{kSlot});
  EXPECT_FALSE(node.GetPartition().IsDamaged(kSlot));
}

TEST(DamageTest, ListsMoreCorruptRecordsOnceTheFirstAreOverwritten) {
  constexpr size_t kKeyCount = 40;
  TestNode node;
  node.options.scrub_period = 1min;
  for (size_t i = 0; i < kKeyCount; ++i) {
    node.Write(kSlot, EncodePut(std::to_string(i), "the damaged value"));
  }
  node.CorruptOccurrences("the damaged value");
  node.world.RunFor(70s);
  for (size_t i = 0; i < kKeyCount; ++i) {
    ASSERT_TRUE(node.GetPartition().IsDamaged(kSlot));
    node.world.RunFor(10ms);
    const auto records = node.GetPartition().ListCorruptRecords(kSlot);
    ASSERT_FALSE(records.empty());
    node.Write(kSlot, EncodePut(records.front().key.GetInlineKey(), "new"));
  }
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_FALSE(node.GetPartition().IsDamaged(kSlot));
  EXPECT_EQ(node.Scan(kSlot).size(), kKeyCount);
}

TEST(DamageTest, LookupOutlastsABriefDeviceError) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  double& error_probability = node.GetDisk().GetConditions().read_error_probability;
  error_probability = 1;
  node.world.Schedule(200ms, [&] { error_probability = 0; });
  const uint64_t retry_count = GetProbeCount("io_scheduler.read_retried");
  EXPECT_EQ(node.Get(kSlot, "key").value(), "1");
  EXPECT_GT(GetProbeCount("io_scheduler.read_retried"), retry_count);
  EXPECT_TRUE(node.damaged_slots.empty());
}

TEST(DamageTest, CorruptFooterIsFreedOnceItsSlotsAreReplaced) {
  TestNode node;
  node.Write(kSlot, EncodePut("footer key", "1"));
  for (int i = 0; i < 30; ++i) node.Write(kOtherSlot, EncodePut("filler", std::string(900, 'f')));
  node.CorruptOccurrences(GetFooterKey("footer key"));
  node.CleanSegments(60);
  EXPECT_TRUE(node.damaged_slots.contains(kSlot) && node.damaged_slots.contains(kOtherSlot));
  EXPECT_EQ(node.Get(kSlot, "footer key").value(), "1");

  const uint64_t freed_count = GetProbeCount("cleaner.damaged_segment_freed");
  for (const SlotId slot : std::set(node.damaged_slots)) ReplaceByCopy(node, slot, node.Scan(slot));
  node.world.RunFor(3s);
  EXPECT_EQ(GetProbeCount("cleaner.damaged_segment_freed"), freed_count + 1);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"footer key", "1"}}));
}

// Corrupts the footer of the open survivor segment, and cleans between the repairs of two slots.
void RepairSurvivorSegmentWhileCleaning() {
  TestNode node;
  node.options.scrub_period = 1min;
  node.Write(kSlot, EncodePut("footer key", "1"));
  node.Write(kOtherSlot, EncodePut("key", "1"));
  node.CleanSegments(60);
  node.CorruptOccurrences(GetFooterKey("footer key"));
  node.world.RunFor(70s);
  EXPECT_TRUE(node.damaged_slots.contains(kOtherSlot));

  const KeyValueMap copied_contents{{"copied key", "2"}};
  ReplaceByCopy(node, kSlot, copied_contents);
  node.CleanSegments(60);
  for (const SlotId slot : std::set(node.damaged_slots)) {
    if (slot != kSlot) ReplaceByCopy(node, slot, {});
  }
  node.world.RunFor(3s);
  node.CleanSegments(60);
  EXPECT_EQ(node.Scan(kSlot), copied_contents);
}

TEST(DamageTest, CleanerAppendsNothingToASegmentWithACorruptFooter) {
  RepairSurvivorSegmentWhileCleaning();
  const instrumentation::ScopedPlantedBug bug("append_to_damaged_segment");
  EXPECT_THROW(RepairSurvivorSegmentWhileCleaning(), Violation);
}

}  // namespace
}  // namespace slotkv::storage
