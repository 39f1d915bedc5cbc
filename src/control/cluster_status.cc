#include "control/cluster_status.h"

#include <set>

namespace slotkv::control {
namespace {

using nlohmann::json;
using protocol::NodeState;
using protocol::SlotMap;

struct NodeCounts {
  size_t replicas = 0;
  size_t leaders = 0;
  size_t target_replicas = 0;
  size_t target_leaders = 0;
};

std::map<NodeId, NodeCounts> CountSlotsByNode(const SlotMap& map) {
  std::map<NodeId, NodeCounts> counts;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (assignment.target.empty()) continue;
    const size_t slot_count = range.GetSlotCount();
    for (const Member voter : assignment.active.voters) counts[voter.node].replicas += slot_count;
    for (const NodeId node : assignment.target) counts[node].target_replicas += slot_count;
    counts[assignment.active.GetLeader().node].leaders += slot_count;
    counts[assignment.target.front()].target_leaders += slot_count;
  }
  return counts;
}

const char* GetStateName(NodeState state, bool is_unreachable) {
  if (state == NodeState::kUp) return is_unreachable ? "unreachable" : "up";
  return state == NodeState::kDown ? "down" : "stopping";
}

json DescribeNodes(const SlotMap& map, const std::set<NodeId>& unreachable_nodes) {
  std::map<NodeId, NodeCounts> counts = CountSlotsByNode(map);
  json nodes = json::array();
  for (const auto& [node, info] : map.nodes) {
    nodes.push_back({{"id", node},
                     {"address", info.client_address},
                     {"peer_address", info.peer_address},
                     {"rack", info.rack},
                     {"state", GetStateName(info.state, unreachable_nodes.contains(node))},
                     {"incarnation", info.incarnation},
                     {"draining", info.is_draining},
                     {"replicas", counts[node].replicas},
                     {"leaders", counts[node].leaders},
                     {"target_replicas", counts[node].target_replicas},
                     {"target_leaders", counts[node].target_leaders}});
  }
  return nodes;
}

bool IsMigrating(const SlotMap& map, const protocol::SlotAssignment& assignment) {
  const auto is_learner = [&](NodeId node) {
    return map.IsUp(node) && !assignment.active.HasNode(node);
  };
  const auto is_leaving = [&](Member voter) {
    return !protocol::ContainsNode(assignment.target, voter.node);
  };
  return std::ranges::any_of(assignment.target, is_learner) ||
         std::ranges::any_of(assignment.active.voters, is_leaving);
}

// Each slot is exactly one of healthy, degraded, unavailable and reconfiguring.
std::map<std::string, size_t> CountSlotsByState(const SlotMap& map,
                                                const std::set<NodeId>& unreachable_nodes) {
  std::map<std::string, size_t> counts = {
      {"total", map.initial_slot_count},       {"healthy", 0},       {"degraded", 0},
      {"unavailable", map.initial_slot_count}, {"reconfiguring", 0}, {"migrating", 0},
      {"awaiting_leader_transfer", 0}};
  const auto is_live = [&](Member voter) {
    return map.IsLive(voter) && !unreachable_nodes.contains(voter.node);
  };
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (assignment.target.empty()) continue;
    const protocol::Configuration& active = assignment.active;
    const auto live_count = std::ranges::count_if(active.voters, is_live);
    const char* state = live_count == protocol::kReplicaCount ? "healthy" : "degraded";
    if (live_count < 2 || !is_live(active.GetLeader())) state = "unavailable";
    if (assignment.pending && live_count + 1 >= std::ssize(active.voters)) state = "reconfiguring";
    counts[state] += range.GetSlotCount();
    counts["total"] += range.GetSlotCount();
    if (IsMigrating(map, assignment)) {
      counts["migrating"] += range.GetSlotCount();
    } else if (const NodeId leader = assignment.target.front();
               map.IsUp(leader) && active.GetLeader().node != leader) {
      counts["awaiting_leader_transfer"] += range.GetSlotCount();
    }
  }
  return counts;
}

}  // namespace

json DescribeCluster(const SlotMap& map, absl::FunctionRef<bool(NodeId)> is_unreachable) {
  std::set<NodeId> unreachable_nodes;
  for (const auto& [node, info] : map.nodes) {
    if (is_unreachable(node)) unreachable_nodes.insert(node);
  }
  std::vector<NodeId> awaited_nodes = map.initial_nodes;
  std::erase_if(awaited_nodes, [&](NodeId node) { return map.nodes.contains(node); });
  std::map<std::string, size_t> slots = CountSlotsByState(map, unreachable_nodes);
  const bool is_healthy = slots["total"] > 0 && slots["healthy"] == slots["total"];
  return {{"cluster_id", map.cluster_id},
          {"version", map.version},
          {"controller", map.controller.node == kNoNode ? json() : json(map.controller.node)},
          {"healthy", is_healthy},
          {"settled", is_healthy && slots["migrating"] + slots["awaiting_leader_transfer"] == 0},
          {"awaited_nodes", awaited_nodes},
          {"slots", slots},
          {"nodes", DescribeNodes(map, unreachable_nodes)}};
}

}  // namespace slotkv::control
