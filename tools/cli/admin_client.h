// The cluster operations that both `slotkv cluster` and `slotkv local` perform.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "control/metadata/bootstrap.h"
#include "control/metadata/etcd_access.h"
#include "tools/common/client_access.h"

namespace slotkv::tools {

class RespConnection;

inline constexpr auto kProbeTimeout = std::chrono::seconds(3);

using Deadline = std::chrono::steady_clock::time_point;

Deadline GetDeadline(double timeout_seconds);

// Returns what is still awaited, such as "20 slots are degraded", or "" once the wait is over.
using WaitCondition = std::function<std::string()>;

// Polls `condition` until it holds. A std::system_error from it means that it does not hold yet.
// Throws an error with the last cause at `deadline`.
void WaitUntil(Deadline deadline, const WaitCondition& condition);

// Sends requests of control/admin/admin.h to one node, each on a new connection.
// Throws std::system_error if the node is unreachable or belongs to another cluster than the first
// node that answered, and ReplyError if it refuses.
struct AdminClient {
  std::string address;
  ClientAccess access;
  std::chrono::seconds timeout{10};
  mutable std::string cluster_id;  // Empty until a status has named one.

  nlohmann::json Execute(const nlohmann::json& request) const;
  nlohmann::json GetStatus() const;  // Needs no admin password.
};

// Returns the error of each of `nodes`, which are elements of a status, whose client port does not
// answer this machine. With `cluster_id`, the node itself must answer and accept `access`. Without,
// any reply shows a running process.
std::map<NodeId, std::string> ProbeClientPorts(
    const std::vector<nlohmann::json>& nodes, const ClientAccess& access,
    const std::optional<std::string>& cluster_id = std::nullopt);
// Throws unless `connection` leads to `node` of the cluster `cluster_id`.
void CheckNodeIdentity(RespConnection& connection, const std::string& cluster_id, NodeId node);
// Makes `status` unhealthy, with a problem that names the leader `node` and its `error`.
void AddUnreachableLeader(nlohmann::json& status, NodeId node, const std::string& error);

// Returns "" if every slot in `status` has three live voters, and otherwise what is missing.
std::string DescribeReplicationProblem(const nlohmann::json& status);
// Also requires that etcd is available, without which `status` may be outdated.
std::string DescribeAvailabilityProblem(const nlohmann::json& status);
// Returns why the cluster is not healthy: any replication problem first, then the causes.
std::vector<std::string> ListHealthProblems(const nlohmann::json& status);

// Returns a new random cluster ID.
std::string GenerateClusterId();

// Returns a condition that tries to write the cluster's first slot map. It throws unless the
// failure is one of etcd's availability.
WaitCondition CreateInitializeCondition(const std::vector<std::string>& etcd_endpoints,
                                        const control::EtcdAccess& etcd_access,
                                        const control::BootstrapOptions& options);

}  // namespace slotkv::tools
