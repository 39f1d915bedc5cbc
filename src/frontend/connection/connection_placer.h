#pragma once

#include <span>
#include <vector>

#include "base/types.h"

namespace slotkv::frontend {

// Chooses the core of a new connection by the cores' recent loads
// (journal/decisions/frontend/connection-balancing.md).
class ConnectionPlacer {
 public:
  struct CoreSample {
    Duration busy_duration{};  // Scheduler::GetForegroundDuration().
    size_t connection_count = 0;
  };

  explicit ConnectionPlacer(size_t core_count) : cores_(core_count) {}

  // Measures the loads since the last measurement, unless that was too recent.
  void UpdateLoads(std::span<const CoreSample> samples, Instant now);
  // Returns the index of the core with the fewest connections among the least loaded ones.
  size_t SelectCore(std::span<const CoreSample> samples, Instant now);

 private:
  struct CoreState {
    Duration busy_duration{};  // At `update_time_`.
    double utilization = 0;    // Includes an estimate for the connections placed since then.
  };

  std::vector<CoreState> cores_;
  Instant update_time_;
  double connection_utilization_ = 0;  // The mean of one connection.
};

}  // namespace slotkv::frontend
