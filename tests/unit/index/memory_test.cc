// The size of the tables, and how they share memory with the cache.
#include <gtest/gtest.h>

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

TEST(IndexMemoryTest, KeyTakesAtMost32BytesAtEveryTableSize) {
  for (const SlotId slot_count : {1, 256}) {
    TestIndex index(2 * kMemoryBytes);
    for (uint64_t id = 0; id < 400'000; ++id) {
      index.Put(id % slot_count, id);
      if (id < 256 * 150) continue;
      ASSERT_LE(index.GetStats().index_bytes.Get(), 32 * id) << slot_count << " slots";
    }
  }
}

TEST(IndexMemoryTest, TablesShrinkAfterDeletesAndReuseTheMemory) {
  TestIndex index(kMemoryBytes);
  constexpr uint64_t kKeyCount = 200'000;  // Most of the memory.
  for (SlotId slot = 0; slot < 3; ++slot) {
    for (uint64_t id = 0; id < kKeyCount; ++id) index.Put(slot, id);
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      if (id % 20 != 0) index.GetPartition().Erase({slot}, MakeTestKey(id));
    }
    EXPECT_LE(index.GetStats().index_bytes.Get(), 36 * index.GetStats().key_count.Get());
  }
}

TEST(IndexMemoryTest, TablesTakeMemoryFromTheCacheUntilTheyAreFull) {
  TestIndex index(kMemoryBytes);
  FillCache(index, 1'000'000);
  uint64_t id = 0;
  while (index.GetPartition().GetFill() == IndexFill::kNormal) index.Put(1, id++);
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNearlyFull);
  EXPECT_GT(index.GetStats().index_bytes.Get(), kMemoryBytes * 85 / 100);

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
  for (const TestCase& test_case : {TestCase{"one slot", 1, 0, 60'000},
                                    TestCase{"every key creates a table", 16'000, 0, 16'000},
                                    TestCase{"every key splits a root leaf", 2000, 40, 2000}}) {
    SCOPED_TRACE(test_case.name);
    TestIndex index(2 * kMemoryBytes);
    uint64_t id = 0;
    for (; id < test_case.slot_count * test_case.existing_keys_per_slot; ++id) {
      index.Put(id % test_case.slot_count, id);
    }
    FillCache(index, 1'000'000);
    FillCache(index, 2'000'000);
    ASSERT_TRUE(index.Reserve(test_case.key_count));

    index.GetIndex().GetEpochDomain().Enter(1);
    for (const uint64_t end = id + test_case.key_count; id < end; ++id) {
      const SlotId slot = id % test_case.slot_count;
      index.GetPartition().Set({slot}, MakeTestKey(id), MakeLocation(id), "value");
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

TEST(IndexMemoryTest, RequestThatCannotFitIsReportedAsFull) {
  TestIndex index(kMemoryBytes);
  EXPECT_FALSE(index.GetPartition().CanInsert(1'000'000));
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kFull);
  EXPECT_TRUE(index.GetPartition().CanInsert(1));
  EXPECT_EQ(index.GetPartition().GetFill(), IndexFill::kNormal);
}

TEST(IndexMemoryTest, CacheGetsBackWhatAReservationDidNotUse) {
  TestIndex index(kMemoryBytes);
  ASSERT_TRUE(index.Reserve(15'000));
  for (int step = 0; step < 15'000; ++step) index.Put(0, 0);
  FillCache(index, 0);
  EXPECT_GT(index.GetStats().cache_bytes.Get(), kMemoryBytes * 70 / 100);
}

TEST(IndexMemoryTest, OverwritesDoNotUseUpAnEarlierReservation) {
  TestIndex index(kMemoryBytes);
  for (uint64_t id = 0; id < 15'000; ++id) index.Put(0, id);
  ASSERT_TRUE(index.Reserve(15'000));
  // Overwrites need no memory, so a caller admits them even though this fails.
  ASSERT_FALSE(index.GetPartition().CanInsert(15'000 + 500'000));
  const std::string value(500, 'v');
  for (uint64_t step = 0; step < 100'000; ++step) {
    index.GetPartition().Set({0}, MakeTestKey(step % 15'000), MakeLocation(step), value);
    index.GetPartition().CollectGarbage(index.GetDroppedLocations());
  }
  index.GetIndex().GetEpochDomain().Enter(1);
  for (SlotId slot = 1; slot <= 15'000; ++slot) {
    index.GetPartition().Set({slot}, MakeTestKey(0), MakeLocation(slot), std::nullopt);
  }
  EXPECT_EQ(index.GetStats().key_count.Get(), 30'000);
}

}  // namespace
}  // namespace slotkv::storage
