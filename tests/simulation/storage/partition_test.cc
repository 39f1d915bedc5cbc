// The costs and limits that a partition promises.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/format/log_format.h"
#include "storage/index/key_hasher.h"
#include "storage/index/layout.h"
#include "storage/log/pending_entry.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr SlotId kSlot = 1;

// The smallest production node.
constexpr StoreOptions kProductionOptions{.memory_bytes = 28 * kMiB, .disk_bytes = 128 * kMiB};

std::vector<std::string> ReadRetainedMutations(TestNode& node, Sequence first_sequence) {
  std::optional<std::vector<std::string>> result;
  node.GetPartition().ReadRetainedEntries(kSlot, first_sequence, kMiB,
                                          [&](std::span<const protocol::LogEntry> entries) {
                                            result.emplace();
                                            for (const auto& entry : entries)
                                              result->emplace_back(entry.mutations);
                                          });
  node.WaitUntil([&] { return result.has_value(); }, "a read of the retained log ends");
  return *result;
}

// Puts new keys of `slot`, 50 at a time, until that is refused. Returns how many were put.
int FillIndex(TestNode& node, SlotId slot, std::string_view prefix) {
  for (int count = 0;; count += 50) {
    std::string mutations;
    for (int i = count; i < count + 50; ++i)
      mutations += EncodePut(fmt::format("{}{}", prefix, i), "");
    const Admission admission = node.TryWrite(slot, mutations);
    if (admission == Admission::kAdmitted) continue;
    Require(admission == Admission::kIndexFull, "kIndexFull");
    return count;
  }
}

// Leaves the index about `index_bytes`.
void LimitIndex(TestNode& node, size_t index_bytes) {
  node.options.disk_bytes = 16 * kMiB;  // Holds a delete of each key without cleaning.
  node.options.memory_bytes = kMiB;
  while (!node.TryStart().ok()) node.options.memory_bytes += 16 * kKiB;
  node.options.memory_bytes += index_bytes;
  node.Restart();
}

void FillFollowerMemory(TestNode& node, std::string_view put, SlotId slot = kSlot) {
  for (Sequence sequence = 1;
       node.WaitForReservation(slot, put, WriteOrigin::kFollower).admission == Admission::kAdmitted;
       ++sequence) {
    node.AppendReserved(slot, {.position = {1, sequence}, .mutations = put});
  }
}

TEST(PartitionTest, LoneAppendTakesOneWriteAndIdlePartitionNone) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().latency = {100us, 100us};
  const uint64_t operation_count = node.GetDisk().GetOperationCount();
  const Instant start_time = node.world.GetTime();
  node.Write(kSlot, EncodePut("key", "2"));
  EXPECT_EQ(node.GetDisk().GetOperationCount(), operation_count + 1);
  EXPECT_LT(node.world.GetTime() - start_time, 150us);

  node.WaitForDurableCommits();
  const uint64_t event_count = node.world.GetEventCount();
  node.world.RunFor(1min);
  EXPECT_EQ(node.GetDisk().GetOperationCount(), operation_count + 2);
  EXPECT_EQ(node.world.GetEventCount(), event_count);
  node.Restart();
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).committed.sequence, 2);
}

TEST(PartitionTest, OperationsOnEverySlotShareSyncs) {
  TestNode node;
  node.options = kProductionOptions;
  node.Write(0, "");
  Partition& partition = node.GetPartition();
  for (SlotId slot = 1; slot < kSlotCount; ++slot) {
    node.AppendUnchecked(slot, {.position = {1, 1}});
  }
  node.WaitUntil([&] { return node.durable_sequences.size() == kSlotCount; }, "all are durable");
  size_t installed_count = 0;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    partition.BeginCopy(slot);
    partition.InstallCopy(slot, {2, slot}, 0, [&] { ++installed_count; });
  }
  node.WaitUntil([&] { return installed_count == kSlotCount; }, "all are installed");
  for (SlotId slot = 0; slot < kSlotCount; slot += 2) partition.DropSlot(slot);
  node.WaitForDurableCommits();
  EXPECT_LT(partition.GetStats().group_commit_count.Get(), 10);

  EXPECT_EQ(node.Restart().slots.size(), kSlotCount / 2);
  EXPECT_EQ(node.GetPartition().GetLogState(16383).committed, (LogPosition{2, 16383}));
}

TEST(PartitionTest, SmallestNodeCleansLargestValues) {
  TestNode node;
  node.options = kProductionOptions;
  KeyValueMap expected;
  for (int i = 0; i < 250; ++i) {
    std::string key = std::to_string(node.world.GetRandom().DrawBelow(80));
    key.resize(protocol::kMaxKeyBytes);
    expected[key] = std::string(protocol::kMaxValueBytes, static_cast<char>(i));
    node.Write(kSlot, EncodePut(key, expected[key]));
  }
  EXPECT_GT(node.GetPartition().GetStats().cleaner_written_bytes.Get(), 0);
  EXPECT_LE(node.GetDisk().GetAllocatedBytes(), node.options.disk_bytes);
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_TRUE(node.Scan(kSlot) == expected);
}

TEST(PartitionTest, EntryLargerThanSegmentIsAtomicAndRetained) {
  TestNode node;
  node.options = kProductionOptions;
  std::string mutations;
  size_t key_count = 0;
  for (; mutations.size() + 16 < protocol::kMaxEntryBytes; ++key_count) {
    mutations += EncodePut(std::to_string(key_count), "");
  }
  node.Append(kSlot, mutations);
  node.Restart();
  EXPECT_EQ(node.GetStore().GetIndex().GetPartition(0).GetKeyCount(kSlot), 0);
  EXPECT_TRUE(node.GetPartition().GetUncommittedEntry(kSlot, 1).mutations == mutations);
  node.CommitDurableEntries(kSlot);
  EXPECT_TRUE(ReadRetainedMutations(node, 1) == std::vector{mutations});
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.GetStore().GetIndex().GetPartition(0).GetKeyCount(kSlot), key_count);
  EXPECT_TRUE(ReadRetainedMutations(node, 1) == std::vector{mutations});
}

