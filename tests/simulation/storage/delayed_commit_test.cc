#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

TEST(DelayedCommitTest, DeleteCountsAKeyThatExpiredOnlyAfterTheWrite) {
  constexpr SlotId kSlot = 3;
  TestNode node;
  node.Write(kSlot, EncodePut("plain", "value"));
  const uint64_t time_ms = node.world.AddMachine("clock").GetClock().GetUnixTimeMs();
  std::string puts;
  protocol::AppendMutation(puts, {.key = "early", .expiry_time_ms = 1});
  protocol::AppendMutation(puts, {.key = "late", .expiry_time_ms = time_ms + 2000});
  node.Write(kSlot, puts);
  node.Append(kSlot, EncodeDelete("early") + EncodeDelete("late"));
  const Instant write_time;  // When the node's machine booted, which is before `time_ms`.
  node.world.RunFor(std::chrono::seconds(4));
  EXPECT_EQ(node.GetPartition().CommitNextEntry(kSlot, /*should_cache=*/false, write_time), 1);
}

}  // namespace
}  // namespace slotkv::storage
