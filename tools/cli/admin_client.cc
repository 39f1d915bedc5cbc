#include "tools/cli/admin_client.h"

#include <fmt/format.h>

#include <random>
#include <thread>

#include "control/metadata/etcd_store.h"
#include "tools/cli/resp_connection.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

Deadline GetDeadline(double timeout_seconds) {
  return std::chrono::steady_clock::now() +
         std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
}

void WaitUntil(Deadline deadline, const WaitCondition& condition) {
  constexpr auto kPollInterval = std::chrono::milliseconds(50);
  while (true) {
    std::string cause;
    try {
      cause = condition();
    } catch (const std::system_error& error) {
      cause = error.what();
    }
    if (cause.empty()) return;
    if (std::chrono::steady_clock::now() >= deadline) ThrowError("timed out: {}", cause);
    std::this_thread::sleep_for(kPollInterval);
  }
}

nlohmann::json AdminClient::Execute(const nlohmann::json& request) const {
  RespConnection connection(address, access, timeout);
  return nlohmann::json::parse(connection.Execute({"SLOTKV", "ADMIN", request.dump()}));
}

// SLOTKV STATUS is the second choice, because a node without roles does not know it.
nlohmann::json AdminClient::GetStatus() const try {
  return Execute({{"command", "status"}});
} catch (const ReplyError& error) {
  if (!std::string_view(error.what()).starts_with("NOPERM")) throw;
  return nlohmann::json::parse(
      RespConnection(address, access, timeout).Execute({"SLOTKV", "STATUS"}));
}

std::string DescribeReplicationProblem(const nlohmann::json& status) {
  const auto& slots = status.at("slots");
  if (slots.at("total") != 0 && slots.at("healthy") == slots.at("total")) return "";
  if (!status.at("registered")) {
    return fmt::format("the node has not registered; the metadata in etcd is {}",
                       status.at("metadata").get<std::string>());
  }
  if (const auto& nodes = status.at("awaited_nodes"); !nodes.empty()) {
    return fmt::format("the initial nodes {} have not registered", nodes.dump());
  }
  return fmt::format("{} of {} slots are healthy; {} degraded, {} unavailable, {} reconfiguring",
                     slots.at("healthy").dump(), slots.at("total").dump(),
                     slots.at("degraded").dump(), slots.at("unavailable").dump(),
                     slots.at("reconfiguring").dump());
}

std::vector<std::string> ListHealthProblems(const nlohmann::json& status) {
  if (status.at("healthy")) return {};
  // A node of release 0.2.0 lists no problems.
  auto problems = status.value("problems", std::vector<std::string>());
  if (const std::string problem = DescribeReplicationProblem(status); !problem.empty()) {
    problems.insert(problems.begin(), problem);
  }
  return problems;
}

std::string GenerateClusterId() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

WaitCondition CreateInitializeCondition(const std::vector<std::string>& etcd_endpoints,
                                        const control::EtcdAccess& etcd_access,
                                        const control::BootstrapOptions& options) {
  const std::shared_ptr store = control::CreateBlockingEtcdStore(etcd_endpoints, etcd_access);
  return [store, options] {
    absl::Status result;
    control::InitializeCluster(*store, options, [&](absl::Status status) { result = status; });
    if (absl::IsAlreadyExists(result) || absl::IsInvalidArgument(result)) ThrowIfError(result);
    return std::string(result.message());
  };
}

}  // namespace slotkv::tools