TEST(PartitionTest, StalledSlotDoesNotBlockCleaning) {
  TestNode node;
  node.Append(kSlot, EncodePut("key", "1"));
  node.Append(kSlot, EncodePut("key", "2"));
  node.CleanSegments(100);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), KeyValueMap{});
  EXPECT_EQ(node.GetPartition().GetLogState(kSlot).last.sequence, 2);
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "2"}}));
}

TEST(PartitionTest, BacklogRefusesLeadersFirstAndAlsoNoOps) {
  TestNode node;
  const std::string put = EncodePut("key", std::string(500, 'v'));
  while (node.Append(kSlot, put) == Admission::kAdmitted) continue;
  EXPECT_EQ(node.WaitForReservation(kSlot, put).admission, Admission::kBacklog);
  EXPECT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  EXPECT_EQ(node.WaitForReservation(kSlot, "").admission, Admission::kBacklog);
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.WaitForReservation(kSlot, put).admission, Admission::kAdmitted);
}

TEST(PartitionTest, LogWhoseSegmentsArePinnedByUncommittedEntriesReportsABacklog) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "value"));
  Partition& partition = node.GetPartition();
  Sequence sequence = 1;
  // The starts of epochs need no admission, so they use up every segment.
  while (partition.GetLogState(kSlot).durable_sequence == sequence) {
    for (int count = 0; count < 20; ++count)
      node.AppendUnchecked(kSlot, {.position = {1, ++sequence}});
    node.WaitForDurableCommits();
  }
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodeDelete("key"), WriteOrigin::kFollower).admission,
            Admission::kBacklog)
      << "kBusy would pause the link that carries the commit notices";

  node.CommitDurableEntries(kSlot);
  node.WaitUntil([&] { return partition.GetLogState(kSlot).durable_sequence == sequence; },
                 "the queued entries become durable");
  node.CommitDurableEntries(kSlot);
  node.Write(kSlot, EncodeDelete("key"));
}

TEST(PartitionTest, LargestEntryOfALeaderLeavesRoomForAFollower) {
  TestNode node;
  node.options = kProductionOptions;
  const std::string value(protocol::kMaxEntryBytes / 2 - 16, 'v');
  const std::string puts = EncodePut("a", value) + EncodePut("b", value);
  ASSERT_EQ(node.Append(kSlot, puts), Admission::kAdmitted);
  EXPECT_EQ(node.WaitForReservation(kSlot, puts).admission, Admission::kBacklog);
  EXPECT_EQ(node.WaitForReservation(kSlot + 1, puts, WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
}

TEST(PartitionTest, BacklogOfAFollowerRefusesNeitherAPendingVoterNorALeader) {
  TestNode node;
  // Uncommitted puts also reserve index entries, which must not be what limits the leader here.
  node.options = kProductionOptions;
  const std::string put = EncodePut("key", std::string(500, 'v'));
  // One slot stops at three quarters of the limit.
  for (const SlotId slot : {kSlot + 1, kSlot + 2, kSlot + 3}) FillFollowerMemory(node, put, slot);
  EXPECT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kFollower).admission,
            Admission::kBacklog);
  EXPECT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kPendingVoter).admission,
            Admission::kAdmitted);
  EXPECT_EQ(node.WaitForReservation(kSlot, put).admission, Admission::kAdmitted);
}

TEST(PartitionTest, HotSlotLeavesMemoryToTheOtherSlotsOfAFollower) {
  TestNode node;
  node.options = kProductionOptions;
  const std::string put = EncodePut("key", std::string(500, 'v'));
  FillFollowerMemory(node, put);
  EXPECT_EQ(node.WaitForReservation(kSlot + 1, put, WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  node.AppendReserved(kSlot + 1, {.position = {1, 1}, .mutations = put});
  EXPECT_EQ(node.GetPartition().ReserveSpace(kSlot, put, WriteOrigin::kFollower).admission,
            Admission::kBacklog)
      << "kBusy would pause the hot slot's link without a timeout";
}

TEST(PartitionTest, OverwritesDoNotStarveANewKeyOfIndexReservations) {
  TestNode node;
  LimitIndex(node, 0);
  const std::string overwrite = EncodePut("key", "");
  node.Write(kSlot, overwrite);
  while (node.Append(kSlot, overwrite) == Admission::kAdmitted) continue;
  for (int count = 0; count < 2; ++count) node.GetPartition().CommitNextEntry(kSlot, {});
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodePut("new", "")).admission, Admission::kAdmitted);
}

TEST(PartitionTest, FollowedOverwritesDoNotStarveALeaderOfIndexReservations) {
  TestNode node;
  LimitIndex(node, 0);
  const std::string overwrite = EncodePut("key", "");
  const std::string insert = EncodePut("new", "");
  node.Write(kSlot, overwrite);
  const auto follow_overwrite = [&] {
    ASSERT_EQ(node.WaitForReservation(kSlot, overwrite, WriteOrigin::kFollower).admission,
              Admission::kAdmitted);
    const Sequence sequence = node.GetPartition().GetLogState(kSlot).last.sequence + 1;
    node.AppendReserved(kSlot, {{1, sequence}, {}, overwrite});
  };
  while (node.WaitForReservation(kSlot, insert).admission == Admission::kAdmitted)
    follow_overwrite();
  for (int count = 0; count < 10; ++count) follow_overwrite();
  for (int count = 0; count < 2; ++count) {
    node.GetPartition().CommitNextEntry(kSlot, {});
  }
  EXPECT_EQ(node.WaitForReservation(kSlot, insert).admission, Admission::kAdmitted);
}

