#pragma once

#include <absl/random/discrete_distribution.h>
#include <absl/random/random.h>

#include <cstdint>
#include <vector>

#include "benchmarks/load/key_space.h"
#include "benchmarks/load/workload.h"

namespace slotkv::bench {

using RandomGenerator = absl::InsecureBitGen;

// Draws key indexes from a workload's distribution in constant time.
//
// Zipf ranks are grouped into bands whose first and last rank differ by at most 1/512, so the 1,023
// most popular keys have their exact probability. A band is drawn from an alias table, and a rank
// uniformly within it. This holds for any exponent.
// Threads: one at a time.
class KeySampler {
 public:
  // `workload` and `keys` must outlive the sampler.
  KeySampler(const Workload& workload, const KeySpace& keys);

  // Moves the popular keys to their position at `elapsed_seconds` into the run.
  void SetTime(double elapsed_seconds);

  uint32_t DrawKeyIndex(RandomGenerator& random);

 private:
  uint64_t DrawRank(RandomGenerator& random);

  const Workload& workload_;
  const KeySpace& keys_;
  std::vector<uint32_t> band_starts_;  // Followed by the key count.
  absl::discrete_distribution<uint32_t> bands_;
  uint64_t stride_ = 1;  // Coprime to the key count, so that scrambling is a permutation.
  uint64_t offset_ = 0;
};

}  // namespace slotkv::bench
