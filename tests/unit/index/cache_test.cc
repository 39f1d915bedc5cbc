#include <gtest/gtest.h>

#include <random>

#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMemoryBytes = 16 * kMiB;

class CacheTest : public testing::Test {
 protected:
  void PutKeys(uint64_t first_id, uint64_t count) {
    for (uint64_t id = first_id; id < first_id + count; ++id) index_.Put(0, id);
  }

  // Reads each key once, in order, and returns the hit ratio.
  double ReadKeys(uint64_t first_id, uint64_t count, size_t value_size) {
    const std::string value(value_size, 'v');
    double hit_count = 0;
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      if (index_.Read(0, id, value)) ++hit_count;
    }
    return hit_count / static_cast<double>(count);
  }

  TestIndex index_{kMemoryBytes};
};

TEST_F(CacheTest, RowsThatFitStayCachedUnderOverwritesOfVaryingSize) {
  constexpr uint64_t kKeyCount = 24'000;  // 85% of the memory.
  const std::string value(1000, 'v');
  std::mt19937_64 random(1);
  for (uint64_t step = 0; step < 20 * kKeyCount; ++step) {
    const uint64_t id = step < kKeyCount ? step : random() % (1 + random() % kKeyCount);
    index_.Put(0, id, std::string_view(value).substr(0, 24 + random() % 976));
  }
  EXPECT_EQ(index_.GetStats().cached_value_count.Get(), kKeyCount);
}

TEST_F(CacheTest, ExportCoversEachCachedValueWithAnInlineKeyOnce) {
  constexpr uint64_t kKeyCount = 2000;
  constexpr size_t kMaxBytes = 1000;
  const auto make_value = [](uint64_t id) { return std::string(id % 1200, 'a' + id % 26); };
  TestIndex receiver(kMemoryBytes);
  PutKeys(0, kKeyCount);
  for (uint64_t id = 0; id < kKeyCount; ++id) {
    receiver.Put(0, id);
    if (id % 3 != 0) index_.Read(0, id, make_value(id));
  }

  size_t put_count = 0;
  for (ScanCursor cursor; !cursor.is_done;) {
    std::string puts;
    index_.GetPartition().ExportCachedValues(0, cursor, kMaxBytes, puts);
    size_t batch_put_count = 0;
    for (ByteReader reader(puts); !reader.IsAtEnd(); ++batch_put_count)
      protocol::ReadMutation(reader);
    EXPECT_TRUE(puts.size() <= kMaxBytes || batch_put_count == 1);
    put_count += batch_put_count;
    receiver.GetPartition().ImportCachedValues(0, puts);
  }

  EXPECT_EQ(receiver.GetStats().cached_value_count.Get(), put_count);
  for (uint64_t id = 0; id < kKeyCount; ++id) {
    const Lookup lookup = receiver.LookUp(0, id);
    const bool is_exported = id % 3 != 0 && MakeKey(id).size() <= 16;
    ASSERT_EQ(lookup.result, is_exported ? Lookup::Result::kCached : Lookup::Result::kOnFlash);
    EXPECT_EQ(lookup.value, is_exported ? make_value(id) : "");
  }
}

