#include "tests/simulation/cluster/seed_runner.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <regex>
#include <sstream>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/types.h"
#include "tests/simulation/cluster/run_context.h"
#include "tests/simulation/cluster/simulation.h"

namespace slotkv::simulation {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;

// An object in memory that forked processes share.
template <typename T>
class SharedObject {
 public:
  SharedObject() {
    void* const memory =
        mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    SLOTKV_CHECK(memory != MAP_FAILED, "mmap: {}", std::strerror(errno));
    object_ = new (memory) T;
  }
  SharedObject(const SharedObject&) = delete;
  SharedObject& operator=(const SharedObject&) = delete;
  ~SharedObject() { munmap(object_, sizeof(T)); }

  T* operator->() const { return object_; }

 private:
  T* object_;
};

struct Progress {
  std::atomic<uint64_t> next_seed_index;
  std::atomic<uint64_t> seed_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> last_failed_seed;
  std::atomic<uint64_t> operation_count;
  std::atomic<uint64_t> event_count;
  std::atomic<uint64_t> simulated_ms;
};

struct WorkerState {
  uint64_t current_seed = 0;
  std::array<char, 64 * kKiB> probe_counts{};  // Lines of a name and a count, written at exit.
};

class SeedRunner {
 public:
  explicit SeedRunner(const SeedRunnerOptions& options) : options_(options) {}

  SeedTotals Run() {
    for (size_t count = 0; count < options_.worker_count; ++count) StartWorker();
    SeedTotals totals;
    while (!workers_.empty()) {
      int status = 0;
      const auto worker = workers_.extract(wait(&status));
      if (worker.empty()) continue;
      const SharedObject<WorkerState>& state = *worker.mapped();
      std::istringstream lines(state->probe_counts.data());
      uint64_t count = 0;
      for (std::string name; lines >> name >> count;) totals.probe_counts[name] += count;
      if (status == 0) continue;
      ReportFailure(state->current_seed,
                    WIFSIGNALED(status)
                        ? fmt::format("the worker ended by signal: {}", strsignal(WTERMSIG(status)))
                        : fmt::format("the worker exited with code {}", WEXITSTATUS(status)));
      StartWorker();
    }
    totals.seed_count = progress_->seed_count;
    totals.failure_count = progress_->failure_count;
    totals.last_failed_seed = progress_->last_failed_seed;
    totals.operation_count = progress_->operation_count;
    totals.event_count = progress_->event_count;
    totals.simulated_ms = progress_->simulated_ms;
    return totals;
  }

 private:
  bool HasFailedEnough() const { return progress_->failure_count >= options_.max_failure_count; }

  void StartWorker() {
    if (HasFailedEnough() || progress_->next_seed_index >= options_.seed_count) return;
    auto state = std::make_unique<SharedObject<WorkerState>>();
    const pid_t process = fork();
    SLOTKV_CHECK(process >= 0, "fork: {}", std::strerror(errno));
    if (process == 0) {
      RunWorker(*state);
      std::exit(0);
    }
    workers_[process] = std::move(state);
  }

  void RunWorker(const SharedObject<WorkerState>& state) {
    for (uint64_t index = 0;
         !HasFailedEnough() && (index = progress_->next_seed_index++) < options_.seed_count;) {
      const uint64_t seed = state->current_seed = options_.first_seed + index;
      if (!std::regex_search(DescribeScenario(RunContext(seed).scenario), scenario_regex_))
        continue;
      ++progress_->seed_count;
      alarm(kSeedTimeoutSeconds);
      RunResult result = RunSeed(seed, options_.only_fault);
      if (options_.check_determinism && RunSeed(seed, options_.only_fault) != result) {
        result.failure = "a second run of the seed differs";
      }
      progress_->operation_count += result.operation_count;
      progress_->event_count += result.event_count;
      progress_->simulated_ms += result.duration_ns / 1'000'000;
      if (!result.failure.empty()) ReportFailure(seed, result.failure);
    }
    std::string text;
    for (const auto& [name, count] : instrumentation::GetProbeCounts()) {
      if (name.find(':') != std::string::npos) continue;  // It names a single event.
      text += fmt::format("{} {}\n", name, count);
    }
    SLOTKV_CHECK(text.size() < state->probe_counts.size());
    text.copy(state->probe_counts.data(), text.size());
  }

  void ReportFailure(uint64_t seed, const std::string& failure) {
    ++progress_->failure_count;
    progress_->last_failed_seed = seed;
    fmt::print("seed {} failed: {}\n", seed, failure);
    std::fflush(stdout);
  }

  const SeedRunnerOptions options_;
  const std::regex scenario_regex_{options_.scenario_pattern};
  SharedObject<Progress> progress_;
  std::map<pid_t, std::unique_ptr<SharedObject<WorkerState>>> workers_;
};

}  // namespace

SeedTotals RunSeeds(const SeedRunnerOptions& options) { return SeedRunner(options).Run(); }

}  // namespace slotkv::simulation
