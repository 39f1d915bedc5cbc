#include "control/admin/cluster_status.h"

#include <fmt/format.h>

#include <array>
#include <set>

#include "control/placement/rack_rule.h"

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

const char* GetStateName(NodeState state) {
  constexpr std::array kNames = {"up", "down", "stopping", "suspended"};
  return kNames.at(static_cast<size_t>(state));
}

struct ImpairmentText {
  const char* name;
  const char* explanation;
};

const ImpairmentText& GetImpairmentText(protocol::Impairment impairment) {
  static constexpr ImpairmentText kTexts[] = {
      {"", ""},
      {"stuck_slot", "writes to one of its slots time out; its /health names the slot"},
      {"trailing", "its log trails the other replicas; check its network and CPU"},
      {"slow_network", "its network is slow or loses packets; check its link"},
      {"slow_disk", "its disk is slow; check the device"},
      {"index_full", "its index is full; raise `memory`, add nodes or delete keys"},
      {"disk_full", "its disk limit is reached; raise `disk`, add nodes or delete keys"},
      {"file_system_full", "its file system is full; free space in it"},
      {"slow_cpu",
       "its serving threads lack processor time; check CPU limits and other processes"}};
  static_assert(std::size(kTexts) == static_cast<size_t>(protocol::kMaxImpairment) + 1);
  return kTexts[static_cast<size_t>(impairment)];
}