TEST(PartitionTest, FollowerAcceptsEveryEntryWithinItsCredit) {
  for (const Admission limit : {Admission::kDiskFull, Admission::kIndexFull}) {
    SCOPED_TRACE(limit == Admission::kDiskFull ? "disk" : "index");
    TestNode node;
    if (limit == Admission::kIndexFull) {
      LimitIndex(node, 2 * kMiB);
    } else {
      node.options.disk_bytes = 4 * kMiB;
    }
    int key_count = 0;
    const auto encode_puts = [&] {
      std::string puts;
      for (int count = 0; count < 20; ++count) {
        puts += EncodePut(std::to_string(key_count++),
                          std::string(limit == Admission::kDiskFull ? 100 : 0, 'v'));
      }
      return puts;
    };
    const size_t initial_credit = node.GetPartition().GetFollowerCredit();
    while (node.TryWrite(kSlot, encode_puts()) == Admission::kAdmitted) continue;
    ASSERT_EQ(node.TryWrite(kSlot, encode_puts()), limit);

    const size_t credit = node.GetPartition().GetFollowerCredit();
    EXPECT_LT(credit, initial_credit);
    for (size_t cost = 0; cost < credit;) {
      const std::string puts = encode_puts();
      const Reservation reservation = node.WaitForReservation(kSlot, puts, WriteOrigin::kFollower);
      ASSERT_EQ(reservation.admission, Admission::kAdmitted) << cost << " of " << credit;
      cost += EstimateCreditCost(reservation.counts, 0);
      const Sequence sequence = node.GetPartition().GetLogState(kSlot).last.sequence + 1;
      node.AppendReserved(kSlot, {{1, sequence}, {}, puts});
    }
  }
}

