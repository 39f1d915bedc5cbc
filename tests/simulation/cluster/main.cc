// slotkv-simulate: runs the whole-cluster simulation for a range of seeds, or replays one.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <thread>

#include "base/instrumentation.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/seed_runner.h"
#include "tests/simulation/cluster/simulation.h"

namespace slotkv::simulation {
namespace {

// Returns whether the seed passed.
bool ReplaySeed(uint64_t seed, const std::string& only_fault, bool logs_operations) {
  spdlog::set_level(logs_operations ? spdlog::level::trace : spdlog::level::debug);
  const RunResult result = RunSeed(seed, only_fault);
  fmt::print("seed {}: {} operations, {} events: {}\n", seed, result.operation_count,
             result.event_count, result.failure.empty() ? "passed" : result.failure);
  return result.failure.empty();
}

SeedTotals RunSeedRange(const SeedRunnerOptions& options, bool prints_probes) {
  spdlog::set_level(spdlog::level::off);
  SeedTotals totals = RunSeeds(options);
  if (prints_probes) {
    for (const auto& [name, count] : totals.probe_counts) fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} seeds, {} failed; {} successful operations, {} events, {} simulated seconds\n",
             totals.seed_count, totals.failure_count, totals.operation_count, totals.event_count,
             totals.simulated_ms / 1000);
  return totals;
}

// Returns whether a seed fails with `planted_bug` and passes without it.
bool CatchPlantedBug(SeedRunnerOptions options, const std::string& planted_bug) {
  std::optional<instrumentation::ScopedPlantedBug> bug(planted_bug);
  const SeedTotals totals = RunSeedRange(options, /*prints_probes=*/false);
  if (totals.failure_count == 0) return false;
  bug.reset();
  fmt::print("seed {} without the planted bug:\n", totals.last_failed_seed);
  std::fflush(stdout);
  options.first_seed = totals.last_failed_seed;
  options.seed_count = 1;
  return RunSeedRange(options, /*prints_probes=*/false).failure_count == 0;
}

}  // namespace
}  // namespace slotkv::simulation

int main(int argc, char** argv) {
  using slotkv::simulation::SeedRunnerOptions;
  CLI::App app("Simulates a cluster under faults, and checks linearizability and liveness.");
  app.option_defaults()->always_capture_default();
  SeedRunnerOptions options{.worker_count =
                                std::clamp(std::thread::hardware_concurrency(), 1U, 8U)};
  std::optional<uint64_t> replayed_seed;
  bool logs_operations = false;
  std::string planted_bug;
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seed-count", options.seed_count)->check(CLI::PositiveNumber);
  app.add_option("--workers", options.worker_count, "Processes")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--scenario", options.scenario_pattern,
                 "Skip the seeds whose scenario, the first line of a replay, lacks this regex");
  app.add_option("--fault", options.only_fault, "Inject only this fault; a replay needs it too")
      ->check(CLI::IsMember(slotkv::simulation::FaultInjector::ListFaultNames()));
  app.add_flag("--check-determinism", options.check_determinism, "Run each seed twice");
  CLI::Option* const replay =
      app.add_option("--replay", replayed_seed, "Run one seed, with logs in simulated time");
  app.add_flag("--log-operations", logs_operations, "Also log each client operation and probe")
      ->needs(replay);
  app.add_option("--planted-bug", planted_bug,
                 "Activate a SLOTKV_PLANTED_BUG, and exit with 0 only if a seed catches it");
  CLI11_PARSE(app, argc, argv);

  if (replayed_seed) {
    const slotkv::instrumentation::ScopedPlantedBug bug(planted_bug);
    const bool has_passed =
        slotkv::simulation::ReplaySeed(*replayed_seed, options.only_fault, logs_operations);
    return has_passed == planted_bug.empty() ? 0 : 1;
  }
  if (planted_bug.empty()) {
    return slotkv::simulation::RunSeedRange(options, /*prints_probes=*/true).failure_count == 0 ? 0
                                                                                                : 1;
  }
  if (app.count("--max-failures") == 0) options.max_failure_count = 1;
  return slotkv::simulation::CatchPlantedBug(options, planted_bug) ? 0 : 1;
}
