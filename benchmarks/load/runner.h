#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "benchmarks/load/server_probe.h"
#include "benchmarks/load/worker.h"

namespace slotkv::bench {

struct RunResult {
  Statistics statistics;
  double seconds = 0;            // The measured interval.
  Clock::time_point start_time;  // Of that interval.
  double generator_cpu_seconds = 0;
  ServerSnapshot first_snapshot;  // At the start of the measured interval.
  ServerSnapshot last_snapshot;   // At its end.
};

struct RunEnvironment {
  DriverFactory create_driver;
  std::function<ServerSnapshot()> probe_servers;
  // Called about once per second during a sweep.
  std::function<void(uint64_t key_count, double seconds)> report_progress;
  const std::atomic<bool>& is_interrupted;  // Ends the run early.
};

// Runs `activity` on the workload's threads. Throws if a driver cannot be created, in which case
// nothing has been sent.
std::unique_ptr<RunResult> RunActivity(Activity activity, const Dataset& dataset,
                                       const RunEnvironment& environment);

}  // namespace slotkv::bench
