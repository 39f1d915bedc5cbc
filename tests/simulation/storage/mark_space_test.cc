// A full partition always has space for the commit marks that let it free a segment.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "protocol/write_origin.h"
#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kDataSlot = 0;

// The parameter is whether every slot has a clock, which is repeated with its marks.
class MarkSpaceTest : public testing::TestWithParam<bool> {
 protected:
  MarkSpaceTest() {
    node_.options = {.memory_bytes = 28 * kMiB, .disk_bytes = 64 * kMiB};
    for (SlotId slot = 0; GetParam() && slot < kSlotCount; ++slot) {
      node_.GetPartition().StoreClock({.slot = slot, .slot_time = 1h});
    }
    // Deleting one of these makes its segment just worth cleaning.
    const std::string value(30000, 'v');
    while (node_.TryWrite(kDataSlot, EncodePut(std::to_string(key_count_), value)) ==
           Admission::kAdmitted) {
      ++key_count_;
    }
  }

  void AppendEntry(SlotId slot, std::string_view mutations) {
    Partition& partition = node_.GetPartition();
    const Sequence sequence = partition.GetLogState(slot).last.sequence + 1;
    node_.AppendUnchecked(slot, {.position = {epoch_, sequence}, .mutations = mutations});
  }

  bool IsDurable(SlotId slot) {
    const SlotLogState state = node_.GetPartition().GetLogState(slot);
    return state.durable_sequence == state.last.sequence;
  }

  // Deletes keys of different segments, without committing.
  void AppendDeletes(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string deletion = EncodeDelete(std::to_string(index * 71 % key_count_));
      ASSERT_EQ(node_.Append(kDataSlot, deletion), Admission::kAdmitted);
    }
  }

  // Starts epochs of every other slot, which needs no admission, until the log has no space.
  void ExhaustLog() {
    do {
      ++epoch_;
      for (SlotId slot = kDataSlot + 1; slot < kSlotCount; ++slot) AppendEntry(slot, "");
      node_.world.RunFor(2s);
    } while (IsDurable(kSlotCount - 1));
  }

  bool CommitNextEntry(SlotId slot) {
    const SlotLogState state = node_.GetPartition().GetLogState(slot);
    if (state.committed.sequence == state.durable_sequence) return false;
    node_.GetPartition().CommitNextEntry(slot, CachePriority::kStandby);
    return true;
  }

  void CommitAllAndExpectProgress() {
    for (int round = 0; round < 10; ++round) {
      for (SlotId slot = 0; slot < kSlotCount; ++slot) node_.CommitDurableEntries(slot);
      node_.world.RunFor(2s);
    }
    ASSERT_TRUE(IsDurable(kSlotCount - 1));
    EXPECT_EQ(node_.Append(kDataSlot, EncodeDelete("1"), epoch_), Admission::kAdmitted);
  }

  TestNode node_;
  int key_count_ = 0;
  Epoch epoch_ = 1;
};

TEST_P(MarkSpaceTest, EverySlotCommitsAtOnce) {
  AppendDeletes(20);
  ExhaustLog();
  CommitAllAndExpectProgress();
}

TEST_P(MarkSpaceTest, EverySlotCommitsOneEntryPerPassOfTheCleaner) {
  AppendDeletes(20);
  ExhaustLog();
  for (int round = 0; round < 20; ++round) {
    for (SlotId slot = 0; slot < kSlotCount; ++slot) CommitNextEntry(slot);
    node_.world.RunFor(2s);
  }
  CommitAllAndExpectProgress();
}

TEST_P(MarkSpaceTest, OneEntryCommitsPerPassOfTheCleaner) {
  AppendDeletes(300);
  ExhaustLog();
  while (CommitNextEntry(kDataSlot)) node_.world.RunFor(200ms);
  CommitAllAndExpectProgress();
}

TEST_P(MarkSpaceTest, CleanerFlushesOnlyOriginsThatDoNotFit) {
  AppendDeletes(20);
  ExhaustLog();
  const Counter& cleaned_segment_count = node_.GetPartition().GetStats().cleaned_segment_count;
  const uint64_t initial_count = cleaned_segment_count.Get();
  node_.CommitDurableEntries(kDataSlot);  // Only the first pass has a mark to flush.
  for (int count = 0; count < 2000; ++count) {
    node_.GetPartition().AppendOrigins(AsBytes(protocol::WriteOrigin{}));
    // A waiting writer makes the partition poll its cleaner.
    std::ignore = node_.GetPartition().ReserveSpace(kDataSlot, EncodePut("key", "value"),
                                                    WriteOrigin::kPendingVoter);
    node_.world.RunFor(1ms);
  }
  EXPECT_GE(cleaned_segment_count.Get() - initial_count, 10);
  CommitAllAndExpectProgress();
}

INSTANTIATE_TEST_SUITE_P(, MarkSpaceTest, testing::Bool());

}  // namespace
}  // namespace slotkv::storage
