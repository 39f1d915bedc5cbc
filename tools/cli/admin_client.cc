#include "tools/cli/admin_client.h"

#include <fmt/format.h>

#include <future>
#include <random>
#include <thread>

#include "base/json.h"
#include "control/metadata/etcd_store.h"
#include "tools/cli/resp_connection.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

nlohmann::json SendRequest(RespConnection& connection, const nlohmann::json& request) {
  return ParseJson(connection.Execute({"SLOTKV", "ADMIN", request.dump()}));
}

// SLOTKV STATUS is the second choice, because a node without roles does not know it.
nlohmann::json ReadStatus(RespConnection& connection) try {
  return SendRequest(connection, {{"command", "status"}});
} catch (const ReplyError& error) {
  if (!std::string_view(error.what()).starts_with("NOPERM")) throw;
  return ParseJson(connection.Execute({"SLOTKV", "STATUS"}));
}

// Returns the status of the node at `connection`, unless it is not of the cluster of `client`.
nlohmann::json ReadOwnStatus(const AdminClient& client, RespConnection& connection) {
  nlohmann::json status = ReadStatus(connection);
  const std::string cluster_id = status.at("cluster_id");
  if (client.cluster_id.empty()) client.cluster_id = cluster_id;
  if (cluster_id != client.cluster_id) {
    throw std::system_error(std::make_error_code(std::errc::host_unreachable),
                            fmt::format("{} answers for cluster ID \"{}\", not for {}",
                                        client.address, cluster_id, client.cluster_id));
  }
  return status;
}

// Returns why `node` does not answer, or "". See ProbeClientPorts().
std::string ProbeClientPort(const nlohmann::json& node, const ClientAccess& access,
                            const std::optional<std::string>& cluster_id) try {
  RespConnection connection(node.at("address"), access, kProbeTimeout);
  if (cluster_id) {
    CheckNodeIdentity(connection, *cluster_id, node.at("id"));
  } else {
    connection.Execute({"PING"});
  }
  return "";
} catch (const ReplyError& error) {
  return cluster_id ? error.what() : "";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace

void CheckNodeIdentity(RespConnection& connection, const std::string& cluster_id, NodeId node) {
  const std::string info = connection.Execute({"INFO", "server", "cluster"});
  const std::string actual_node = GetInfoField(info, "node_id");
  const std::string actual_cluster_id = GetInfoField(info, "cluster_id");
  if (actual_node != std::to_string(node) || actual_cluster_id != cluster_id) {
    ThrowError("node {} of cluster ID \"{}\" answers at its address", actual_node,
               actual_cluster_id);
  }
}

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
  ReadOwnStatus(*this, connection);
  return SendRequest(connection, request);
}

nlohmann::json AdminClient::GetStatus() const {
  RespConnection connection(address, access, timeout);
  return ReadOwnStatus(*this, connection);
}

std::map<NodeId, std::string> ProbeClientPorts(const std::vector<nlohmann::json>& nodes,
                                               const ClientAccess& access,
                                               const std::optional<std::string>& cluster_id) {
  constexpr size_t kBatchSize = 256;  // Each probe has a thread and a file descriptor.
  std::map<NodeId, std::string> errors;
  for (size_t first = 0; first < nodes.size(); first += kBatchSize) {
    std::map<NodeId, std::future<std::string>> probes;
    for (size_t index = first; index < std::min(first + kBatchSize, nodes.size()); ++index) {
      probes[nodes[index].at("id")] =
          std::async(std::launch::async, ProbeClientPort, nodes[index], access, cluster_id);
    }
    for (auto& [node, probe] : probes) {
      if (std::string error = probe.get(); !error.empty()) errors[node] = std::move(error);
    }
  }
  return errors;
}

void AddUnreachableLeader(nlohmann::json& status, NodeId node, const std::string& error) {
  status["healthy"] = false;
  status["problems"].push_back(
      fmt::format("node {} leads slots, but does not answer this machine: {}", node, error));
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

std::string DescribeAvailabilityProblem(const nlohmann::json& status) {
  if (std::string problem = DescribeReplicationProblem(status); !problem.empty()) return problem;
  if (status.at("metadata") != "available") {
    return fmt::format("the metadata in etcd is {}", status.at("metadata").get<std::string>());
  }
  const auto conflicts = status.value("address_conflicts", std::vector<std::string>());
  return conflicts.empty() ? status.value("catalog_problem", "") : conflicts.front();
}

std::vector<std::string> ListHealthProblems(const nlohmann::json& status) {
  if (status.at("healthy")) return {};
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
