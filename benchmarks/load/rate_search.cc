#include "benchmarks/load/rate_search.h"

#include <algorithm>
#include <cmath>

namespace slotkv::bench {
namespace {

// The assumed odds that a trial's result is on the right side of the threshold.
constexpr double kOdds = 4;

}  // namespace

double RateSearch::EstimateThreshold() const {
  std::vector<double> bounds = {0, max_rate_};
  for (const Trial& trial : trials_) bounds.push_back(trial.rate);
  std::ranges::sort(bounds);
  std::vector<double> cumulative_weights = {0};  // By bound.
  for (size_t index = 1; index < bounds.size(); ++index) {
    const auto agreeing_count = std::ranges::count_if(trials_, [&](const Trial& trial) {
      return trial.has_passed == (trial.rate < bounds[index]);
    });
    cumulative_weights.push_back(cumulative_weights.back() + (bounds[index] - bounds[index - 1]) *
                                                                 std::pow(kOdds, agreeing_count));
  }
  const double half = cumulative_weights.back() / 2;
  const size_t end =
      std::ranges::lower_bound(cumulative_weights, half) - cumulative_weights.begin();
  if (end == 0) return 0;
  return std::lerp(bounds[end - 1], bounds[end],
                   (half - cumulative_weights[end - 1]) /
                       (cumulative_weights[end] - cumulative_weights[end - 1]));
}

std::optional<size_t> RateSearch::FindBestTrial() const {
  const double threshold = EstimateThreshold();
  std::optional<size_t> best_index;
  for (size_t index = 0; index < trials_.size(); ++index) {
    const Trial& trial = trials_[index];
    if (trial.has_passed && trial.rate <= threshold &&
        (!best_index || trial.rate > trials_[*best_index].rate)) {
      best_index = index;
    }
  }
  return best_index;
}

}  // namespace slotkv::bench
