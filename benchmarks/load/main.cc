// slotkv-bench: generates load and verifies every answer. See docs/performance.md.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "benchmarks/load/commands.h"
#include "benchmarks/load/machine_limits.h"
#include "tools/common/arguments.h"

namespace slotkv::bench {
namespace {

std::atomic<bool> is_interrupted{false};

void ConfigureProcess() {
  // The first signal ends the run in order. A second one kills the process.
  struct sigaction action = {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);

  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.set_version_flag("--version", SLOTKV_VERSION);
    app_.option_defaults()->always_capture_default();
    app_.footer(
        "Exit status: 0 every answer was right; 1 a wrong answer; 2 invalid input or no server;\n"
        "3 a request failed, the backlog overflowed or no rate met the limit.");
    AddActivity("load", "Put every key", Activity::kSweepPuts);
    AddActivity("run", "Run the workload", Activity::kRunWorkload);
    AddSearch();
    AddActivity("verify", "Read every key", Activity::kSweepLookups);
    AddActivity("delete", "Delete every key", Activity::kSweepDeletes);
    AddLimits();
  }

  ExitStatus Execute(int argument_count, char** arguments) {
    try {
      tools::ParseArguments(app_, std::span(arguments, argument_count));
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kInvalidInput;
    } catch (const std::exception& error) {
      fmt::print(stderr, "slotkv-bench: {}\n", error.what());
      return ExitStatus::kInvalidInput;
    }
    return status_;
  }

 private:
  CLI::App& AddStoreCommand(const std::string& name, const std::string& description,
                            const std::function<ExitStatus()>& execute) {
    CLI::App& command = *app_.add_subcommand(name, description);
    command.option_defaults()->take_last();
    command.add_option("workload,--workload", workload_path_, "A TOML file; flags override it");
    command.add_option("--state", options_.state_path,
                       "The file of acknowledged versions, which `load` creates");
    command.add_flag("--json", options_.print_json, "Print JSON instead of a table");
    command.add_flag("--allow-errors", options_.allow_errors,
                     "Exit with 0 even if requests fail or the backlog overflows");
    AddWorkloadOptions(command, options_.workload);
    access_flags_.AddTo(command);
    command.callback([this, &command, execute] {
      if (!workload_path_.empty()) ApplyWorkloadFile(workload_path_, command);
      ValidateWorkload(options_.workload);
      options_.workload.access = access_flags_.Load();
      status_ = execute();
    });
    return command;
  }

  void AddActivity(const std::string& name, const std::string& description, Activity activity) {
    AddStoreCommand(name, description, [this, activity] {
      return ExecuteActivity(activity, options_, is_interrupted);
    });
  }

  void AddSearch() {
    CLI::App& command =
        AddStoreCommand("search", "Find the highest rate whose whole-batch p99 is within a limit",
                        [this] { return SearchRate(options_, search_, is_interrupted); });
    command.add_option("--p99-limit-us", search_.p99_limit_us, "The limit")
        ->check(CLI::PositiveNumber);
    command
        .add_option("--update-p99-limit-us", search_.update_p99_limit_us,
                    "The limit for updates beside lookups")
        ->check(CLI::PositiveNumber);
    command
        .add_option("--confirmation-seconds", search_.confirmation_seconds,
                    "Lower the rate until a run of this length passes")
        ->check(CLI::Range(0.0, 3600.0));
    command.add_option("--steps", search_.step_count, "The number of trials")
        ->check(CLI::Range(1, 30));
    command.add_option("--max-rate", search_.max_rate, "The upper bound; 0 measures a closed loop")
        ->check(CLI::Range(0.0, 1e10));
  }

  void AddLimits() {
    CLI::App& command =
        *app_.add_subcommand("limits", "Measure bare TCP and memory copies, and print JSON");
    command.add_option("--server-cpu", limits_.server_cpu, "The CPU of the echo server");
    command.add_option("--cpus", limits_.cpus, "The CPUs of the client threads");
    command.add_option("--threads", limits_.threads, "Client threads")->check(CLI::Range(1, 1024));
    command.add_option("--connections", limits_.connections, "Connections per thread")
        ->check(CLI::Range(1, 65536));
    command.add_option("--reply-bytes", limits_.reply_bytes, "The size of a reply")
        ->check(CLI::Range(1, 1 << 20));
    command.add_option("--rate", limits_.rate, "Messages per second in the open loop")
        ->check(CLI::Range(1.0, 1e10));
    command.add_option("--duration-seconds", limits_.duration_seconds, "Of each measurement")
        ->check(CLI::Range(0.001, 3600.0));
    command.callback([this] { fmt::print("{}\n", MeasureMachineLimits(limits_).dump(2)); });
  }

  CLI::App app_{"Generates load for slotkv, RESP and memcached servers, and verifies every answer.",
                "slotkv-bench"};
  tools::ClientAccessFlags access_flags_;
  std::string workload_path_;
  CommandOptions options_;
  SearchOptions search_;
  LimitOptions limits_;
  ExitStatus status_ = ExitStatus::kSuccess;
};

}  // namespace
}  // namespace slotkv::bench

int main(int argument_count, char** arguments) {
  slotkv::bench::ConfigureProcess();
  return static_cast<int>(slotkv::bench::CommandLine().Execute(argument_count, arguments));
}