TEST(PartitionTest, FullFileSystemLeavesFreedSpaceToFollowersFirst) {
  TestNode node;
  node.options.disk_bytes = 8 * kMiB;
  node.GetDisk().GetConditions().capacity_bytes = 4 * kMiB;
  const auto encode_put = [](int number) {
    return EncodePut(std::to_string(number), std::string(500, 'v'));
  };
  int count = 0;
  while (node.TryWrite(kSlot, encode_put(count)) == Admission::kAdmitted) ++count;
  int deleted_count = 0;
  const auto delete_percent = [&](int percent) {
    while (deleted_count < count * percent / 100)
      node.Write(kSlot, EncodeDelete(std::to_string(deleted_count++)));
  };
  delete_percent(2);
  EXPECT_EQ(node.WaitForReservation(kSlot, encode_put(0), WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  while (node.TryWrite(kSlot, encode_put(count)) == Admission::kAdmitted) ++count;
  EXPECT_EQ(node.WaitForReservation(kSlot, encode_put(0), WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  delete_percent(10);
  EXPECT_EQ(node.TryWrite(kSlot, encode_put(0)), Admission::kAdmitted);
}

TEST(PartitionTest, FullDiskRefusesLeadersFirstAndDeletesMakeRoom) {
  TestNode node;
  node.options.disk_bytes = 8 * kMiB;
  const std::string value(1000, 'v');
  const auto encode_put = [&](int number) { return EncodePut(std::to_string(number), value); };
  int count = 0;
  while (node.TryWrite(kSlot, encode_put(count)) == Admission::kAdmitted) ++count;
  EXPECT_GT(node.GetPartition().GetStats().live_bytes.Get(), node.options.disk_bytes * 85 / 100);
  EXPECT_EQ(node.GetPartition().GetPressure(), (Pressure{.is_disk_full = true}));
  EXPECT_EQ(node.WaitForReservation(kSlot, encode_put(count)).admission, Admission::kDiskFull);
  EXPECT_EQ(node.WaitForReservation(kSlot, encode_put(count), WriteOrigin::kFollower).admission,
            Admission::kAdmitted);

  for (int i = 0; i < count; i += 2) node.Write(kSlot, EncodeDelete(std::to_string(i)));
  EXPECT_EQ(node.GetPartition().GetPressure(), Pressure{});
  for (int i = 0; i < count * 2 / 5; ++i) node.Write(kSlot, encode_put(count + i));
}

// Puts values of `value_bytes` under the keys 0, 1, ... until that is refused. Returns their count.
int FillDisk(TestNode& node, size_t value_bytes) {
  const std::string value(value_bytes, 'v');
  int count = 0;
  while (node.TryWrite(kSlot, EncodePut(std::to_string(count), value)) == Admission::kAdmitted) {
    ++count;
  }
  return count;
}

std::string EncodeLongKeys(int count, bool is_put) {
  std::string mutations;
  for (int number = 0; number < count; ++number) {
    const std::string key = fmt::format("{:024}", number);
    mutations += is_put ? EncodePut(key, "") : EncodeDelete(key);
  }
  return mutations;
}

TEST(PartitionTest, CapacityStaysConstantDuringPassesOfTheCleaner) {
  constexpr uint64_t kKeyCount = 8000;
  TestNode node;
  node.options = kProductionOptions;
  node.options.disk_bytes = 64 * kMiB;
  node.Write(kSlot, EncodePut("large enough for a gap", std::string(40000, 'v')));
  const PartitionStats& stats = node.GetPartition().GetStats();
  const uint64_t capacity_bytes = stats.capacity_bytes.Get();
  const std::string value(4000, 'v');
  while (stats.cleaned_segment_count.Get() < 60) {
    std::string puts;
    for (int count = 0; count < 16; ++count) {
      puts += EncodePut(std::to_string(node.world.GetRandom().DrawBelow(kKeyCount)), value);
    }
    node.Write(kSlot, puts);
    ASSERT_GE(stats.capacity_bytes.Get(), capacity_bytes / 100 * 99);
  }
}

TEST(PartitionTest, FullFollowerAdmitsOnlyAnOverwriteThatDoesNotGrow) {
  TestNode node;
  node.options = kProductionOptions;
  const std::string value(16 * kKiB, 'v');
  FillDisk(node, value.size());
  const auto check_admission = [&](const std::string& mutations) {
    return node.WaitForReservation(kSlot, mutations, WriteOrigin::kFollower).admission;
  };
  for (Sequence sequence = node.GetPartition().GetLogState(kSlot).last.sequence + 1;; ++sequence) {
    const std::string put = EncodePut(fmt::format("followed {}", sequence), value);
    if (check_admission(put) != Admission::kAdmitted) break;
    node.AppendReserved(kSlot, {{1, sequence}, {}, put});
    node.WaitUntil([&] { return node.durable_sequences[kSlot] == sequence; }, "durability");
    node.CommitDurableEntries(kSlot);
  }
  EXPECT_EQ(check_admission(EncodePut("0", value + "12345678")), Admission::kDiskFull);
  EXPECT_EQ(check_admission(EncodePut("0", value) + EncodePut("new", "")), Admission::kDiskFull);
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodePut("0", value)).admission, Admission::kDiskFull);
  EXPECT_EQ(check_admission(EncodePut("0", value)), Admission::kAdmitted);
  node.GetPartition().BeginCopy(kSlot);
  EXPECT_EQ(check_admission(EncodePut("0", value)), Admission::kDiskFull);
}

TEST(PartitionTest, LargeDeletesEmptyAFullFileSystemOfSmallValues) {
  constexpr int kPutCount = 1024;
  TestNode node;
  node.options = kProductionOptions;
  node.GetDisk().GetConditions().capacity_bytes = 32 * kMiB;
  const auto encode_keys = [](int first, int count, bool is_put) {
    std::string mutations;
    for (int number = first; number < first + count; ++number) {
      const std::string key = fmt::format("{:024}", number);
      mutations += is_put ? EncodePut(key, "v") : EncodeDelete(key);
    }
    return mutations;
  };
  int key_count = 0;
  while (node.TryWrite(kSlot, encode_keys(key_count, kPutCount, true)) == Admission::kAdmitted) {
    key_count += kPutCount;
  }
  ASSERT_TRUE(node.GetPartition().GetPressure().is_disk_full);
  for (int first = 0; first < key_count;) {
    int count = 65536;
    while (node.TryWrite(kSlot, encode_keys(first, count, false)) != Admission::kAdmitted) {
      count /= 2;
      ASSERT_GE(count, 4096);
    }
    first += count;
  }
  EXPECT_EQ(node.GetPartition().GetStats().live_bytes.Get(), 0);
  node.Write(kSlot, EncodePut("key", "value"));
}

TEST(PartitionTest, LargeDeleteOnAFullDiskBecomesDurableOrIsRefused) {
  for (const WriteOrigin origin : {WriteOrigin::kLeader, WriteOrigin::kFollower}) {
    TestNode node;
    node.options = kProductionOptions;
    int count = FillDisk(node, 710000);
    // A follower's disk can be fuller than a leader's.
    for (const std::string put = EncodePut("last", std::string(710000, 'v'));
         node.WaitForReservation(kSlot + count, put, origin).admission == Admission::kAdmitted;
         ++count) {
      node.AppendReserved(kSlot + count, {{1, 1}, {}, put});
      node.WaitUntil([&] { return node.durable_sequences[kSlot + count] == 1; }, "durability");
      node.CommitDurableEntries(kSlot + count);
    }
    for (const int key_count : {20000, 65536, 20000, 65536, 20000}) {
      const std::string deletes = EncodeLongKeys(key_count, false);
      const Admission admission = node.WaitForReservation(0, deletes, origin).admission;
      if (admission == Admission::kDiskFull && key_count == 65536) continue;
      ASSERT_EQ(admission, Admission::kAdmitted);
      const Sequence sequence = node.GetPartition().GetLogState(0).last.sequence + 1;
      node.AppendReserved(0, {{1, sequence}, {}, deletes});
      node.WaitUntil([&] { return node.durable_sequences[0] == sequence; }, "a delete is durable");
      node.CommitDurableEntries(0);
    }
    node.Write(kSlot, EncodeDelete("0"));
  }
}

TEST(PartitionTest, LeaderThatAdmitsALargeEntryCanFollowAnother) {
  const std::string puts = EncodeLongKeys(65536, true);
  for (const size_t value_bytes : {20000, 710000}) {
    TestNode node;
    node.options = {.memory_bytes = 128 * kMiB, .disk_bytes = 64 * kMiB};
    FillDisk(node, value_bytes);
    for (int number = 0; node.Append(0, puts) != Admission::kAdmitted; ++number) {
      node.Write(kSlot, EncodeDelete(std::to_string(number)));
    }
    EXPECT_EQ(node.WaitForReservation(kSlot + 1, puts, WriteOrigin::kFollower).admission,
              Admission::kAdmitted)
        << value_bytes;
  }
}

TEST(PartitionTest, FollowerWhoseIndexIsNotFullAcceptsTheLargestEntry) {
  TestNode node;
  node.options = {.memory_bytes = 56 * kMiB, .disk_bytes = kGiB};
  const auto write_keys = [&](SlotId slot) {
    return node.TryWrite(slot, EncodeLongKeys(1000, true));
  };
  SlotId slot = 1;
  while (write_keys(slot) == Admission::kAdmitted) ++slot;
  node.GetPartition().DropSlot(1);
  node.GetPartition().DropSlot(2);
  node.world.RunFor(1s);
  ASSERT_EQ(node.GetPartition().GetPressure(), Pressure{});
  const std::string puts = EncodeLongKeys(65536, true);
  ASSERT_EQ(node.WaitForReservation(0, puts, WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  node.AppendReserved(0, {{1, 1}, {}, puts});
  node.WaitUntil([&] { return node.durable_sequences[0] == 1; }, "the entry is durable");
  node.CommitDurableEntries(0);
}

TEST(PartitionTest, LiveBytesReachTheCapacityWhenPutsAreRefused) {
  for (const size_t value_bytes : {60000, 530000, 710000, 1 << 20}) {
    for (const uint64_t file_system_bytes : {UINT64_MAX, 256 * kMiB}) {
      TestNode node;
      node.options = {.memory_bytes = 64 * kMiB, .disk_bytes = 512 * kMiB};
      node.GetDisk().GetConditions().capacity_bytes = file_system_bytes;
      FillDisk(node, value_bytes);
      const PartitionStats& stats = node.GetPartition().GetStats();
      EXPECT_GE(stats.live_bytes.Get() * 100 / stats.capacity_bytes.Get(), 98) << value_bytes;
    }
  }
}

TEST(PartitionTest, LargeValuesThatLeaveNoGapsFillTheDisk) {
  TestNode node;
  node.options = {.memory_bytes = 64 * kMiB, .disk_bytes = 512 * kMiB};
  EXPECT_GT(FillDisk(node, kMiB), 512 * 90 / 100);
}

TEST(PartitionTest, FullDiskRefusesPutsOfFormerCatalogKeys) {
  TestNode node;
  const std::string put = EncodePut("slotkv:tables:7", std::string(900, 'v'));
  node.Write(kSlot, put);
  FillDisk(node, 500);
  EXPECT_EQ(node.TryWrite(kSlot, put), Admission::kDiskFull);
}

TEST(PartitionTest, LargeEntryTakesIndexMemoryFromTheCacheAtOnce) {
  TestNode node;
  node.options = {.memory_bytes = 64 * kMiB, .disk_bytes = kGiB};
  for (SlotId slot = 1; slot <= 80; ++slot) {
    node.Append(slot, EncodeLongKeys(10000, true));
    node.GetPartition().CommitNextEntry(slot, CachePriority::kServing);
  }
  const std::string puts = EncodeLongKeys(65536, true);
  int attempt_count = 1;
  for (; node.GetPartition().ReserveSpace(0, puts, WriteOrigin::kLeader).admission !=
             Admission::kAdmitted &&
         attempt_count < 20;
       ++attempt_count) {
    node.world.RunFor(2ms);
  }
  EXPECT_LT(attempt_count, 20);
}

TEST(PartitionTest, CursorsPassKeysWithEqualHashes) {
  TestNode node;
  node.Restart();
  const KeyHasher hasher(node.options.hash_secret);
  KeyValueMap expected;
  for (uint64_t index = 0; index < 9; ++index) {
    // The upper bits of the check are the size of a short key.
    const IndexKey key = hasher.DecodeKey({.hash = index / 3 << 60, .check = 10 << 16 | index});
    node.Write(kSlot, EncodePut(key.GetInlineKey(), std::string(600, 'v')), expected);
  }
  const auto expect_each_key_once = [&](auto read_step) {
    std::string puts;
    ScanCursor cursor;
    for (int step = 0; step < 20 && !cursor.is_done; ++step) puts += read_step(cursor);
    KeyValueMap contents;
    ApplyMutations(puts, contents);
    EXPECT_EQ(contents, expected);
    EXPECT_EQ(CountMutations(puts).put_count, expected.size());
  };
  for (const ScanQuery& query : {ScanQuery{.max_entry_count = 1}, ScanQuery{.max_put_bytes = 2600},
                                 ScanQuery{.source = ScanSource::kFlash}}) {
    expect_each_key_once([&](ScanCursor& cursor) {
      std::optional<std::string> puts;
      node.GetPartition().QuerySlot(kSlot, cursor, query, [&](const ScanResult& result) {
        EXPECT_LE(result.puts.size(), query.max_put_bytes);
        puts = result.puts;
        cursor = result.next_cursor;
      });
      node.WaitUntil([&] { return puts.has_value(); }, "a step of a scan ends");
      return puts.value();
    });
  }
  expect_each_key_once([&](ScanCursor& cursor) {
    std::string puts;
    node.GetPartition().ExportCachedValues(kSlot, cursor, 1000, puts);
    return puts;
  });
}

TEST(PartitionTest, ExpirySweepPassesKeysWithEqualHashes) {
  TestNode node;
  node.Restart();
  const KeyHasher hasher(node.options.hash_secret);
  std::multiset<std::string> expected_keys;
  for (uint64_t index = 0; index < 300; ++index) {
    const IndexKey key = hasher.DecodeKey({.hash = index / 50 << 60, .check = 10 << 16 | index});
    node.Write(kSlot, EncodePut(key.GetInlineKey(), "@value"));
    expected_keys.emplace(key.GetInlineKey());
  }
  for (const ScanSource source : {ScanSource::kCacheOrFlash, ScanSource::kFlash}) {
    const ScanQuery query{.source = source, .includes_values = false, .expired_by_ms = UINT64_MAX};
    std::multiset<std::string> keys;
    ScanCursor cursor;
    for (int step = 0; step < 20 && !cursor.is_done; ++step) {
      bool has_result = false;
      node.GetPartition().QuerySlot(kSlot, cursor, query, [&](const ScanResult& result) {
        VisitMutations(result.puts, [&](const protocol::Mutation& put) { keys.emplace(put.key); });
        cursor = result.next_cursor;
        has_result = true;
      });
      node.WaitUntil([&] { return has_result; }, "a step of the sweep ends");
    }
    EXPECT_TRUE(cursor.is_done);
    EXPECT_EQ(keys, expected_keys);
  }
}

// Returns puts of more keys than a leaf holds, all of which have one hash under `secret`.
std::vector<std::string> EncodeCollidingPuts(const DigestSecret& secret) {
  const KeyHasher hasher(secret);
  std::vector<std::string> puts;
  for (uint64_t number = 0; number <= Leaf::kMaxCapacity; ++number) {
    const IndexKey key = hasher.DecodeKey({.hash = 0, .check = 10 << 16 | number});
    puts.push_back(EncodePut(key.GetInlineKey(), "value"));
  }
  return puts;
}

TEST(PartitionTest, SecretOfTheDirectoryDoesNotRevealCollidingKeys) {
  TestNode node;
  KeyValueMap expected;
  for (const std::string& put : EncodeCollidingPuts(node.options.digest_secret)) {
    node.Write(kSlot, put, expected);
  }
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), expected);
}

TEST(PartitionTest, KeysThatCollideInOneProcessDoNotCollideAfterARestart) {
  TestNode node;
  node.options.disk_bytes = 16 * kMiB;
  node.Restart();
  KeyValueMap expected;
  for (const std::string& put : EncodeCollidingPuts(node.options.hash_secret)) {
    ASSERT_EQ(node.Append(kSlot, put), Admission::kAdmitted);
    ApplyMutations(put, expected);
  }
  node.Restart();
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot), expected);
}

