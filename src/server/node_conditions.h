#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "frontend/monitoring/host_statistics.h"
#include "protocol/slot_map.h"

namespace slotkv::server {

// Returns the counts in `status`, a result of control::Agent::GetStatus() on `node`.
ClusterStatistics SummarizeStatus(const nlohmann::json& status, NodeId node);

// Returns why the node whose status is `status` cannot use etcd, or else "". That is "" until the
// node has recovered its log and has tried.
std::string DescribeMetadataProblem(const nlohmann::json& status);

// Returns why `node` refuses requests or has lost its votes, or "" if it does neither. `health` and
// `status` are its own.
std::string DescribeServiceProblem(const protocol::SlotMap& map, NodeId node,
                                   const protocol::HealthReport& health,
                                   const nlohmann::json& status);

// Returns why `node`, which has joined, cannot serve clients, or else "". `status` is its own.
std::string DescribeReadinessProblem(const protocol::SlotMap& map, NodeId node,
                                     const nlohmann::json& status);

// Returns why the stop of one more node could make slots unavailable or slow, or else "".
std::string DescribeRestartProblem(const nlohmann::json& status);

// Tracks whether this process has joined its cluster: it is up, and no slot that lacks a voter
// waits for it. It stays joined while it is up, also when it is later given more replicas.
// Threads: the control loop.
class JoinTracker {
 public:
  explicit JoinTracker(NodeId node) : node_(node) {}

  // Requires: `map` names this process as its node's incarnation.
  void ApplyMap(const protocol::SlotMap& map);
  // Returns why the process has not joined, or "" if it has.
  const std::string& GetProblem() const { return problem_; }

 private:
  NodeId node_;
  std::string problem_ = "the node is recovering its data, or has yet to register in etcd";
};

}  // namespace slotkv::server
