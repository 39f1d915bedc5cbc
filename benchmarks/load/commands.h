// The subcommands of slotkv-bench that access a store. Each prints its report to standard output,
// and throws on invalid input or if no server answers at the start.
#pragma once

#include <atomic>
#include <string>

#include "benchmarks/load/worker.h"

namespace slotkv::bench {

enum class ExitStatus : uint8_t { kSuccess, kWrongAnswer, kInvalidInput, kRequestsFailed };

struct CommandOptions {
  Workload workload;
  std::string state_path;  // Empty: the history is neither loaded nor saved.
  bool print_json = false;
  bool allow_errors = false;
};

struct SearchOptions {
  double p99_limit_us = 1000;
  double update_p99_limit_us = 20'000;  // Applies to updates beside lookups.
  double confirmation_seconds = 0;
  uint32_t step_count = 12;
  double max_rate = 0;  // 0: the rate of a closed-loop run.
};

ExitStatus ExecuteActivity(Activity activity, const CommandOptions& options,
                           const std::atomic<bool>& is_interrupted);

// Searches the rate with RateSearch. A trial passes if nothing fails and the p99 of lookups (of
// updates, if the workload is write-only) is within the limit. With `confirmation_seconds`, the
// result is the first run of that length that passes, at the rate found or up to 35% below it.
ExitStatus SearchRate(const CommandOptions& options, const SearchOptions& search,
                      const std::atomic<bool>& is_interrupted);

}  // namespace slotkv::bench