json DescribeNodes(const SlotMap& map, const std::set<NodeId>& unreachable_nodes) {
  std::map<NodeId, NodeCounts> counts = CountSlotsByNode(map);
  json nodes = json::array();
  for (const auto& [node, info] : map.nodes) {
    nodes.push_back(
        {{"id", node},
         {"address", info.client_address},
         {"peer_address", info.peer_address},
         {"rack", info.rack},
         {"state", map.IsUp(node) && unreachable_nodes.contains(node) ? "unreachable"
                                                                      : GetStateName(info.state)},
         {"impairment", GetImpairmentText(info.impairment).name},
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

std::string GetSlotState(const SlotMap& map, const protocol::SlotAssignment& assignment,
                         const std::set<NodeId>& unreachable_nodes) {
  const auto is_live = [&](Member voter) {
    return map.IsLive(voter) && !unreachable_nodes.contains(voter.node);
  };
  const protocol::Configuration& active = assignment.active;
  const auto live_count = std::ranges::count_if(active.voters, is_live);
  // The last of two voters waits for a partner's copy, which can take hours.
  if (assignment.pending && (live_count >= 2 || active.voters.empty())) return "reconfiguring";
  if (live_count < 2 || !is_live(active.GetLeader())) return "unavailable";
  return live_count == protocol::kReplicaCount ? "healthy" : "degraded";
}

// Returns one sentence for each node that needs attention, and one for the first unavailable range.
std::vector<std::string> ListProblems(const SlotMap& map,
                                      const std::set<NodeId>& unreachable_nodes) {
  std::vector<std::string> problems;
  std::map<NodeId, NodeCounts> counts = CountSlotsByNode(map);
  const std::map<NodeId, std::string> address_conflicts = ListAddressConflicts(map);
  for (const auto& [node, info] : map.nodes) {
    if (std::string problem = DescribeNodeProblem(node, info); !problem.empty()) {
      problems.push_back(std::move(problem));
    } else if (address_conflicts.contains(node)) {
      problems.push_back(address_conflicts.at(node));
    } else if (unreachable_nodes.contains(node)) {
      problems.push_back(fmt::format("node {} is unreachable", node));
    } else if (const NodeCounts& count = counts[node]; count.replicas < count.target_replicas) {
      problems.push_back(fmt::format("node {} is catching up, and votes in {} of {} slots", node,
                                     count.replicas, count.target_replicas));
    }
  }
  for (const auto& [first, last, assignment] : map.ranges) {
    if (assignment.active.voters.empty() ||
        GetSlotState(map, assignment, unreachable_nodes) != "unavailable") {
      continue;
    }
    protocol::NodeList nodes;
    for (const Member voter : assignment.active.voters) nodes.push_back(voter.node);
    problems.push_back(fmt::format("the first unavailable slots are {}-{}, on nodes {}", first,
                                   last, fmt::join(nodes, ", ")));
    break;
  }
  return problems;
}

// Names a node that refuses puts and has a tenth more replicas than the mean, or returns "".
std::string DescribeOverfilledNode(const SlotMap& map) {
  std::map<NodeId, NodeCounts> counts = CountSlotsByNode(map);
  size_t node_count = 0;
  size_t replica_count = 0;
  for (const auto& [node, info] : map.nodes) {
    if (map.IsUp(node) && !info.is_draining) ++node_count;
    replica_count += counts[node].replicas;
  }
  for (const auto& [node, info] : map.nodes) {
    if (protocol::IsSpaceShortage(info.impairment) &&
        10 * counts[node].replicas * node_count > 11 * replica_count) {
      return fmt::format(
          "node {} refuses puts, and has {} replicas while the mean is {}; run `slotkv cluster "
          "rebalance`",
          node, counts[node].replicas, replica_count / node_count);
    }
  }
  return "";
}

std::map<std::string, size_t> CountSlotsByState(const SlotMap& map,
                                                const std::set<NodeId>& unreachable_nodes) {
  std::map<std::string, size_t> counts = {
      {"total", map.initial_slot_count},       {"healthy", 0},        {"degraded", 0},
      {"unavailable", map.initial_slot_count}, {"reconfiguring", 0},  {"migrating", 0},
      {"awaiting_leader_transfer", 0},         {"rack_violations", 0}};
  const RackRule rack_rule(map);
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (assignment.target.empty()) continue;
    counts[GetSlotState(map, assignment, unreachable_nodes)] += range.GetSlotCount();
    counts["total"] += range.GetSlotCount();
    if (rack_rule.IsViolatedBy(assignment.active))
      counts["rack_violations"] += range.GetSlotCount();
    if (IsMigrating(map, assignment)) {
      counts["migrating"] += range.GetSlotCount();
    } else if (const NodeId leader = assignment.target.front();
               map.IsUp(leader) && assignment.active.GetLeader().node != leader) {
      counts["awaiting_leader_transfer"] += range.GetSlotCount();
    }
  }
  return counts;
}

}  // namespace

std::string DescribeNodeState(const protocol::NodeInfo& info) {
  if (info.impairment == protocol::Impairment::kNone) return GetStateName(info.state);
  return fmt::format("{} ({})", GetStateName(info.state), GetImpairmentText(info.impairment).name);
}

std::string DescribeNodeProblem(NodeId node, const protocol::NodeInfo& info) {
  const char* const effect =
      protocol::IsSpaceShortage(info.impairment) ? "refuses puts" : "is impaired";
  const std::string condition =
      info.state == NodeState::kUp ? effect : fmt::format("is {}", GetStateName(info.state));
  if (info.impairment != protocol::Impairment::kNone) {
    return fmt::format("node {} {}: {}", node, condition,
                       GetImpairmentText(info.impairment).explanation);
  }
  return info.state == NodeState::kUp ? "" : fmt::format("node {} {}", node, condition);
}

std::map<NodeId, std::string> ListAddressConflicts(const SlotMap& map) {
  std::map<std::string_view, std::vector<NodeId>> nodes_by_address;
  for (const auto& [node, info] : map.nodes) {
    if (map.IsUp(node) && !info.client_address.empty()) {
      nodes_by_address[info.client_address].push_back(node);
    }
  }
  std::map<NodeId, std::string> conflicts;
  for (const auto& [address, nodes] : nodes_by_address) {
    if (nodes.size() == 1) continue;
    for (const NodeId node : nodes) {
      conflicts[node] =
          fmt::format("node {} shares its address {} with node {}; correct `advertise`", node,
                      address, node == nodes.front() ? nodes.back() : nodes.front());
    }
  }
  return conflicts;
}

json DescribeCluster(const SlotMap& map, absl::FunctionRef<bool(NodeId)> is_unreachable) {
  std::set<NodeId> unreachable_nodes;
  for (const auto& [node, info] : map.nodes) {
    if (is_unreachable(node)) unreachable_nodes.insert(node);
  }
  std::vector<NodeId> awaited_nodes = map.initial_nodes;
  std::erase_if(awaited_nodes, [&](NodeId node) { return map.nodes.contains(node); });
  std::map<std::string, size_t> slots = CountSlotsByState(map, unreachable_nodes);
  const bool is_replicated = slots["total"] > 0 && slots["healthy"] == slots["total"];
  const bool has_impaired_node = std::ranges::any_of(map.nodes, [](const auto& entry) {
    return entry.second.impairment != protocol::Impairment::kNone;
  });
  std::vector<std::string> address_conflicts;
  for (const auto& [node, text] : ListAddressConflicts(map)) address_conflicts.push_back(text);
  return {{"cluster_id", map.cluster_id},
          {"version", map.version},
          {"controller", map.controller.node == kNoNode ? json() : json(map.controller.node)},
          {"healthy", is_replicated && !has_impaired_node && address_conflicts.empty()},
          {"address_conflicts", address_conflicts},
          {"overfilled_node", DescribeOverfilledNode(map)},
          {"problems", ListProblems(map, unreachable_nodes)},
          {"settled", is_replicated && slots["migrating"] + slots["awaiting_leader_transfer"] == 0},
          {"awaited_nodes", awaited_nodes},
          {"catalog_recovery_pending", map.catalog.recovery != protocol::CatalogRecovery::kNone},
          {"slots", slots},
          {"nodes", DescribeNodes(map, unreachable_nodes)}};
}

}  // namespace slotkv::control
