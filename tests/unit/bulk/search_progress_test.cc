#include "bulk/dump/search_progress.h"

#include <gtest/gtest.h>

namespace slotkv::bulk {
namespace {

constexpr auto kHalfInterval = SearchProgress::kInterval / 2;

TEST(SearchProgressTest, AbandonsOnlyAfterAnIntervalWithLessThanOneEntryPerSlot) {
  SearchProgress progress;
  EXPECT_FALSE(progress.RecordRead(kHalfInterval, 60, 100));
  EXPECT_FALSE(progress.RecordRead(kHalfInterval, 40, 100));
  EXPECT_FALSE(progress.RecordRead(kHalfInterval, 0, 100));
  EXPECT_TRUE(progress.RecordRead(kHalfInterval, 99, 100));
  EXPECT_FALSE(progress.RecordRead(kHalfInterval, 0, 100));
}

}  // namespace
}  // namespace slotkv::bulk