TEST_F(CacheTest, ScanDoesNotEvictValuesThatWereHit) {
  PutKeys(0, 110'000);
  for (int pass = 0; pass < 3; ++pass) ReadKeys(0, 10'000, 512);
  ReadKeys(10'000, 100'000, 512);
  EXPECT_GT(ReadKeys(0, 10'000, 512), 0.99);
}

TEST_F(CacheTest, LargeValueDisplacesSmallOnesOnlyAfterTwoCloseMisses) {
  constexpr uint64_t kLargeId = 60'000;
  constexpr size_t kLargeBytes = 64 * kKiB;
  const Counter& eviction_count = index_.GetStats().eviction_count;
  PutKeys(0, kLargeId + 1);
  for (const uint64_t first_id : {0, 30'000}) {
    ReadKeys(first_id, 30'000, 512);
    const uint64_t previous_eviction_count = eviction_count.Get();
    ReadKeys(kLargeId, 1, kLargeBytes);
    EXPECT_EQ(eviction_count.Get(), previous_eviction_count);
  }
  for (int read = 0; read < 20; ++read) ReadKeys(kLargeId, 1, kLargeBytes);
  EXPECT_EQ(ReadKeys(kLargeId, 1, kLargeBytes), 1);
}

TEST_F(CacheTest, LargeValueStaysCachedOnlyWithHitsInProportionToItsSize) {
  constexpr uint64_t kRowCount = 200'000;
  constexpr uint64_t kRareId = kRowCount;
  constexpr uint64_t kPopularId = kRowCount + 1;
  constexpr size_t kLargeBytes = 256 * kKiB;
  PutKeys(0, kRowCount + 2);
  const auto read_large_values = [&](int rare_read_count) {
    for (int read = 0; read < rare_read_count; ++read) ReadKeys(kRareId, 1, kLargeBytes);
    for (int read = 0; read < 200; ++read) ReadKeys(kPopularId, 1, kLargeBytes);
  };
  read_large_values(/*rare_read_count=*/200);
  for (uint64_t first_id = 0; first_id < kRowCount; first_id += 100) {
    if (first_id % 10'000 == 0) read_large_values(/*rare_read_count=*/1);
    for (int pass = 0; pass < 2; ++pass) ReadKeys(first_id, 100 / (1 + pass), 512);
  }
  EXPECT_EQ(index_.LookUp(0, kRareId).result, Lookup::Result::kOnFlash);
  EXPECT_EQ(index_.LookUp(0, kPopularId).result, Lookup::Result::kCached);
}

TEST_F(CacheTest, WritesOfUnreadKeysEvictNothingThatFits) {
  PutKeys(0, 60'000);
  ReadKeys(0, 10'000, 512);
  const std::string value(512, 'v');
  for (uint64_t id = 10'000; id < 60'000; ++id) index_.Put(0, id, value);
  EXPECT_EQ(index_.GetStats().eviction_count.Get(), 0);
}

TEST_F(CacheTest, StandbyValuesTakeOnlyMemoryThatServingValuesDoNotNeed) {
  const std::string value(512, 'v');
  for (uint64_t id = 0; id < 40'000; ++id) index_.Put(1, id, value, CachePriority::kStandby);
  EXPECT_GT(index_.GetStats().cached_value_count.Get(), 25'000);

  for (uint64_t id = 0; id < 20'000; ++id) {
    index_.Put(0, id, value);
    index_.Put(1, id, value, CachePriority::kStandby);
  }
  // The growing index has claimed the memory of a few.
  EXPECT_GT(ReadKeys(0, 20'000, 512), 0.97);
}

TEST_F(CacheTest, StandbyValueThatWasHitSurvivesAScan) {
  PutKeys(10'000, 100'000);
  const std::string value(512, 'v');
  for (uint64_t id = 0; id < 10'000; ++id) index_.Put(0, id, value, CachePriority::kStandby);
  EXPECT_EQ(ReadKeys(0, 5'000, 512), 1);
  ReadKeys(10'000, 100'000, 512);
  EXPECT_GT(ReadKeys(0, 5'000, 512), 0.99);
  EXPECT_EQ(ReadKeys(5'000, 5'000, 512), 0);
}

TEST_F(CacheTest, AdaptsToOtherKeysOfOtherSizes) {
  uint64_t first_id = 0;
  for (const size_t value_size : {size_t{200}, 20 * kKiB, kMiB, size_t{300}, kMiB}) {
    SCOPED_TRACE(value_size);
    // The previous phase leaves the cache full of values that were hit, in scattered order.
    const uint64_t count = kMemoryBytes * 55 / 100 / (value_size + 32);
    PutKeys(first_id, count);
    double hit_ratio = 0;
    for (int pass = 0; pass < 30 && hit_ratio < 0.9; ++pass) {
      hit_ratio = ReadKeys(first_id, count, value_size);
      index_.CollectAllGarbage();
    }
    EXPECT_GE(hit_ratio, 0.9);
    first_id += count;
  }
}

TEST_F(CacheTest, RecycledBlocksAreReusedOnlyAfterTheirReadersLeave) {
  constexpr uint64_t kKeyCount = 20;
  const auto overwrite_keys = [&](char byte, int round_count) {
    for (uint64_t step = 0; step < round_count * kKeyCount; ++step) {
      index_.Put(0, step % kKeyCount, std::string(100 + step % 3 * 16, byte));
    }
  };
  for (int round_count = 1; round_count < 12; ++round_count) {
    overwrite_keys('a', round_count);
    index_.GetIndex().GetEpochDomain().Enter(1);
    std::array<std::string_view, kKeyCount> values;
    for (uint64_t id = 0; id < kKeyCount; ++id) values[id] = index_.LookUp(0, id).value;
    overwrite_keys('b', round_count);
    for (const std::string_view value : values) EXPECT_EQ(value, std::string(value.size(), 'a'));
    index_.GetIndex().GetEpochDomain().Leave(1);
  }
  EXPECT_EQ(index_.GetStats().cached_value_count.Get(), kKeyCount);
}

TEST_F(CacheTest, ValueStaysIntactWhileItsReaderIsInTheEpochDomain) {
  index_.Put(0, 1, "original");
  index_.GetIndex().GetEpochDomain().Enter(1);
  const Lookup lookup = index_.LookUp(0, 1);
  for (int step = 0; step < 500'000; ++step) index_.Put(0, 1, "replaced");
  EXPECT_EQ(lookup.value, "original");
  // The retired values have used up the memory.
  EXPECT_EQ(index_.LookUp(0, 1).result, Lookup::Result::kOnFlash);

  index_.GetIndex().GetEpochDomain().Leave(1);
  index_.Put(0, 1, "last");
  EXPECT_EQ(index_.LookUp(0, 1).value, "last");
}

}  // namespace
}  // namespace slotkv::storage
