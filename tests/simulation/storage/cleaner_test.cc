// Where the cleaner takes its survivors from.
#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 1;

TEST(CleanerTest, CopiesCachedRecordsWithoutReadingThem) {
  TestNode node;
  KeyValueMap expected;
  node.Write(kSlot, EncodePut("plain", "first cached value"), expected);
  node.Write(kSlot,
             EncodePut("expiring", kExpiringValuePrefix + std::string("second cached value")),
             expected);
  node.Write(kSlot, EncodePut("empty", ""), expected);
  node.Write(kSlot, EncodePut("a key of which the index has only a digest", "read"), expected);
  node.CorruptOccurrences("cached value");

  const uint64_t initial_count = GetProbeCount("cleaner.record_copied_from_cache");
  node.CleanSegments(200);
  EXPECT_GE(GetProbeCount("cleaner.record_copied_from_cache"), initial_count + 3);
  EXPECT_TRUE(node.damaged_slots.empty());
  node.WaitForDurableCommits();
  node.Restart();
  EXPECT_EQ(node.Scan(kSlot), expected);
}

}  // namespace
}  // namespace slotkv::storage
