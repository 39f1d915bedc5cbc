#include "tools/cli/bulk_flags.h"

#include <cmath>
#include <system_error>
#include <thread>

#include "tools/cli/resp_connection.h"

namespace slotkv::tools {
namespace {

constexpr std::chrono::seconds kSeedAttemptTimeout(2);
constexpr std::chrono::milliseconds kSeedRetryDelay(100);

// Repeats the command after network failures, until the timeout of `flags`.
std::string ExecuteOnSeed(const BulkFlags& flags,
                          std::initializer_list<std::string_view> arguments) {
  const ClientAccess access = flags.connection.access.Load();
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::duration<double>(flags.timeout_seconds);
  while (true) {
    try {
      return RespConnection(flags.connection.seed, access, kSeedAttemptTimeout).Execute(arguments);
    } catch (const std::system_error&) {
      if (std::chrono::steady_clock::now() >= deadline) throw;
    }
    std::this_thread::sleep_for(kSeedRetryDelay);
  }
}

}  // namespace

void BulkFlags::AddConnectionFlags(CLI::App& command) {
  connection.AddTo(command);
  command.add_option("--timeout", timeout_seconds, "Timeout of each request, in seconds")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
}

void BulkFlags::AddRateFlags(CLI::App& command) {
  AddConnectionFlags(command);
  command
      .add_option(
          "--max-rate", max_rate,
          "Keys per second at most; default: slow down only while the cluster serves lookups")
      ->check(CLI::Range(1.0, 1e12));
}

void BulkFlags::AddResumeFlags(CLI::App& command) {
  AddRateFlags(command);
  CLI::Option* const resume =
      command.add_flag("--resume", should_resume,
                       "Write only what an earlier run has not written, even if that is ambiguous");
  command
      .add_flag("--restart", should_restart,
                "Write everything, also if an earlier run has written it")
      ->excludes(resume);
  command.add_flag("--overwrite", should_overwrite,
                   "Resume even if that may write the last keys of the interrupted run twice");
}

void BulkFlags::AddOutputFlags(CLI::App& command) {
  AddRateFlags(command);
  CLI::Option* const resume =
      command.add_flag("--resume", should_resume,
                       "Continue an interrupted run; writes since its start may be missing");
  command.add_flag("--restart", should_restart, "Start from the beginning, which is the default")
      ->excludes(resume);
  command.add_flag("--overwrite", should_overwrite, "Replace existing files, once all is written");
}

ClientOptions BulkFlags::MakeClientOptions() const {
  ClientOptions options = connection.LoadClientOptions(timeout_seconds);
  options.spin_duration = {};
  return options;
}

ClientOptions BulkFlags::MakeWriterOptions(std::string cluster_id) const {
  ClientOptions options = MakeClientOptions();
  if (!cluster_id.empty()) options.cluster_id = std::move(cluster_id);
  options.has_low_write_priority = std::isinf(max_rate);
  return options;
}

std::string BulkFlags::FetchClusterId() const {
  return GetInfoField(ExecuteOnSeed(*this, {"INFO", "cluster"}), "cluster_id");
}

}  // namespace slotkv::tools
