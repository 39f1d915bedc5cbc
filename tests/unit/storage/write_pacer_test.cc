#include "storage/write_pacer.h"

#include <gtest/gtest.h>

namespace slotkv::storage {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;

class WritePacerTest : public testing::Test {
 protected:
  // Serves `lookup_rate` lookups for one second. Returns the limit of a commit that then starts
  // `commit_interval` after the previous one.
  size_t ComputeLimit(uint64_t lookup_rate, Duration commit_interval) {
    now_ += 1000ms;
    lookup_count_ += lookup_rate;
    pacer_.RecordCommit(now_ - commit_interval);
    return pacer_.ComputeEntryLimit(now_, lookup_count_);
  }

 private:
  WritePacer pacer_;
  Instant now_;
  uint64_t lookup_count_ = 0;
};

TEST_F(WritePacerTest, LimitsOnlyWhileThereAreLookups) {
  EXPECT_EQ(ComputeLimit(0, 1ms), SIZE_MAX);
  EXPECT_EQ(ComputeLimit(10'000, 1ms), 80);
  EXPECT_EQ(ComputeLimit(999, 1ms), SIZE_MAX);
}

TEST_F(WritePacerTest, AllowsLargerCommitsOnASlowDevice) {
  EXPECT_EQ(ComputeLimit(10'000, 10ms), 800);
}

TEST_F(WritePacerTest, AllowsMoreEntriesWithMoreLookups) {
  EXPECT_EQ(ComputeLimit(100'000, 1ms), 400);
}

TEST_F(WritePacerTest, AllowsAMinimumNumberOfEntries) { EXPECT_EQ(ComputeLimit(10'000, 1us), 32); }

}  // namespace
}  // namespace slotkv::storage
