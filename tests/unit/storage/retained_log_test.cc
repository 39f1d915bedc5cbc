#include "storage/log/retained_log.h"

#include <gtest/gtest.h>

namespace slotkv::storage {
namespace {

constexpr Geometry kGeometry{.segment_bytes = kMiB};

void AddEntry(RetainedLog& log, RetainedLog::Chain& chain, Sequence sequence,
              uint32_t fragment_count = 1) {
  RetainedLog::Entry entry;
  for (uint32_t index = 0; index < fragment_count; ++index) {
    entry.push_back(
        {.frame = {.offset = index * kMiB + 8 * sequence, .size = 8}, .ordinal = index});
  }
  log.Add(chain, sequence, entry);
}

TEST(RetainedLogTest, FindsAnEntryOnlyWithAllOfItsFragments) {
  RetainedLog log(/*capacity=*/5, kGeometry);
  RetainedLog::Chain chain;
  AddEntry(log, chain, 1, /*fragment_count=*/3);
  AddEntry(log, chain, 2, /*fragment_count=*/2);
  const auto entries = log.Find(chain, 1, /*max_count=*/2);
  ASSERT_EQ(entries.size(), 2);
  ASSERT_EQ(entries[0].size(), 3);
  EXPECT_EQ(entries[0].back().ordinal, 2);
  EXPECT_EQ(entries[1].size(), 2);
  AddEntry(log, chain, 3);
  EXPECT_TRUE(log.Find(chain, 1, /*max_count=*/2).empty());
  EXPECT_EQ(log.Find(chain, 2, /*max_count=*/2).size(), 2);
}

TEST(RetainedLogTest, FindsEveryRangeOfInterleavedSlotsUntilOverwritten) {
  constexpr Sequence kLastSequence = 3000;
  constexpr Sequence kFirstRetainedSequence = 2001;
  // Four of each slot's last 1,000 entries have a second node.
  RetainedLog log(/*capacity=*/2008, kGeometry);
  RetainedLog::Chain chain;
  RetainedLog::Chain other_chain;
  for (Sequence sequence = 1; sequence <= kLastSequence; ++sequence) {
    AddEntry(log, other_chain, sequence + 50000);
    AddEntry(log, chain, sequence);
  }
  for (Sequence first = 0; first <= kLastSequence + 1; ++first) {
    const auto entries = log.Find(chain, first, /*max_count=*/10);
    const size_t expected_count =
        first < kFirstRetainedSequence ? 0 : std::min<size_t>(10, kLastSequence + 1 - first);
    ASSERT_EQ(entries.size(), expected_count) << first;
    for (size_t i = 0; i < entries.size(); ++i)
      ASSERT_EQ(entries[i][0].frame.offset, 8 * (first + i));
  }
}

TEST(RetainedLogTest, ForgetsEntriesOfAReusedSegment) {
  RetainedLog log(/*capacity=*/10, kGeometry);
  RetainedLog::Chain chain;
  for (const SegmentOrdinal ordinal : {1, 2}) {
    log.Add(chain, ordinal, RetainedLog::Entry{{.frame = {.size = 8}, .ordinal = ordinal}});
  }
  EXPECT_TRUE(log.Find(chain, 1, /*max_count=*/2).empty());
  EXPECT_EQ(log.Find(chain, 2, /*max_count=*/2).size(), 1);
}

TEST(RetainedLogTest, ForgetsEntriesBeforeGap) {
  RetainedLog log(/*capacity=*/1000, kGeometry);
  RetainedLog::Chain chain;
  for (Sequence sequence = 1; sequence <= 600; ++sequence) {
    if (sequence != 300) AddEntry(log, chain, sequence);
  }
  for (const Sequence first : {1, 256, 299, 300})
    EXPECT_TRUE(log.Find(chain, first, 1).empty()) << first;
  EXPECT_EQ(log.Find(chain, 301, 1000).size(), 300);
}

}  // namespace
}  // namespace slotkv::storage
