// The size of the tables, and how they share memory with the cache.
#include <gtest/gtest.h>

#include <random>

#include "base/instrumentation.h"
#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMemoryBytes = 8 * kMiB;

// Fills the cache with values of keys from `first_id` on.
void FillCache(TestIndex& index, uint64_t first_id) {
  const std::string value(500, 'v');
  for (uint64_t id = first_id; id < first_id + kMemoryBytes / value.size(); ++id) {
    index.Put(0, id);
    index.Read(0, id, value);
  }
}

// Leaves an empty cache whose heap includes a loan of `bytes`.
void SetAndUseLoan(TestIndex& index, size_t bytes) {
  index.SetLoan(bytes);
  const std::string value(4 * kKiB, 'v');
  const char* const loan = index.GetPartition().GetLoanRegion().data();
  uint64_t id = 0;
  do {
    index.Put(0, ++id, value);
  } while (index.LookUp(0, id).value.data() < loan);
  index.GetPartition().DropTable({0});
  index.CollectAllGarbage();
}

TEST(IndexMemoryTest, KeyTakesAbout20BytesAtEveryTableSize) {
  for (const SlotId slot_count : {1, 256}) {
    TestIndex index(2 * kMemoryBytes, /*file_bytes=*/64 * kGiB);
    for (uint64_t id = 0; id < 400'000; ++id) {
      ASSERT_TRUE(index.Reserve(1));
      index.GetPartition().Set({static_cast<SlotId>(id % slot_count)}, MakeTestKey(id),
                               {64 * kGiB - kRecordAlignment, kRecordAlignment}, std::nullopt,
                               CachePriority::kServing);
      if (id < 256 * 150) continue;
      ASSERT_LE(index.GetStats().index_bytes.Get(), 205 * id / 10) << slot_count << " slots";
    }
  }
}

// Otherwise a small node that release 0.2.0 has filled could not load its keys.
TEST(IndexMemoryTest, SmallIndexIsNoLargerThanInTheSecondRelease) {
  TestIndex index(4 * kMemoryBytes, 64 * kGiB, PageSize::kSmall);
  index.GetPartition().ExpectExpiringKeys();
  std::mt19937_64 random(1);
  size_t released_table_bytes = 0;  // A lower bound: one leaf of 64 bytes, and pages of 192.
  for (uint64_t id = 0; id < 200'000; ++id) {
    const SlotId slot = random() % 2048;
    const uint64_t key_count = index.GetPartition().GetKeyCount(slot);
    released_table_bytes += (key_count == 0 ? 64 : 0) + (key_count % 8 == 0 ? 192 : 0);
    ASSERT_TRUE(index.Reserve(2));
    index.GetPartition().Set({slot}, MakeTestKey(id), {0, kRecordAlignment, true}, std::nullopt,
                             CachePriority::kServing);
    index.GetPartition().SetExpiry({slot}, MakeTestKey(id), 1);
    ASSERT_LE(index.GetStats().index_bytes.Get(), 2 * released_table_bytes) << id;
  }
}

TEST(IndexMemoryTest, TablesShrinkAfterDeletesAndReuseTheMemory) {
  TestIndex index(kMemoryBytes);
  constexpr uint64_t kKeyCount = 290'000;  // Most of the memory.
  for (SlotId slot = 0; slot < 3; ++slot) {
    for (uint64_t id = 0; id < kKeyCount; ++id) index.Put(slot, id);
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      if (id % 20 != 0) index.GetPartition().Erase({slot}, MakeTestKey(id));
    }
    EXPECT_LE(index.GetStats().index_bytes.Get(), 23 * index.GetStats().key_count.Get());
  }
}

TEST(IndexMemoryTest, CacheGetsTheMemoryOfRemovedKeys) {
  constexpr uint64_t kKeyCount = 250'000;
  constexpr SlotId kUsedSlotCount = 500;
  for (const bool should_drop_slots : {false, true}) {
    TestIndex index(kMemoryBytes);
    PartitionIndex& partition = index.GetPartition();
    const auto get_slot = [](uint64_t id) -> SlotId { return id % kUsedSlotCount; };
    const auto is_kept = [&](uint64_t id) { return id % (should_drop_slots ? 10 : 11) == 0; };
    partition.ExpectExpiringKeys();
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      ASSERT_TRUE(index.Reserve(2));
      partition.Set({get_slot(id)}, MakeTestKey(id),
                    {id * kRecordAlignment, kRecordAlignment, id % 7 == 0}, std::nullopt,
                    CachePriority::kServing);
      partition.SetExpiry({get_slot(id)}, MakeTestKey(id), id + 1);
    }
    EXPECT_LT(index.GetStats().cache_capacity_bytes.Get(), kMemoryBytes / 4);
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      if (is_kept(id)) continue;
      if (should_drop_slots) partition.DropTable({get_slot(id)});
      partition.Erase({get_slot(id)}, MakeTestKey(id));
    }
    index.CollectAllGarbage();
    index.FinishCompaction();
    EXPECT_GT(index.GetStats().cache_capacity_bytes.Get(), kMemoryBytes / 2);
    FillCache(index, kKeyCount);
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      const Lookup lookup = index.LookUp(get_slot(id), id);
      ASSERT_EQ(lookup.location.offset, is_kept(id) ? id * kRecordAlignment : 0);
      ASSERT_EQ(lookup.expiry_time_ms, is_kept(id) && id % 7 == 0 ? id + 1 : 0);
    }
  }
}