TEST(PartitionTest, IndexThatIsFullForFollowersRecoversWithAnyHashSecret) {
  for (const size_t index_bytes : {16 * kKiB, 64 * kKiB, 256 * kKiB}) {
    for (const int slot_count : {1, 40}) {
      SCOPED_TRACE(fmt::format("{} bytes, {} slots", index_bytes, slot_count));
      TestNode node;
      LimitIndex(node, index_bytes);
      uint64_t key_count = 0;
      for (;; key_count += 10) {
        const SlotId slot = key_count / 10 % slot_count;
        std::string puts;
        for (int index = 0; index < 10; ++index) {
          puts += EncodePut(std::to_string(key_count + index), "");
        }
        if (node.WaitForReservation(slot, puts, WriteOrigin::kFollower).admission !=
            Admission::kAdmitted)
          break;
        const Sequence sequence = node.GetPartition().GetLogState(slot).last.sequence + 1;
        node.AppendReserved(slot, {{1, sequence}, {}, puts});
        node.WaitUntil([&] { return node.durable_sequences[slot] == sequence; }, "durability");
        node.CommitDurableEntries(slot);
      }
      node.WaitForDurableCommits();
      for (int restart_count = 0; restart_count < 30; ++restart_count) {
        node.Restart();
        ASSERT_EQ(node.GetStore().GetIndex().GetPartition(0).GetStats().key_count.Get(), key_count);
      }
    }
  }
}

