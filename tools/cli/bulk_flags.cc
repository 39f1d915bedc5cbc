#include "tools/cli/bulk_flags.h"

#include "tools/cli/resp_connection.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr std::chrono::seconds kInfoTimeout(10);

}  // namespace

void BulkFlags::AddConnectionFlags(CLI::App& command) {
  connection.AddTo(command);
  command.add_option("--timeout", timeout_seconds, "Timeout of each request, in seconds")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
}

void BulkFlags::AddRateFlags(CLI::App& command) {
  AddConnectionFlags(command);
  command.add_option("--max-rate", max_rate, "Keys per second at most")
      ->check(CLI::Range(1.0, 1e12));
}

void BulkFlags::AddResumeFlags(CLI::App& command) {
  AddRateFlags(command);
  command.add_flag("--restart", should_restart, "Do not resume an interrupted run");
}

void BulkFlags::AddOutputFlags(CLI::App& command) {
  AddResumeFlags(command);
  command.add_flag("--overwrite", should_overwrite, "Replace existing files, once all is written");
}

ClientOptions BulkFlags::MakeClientOptions() const {
  ClientOptions options = connection.LoadClientOptions(timeout_seconds);
  options.spin_duration = {};
  return options;
}

std::string BulkFlags::FetchClusterId() const {
  const std::string info = RespConnection(connection.seed, connection.access.Load(), kInfoTimeout)
                               .Execute({"INFO", "cluster"});
  const size_t offset = info.find("cluster_id:");
  if (offset == std::string::npos) ThrowError("{}", DescribeStatus(Status::kUnsupported));
  return info.substr(offset, info.find('\r', offset) - offset);
}

}  // namespace slotkv::tools
