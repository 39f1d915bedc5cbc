#include "storage/log/liveness_map.h"

#include <gtest/gtest.h>

#include <random>

namespace slotkv::storage {
namespace {

TEST(LivenessMapTest, NeverReportsALiveRecordAsDead) {
  constexpr uint64_t kFileBytes = kMiB;
  for (const size_t max_memory_bytes : {size_t{0}, size_t{256}, kMiB}) {
    LivenessMap map(kFileBytes, max_memory_bytes);
    std::mt19937 random(1);
    std::vector<Location> records;
    for (uint64_t offset = 0; offset + kKiB < kFileBytes; offset += records.back().size) {
      records.push_back({offset, static_cast<uint32_t>(16 + random() % 100 * kRecordAlignment)});
      map.MarkLive(records.back());
    }
    std::ranges::shuffle(records, random);
    const size_t dead_count = records.size() / 2;
    for (const Location record : std::span(records).first(dead_count)) map.MarkDead(record);
    for (size_t index = 0; index < records.size(); ++index) {
      const bool has_bit = max_memory_bytes == kMiB && records[index].size >= 128;
      if (index >= dead_count || has_bit) {
        ASSERT_EQ(map.IsKnownDead(records[index]), index < dead_count) << max_memory_bytes;
      }
    }
  }
}

TEST(LivenessMapTest, LateReportOfADroppedTableLeavesAReloadedRecordLive) {
  LivenessMap map(kMiB, kMiB);
  const Location record{4096, 512};
  map.MarkLive(record);
  map.MarkLive(record);
  map.MarkDead(record);
  EXPECT_FALSE(map.IsKnownDead(record));
}

TEST(LivenessMapTest, MemoryIsBoundedForTheLargestFile) {
  EXPECT_LE(LivenessMap::GetMemoryBytes(kMaxPartitionBytes, 4 * kMiB), 4 * kMiB);
}

}  // namespace
}  // namespace slotkv::storage