TEST(IndexMemoryTest, NewKeysGetTheMemoryOfRemovedExpiryTimes) {
  for (const uint64_t kept_percent : {0, 30, 70, 85}) {
    TestIndex index(kMemoryBytes, /*file_bytes=*/64 * kGiB);
    PartitionIndex& partition = index.GetPartition();
    partition.ExpectExpiringKeys();
    const auto get_slot = [](uint64_t id) -> SlotId { return id % 100; };
    const auto keeps_time = [&](uint64_t id) { return id / 100 % 100 < kept_percent; };
    const auto put_key = [&](uint64_t id, bool has_expiry) {
      partition.Set({get_slot(id)}, MakeTestKey(id),
                    {id * kRecordAlignment, kRecordAlignment, has_expiry}, std::nullopt, {});
      partition.SetExpiry({get_slot(id)}, MakeTestKey(id), id + 1);
    };
    const auto has_room = [&] {
      return index.Reserve(2) && partition.GetFill() == IndexFill::kNormal;
    };
    uint64_t key_count = 0;
    while (has_room()) put_key(key_count++, true);
    const uint64_t expiring_key_count = key_count;
    for (uint64_t id = 0; id < key_count; ++id) put_key(id, keeps_time(id));
    // Compactions run beside the inserts.
    for (; has_room(); ++key_count) {
      put_key(key_count, false);
      if (partition.NeedsCompaction()) partition.CompactTables();
    }
    EXPECT_GE(index.GetStats().index_bytes.Get(), index.GetStats().index_limit_bytes.Get());
    for (uint64_t id = 0; id < key_count; ++id) {
      const Lookup lookup = index.LookUp(get_slot(id), id);
      ASSERT_EQ(lookup.location.offset, id * kRecordAlignment);
      const bool has_expiry = id < expiring_key_count && keeps_time(id);
      ASSERT_EQ(lookup.expiry_time_ms, has_expiry ? id + 1 : 0);
    }
  }
}

TEST(IndexMemoryTest, FragmentedIndexRefusesLeadersBeforeFollowers) {
  TestIndex index(kMemoryBytes, /*file_bytes=*/64 * kGiB);
  PartitionIndex& partition = index.GetPartition();
  partition.ExpectExpiringKeys();
  const auto put_key = [&](uint64_t id, bool has_expiry) {
    partition.Set({0}, MakeTestKey(id), {0, kRecordAlignment, has_expiry}, std::nullopt, {});
    partition.SetExpiry({0}, MakeTestKey(id), 1);
  };
  uint64_t key_count = 150'000;
  for (const bool has_expiry : {true, false}) {
    for (uint64_t id = 0; id < key_count && index.Reserve(2); ++id) put_key(id, has_expiry);
  }
  while (index.Reserve(1) && partition.GetFill() == IndexFill::kNormal) put_key(key_count++, false);
  EXPECT_EQ(partition.GetFill(), IndexFill::kNearlyFull);
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(index.Reserve(1));
    put_key(key_count++, false);
  }
}

