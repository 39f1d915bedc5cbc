#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kServingSlot = 1;
constexpr SlotId kStandbySlot = 2;
constexpr int kRowCount = 300;

class CacheWarmerTest : public testing::Test {
 protected:
  CacheWarmerTest() { node_.options.disk_bytes = 2 * kMiB; }

  // Every other key is longer than 16 bytes.
  static std::string MakeKey(int id) {
    return std::to_string(id) + std::string(id % 2 == 0 ? 0 : 20, 'k');
  }
  static std::string MakeValue(int id) { return std::to_string(id) + std::string(500, 'v'); }

  void WriteRowsAndRestart() {
    for (int id = 0; id < kRowCount; ++id) {
      for (const SlotId slot : {kStandbySlot, kServingSlot}) {
        node_.Write(slot, EncodePut(MakeKey(id), "overwritten"));
        node_.Write(slot, EncodePut(MakeKey(id), MakeValue(id)));
      }
    }
    node_.WaitForDurableCommits();
    node_.Restart();
  }

  void StartWarming() {
    node_.GetPartition().WarmCache(std::bitset<kSlotCount>().set(kServingSlot));
  }
  void WaitUntilWarm() {
    node_.WaitUntil([&] { return node_.GetPartition().GetStats().is_cache_warm.Get() == 1; },
                    "the cache becomes warm");
  }

  int CountCachedRows(SlotId slot) {
    int row_count = 0;
    for (int id = 0; id < kRowCount; ++id) {
      const std::string key = MakeKey(id);
      Lookup lookup{.key = key, .slot = slot};
      node_.GetStore().GetIndex().LookUp({&lookup, 1});
      if (lookup.result != Lookup::Result::kCached) continue;
      EXPECT_EQ(lookup.value, MakeValue(id));
      ++row_count;
    }
    return row_count;
  }

  TestNode node_;
};

TEST_F(CacheWarmerTest, CachesEveryRowOfSealedAndUnsealedSegments) {
  WriteRowsAndRestart();
  EXPECT_EQ(CountCachedRows(kServingSlot), 0);
  StartWarming();
  WaitUntilWarm();
  EXPECT_EQ(CountCachedRows(kServingSlot), kRowCount);
  EXPECT_EQ(CountCachedRows(kStandbySlot), kRowCount);
}

TEST_F(CacheWarmerTest, PrefersServingSlotsIfMemoryIsShort) {
  node_.options.max_extra_index_bytes = 256 * kKiB;
  WriteRowsAndRestart();
  StartWarming();
  WaitUntilWarm();
  EXPECT_EQ(CountCachedRows(kServingSlot), kRowCount);
  EXPECT_GT(CountCachedRows(kStandbySlot), 0);
  EXPECT_LT(CountCachedRows(kStandbySlot), kRowCount);
}

TEST_F(CacheWarmerTest, ReadsNothingIfFewServingRowsFit) {
  node_.options.max_extra_index_bytes = 48 * kKiB;
  WriteRowsAndRestart();
  StartWarming();
  WaitUntilWarm();
  EXPECT_EQ(CountCachedRows(kServingSlot), 0);
}

TEST_F(CacheWarmerTest, CopyIsCachedAsItArrives) {
  node_.GetPartition().BeginCopy(kStandbySlot);
  for (int id = 0; id < kRowCount; ++id) {
    node_.AppendToCopy(kStandbySlot, EncodePut(MakeKey(id), MakeValue(id)));
  }
  node_.InstallCopy(kStandbySlot, {1, 1});
  EXPECT_EQ(CountCachedRows(kStandbySlot), kRowCount);
}

}  // namespace
}  // namespace slotkv::storage