TEST(PartitionTest, RefusalOfALargeEntryLeavesNoLastingPressure) {
  TestNode node;
  node.options = kProductionOptions;
  node.options.max_extra_index_bytes = kMiB;
  const std::string puts = EncodeLongKeys(65536, true);
  ASSERT_EQ(node.WaitForReservation(kSlot, puts).admission, Admission::kIndexFull);
  EXPECT_EQ(node.GetPartition().GetPressure(), Pressure{});

  // A follower is full for as long as its leader resends the entry.
  ASSERT_EQ(node.WaitForReservation(kSlot, puts, WriteOrigin::kFollower).admission,
            Admission::kIndexFull);
  EXPECT_EQ(node.GetPartition().GetPressure(), Pressure{.is_index_full = true});
  node.world.RunFor(1s);
  EXPECT_EQ(node.GetPartition().GetPressure(), Pressure{});
}

TEST(PartitionTest, FullIndexRefusesOnlyNewKeys) {
  TestNode node;
  LimitIndex(node, 256 * kKiB);
  const int count = FillIndex(node, kSlot, "a");
  EXPECT_EQ(node.GetPartition().GetPressure(), (Pressure{.is_index_full = true}));
  EXPECT_TRUE(node.GetPartition().AddsKeys(kSlot, EncodePut("new", "")));
  EXPECT_FALSE(node.GetPartition().AddsKeys(kSlot, EncodePut("a0", "") + EncodeDelete("new")));
  EXPECT_EQ(node.WaitForReservation(kSlot, EncodePut("new", ""), WriteOrigin::kFollower).admission,
            Admission::kAdmitted);
  node.Write(kSlot, EncodePut("a0", "overwritten"));
  node.Write(kSlot, EncodeDelete("a1"));
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot).size(), count - 1);

  node.options.memory_bytes -= 128 * kKiB;
  EXPECT_THAT(node.TryStart().status().ToString(), HasSubstr("raise the memory limit"));
}

TEST(PartitionTest, IndexThatUncommittedPutsReserveIsFullForAPendingVoter) {
  TestNode node;
  LimitIndex(node, 256 * kKiB);
  FillIndex(node, kSlot, "a");
  std::string put;
  for (int index = 0;; ++index) {
    put = EncodePut(fmt::format("b{}", index), "");
    if (node.WaitForReservation(kSlot, put, WriteOrigin::kFollower).admission !=
        Admission::kAdmitted)
      break;
    const Sequence sequence = node.GetPartition().GetLogState(kSlot).last.sequence + 1;
    node.AppendReserved(kSlot, {{1, sequence}, {}, put});
  }
  EXPECT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kFollower).admission,
            Admission::kBacklog);
  EXPECT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kPendingVoter).admission,
            Admission::kIndexFull);
}

TEST(PartitionTest, RepeatedPutsOfAFewKeysDoNotFillTheIndexOfAPendingVoter) {
  TestNode node;
  LimitIndex(node, 0);
  for (Sequence sequence = 1; sequence <= 2000; ++sequence) {
    const std::string put = EncodePut(std::to_string(sequence % 10), "");
    ASSERT_EQ(node.WaitForReservation(kSlot, put, WriteOrigin::kPendingVoter).admission,
              Admission::kAdmitted);
    node.AppendReserved(kSlot, {{1, sequence}, {}, put});
  }
}

TEST(PartitionTest, RecoveryFindsInOneRoundThatTheKeysDoNotFit) {
  TestNode node;
  LimitIndex(node, 512 * kKiB);
  const int count = FillIndex(node, kSlot, "a");
  for (int i = 0; i < count; i += 50) node.Write(kSlot, EncodeDelete(fmt::format("a{}", i)));
  node.WaitForDurableCommits();
  const uint64_t initial_count = node.GetDisk().GetOperationCount();
  node.Restart();
  const uint64_t restarted_count = node.GetDisk().GetOperationCount();

  node.options.memory_bytes -= 256 * kKiB;
  EXPECT_THAT(node.TryStart().status().ToString(), HasSubstr("raise the memory limit"));
  EXPECT_LT(node.GetDisk().GetOperationCount() - restarted_count,
            (restarted_count - initial_count) * 5 / 4);
}

