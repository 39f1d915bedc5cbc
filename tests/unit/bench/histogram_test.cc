#include "base/histogram.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(HistogramTest, EmptyHistogramReportsZero) { EXPECT_EQ(Histogram().GetQuantile(0.99), 0); }

TEST(HistogramTest, QuantileIsAnUpperBoundWithinThePrecision) {
  for (uint64_t value = 1; value < UINT64_MAX / 3; value = value * 3 - 1) {
    Histogram histogram;
    histogram.Record(value);
    histogram.Record(UINT64_MAX);
    EXPECT_GE(histogram.GetQuantile(0.5), value);
    EXPECT_LE(histogram.GetQuantile(0.5), value + value / 128);
    EXPECT_EQ(histogram.GetQuantile(1), UINT64_MAX);
  }
}

TEST(HistogramTest, MergeCombinesRanks) {
  Histogram low;
  Histogram high;
  for (uint64_t value = 1; value <= 100; ++value) (value <= 50 ? low : high).Record(value);
  low.Merge(high);
  EXPECT_EQ(low.GetCount(), 100);
  EXPECT_EQ(low.GetQuantile(0.5), 50);
  EXPECT_EQ(low.GetQuantile(0.99), 99);
  EXPECT_EQ(low.GetMaximum(), 100);
}

}  // namespace
}  // namespace slotkv
