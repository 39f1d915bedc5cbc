#include "storage/retained_log.h"

#include <gtest/gtest.h>

namespace slotkv::storage {
namespace {

void AddEntry(RetainedLog& log, RetainedLog::Chain& chain, Sequence sequence) {
  log.Add(chain, sequence, {.frame = {.offset = sequence, .size = 8}});
}

TEST(RetainedLogTest, FindsEveryRangeOfInterleavedSlotsUntilOverwritten) {
  constexpr Sequence kLastSequence = 3000;
  constexpr Sequence kFirstRetainedSequence = 2001;
  RetainedLog log(/*capacity=*/2000);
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
    for (size_t i = 0; i < entries.size(); ++i) ASSERT_EQ(entries[i].frame.offset, first + i);
  }
}

TEST(RetainedLogTest, ForgetsEntriesBeforeGap) {
  RetainedLog log(/*capacity=*/1000);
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