TEST(PartitionTest, RecoveryKeepsTheExpiryTimesOfKeysThatItSkipsAtFirst) {
  TestNode node;
  LimitIndex(node, 1024 * kKiB);
  node.options.disk_bytes *= 3;  // The cleaner must not remove the deleted keys.
  node.Restart();
  int count = 0;
  while (node.TryWrite(kSlot, EncodePut(std::to_string(count), fmt::format("@{}", count))) ==
         Admission::kAdmitted) {
    ++count;
  }
  for (int i = 0; i < count; ++i) {
    if (i % 8 != 0) node.Write(kSlot, EncodeDelete(std::to_string(i)));
  }
  const KeyValueMap expected = node.Scan(kSlot);
  node.WaitForDurableCommits();
  node.options.memory_bytes -= 320 * kKiB;
  const uint64_t overflow_count = GetProbeCount("recovery.index_overflow");
  node.Restart();
  EXPECT_GT(GetProbeCount("recovery.index_overflow"), overflow_count);
  EXPECT_TRUE(node.Scan(kSlot) == expected);
  EXPECT_EQ(node.GetStore().GetIndex().GetPartition(0).GetStats().expiring_key_count.Get(),
            expected.size());
}

TEST(PartitionTest, RecoveryNeedsNoMoreIndexThanTheFinalKeys) {
  for (const SlotId second_slot : {kSlot, SlotId{9000}}) {
    TestNode node;
    LimitIndex(node, 512 * kKiB);
    node.Write(second_slot, EncodePut("kept", ""));
    const int count = FillIndex(node, kSlot, "a");
    for (int i = 0; i < count; ++i) {
      if (i % 8 != 0) node.Write(kSlot, EncodeDelete(fmt::format("a{}", i)));
    }
    const KeyValueMap expected = node.Scan(kSlot);
    node.WaitForDurableCommits();
    node.options.memory_bytes -= 320 * kKiB;
    const uint64_t overflow_count = GetProbeCount("recovery.index_overflow");
    node.Restart();
    EXPECT_GT(GetProbeCount("recovery.index_overflow"), overflow_count);
    EXPECT_TRUE(node.Scan(kSlot) == expected);
    EXPECT_EQ(node.Get(second_slot, "kept").value(), "");
  }
}

TEST(PartitionTest, FullIndexRecoversAfterItsKeysHaveBeenReplaced) {
  // The keys per slot cover every phase of the splitting of leaves.
  for (const SlotId slot_count : {1, 90, 110, 130, 160, 400, 2000}) {
    SCOPED_TRACE(slot_count);
    TestNode node;
    LimitIndex(node, 256 * kKiB);
    node.options.disk_bytes *= 2;  // The cleaner must not remove the deleted keys.
    node.Restart();
    const auto encode_keys = [](SlotId slot, int round, bool is_put) {
      std::string mutations;
      for (int number = 5 * round; number < 5 * (round + 1); ++number) {
        const std::string key = fmt::format("{}:{}", slot, number);
        mutations += is_put ? EncodePut(key, "") : EncodeDelete(key);
      }
      return mutations;
    };
    // An earlier fill with other slots splits more leaves than the final keys need.
    const auto fill_slots = [&](SlotId first_slot, SlotId count) {
      for (int index = 0;; ++index) {
        const SlotId slot = first_slot + index % count;
        const std::string puts = encode_keys(slot, index / count, true);
        if (node.WaitForReservation(slot, puts, WriteOrigin::kFollower).admission !=
            Admission::kAdmitted) {
          return index;
        }
        const Sequence sequence = node.GetPartition().GetLogState(slot).last.sequence + 1;
        node.AppendReserved(slot, {{1, sequence}, {}, puts});
        node.WaitUntil([&] { return node.durable_sequences[slot] == sequence; }, "durability");
        node.CommitDurableEntries(slot);
      }
    };
    for (int index = fill_slots(4000, 1) - 1; index >= 0; --index) {
      node.Write(4000, encode_keys(4000, index, false));
    }
    node.world.RunFor(1min);  // The index is compacted.
    const int entry_count = fill_slots(0, slot_count);
    node.WaitForDurableCommits();
    node.Restart();
    EXPECT_EQ(node.GetStore().GetIndex().GetPartition(0).GetStats().key_count.Get(),
              5 * entry_count);
  }
}

TEST(PartitionTest, RecoveryNeedsNoIndexForKeysThatWereDeletedJustBeforeACrash) {
  TestNode node;
  // The log stays in one segment, because a seal makes the marks durable.
  node.options = {
      .memory_bytes = 64 * kMiB, .disk_bytes = 4 * kGiB, .max_extra_index_bytes = 512 * kKiB};
  const int count = FillIndex(node, kSlot, "a");
  node.WaitForDurableCommits();
  node.GetDisk().GetConditions().latency = {10us, 10us};
  std::string deletes;
  for (int i = 0; i < count / 2; ++i) deletes += EncodeDelete(fmt::format("a{}", i));
  node.Write(kSlot, deletes);
  constexpr int kEntryCount = 400;
  for (int entry = 0; entry < kEntryCount; ++entry) {
    // Each batch fills whole sectors, so it has no padding for a mark.
    std::string puts;
    for (int i = 0; i < 27; ++i) puts += EncodePut(fmt::format("b{}:{}", entry, i), "");
    const size_t batch_bytes =
        sizeof(BatchHeader) + sizeof(FrameHeader) + CountMutations(puts).records_bytes + 16;
    node.Write(kSlot,
               puts + EncodePut("", std::string(RoundUp(batch_bytes, 512) - batch_bytes, 'v')));
  }
  node.Restart();
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(node.Scan(kSlot).size(), count - count / 2 + 27 * kEntryCount + 1);
}

TEST(PartitionTest, RecoveryNeedsOnlyTheRealSizeOfUncommittedKeys) {
  TestNode node;
  LimitIndex(node, 512 * kKiB);
  node.Write(kSlot, EncodePut("0", "committed"));
  KeyValueMap expected;
  for (int entry = 0; entry < 4; ++entry) {
    std::string mutations;
    for (int id = 100 * entry; id < 100 * (entry + 1); ++id) {
      mutations += EncodePut(std::to_string(id), expected[std::to_string(id)]);
    }
    ASSERT_EQ(node.Append(kSlot, mutations), Admission::kAdmitted);
  }
  node.options.memory_bytes -= 480 * kKiB;
  const uint64_t trial_count = GetProbeCount("recovery.uncommitted_keys_tried");
  node.Restart();
  EXPECT_GT(GetProbeCount("recovery.uncommitted_keys_tried"), trial_count);
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"0", "committed"}}));
  node.CommitDurableEntries(kSlot);
  EXPECT_TRUE(node.Scan(kSlot) == expected);
}