TEST(IndexMemoryTest, LoanGrowsOnlyTheCacheAndIsReturnedAfterItsReaders) {
  TestIndex index(kMemoryBytes);
  index.SetLoan(4 * kMiB);
  FillCache(index, 0);
  EXPECT_GT(index.GetStats().cache_bytes.Get(), kMemoryBytes);
  EXPECT_FALSE(index.Reserve(50'000));

  index.GetIndex().GetEpochDomain().Enter(1);
  while (index.GetPartition().ResizeLoan(0) == LoanStatus::kEvicting) continue;
  EXPECT_EQ(index.GetPartition().ResizeLoan(0), LoanStatus::kAwaitingReaders);
  index.GetIndex().GetEpochDomain().Leave(1);
  EXPECT_EQ(index.GetPartition().ResizeLoan(0), LoanStatus::kResized);
  EXPECT_LT(index.GetStats().cache_bytes.Get(), kMemoryBytes);
}

TEST(IndexMemoryTest, RecallEvictsNoValueThatFitsWithoutTheLoan) {
  TestIndex index(kMemoryBytes);
  const IndexStats& stats = index.GetStats();
  const std::string value(500, 'v');
  uint64_t id = 0;
  const auto fill_to_percent = [&](size_t percent) {
    while (stats.cache_bytes.Get() * 100 <
           (stats.cache_capacity_bytes.Get() - stats.loan_bytes.Get()) * percent) {
      index.Put(0, id++, value);
    }
  };
  fill_to_percent(85);
  index.SetLoan(kMiB / 2);
  fill_to_percent(95);
  index.SetLoan(0);
  EXPECT_EQ(stats.cached_value_count.Get(), id);
}

TEST(IndexMemoryTest, LoanIsReturnedAfterTablesEvictedAValueThatReachedIntoIt) {
  TestIndex index(kMiB);
  SetAndUseLoan(index, 50 * kKiB);
  index.Put(0, 0, std::string(72 * kKiB, 'v'));
  for (uint64_t id = 0; index.Reserve(1); ++id) index.Put(1, id);
  index.SetLoan(0);
  EXPECT_TRUE(instrumentation::GetProbeCounts().contains("cache.loan_taken_from_tables"));
  index.GetPartition().DropTable({1});
  index.CollectAllGarbage();
  index.FinishCompaction();
  index.Put(0, 0, "value");
  index.Put(0, 0, "value");
  EXPECT_EQ(index.LookUp(0, 0).value, "value");
  EXPECT_LT(index.LookUp(0, 0).value.data(), index.GetPartition().GetLoanRegion().data());
}

// The last remaining value can end too close to the loan for another block to fit between them.
TEST(IndexMemoryTest, CollectionOfAFullIndexEndsAfterALoanIsReturned) {
  for (size_t value_size = 0; value_size < 256; value_size += 16) {
    TestIndex index(kMiB);
    SetAndUseLoan(index, 64 * kKiB);
    for (uint64_t id = 0; id < 2000; ++id) index.Put(0, id, std::string(value_size, 'v'));
    index.SetLoan(0);
    PartitionIndex& partition = index.GetPartition();
    bool has_work = false;
    for (uint64_t id = 0; !has_work && partition.CanInsert(1); ++id) {
      index.Put(1, id);
      has_work = true;
      for (int step = 0; step < 1000 && has_work; ++step) {
        has_work = partition.CollectGarbage(index.GetDroppedLocations());
      }
    }
    EXPECT_FALSE(has_work) << "value_size " << value_size;
  }
}

TEST(IndexMemoryTest, TablesTakeMemoryFromTheCacheUntilTheyAreFull) {
  TestIndex index(kMemoryBytes);
  FillCache(index, 1'000'000);
  uint64_t id = 0;
  while (index.GetPartition().GetFill() == IndexFill::kNormal) index.Put(1, id++);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNearlyFull);
  EXPECT_GT(index.GetStats().index_bytes.Get(), kMemoryBytes * 84 / 100);

  const uint64_t nearly_full_count = id;
  while (index.GetPartition().GetFill() == IndexFill::kNearlyFull) index.Put(1, id++);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kFull);
  EXPECT_GT(id, nearly_full_count * 104 / 100);

  while (index.Reserve(1)) index.Put(1, id++);
  EXPECT_EQ(index.LookUp(1, id - 1).location, MakeLocation(id - 1));
  index.GetPartition().DropTable({1});
  EXPECT_EQ(index.CollectAllGarbage().size(), id);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNormal);
}

