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
  node.world.RunFor(std::chrono::seconds(4));
  EXPECT_EQ(node.GetPartition().CommitNextEntry(kSlot, CachePriority::kStandby, time_ms), 1);
}

// For some sizes, a relog and the marks that follow it fill whole segments.
TEST(DelayedCommitTest, FullPartitionStopsReloggingItsStalledEntries) {
  constexpr SlotId kUsedSlotCount = 12;
  for (size_t value_bytes = 200; value_bytes < 700; value_bytes += 5) {
    TestNode node;
    node.options.disk_bytes = 256 * kKiB;
    int count = 0;
    const auto encode_put = [&] {
      return EncodePut(std::to_string(count), std::string(value_bytes, 'v'));
    };
    const auto follow_put = [&](SlotId slot) {
      if (node.WaitForReservation(slot, encode_put(), WriteOrigin::kPendingVoter).admission !=
          Admission::kAdmitted) {
        return false;
      }
      const Sequence sequence = node.GetPartition().GetLogState(slot).last.sequence + 1;
      node.AppendReserved(slot, {{1, sequence}, {}, encode_put()});
      node.WaitForDurableCommits();
      return true;
    };
    // Each slot keeps one uncommitted entry.
    while (follow_put(count % kUsedSlotCount)) node.CommitDurableEntries(++count % kUsedSlotCount);
    node.world.RunFor(std::chrono::seconds(1));
    const uint64_t relog_count = GetProbeCount("storage.entry_relogged");
    node.world.RunFor(std::chrono::seconds(1));
    EXPECT_EQ(GetProbeCount("storage.entry_relogged"), relog_count) << value_bytes;
  }
}

}  // namespace
}  // namespace slotkv::storage