TEST(PartitionTest, RecentEntriesAreRetainedAcrossRestartUntilCleaned) {
  TestNode node;
  std::vector<std::string> mutations;
  for (int i = 0; i < 8; ++i) {
    node.Write(kSlot, mutations.emplace_back(EncodePut("key", std::string(500 + i, 'v'))));
  }
  node.WaitForDurableCommits();
  node.Restart();
  for (size_t i = 0; i < mutations.size(); ++i) {
    const auto retained = ReadRetainedMutations(node, i + 1);
    ASSERT_FALSE(retained.empty());
    EXPECT_EQ(retained.front(), mutations[i]);
  }
  EXPECT_TRUE(ReadRetainedMutations(node, mutations.size() + 1).empty());
  node.CleanSegments(60);
  EXPECT_TRUE(ReadRetainedMutations(node, 1).empty());
}

TEST(PartitionTest, DiskLimitCanGrowButNotShrink) {
  TestNode node;
  node.Write(kSlot, EncodePut("key", "1"));
  node.CleanSegments(5);
  const uint64_t capacity_bytes = node.GetPartition().GetStats().capacity_bytes.Get();
  node.options.disk_bytes *= 2;
  node.Restart();
  EXPECT_GT(node.GetPartition().GetStats().capacity_bytes.Get(), 2 * capacity_bytes);
  node.CleanSegments(5);
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), (KeyValueMap{{"key", "1"}}));
  node.options.disk_bytes /= 2;
  EXPECT_THAT(node.TryStart().status().ToString(), HasSubstr("cannot shrink"));
}

TEST(PartitionTest, FailedStartDoesNotStoreARaisedDiskLimit) {
  TestNode node;
  LimitIndex(node, 256 * kKiB);
  const int count = FillIndex(node, kSlot, "a");
  node.WaitForDurableCommits();
  const StoreOptions options = node.options;
  node.options.memory_bytes -= 128 * kKiB;
  node.options.disk_bytes += kMiB;
  EXPECT_THAT(node.TryStart().status().ToString(), HasSubstr("raise the memory limit"));
  node.options = options;
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot).size(), count);
}

// Stops the node, and turns the zeros of its file into holes.
void ReplaceWithSparseCopy(TestNode& node) {
  simulation::DiskSnapshot snapshot = node.TakeSnapshot();
  simulation::SparseFile& file = snapshot.files.at(TestNode::kFileName);
  simulation::SparseFile copy(512);
  copy.Extend(file.GetSize());
  for (const uint64_t offset : file.ListNonZeroSectors()) {
    std::string sector(512, '\0');
    file.Read(offset, sector);
    copy.Write(offset, sector, /*is_durable=*/true);
  }
  file = copy;
  node.RestoreSnapshot(snapshot);
}

TEST(PartitionTest, WriteToAHoleWaitsForSpaceAndCountsAsAStall) {
  // The start itself, a commit, a footer or the cleaner is the first to lack space.
  for (uint64_t free_bytes = 0; free_bytes < 600 * kKiB; free_bytes += 28 * kKiB) {
    SCOPED_TRACE(free_bytes);
    TestNode node;
    node.options.disk_bytes = 2 * kMiB;
    node.options.max_entry_bytes = 20000;
    KeyValueMap expected;
    node.Write(kSlot, EncodePut("key", "value"), expected);
    // Records of zeros leave holes in every segment.
    const auto write_keys = [&](char filler) {
      for (int count = 0; count < 200; ++count) {
        node.Write(kSlot,
                   EncodePut(std::to_string(count * count % 101), std::string(18000, filler)),
                   expected);
      }
    };
    write_keys('\0');
    node.WaitForDurableCommits();
    ReplaceWithSparseCopy(node);
    uint64_t& capacity_bytes = node.GetDisk().GetConditions().capacity_bytes;
    capacity_bytes = node.GetDisk().GetAllocatedBytes() + free_bytes;
    Duration stall_duration{};
    node.world.Schedule(10s, [&] {
      stall_duration = node.GetStore().GetScheduler(0).GetOldestOperationAge();
      capacity_bytes = UINT64_MAX;
    });
    node.Restart();
    write_keys('v');
    EXPECT_GT(stall_duration, 9s);
    node.WaitForDurableCommits();
    node.Restart();
    ASSERT_EQ(node.Scan(kSlot), expected);
  }
}

TEST(PartitionTest, SparseCopyKeepsWorkingOnAFullFileSystem) {
  TestNode node;
  node.options.disk_bytes = 16 * kMiB;
  node.Write(kSlot, EncodePut("key", "value"));
  ReplaceWithSparseCopy(node);
  node.Restart();
  node.GetDisk().GetConditions().capacity_bytes = node.GetDisk().GetAllocatedBytes();
  for (int count = 0; count < 500; ++count) node.Write(kSlot, EncodeDelete("key"));
  EXPECT_TRUE(node.failure.ok());
}

TEST(PartitionTest, PartitionCountIsFixed) {
  TestNode node;
  node.Restart();
  node.options.partition_count = 2;
  EXPECT_THAT(node.TryStart().status().ToString(),
              HasSubstr("storage.layout has 1 partitions, but identity.json has 2"));
}

TEST(PartitionTest, OpenNamesTheMinimumLimits) {
  TestNode node;
  node.options.disk_bytes = 1000;
  EXPECT_THAT(node.TryStart().status().ToString(),
              HasSubstr("disk limit of 1000 bytes is below the minimum of"));
  node.options = {.memory_bytes = 1000, .disk_bytes = kGiB};
  EXPECT_THAT(node.TryStart().status().ToString(),
              HasSubstr("1000 bytes, is below the minimum of"));
  EXPECT_TRUE(node.GetDisk().GetSmallFiles().empty());
}

}  // namespace
}  // namespace slotkv::storage
