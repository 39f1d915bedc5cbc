#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace slotkv::simulation {

struct SeedRunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  size_t worker_count = 1;
  uint64_t max_failure_count = 20;  // No further seed starts after this many have failed.
  std::string scenario_pattern;     // A regular expression for DescribeScenario().
  std::string only_fault;           // See RunSeed().
  bool check_determinism = false;   // Runs each seed twice, and fails it if the results differ.
};

struct SeedTotals {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t last_failed_seed = 0;
  uint64_t operation_count = 0;
  uint64_t event_count = 0;
  uint64_t simulated_ms = 0;
  std::map<std::string, uint64_t> probe_counts;  // Without those of workers that crashed.
};

// Runs the seeds in forked worker processes, and prints each failure. A seed that aborts or hangs
// its worker fails, and another worker continues.
SeedTotals RunSeeds(const SeedRunnerOptions& options);

}  // namespace slotkv::simulation