TEST(IndexMemoryTest, CoveredInsertsSucceedWhileAReaderIsStalled) {
  struct TestCase {
    std::string_view name;
    SlotId slot_count;
    uint64_t existing_keys_per_slot;
    uint64_t key_count;
  };
  for (const TestCase& test_case :
       {TestCase{"one slot", 1, 0, 60'000},
        TestCase{"every key creates a table", 16'000, 0, 16'000},
        TestCase{"every key splits a root leaf", 2000, Leaf::kMaxCapacity, 2000}}) {
    SCOPED_TRACE(test_case.name);
    TestIndex index(4 * kMemoryBytes);
    uint64_t id = 0;
    for (; id < test_case.slot_count * test_case.existing_keys_per_slot; ++id) {
      index.Put(id % test_case.slot_count, id);
    }
    for (uint64_t part = 1; part <= 4; ++part) FillCache(index, part * 1'000'000);
    ASSERT_TRUE(index.Reserve(test_case.key_count));

    index.GetIndex().GetEpochDomain().Enter(1);
    for (const uint64_t end = id + test_case.key_count; id < end; ++id) {
      const SlotId slot = id % test_case.slot_count;
      index.GetPartition().Set({slot}, MakeTestKey(id), MakeLocation(id), "value",
                               CachePriority::kServing);
      ASSERT_EQ(index.GetPartition().Find({slot}, MakeTestKey(id)), MakeLocation(id));
    }
  }
}

TEST(IndexMemoryTest, TablesWaitForReadersOfTheCache) {
  TestIndex index(kMemoryBytes);
  FillCache(index, 0);
  index.GetIndex().GetEpochDomain().Enter(1);
  for (int step = 0; step < 1000; ++step) {
    ASSERT_FALSE(index.GetPartition().CanInsert(10'000));
    ASSERT_EQ(index.GetPartition().GetFill(), IndexFill::kNormal);
    ASSERT_TRUE(index.GetPartition().CollectGarbage(index.GetDroppedLocations()));
  }
  index.GetIndex().GetEpochDomain().Leave(1);
  index.CollectAllGarbage();
  EXPECT_TRUE(index.GetPartition().CanInsert(10'000));
}

TEST(IndexMemoryTest, ShrinkingKeepsTheKeysAndLowersTheCapacity) {
  TestIndex index(kMemoryBytes);
  uint64_t key_count = 0;
  while (key_count < 1000) index.Put(1, key_count++);
  FillCache(index, 1'000'000);
  EXPECT_EQ(index.GetPartition().ShrinkCapacity(kMemoryBytes / 4), kMemoryBytes / 4);
  while (index.GetPartition().GetFill() == IndexFill::kNormal) index.Put(1, key_count++);
  while (index.Reserve(1)) index.Put(1, key_count++);
  EXPECT_LT(index.GetStats().index_bytes.Get(), kMemoryBytes * 3 / 4);
  for (uint64_t id = 0; id < key_count; ++id) {
    ASSERT_EQ(index.LookUp(1, id).location, MakeLocation(id));
  }
}

TEST(IndexMemoryTest, NearlyFullIndexDoesNotShrink) {
  TestIndex index(kMemoryBytes);
  for (uint64_t id = 0; index.GetPartition().GetFill() == IndexFill::kNormal; ++id)
    index.Put(1, id);
  EXPECT_EQ(index.GetPartition().ShrinkCapacity(kMemoryBytes / 4), 0);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNearlyFull);
}

TEST(IndexMemoryTest, LimitAfterShrinkingDoesNotDependOnThePresentKeys) {
  TestIndex empty_index(kMemoryBytes);
  empty_index.GetPartition().ShrinkCapacity(kMemoryBytes / 4);
  const uint64_t limit_bytes = empty_index.GetStats().index_limit_bytes.Get();

  TestIndex index(kMemoryBytes);
  for (uint64_t id = 0; index.GetStats().index_bytes.Get() < limit_bytes; ++id) index.Put(1, id);
  index.GetPartition().ShrinkCapacity(kMemoryBytes / 4);
  EXPECT_EQ(index.GetStats().index_limit_bytes.Get(), limit_bytes);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNearlyFull);
}

TEST(IndexMemoryTest, RequestThatCannotFitIsReportedAsFull) {
  TestIndex index(kMemoryBytes);
  EXPECT_FALSE(index.GetPartition().CanInsert(1'000'000));
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kFull);
  EXPECT_TRUE(index.GetPartition().CanInsert(1));
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNormal);
}

TEST(IndexMemoryTest, CacheGetsBackWhatAReservationDidNotUse) {
  TestIndex index(kMemoryBytes);
  ASSERT_TRUE(index.Reserve(12'000));
  for (int step = 0; step < 12'000; ++step) index.Put(0, 0);
  FillCache(index, 0);
  EXPECT_GT(index.GetStats().cache_bytes.Get(), kMemoryBytes * 70 / 100);
}

TEST(IndexMemoryTest, OverwritesDoNotUseUpAnEarlierReservation) {
  TestIndex index(kMemoryBytes);
  for (uint64_t id = 0; id < 12'000; ++id) index.Put(0, id);
  ASSERT_TRUE(index.Reserve(12'000));
  // Overwrites need no memory, so a caller admits them even though this fails.
  ASSERT_FALSE(index.GetPartition().CanInsert(12'000 + 500'000));
  const std::string value(500, 'v');
  for (uint64_t step = 0; step < 100'000; ++step) {
    index.GetPartition().Set({0}, MakeTestKey(step % 12'000), MakeLocation(step), value,
                             CachePriority::kServing);
    index.GetPartition().CollectGarbage(index.GetDroppedLocations());
  }
  index.GetIndex().GetEpochDomain().Enter(1);
  for (SlotId slot = 1; slot <= 12'000; ++slot) {
    index.GetPartition().Set({slot}, MakeTestKey(0), MakeLocation(slot), std::nullopt,
                             CachePriority::kServing);
  }
  EXPECT_EQ(index.GetStats().key_count.Get(), 24'000);
}

}  // namespace
}  // namespace slotkv::storage
