#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace slotkv::bench {

// Finds the rate at which trials change from passing to failing, although any one trial may give
// the opposite result. It is a probabilistic bisection: each result shifts a distribution over the
// threshold, and the next trial runs at its median. An unexpected pass and an unexpected failure
// have the same weight (journal/decisions/tooling/load-generator.md).
class RateSearch {
 public:
  explicit RateSearch(double max_rate) : max_rate_(max_rate) {}

  // Returns the current estimate of the threshold, which is also the rate of the next trial.
  double EstimateThreshold() const;
  void RecordTrial(double rate, bool has_passed) { trials_.push_back({rate, has_passed}); }
  // Returns the index of the fastest trial that passed at or below the estimate, if there is one.
  std::optional<size_t> FindBestTrial() const;

 private:
  struct Trial {
    double rate;
    bool has_passed;
  };

  double max_rate_;
  std::vector<Trial> trials_;
};

}  // namespace slotkv::bench
