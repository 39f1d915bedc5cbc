#include <gtest/gtest.h>

#include <set>

#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 7;

void PutExpiring(TestIndex& index, TableId table, uint64_t id, uint64_t time_ms,
                 std::optional<std::string_view> value = std::nullopt) {
  index.GetPartition().ExpectExpiringKeys();
  ASSERT_TRUE(index.Reserve(2));
  Location location = MakeLocation(id);
  location.has_expiry = true;
  index.GetPartition().Set(table, MakeTestKey(id), location, value, CachePriority::kServing);
  index.GetPartition().SetExpiry(table, MakeTestKey(id), time_ms);
}

std::set<uint64_t> ScanExpiredOffsets(TestIndex& index, uint64_t time_ms) {
  std::set<uint64_t> offsets;
  std::vector<IndexEntry> entries;
  for (ScanCursor cursor; !cursor.is_done;) {
    index.GetPartition().ScanExpiredKeys(kSlot, time_ms, cursor, entries);
    for (const IndexEntry& entry : entries) offsets.insert(entry.location.offset);
  }
  return offsets;
}

TEST(IndexExpiryTest, TimeSurvivesCachingAndRelocationButNotAnOverwrite) {
  TestIndex index(8 * kMiB);
  constexpr uint64_t kTimeMs = 2 * protocol::kMaxExpiryMs;
  PutExpiring(index, {kSlot}, 1, kTimeMs);
  const Location location = index.LookUp(kSlot, 1).location;
  EXPECT_FALSE(index.Read(kSlot, 1, "value"));
  EXPECT_TRUE(index.GetPartition().Relocate({kSlot}, MakeTestKey(1), location, MakeLocation(2)));
  EXPECT_EQ(index.LookUp(kSlot, 1).value, "value");
  EXPECT_EQ(index.LookUp(kSlot, 1).expiry_time_ms, kTimeMs);
  EXPECT_TRUE(index.GetPartition().Find({kSlot}, MakeTestKey(1))->has_expiry);
  EXPECT_EQ(index.GetPartition().FindCachedPut(kSlot, MakeTestKey(1))->expiry_time_ms, kTimeMs);

  index.Put(kSlot, 1, "other");
  EXPECT_EQ(index.LookUp(kSlot, 1).expiry_time_ms, 0);
  EXPECT_EQ(index.GetStats().expiring_key_count.Get(), 0);
  EXPECT_EQ(index.GetPartition().GetEarliestExpiry(kSlot), kNeverExpires);
}

TEST(IndexExpiryTest, ScanFindsExactlyTheExpiredKeysAndRaisesTheEarliestTime) {
  TestIndex index(8 * kMiB);
  std::set<uint64_t> expected_offsets;
  for (uint64_t id = 1; id <= 5000; ++id) {
    PutExpiring(index, {kSlot}, id, id);
    index.Put(kSlot, 5000 + id);
    if (id <= 1000) expected_offsets.insert(MakeLocation(id).offset);
  }
  EXPECT_EQ(ScanExpiredOffsets(index, 1000), expected_offsets);
  EXPECT_EQ(index.GetPartition().GetEarliestExpiry(kSlot), 1);
  for (uint64_t id = 1; id <= 1000; ++id) index.GetPartition().Erase({kSlot}, MakeTestKey(id));
  EXPECT_TRUE(ScanExpiredOffsets(index, 1000).empty());
  EXPECT_EQ(index.GetPartition().GetEarliestExpiry(kSlot), 1001);
  EXPECT_EQ(index.GetPartition().GetKeyCount(kSlot), 9000);
}

TEST(IndexExpiryTest, CopyReplacesTheTimesAndDropFreesThem) {
  TestIndex index(8 * kMiB);
  for (uint64_t id = 0; id < 500; ++id) {
    PutExpiring(index, {kSlot}, id, 100);
    PutExpiring(index, {kSlot, TableKind::kStaging}, id + 250, 200);
  }
  EXPECT_EQ(index.LookUp(kSlot, 300).expiry_time_ms, 100);
  index.GetPartition().PromoteStagingTable(kSlot);
  EXPECT_EQ(index.LookUp(kSlot, 300).expiry_time_ms, 200);
  EXPECT_EQ(index.GetStats().expiring_key_count.Get(), 500);
  EXPECT_LE(index.GetPartition().GetEarliestExpiry(kSlot), 200);
  EXPECT_TRUE(ScanExpiredOffsets(index, 199).empty());

  index.GetPartition().DropTable({kSlot});
  EXPECT_EQ(index.CollectAllGarbage().size(), 1000);
  EXPECT_EQ(index.GetStats().expiring_key_count.Get(), 0);
  EXPECT_EQ(index.GetStats().index_bytes.Get(), 0);
}

}  // namespace
}  // namespace slotkv::storage
