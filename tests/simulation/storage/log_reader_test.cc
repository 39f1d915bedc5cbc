// The sequential reader of a partition's committed entries.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kSlot = 1;

std::vector<std::string> ReadAllMutations(TestNode& node) {
  std::vector<std::string> mutations;
  for (std::optional<LogCursor> cursor = LogCursor(); cursor;) {
    bool is_done = false;
    node.GetPartition().ReadLog(*cursor, [&](const LogReadResult& result) {
      for (const SlotEntry& entry : result.entries) mutations.emplace_back(entry.entry.mutations);
      cursor = result.byte_count == 0 ? std::nullopt : std::optional(result.next_cursor);
      is_done = true;
    });
    node.WaitUntil([&] { return is_done; }, "a read of the log ends");
  }
  return mutations;
}

// It spans several batches, and two segments of the default size.
std::string EncodeLargeEntry(std::string_view prefix) {
  std::string mutations;
  for (int index = 0; index < 30; ++index) {
    mutations += EncodePut(fmt::format("{}{}.", prefix, index), std::string(300, 'v'));
  }
  return mutations;
}

void WriteUnchecked(TestNode& node, Sequence sequence, std::string_view mutations) {
  node.AppendUnchecked(kSlot, {.position = {1, sequence}, .mutations = mutations});
  node.WaitUntil([&] { return node.durable_sequences[kSlot] >= sequence; }, "an entry is durable");
  node.CommitDurableEntries(kSlot);
}

TEST(LogReaderTest, HidesOnlyDiscardedEntries) {
  TestNode node;
  const std::vector<std::string> expected = {EncodePut("a", "1"), EncodePut("a", "2")};
  node.Write(kSlot, expected[0]);
  node.Append(kSlot, EncodePut("a", "discarded"));
  node.AppendUnchecked(kSlot, {.position = {2, 2}, .mutations = expected[1]});
  node.WaitForDurableCommits();
  node.CommitDurableEntries(kSlot);
  EXPECT_EQ(ReadAllMutations(node), expected);
}

TEST(LogReaderTest, JoinsTheFragmentsOfLargeEntries) {
  TestNode node;
  const std::vector<std::string> expected = {EncodePut("a", "1"), EncodeLargeEntry("b"),
                                             EncodeLargeEntry("c"), EncodePut("d", "2")};
  Sequence sequence = 0;
  for (const std::string& mutations : expected) WriteUnchecked(node, ++sequence, mutations);
  EXPECT_EQ(ReadAllMutations(node), expected);
}

TEST(LogReaderTest, OmitsAnEntryWithACorruptFragment) {
  TestNode node;
  WriteUnchecked(node, 1, EncodeLargeEntry("large"));
  WriteUnchecked(node, 2, EncodePut("small", "1"));
  node.CorruptOccurrences("large15.");
  EXPECT_EQ(ReadAllMutations(node), std::vector{EncodePut("small", "1")});
}

}  // namespace
}  // namespace slotkv::storage
