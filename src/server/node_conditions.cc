#include "server/node_conditions.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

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

}  // namespace

ClusterStatistics SummarizeStatus(const nlohmann::json& status, NodeId node) {
  const nlohmann::json& slots = status.at("slots");
  ClusterStatistics statistics{
      .is_controller = status.at("controller") == node ? 1U : 0U,
      .is_metadata_available = status.at("metadata") == "available" ? 1U : 0U,
      .healthy_slot_count = slots.at("healthy"),
      .degraded_slot_count = slots.at("degraded"),
      .unavailable_slot_count = slots.at("unavailable"),
      .reconfiguring_slot_count = slots.at("reconfiguring"),
      .migrating_slot_count = slots.at("migrating")};
  for (const nlohmann::json& entry : status.at("nodes")) {
    ++(entry.at("state") == "up" ? statistics.up_node_count : statistics.down_node_count);
    if (entry.at("id") != node) continue;
    statistics.led_slot_count = entry.at("leaders");
    statistics.replica_count = entry.at("replicas");
  }
  return statistics;
}

std::string DescribeRestartProblem(const ClusterStatistics& cluster) {
  if (cluster.is_metadata_available == 0) return "etcd is unavailable, so no slot can fail over";
  const uint64_t slot_count = cluster.degraded_slot_count + cluster.unavailable_slot_count +
                              cluster.reconfiguring_slot_count;
  return slot_count == 0 ? "" : fmt::format("{} slots are not healthy", slot_count);
}

void JoinTracker::ApplyMap(const protocol::SlotMap& map) {
  if (!map.IsUp(node_)) {
    problem_ = "the node is marked as down or stopping";
  } else if (!problem_.empty()) {
    const size_t slot_count = CountAwaitingSlots(map, map.GetCurrentMember(node_));
    problem_ =
        slot_count == 0 ? "" : fmt::format("{} slots await this node as a voter", slot_count);
  }
}

}  // namespace slotkv::server
