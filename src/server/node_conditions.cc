#include "server/node_conditions.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "control/admin/cluster_status.h"

namespace slotkv::server {
namespace {

size_t CountAwaitingSlots(const protocol::SlotMap& map, Member self) {
  size_t slot_count = map.initial_slot_count;
  for (const auto& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    const size_t live_count = std::ranges::count_if(
        assignment.active.voters, [&](Member voter) { return map.IsLive(voter); });
    if (protocol::ContainsNode(assignment.target, self.node) && !assignment.active.HasVoter(self) &&
        live_count < protocol::kReplicaCount) {
      slot_count += range.GetSlotCount();
    }
  }
  return slot_count;
}

// Returns the first range of `node` that lacks two voters which are live and reachable.
const protocol::SlotRange* FindRangeWithoutQuorum(const protocol::SlotMap& map, NodeId node,
                                                  const nlohmann::json& status) {
  std::set<Member> live_members;
  for (const nlohmann::json& entry : status.at("nodes")) {
    if (entry.at("state") == "up")
      live_members.insert(Member{entry.at("id"), entry.at("incarnation")});
  }
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::Configuration& active = range.assignment.active;
    const auto live_count = std::ranges::count_if(
        active.voters, [&](Member voter) { return live_members.contains(voter); });
    if (active.HasNode(node) && live_count < 2) return &range;
  }
  return nullptr;
}

}  // namespace

ClusterStatistics SummarizeStatus(const nlohmann::json& status, NodeId node) {
  const nlohmann::json& slots = status.at("slots");
  ClusterStatistics statistics{
      .is_controller = status.at("controller") == node ? 1U : 0U,
      .is_metadata_available = DescribeMetadataProblem(status).empty() ? 1U : 0U,
      .is_metadata_at_risk = status.value("metadata_risk", "").empty() ? 0U : 1U,
      .healthy_slot_count = slots.at("healthy"),
      .degraded_slot_count = slots.at("degraded"),
      .unavailable_slot_count = slots.at("unavailable"),
      .reconfiguring_slot_count = slots.at("reconfiguring"),
      .migrating_slot_count = slots.at("migrating"),
      .rack_violation_count = slots.at("rack_violations")};
  for (const nlohmann::json& entry : status.at("nodes")) {
    ++(entry.at("state") == "up" ? statistics.up_node_count : statistics.down_node_count);
    if (entry.at("id") != node) continue;
    statistics.impairment = entry.at("impairment");
    statistics.led_slot_count = entry.at("leaders");
    statistics.replica_count = entry.at("replicas");
  }
  return statistics;
}

std::string DescribeMetadataProblem(const nlohmann::json& status) {
  const std::string state = status.at("metadata");
  if (state == "available") {
    return status.value("map_confirmed", true)
               ? ""
               : "too few nodes have stored the slot map, so no slot can fail over";
  }
  if (state == "unreachable") return "etcd is unavailable, so no slot can fail over";
  if (state == "uninitialized") return "etcd answers, but holds no cluster of this `cluster_name`";
  return fmt::format("the metadata in etcd is {}, so no slot can fail over", state);
}

std::string DescribeServiceProblem(const protocol::SlotMap& map, NodeId node,
                                   const protocol::HealthReport& health,
                                   const nlohmann::json& status) {
  // The node's own measurements also count while no controller can put them in the map.
  protocol::NodeInfo info = map.nodes.at(node);
  if (health.shortage != protocol::Impairment::kNone) info.impairment = health.shortage;
  if (info.impairment <= protocol::Impairment::kStuckSlot) {
    if (const protocol::SlotRange* const range = FindRangeWithoutQuorum(map, node, status)) {
      return fmt::format("node {} reaches no quorum of slots {}-{}", node, range->first,
                         range->last);
    }
    if (health.stuck_slot) {
      return fmt::format("writes to slot {} time out on node {}", *health.stuck_slot, node);
    }
  }
  if (std::string problem = control::DescribeNodeProblem(node, info); !problem.empty()) {
    return problem;
  }
  if (std::string problem = DescribeMetadataProblem(status); !problem.empty()) return problem;
  return control::ListAddressConflicts(map)[node];
}

std::string DescribeReadinessProblem(const protocol::SlotMap& map, NodeId node,
                                     const nlohmann::json& status) {
  return status.at("connected") ? control::ListAddressConflicts(map)[node]
                                : fmt::format("node {} hears no peer", node);
}

std::string DescribeRestartProblem(const nlohmann::json& status) {
  const ClusterStatistics cluster = SummarizeStatus(status, kNoNode);
  if (cluster.is_metadata_available == 0) return DescribeMetadataProblem(status);
  if (const auto& conflicts = status.at("address_conflicts"); !conflicts.empty()) {
    return conflicts.front();
  }
  const uint64_t slot_count = cluster.degraded_slot_count + cluster.unavailable_slot_count +
                              cluster.reconfiguring_slot_count;
  if (slot_count > 0) return fmt::format("{} slots are not healthy", slot_count);
  for (const nlohmann::json& entry : status.at("nodes")) {
    if (entry.at("state") == "up" && entry.at("impairment") == "trailing") {
      return fmt::format("node {} trails the other replicas", entry.at("id").dump());
    }
  }
  // A restarted node gets its slots back only once its cache is warm.
  const uint64_t transfer_count = status.at("slots").at("awaiting_leader_transfer");
  return transfer_count == 0 ? ""
                             : fmt::format("{} slots await their preferred leader", transfer_count);
}

void JoinTracker::ApplyMap(const protocol::SlotMap& map) {
  if (!map.IsUp(node_)) {
    problem_ = control::DescribeNodeProblem(node_, map.nodes.at(node_));
  } else if (!problem_.empty()) {
    const size_t slot_count = CountAwaitingSlots(map, map.GetCurrentMember(node_));
    problem_ =
        slot_count == 0 ? "" : fmt::format("{} slots await this node as a voter", slot_count);
  }
}

}  // namespace slotkv::server
