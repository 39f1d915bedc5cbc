#include "benchmarks/load/runner.h"

#include <algorithm>
#include <ctime>

#include "benchmarks/load/threads.h"

namespace slotkv::bench {
namespace {

constexpr auto kProgressInterval = std::chrono::seconds(1);

double GetProcessCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Returns whether every thread finished before `deadline`.
bool WaitForThreads(const std::vector<std::future<void>>& threads, Clock::time_point deadline) {
  return std::ranges::all_of(threads, [deadline](const std::future<void>& thread) {
    return thread.wait_until(deadline) == std::future_status::ready;
  });
}

}  // namespace

std::unique_ptr<RunResult> RunActivity(Activity activity, const Dataset& dataset,
                                       const RunEnvironment& environment) {
  const Workload& workload = dataset.workload;
  const bool is_sweep = activity != Activity::kRunWorkload;
  Schedule schedule{activity, environment.is_interrupted};
  std::vector<std::unique_ptr<Worker>> workers(workload.threads);
  JoinThreads(StartThreads(workers.size(), workload.cpus, [&](size_t index) {
    workers[index] = std::make_unique<Worker>(dataset, schedule, environment.create_driver);
  }));

  auto result = std::make_unique<RunResult>();
  const bool has_warmup = !is_sweep && workload.warmup_seconds > 0;
  if (!has_warmup) result->first_snapshot = environment.probe_servers();
  schedule.start = Clock::now();
  schedule.measurement_start =
      schedule.start + ToDuration(has_warmup ? workload.warmup_seconds : 0);
  schedule.end = is_sweep ? Clock::time_point::max()
                          : schedule.measurement_start + ToDuration(workload.duration_seconds);
  auto threads =
      StartThreads(workers.size(), workload.cpus, [&](size_t index) { workers[index]->Run(); });

  if (has_warmup) {
    WaitForThreads(threads, schedule.measurement_start);
    result->first_snapshot = environment.probe_servers();
  }
  const double first_cpu_seconds = GetProcessCpuSeconds();
  if (!is_sweep) WaitForThreads(threads, schedule.end);
  while (is_sweep && !WaitForThreads(threads, Clock::now() + kProgressInterval)) {
    uint64_t key_count = 0;
    for (const auto& worker : workers) key_count += worker->GetFinishedKeyCount();
    environment.report_progress(key_count, ToSeconds(Clock::now() - schedule.start));
  }
  result->start_time = schedule.measurement_start;
  result->seconds =
      std::max(0.0, ToSeconds(std::min(Clock::now(), schedule.end) - schedule.measurement_start));
  result->generator_cpu_seconds = GetProcessCpuSeconds() - first_cpu_seconds;
  result->last_snapshot = environment.probe_servers();

  JoinThreads(std::move(threads));
  for (const auto& worker : workers) result->statistics.Merge(worker->GetStatistics());
  return result;
}

}  // namespace slotkv::bench
