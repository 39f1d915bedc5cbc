#include "benchmarks/load/rate_search.h"

#include <gtest/gtest.h>

#include <set>

namespace slotkv::bench {
namespace {

constexpr double kMaxRate = 1000;
constexpr size_t kStepCount = 12;

// Returns the rate of the best trial, or 0. The trials of `inverted_steps` give the wrong result.
double SearchThreshold(double threshold, const std::set<size_t>& inverted_steps = {}) {
  RateSearch search(kMaxRate);
  std::vector<double> rates;
  for (size_t step = 0; step < kStepCount; ++step) {
    rates.push_back(search.EstimateThreshold());
    search.RecordTrial(rates.back(), (rates.back() <= threshold) != inverted_steps.contains(step));
  }
  const std::optional<size_t> best_index = search.FindBestTrial();
  return best_index ? rates[*best_index] : 0;
}

TEST(RateSearchTest, ApproachesAnExactThresholdFromBelow) {
  for (double threshold = 50; threshold <= kMaxRate; threshold += 50) {
    EXPECT_LE(SearchThreshold(threshold), threshold);
    EXPECT_GE(SearchThreshold(threshold), threshold - 0.04 * kMaxRate);
  }
}

TEST(RateSearchTest, RecoversFromAnyOneWrongResult) {
  for (const double threshold : {200, 450, 870}) {
    for (size_t step = 0; step < kStepCount; ++step) {
      EXPECT_NEAR(SearchThreshold(threshold, {step}), threshold, 0.1 * kMaxRate) << step;
    }
  }
}

TEST(RateSearchTest, OnePassAmongFailuresIsNoResult) {
  EXPECT_EQ(SearchThreshold(0), 0);
  EXPECT_EQ(SearchThreshold(0, {0}), 0);
}

}  // namespace
}  // namespace slotkv::bench
