#include "control/confirmation/map_quorum.h"

#include "base/instrumentation.h"
#include "control/confirmation/version_gaps.h"
#include "control/membership/data_nodes.h"

namespace slotkv::control {
namespace {

using protocol::kReplicaCount;
using protocol::NodeSet;
using protocol::QuorumSet;
using protocol::SlotMap;

NodeSet GetNodesWithSlots(const SlotMap& map) {
  const DataNodes data_nodes(map);
  return data_nodes.GetVoters() | data_nodes.GetTargets();
}

// At most one replica of each slot has a bad disk, and a set that has shrunk can have all of those.
// A running node without slots does not count.
size_t CountBadDisks(const SlotMap& map, NodeSet nodes) {
  if (!SLOTKV_PLANTED_BUG("count_bad_disks_per_set")) {
    nodes |= GetNodesWithSlots(map);
    for (const auto& [node, info] : map.nodes) {
      if (info.state == protocol::NodeState::kDown) nodes.set(node);
    }
  }
  return std::max<size_t>(1, nodes.count() / kReplicaCount);
}

bool IsQuorum(const SlotMap& map, const QuorumSet& set, const NodeSet& holders,
              const NodeSet& restarted_holders) {
  const size_t node_count = set.nodes.count();
  const NodeSet members = set.nodes & holders;
  // A process that has run since the last confirmed map remembers every later map that it stored.
  const NodeSet continuous_members = SLOTKV_PLANTED_BUG("trust_restarted_map_holder")
                                         ? members
                                         : members & ~(set.restarted_nodes | restarted_holders);
  if (2 * continuous_members.count() > node_count) return true;
  // This many members share more than CountBadDisks() nodes with any majority, or all of it.
  return 2 * members.count() > node_count &&
         members.count() >=
             std::min(node_count, (node_count + 1) / 2 + CountBadDisks(map, set.nodes));
}

// In three or more racks, a slot survives the loss of any one. So should a majority of the set,
// which therefore omits one node of a rack that has exactly half of `nodes`. A majority of the rest
// may lack as many nodes as before.
NodeSet LimitLargestRack(const SlotMap& map, NodeSet nodes, size_t min_node_count) {
  const size_t node_count = nodes.count();
  std::map<std::string_view, std::vector<NodeId>> nodes_by_rack;
  for (const auto& [node, info] : map.nodes) {
    if (nodes[node]) nodes_by_rack[info.rack].push_back(node);
  }
  if (nodes_by_rack.size() < kReplicaCount || node_count <= min_node_count) return nodes;
  for (const auto& [rack, rack_nodes] : nodes_by_rack) {
    // Bad disks must remain a minority. A failed node whose slots have moved adds none.
    if (2 * rack_nodes.size() == node_count &&
        rack_nodes.size() > GetNodesWithSlots(map).count() / kReplicaCount) {
      return nodes.reset(rack_nodes.back());
    }
  }
  return nodes;
}

}  // namespace

NodeSet SelectQuorumNodes(const SlotMap& map, const NodeSet& reachable_nodes) {
  if (!map.initial_nodes.empty()) return protocol::MakeNodeSet(map.initial_nodes);
  const DataNodes data_nodes(map);
  if (data_nodes.IsClusterNew()) return data_nodes.GetTargets();
  NodeSet running_nodes;
  NodeSet down_nodes;
  for (const auto& [node, info] : map.nodes) {
    running_nodes[node] =
        info.state == protocol::NodeState::kUp || info.state == protocol::NodeState::kSuspended;
    down_nodes[node] = info.state == protocol::NodeState::kDown;
  }
  const NodeSet& voters = data_nodes.GetVoters();
  const size_t min_node_count = std::max(kReplicaCount, voters.count() / 2 + 1);
  NodeSet nodes = LimitLargestRack(map, voters & ~down_nodes, min_node_count);
  // A failed voter may stay, but never returns: the running nodes might be no quorum with it.
  const std::vector<QuorumSet>& sets = map.lineage.quorum_sets;
  const NodeSet failed_members = down_nodes & (sets.empty() ? voters : sets.back().nodes);
  for (const NodeSet& substitutes : {running_nodes & data_nodes.GetTargets(), running_nodes,
                                     down_nodes & reachable_nodes, failed_members & voters}) {
    for (const NodeId node : protocol::ListNodes(substitutes & ~nodes)) {
      if (nodes.count() >= min_node_count) return nodes;
      nodes.set(node);
    }
  }
  // A single node would be a quorum with an old disk.
  return nodes.count() < 2 ? nodes | failed_members : nodes;
}

bool HasFinalQuorumSet(const SlotMap& map) {
  const std::vector<QuorumSet>& sets = map.lineage.quorum_sets;
  return sets.size() == 1 && sets[0] == QuorumSet{.nodes = SelectQuorumNodes(map, sets[0].nodes)};
}

std::vector<QuorumSet> GetQuorumSets(const SlotMap& map) {
  if (!map.lineage.quorum_sets.empty()) return map.lineage.quorum_sets;
  return {{.nodes = SelectQuorumNodes(map)}};
}

NodeSet GetQuorumNodes(const SlotMap& map) {
  NodeSet nodes;
  for (const QuorumSet& set : GetQuorumSets(map)) nodes |= set.nodes;
  return nodes;
}

bool HasQuorum(const SlotMap& map, const NodeSet& holders, const NodeSet& restarted_holders) {
  const std::vector<QuorumSet> sets = GetQuorumSets(map);
  return std::ranges::all_of(sets, [&](const QuorumSet& set) {
    return IsQuorum(map, set, holders, restarted_holders) ||
           (&set != &sets.back() && SLOTKV_PLANTED_BUG("skip_replaced_quorum_set"));
  });
}

void OmitFirstInitialNode(const SlotMap& base, SlotMap& next) {
  if (base.initial_nodes.size() != kReplicaCount || !base.nodes.empty() || next.nodes.size() != 1)
    return;
  next.lineage.quorum_sets = {
      {.nodes = protocol::MakeNodeSet(base.initial_nodes).reset(next.nodes.begin()->first)}};
}

void MarkRestartedNodes(const SlotMap& base, const SlotMap& next, std::vector<QuorumSet>& sets) {
  NodeSet restarted_nodes;
  for (const auto& [node, info] : next.nodes) {
    restarted_nodes[node] = !base.IsCurrent({node, info.incarnation});
  }
  for (QuorumSet& set : sets) set.restarted_nodes |= set.nodes & restarted_nodes;
}

void OverrideQuorum(SlotMap& map, const NodeSet& nodes) {
  SLOTKV_PROBE("control.quorum_overridden");
  map.lineage.quorum_sets = {{.nodes = nodes}};
  // `nodes` can confirm a second fork, which the nodes of the discarded one must still adopt.
  EraseUnconfirmedGaps(map);
  map.catalog.recovery = protocol::CatalogRecovery::kAfterLostMaps;
}

}  // namespace slotkv::control
