// Runs a whole cluster, its clients and its faults from one seed, in simulated time.
#pragma once

#include <cstdint>
#include <string>

namespace slotkv::simulation {

struct RunResult {
  std::string failure;  // Empty if every check passed.
  uint64_t event_count = 0;
  uint64_t operation_count = 0;  // Those that succeeded.
  int64_t duration_ns = 0;       // In simulated time.

  bool operator==(const RunResult&) const = default;
};

// Checks that every key is linearizable throughout and that, once the faults have ended, the
// cluster becomes healthy and every key is readable and writable. Equal seeds give equal runs.
// Sets the pattern of the default logger, so that it prints simulated time.
// Unless `only_fault` is empty, no other type of fault is injected.
RunResult RunSeed(uint64_t seed, const std::string& only_fault);

}  // namespace slotkv::simulation
