#include "control/admin/admin_commands.h"

#include <fmt/format.h>

#include "base/check.h"
#include "control/confirmation/map_quorum.h"
#include "control/placement/placement.h"
#include "control/placement/rack_rule.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using protocol::ContainsNode;
using protocol::NodeList;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotRange;

absl::StatusOr<size_t> GetInteger(const json& request, const char* field, size_t max_value) {
  const json value = request.value(field, json());
  if (value.is_number_unsigned() && value.get<size_t>() <= max_value) return value.get<size_t>();
  return absl::InvalidArgumentError(fmt::format(
      "\"{}\" must be an integer from 0 to {}, not {:.40}", field, max_value,
      value.is_primitive() ? value.dump(-1, ' ', /*ensure_ascii=*/true) : value.type_name()));
}

absl::StatusOr<NodeId> GetNode(const json& request, const char* field, const SlotMap& map) {
  const absl::StatusOr<size_t> node = GetInteger(request, field, kMaxNodeCount - 1);
  SLOTKV_RETURN_IF_ERROR(node.status());
  if (map.nodes.contains(*node)) return *node;
  return absl::NotFoundError(fmt::format("node {} is not registered", *node));
}

template <typename Predicate>
size_t CountSlots(const SlotMap& map, Predicate predicate) {
  size_t slot_count = 0;
  for (const SlotRange& range : map.ranges) {
    if (predicate(range.assignment)) slot_count += range.GetSlotCount();
  }
  return slot_count;
}

// Calls `change` on the assignments of slots [first, last] that are in use.
template <typename Change>
absl::Status ChangeAssignments(SlotMap& map, size_t first, size_t last, Change change) {
  std::vector<SlotRange> ranges;
  for (const SlotRange& range : map.ranges) {
    SlotRange inner{static_cast<SlotId>(std::max<size_t>(range.first, first)),
                    static_cast<SlotId>(std::min<size_t>(range.last, last)), range.assignment};
    if (inner.first > inner.last || range.assignment.target.empty()) {
      AppendRange(ranges, range.first, range.last, range.assignment);
      continue;
    }
    SLOTKV_RETURN_IF_ERROR(change(inner));
    if (range.first < first) AppendRange(ranges, range.first, first - 1, range.assignment);
    AppendRange(ranges, inner.first, inner.last, inner.assignment);
    if (range.last > last) AppendRange(ranges, last + 1, range.last, range.assignment);
  }
  map.ranges = std::move(ranges);
  return absl::OkStatus();
}

absl::Status Rebalance(const json& request, SlotMap& map) {
  const bool is_regroup = request.value("regroup", json()) == true;
  if (const NodeId node = FindUnavailableNode(map); is_regroup && node != kNoNode) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is not up; start or drain it before a regroup", node));
  }
  RebalanceSlots(map, is_regroup ? RebalanceGoal::kFewestPeers : RebalanceGoal::kFewestMoves);
  return absl::OkStatus();
}

absl::Status CancelMoves(const json& /*request*/, SlotMap& map) {
  bool has_rebuild = false;
  SLOTKV_RETURN_IF_ERROR(ChangeAssignments(map, 0, kSlotCount - 1, [&](SlotRange& range) {
    SlotAssignment& assignment = range.assignment;
    NodeList target;
    for (const Member voter : assignment.GetLatestConfiguration().voters)
      target.push_back(voter.node);
    const bool is_migrating = !std::ranges::all_of(
        target, [&](NodeId node) { return ContainsNode(assignment.target, node); });
    for (const NodeId node : target) map.nodes.at(node).is_draining = false;
    // A node that was down or suspended has no vote, and the map does not tell whose replica this
    // slot is rebuilding.
    has_rebuild |= target.size() < protocol::kReplicaCount &&
                   std::ranges::any_of(assignment.target, [&](NodeId node) {
                     return map.IsUp(node) && !ContainsNode(target, node);
                   });
    if (!is_migrating) return absl::OkStatus();
    for (const NodeId node : assignment.target) {
      if (target.size() < protocol::kReplicaCount && !ContainsNode(target, node)) {
        target.push_back(node);
      }
    }
    assignment.target = target;
    return absl::OkStatus();
  }));
  for (auto& [node, info] : map.nodes) info.is_draining &= !has_rebuild;
  return absl::OkStatus();
}

// Returns the node that `receiver` replaces by default: the one in its rack, or else the leader.
NodeId ChooseReplacedNode(const SlotMap& map, const NodeList& target, NodeId receiver) {
  const auto neighbor = std::ranges::find_if(
      target, [&](NodeId node) { return map.nodes.at(node).rack == map.nodes.at(receiver).rack; });
  return neighbor == target.end() ? target.front() : *neighbor;
}

absl::Status MoveSlots(const json& request, SlotMap& map) {
  const absl::StatusOr<size_t> last = GetInteger(request, "last", kSlotCount - 1);
  SLOTKV_RETURN_IF_ERROR(last.status());
  const absl::StatusOr<size_t> first = GetInteger(request, "first", *last);
  SLOTKV_RETURN_IF_ERROR(first.status());
  const absl::StatusOr<NodeId> to = GetNode(request, "to", map);
  SLOTKV_RETURN_IF_ERROR(to.status());
  const absl::StatusOr<NodeId> from =
      request.contains("from") ? GetNode(request, "from", map) : kNoNode;
  SLOTKV_RETURN_IF_ERROR(from.status());
  if (!map.IsUp(*to) || map.nodes.at(*to).is_draining) {
    return absl::FailedPreconditionError(fmt::format("node {} is not up, or is draining", *to));
  }
  const RackRule rack_rule(map);
  return ChangeAssignments(map, *first, *last, [&](SlotRange& range) {
    NodeList& target = range.assignment.target;
    if (!ContainsNode(target, *to)) {
      const NodeId replaced = *from != kNoNode ? *from : ChooseReplacedNode(map, target, *to);
      if (!ContainsNode(target, replaced)) {
        return absl::FailedPreconditionError(
            fmt::format("slot {} has no replica on node {}", range.first, replaced));
      }
      const bool was_violated = rack_rule.IsViolatedBy(target);
      *std::ranges::find(target, replaced) = *to;
      if (!was_violated && rack_rule.IsViolatedBy(target)) {
        return absl::FailedPreconditionError(fmt::format(
            "slot {} would have too many replicas in rack \"{}\"; replace a node of that rack",
            range.first, map.nodes.at(*to).rack));
      }
    }
    std::iter_swap(target.begin(), std::ranges::find(target, *to));
    return absl::OkStatus();
  });
}

absl::Status DrainNode(const json& request, SlotMap& map) {
  const absl::StatusOr<NodeId> node = GetNode(request, "node", map);
  SLOTKV_RETURN_IF_ERROR(node.status());
  map.nodes.at(*node).is_draining = true;
  EvacuateNodes(map, {*node});
  const size_t slot_count = CountSlots(map, [&](const SlotAssignment& assignment) {
    return ContainsNode(assignment.target, *node);
  });
  if (slot_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "no other node can take {} replicas of node {}: a slot needs {} nodes that are up",
      slot_count, *node, protocol::kReplicaCount));
}

absl::Status RemoveNode(const json& request, SlotMap& map) {
  const absl::StatusOr<size_t> node = GetInteger(request, "node", kMaxNodeCount - 1);
  SLOTKV_RETURN_IF_ERROR(node.status());
  const size_t slot_count = CountSlots(
      map, [&](const SlotAssignment& assignment) { return assignment.NamesNode(*node); });
  if (slot_count > 0) {
    return absl::FailedPreconditionError(
        fmt::format("node {} still has replicas of {} slots; drain it first", *node, slot_count));
  }
  map.nodes.erase(*node);
  if (map.controller.node == *node) {
    const auto successor =
        std::ranges::find_if(map.nodes, [&](const auto& entry) { return map.IsUp(entry.first); });
    map.controller =
        successor == map.nodes.end() ? Member{} : map.GetCurrentMember(successor->first);
  }
  return absl::OkStatus();
}

// Runs a command that changes targets, and counts the moves that it causes.
template <absl::Status (*kChangeTargets)(const json&, SlotMap&)>
absl::StatusOr<json> RunTargetCommand(const json& request, SlotMap& map) {
  if (!map.initial_nodes.empty()) {
    return absl::FailedPreconditionError(
        "the slots are not placed yet: not all initial nodes have registered");
  }
  const std::vector<SlotRange> old_ranges = map.ranges;
  // The operator's plan replaces the return from substitutes.
  SLOTKV_RETURN_IF_ERROR(ChangeAssignments(map, 0, kSlotCount - 1, [](SlotRange& range) {
    range.assignment.original_target.clear();
    return absl::OkStatus();
  }));
  SLOTKV_RETURN_IF_ERROR(kChangeTargets(request, map));
  size_t replica_move_count = 0;
  size_t leader_move_count = 0;
  std::map<NodeId, size_t> planned_counts;
  protocol::VisitIntersections(
      old_ranges, map.ranges,
      [&](size_t first, size_t last, const SlotRange& old_range, const SlotRange& new_range) {
        const NodeList& old_target = old_range.assignment.target;
        const NodeList& new_target = new_range.assignment.target;
        for (const NodeId node : new_target) {
          planned_counts[node] += last - first + 1;
          if (!ContainsNode(old_target, node)) replica_move_count += last - first + 1;
        }
        if (!new_target.empty() && new_target.front() != old_target.front()) {
          leader_move_count += last - first + 1;
        }
      });
  return json{{"replica_moves", replica_move_count},
              {"leader_moves", leader_move_count},
              {"mean_peer_count", ComputeMeanPeerCount(map)},
              {"planned_replicas", planned_counts}};
}

// A reconfiguration after the loss of one voter never ends if the only remaining copy of a record
// is corrupt. The map does not distinguish that from a failover in progress, which loses nothing by
// a forced recovery, since every live voter is a source.
bool NeedsRecovery(const SlotMap& map, const SlotAssignment& assignment) {
  const auto& voters = assignment.active.voters;
  const bool is_replacing_voter =
      (assignment.pending || voters.size() < protocol::kReplicaCount) &&
      !std::ranges::all_of(voters, [&](Member voter) { return map.IsLive(voter); });
  const bool has_lost_voter =
      std::ranges::any_of(voters, [&](Member voter) { return !map.IsResponsive(voter); });
  return is_replacing_voter || has_lost_voter || HasLostQuorum(map, assignment) ||
         !assignment.recovery_sources.empty();
}

NodeList ListLostVoters(const SlotMap& map, const SlotAssignment& assignment) {
  NodeList nodes;
  for (const Member voter : assignment.active.voters) {
    if (!map.IsLive(voter)) nodes.push_back(voter.node);
  }
  for (const NodeId node : assignment.recovery_sources) {
    if (!map.IsUp(node) && !ContainsNode(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

// Retargets the failed nodes of the slots that need recovery, without waiting for the repair delay.
// A slot needs two nodes, so this ends the drains of the running nodes if too few others are up.
void EvacuateLostNodes(SlotMap& map) {
  std::set<NodeId> lost_nodes;
  for (const SlotRange& range : map.ranges) {
    if (!NeedsRecovery(map, range.assignment)) continue;
    for (const NodeId node : range.assignment.target) {
      if (!map.IsUp(node)) lost_nodes.insert(node);
    }
  }
  const auto is_eligible = [&](const auto& entry) {
    return map.IsUp(entry.first) && !entry.second.is_draining;
  };
  if (!lost_nodes.empty() && std::ranges::count_if(map.nodes, is_eligible) < 2) {
    for (auto& [node, info] : map.nodes) info.is_draining &= !map.IsUp(node);
  }
  EvacuateNodes(map, lost_nodes);
}

// Returns, by slot, the nodes that are up and hold it according to `request`.
absl::StatusOr<std::vector<NodeList>> GetHolders(const json& request, const SlotMap& map) try {
  const absl::StatusOr<size_t> version = request.contains("holders_version")
                                             ? GetInteger(request, "holders_version", SIZE_MAX)
                                             : map.version;
  SLOTKV_RETURN_IF_ERROR(version.status());
  std::vector<NodeList> holders(kSlotCount);
  size_t replica_count = 0;
  for (const auto [node, first, last] :
       request.value("holders", std::vector<std::array<size_t, 3>>())) {
    replica_count += last - first + 1;
    if (node >= kMaxNodeCount || first > last || last >= kSlotCount ||
        replica_count > kSlotCount * protocol::kMaxRecoverySourceCount) {
      return absl::InvalidArgumentError(fmt::format(
          "\"holders\" has too many slots, or the invalid entry [{}, {}, {}]", node, first, last));
    }
    if (map.IsUp(node) && map.nodes.at(node).incarnation > *version) {
      return absl::FailedPreconditionError(fmt::format(
          "node {} has restarted since it listed its replicas; repeat the command", node));
    }
    for (size_t slot = first; slot <= last && map.IsUp(node); ++slot) holders[slot].push_back(node);
  }
  return holders;
} catch (const json::exception&) {
  return absl::InvalidArgumentError("\"holders\" must list triples of a node and two slots");
}

void SplitRangesByHolders(SlotMap& map, const std::vector<NodeList>& holders) {
  std::vector<SlotRange> ranges;
  for (const SlotRange& range : map.ranges) {
    ranges.push_back(range);
    for (size_t slot = range.first + size_t{1}; slot <= range.last; ++slot) {
      if (holders[slot] == holders[slot - 1]) continue;
      ranges.back().last = slot - 1;
      ranges.push_back({static_cast<SlotId>(slot), range.last, range.assignment});
    }
  }
  map.ranges = std::move(ranges);
}

// Returns whether an earlier request has forced a recovery that can still end with the slot's data.
bool IsRecoveryInProgress(const SlotMap& map, const SlotAssignment& assignment,
                          const NodeList& holders) {
  const NodeList& sources = assignment.recovery_sources;
  const auto is_same_process = [&](NodeId node) {
    return map.IsUp(node) && map.nodes.at(node).incarnation <= assignment.recovery_epoch;
  };
  const auto is_returned_voter = [&](NodeId node) {
    return assignment.active.HasNode(node) && !ContainsNode(sources, node);
  };
  return assignment.IsRecoveryForced() && assignment.pending &&
         std::ranges::none_of(holders, is_returned_voter) &&
         std::ranges::all_of(sources, is_same_process) &&
         std::ranges::find_first_of(sources, holders) != sources.end();
}

// `old_assignment` has the learners from before the evacuation. The map need not name a holder.
NodeList ListSources(const SlotMap& map, const SlotAssignment& old_assignment,
                     const SlotAssignment& assignment, const NodeList& holders) {
  SlotAssignment result{.recovery_sources = ListLiveHolders(map, old_assignment)};
  for (const NodeId node : holders) AddRecoverySource(result, node);
  return result.recovery_sources.empty() ? ListLiveHolders(map, assignment)
                                         : result.recovery_sources;
}

// No node can tell a dead voter from one that is cut off from it and still serves its clients.
absl::Status CheckStoppedNodes(const json& request, const std::set<NodeId>& lost_nodes) {
  const json stopped_nodes = request.value("stopped_nodes", json::array());
  const auto is_listed = [&](NodeId node) {
    return std::find(stopped_nodes.begin(), stopped_nodes.end(), node) != stopped_nodes.end();
  };
  if (std::ranges::all_of(lost_nodes, is_listed)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "lost voters that are only cut off keep acknowledging writes, which a recovery discards; "
      "make sure that their processes or machines have stopped, and pass --stopped-nodes {}",
      fmt::join(lost_nodes, ",")));
}

// Returns whether too few nodes run to confirm `map`, and then makes them its quorum set.
bool ReplaceLostQuorum(SlotMap& map) {
  protocol::NodeSet running_nodes;
  for (const auto& [node, info] : map.nodes) {
    running_nodes[node] = info.state != protocol::NodeState::kDown;
  }
  if (!map.initial_nodes.empty() || HasQuorum(map, running_nodes)) return false;
  map.version += kRestoreVersionGap;
  map.lineage.forced_maps.push_back(GetStamp(map));
  OverrideQuorum(map, running_nodes);
  return true;
}

absl::StatusOr<json> RecoverSlots(const json& request, SlotMap& map) {
  const absl::StatusOr<std::vector<NodeList>> holders_by_slot = GetHolders(request, map);
  SLOTKV_RETURN_IF_ERROR(holders_by_slot.status());
  const bool accepts_empty = request.value("accept_empty", json()) == true;
  // The new epochs have the version of `base`, so they reuse none that a lost map had.
  SlotMap base = map;
  const bool replaces_quorum = ReplaceLostQuorum(base);
  SlotMap next = base;
  next.catalog.recovery = std::max(next.catalog.recovery, protocol::CatalogRecovery::kIfLost);
  EvacuateLostNodes(next);
  SplitRangesByHolders(next, *holders_by_slot);
  json ranges = json::array();
  size_t slot_count = 0;
  size_t empty_slot_count = 0;
  std::set<NodeId> lost_nodes;
  SLOTKV_RETURN_IF_ERROR(ChangeAssignments(next, 0, kSlotCount - 1, [&](SlotRange& range) {
    SlotAssignment& assignment = range.assignment;
    if (!NeedsRecovery(map, assignment)) return absl::OkStatus();
    const NodeList lost_voters = ListLostVoters(map, assignment);
    const NodeList& holders = (*holders_by_slot)[range.first];
    const std::optional<SlotAssignment> recovered =
        !replaces_quorum && IsRecoveryInProgress(map, assignment, holders)
            ? assignment
            : ForceRecovery(base, assignment,
                            ListSources(map, map.GetAssignment(range.first), assignment, holders));
    if (!recovered) {
      return absl::FailedPreconditionError(fmt::format(
          "slot {} needs 2 nodes that are up; start a node first, on an empty disk if necessary",
          range.first));
    }
    if (!holders.empty() || accepts_empty) assignment = *recovered;
    slot_count += range.GetSlotCount();
    if (holders.empty()) empty_slot_count += range.GetSlotCount();
    lost_nodes.insert(lost_voters.begin(), lost_voters.end());
    ranges.push_back({{"first", range.first},
                      {"last", range.last},
                      {"lost_voters", lost_voters},
                      {"sources", recovered->recovery_sources},
                      {"empty", holders.empty()}});
    return absl::OkStatus();
  }));
  const bool is_confirmed = request.value("confirm", json()) == true;
  if (is_confirmed) {
    SLOTKV_RETURN_IF_ERROR(CheckStoppedNodes(request, lost_nodes));
    map = std::move(next);
  }
  return json{{"confirmed", is_confirmed},
              {"replaces_quorum", replaces_quorum},
              {"slot_count", slot_count},
              {"empty_slot_count", empty_slot_count},
              {"ranges", std::move(ranges)},
              {"warning",
               "each slot continues from the most recent log of its sources: acknowledged writes "
               "that only its lost voters hold are lost, keys that they deleted can reappear, and "
               "keys whose only record is corrupt are deleted"}};
}

}  // namespace

std::set<NodeId> ListLostNodes(const SlotMap& map) {
  std::set<NodeId> nodes;
  if (std::ranges::all_of(map.nodes, [&](const auto& entry) { return map.IsUp(entry.first); })) {
    return nodes;
  }
  for (const SlotRange& range : map.ranges) {
    if (!NeedsRecovery(map, range.assignment)) continue;
    for (const NodeId node : ListLostVoters(map, range.assignment)) {
      if (!map.IsUp(node)) nodes.insert(node);
    }
  }
  return nodes;
}

MapCommand FindMapCommand(std::string_view name) {
  if (name == "rebalance") return RunTargetCommand<Rebalance>;
  if (name == "cancel") return RunTargetCommand<CancelMoves>;
  if (name == "move-slots") return RunTargetCommand<MoveSlots>;
  if (name == "drain") return RunTargetCommand<DrainNode>;
  if (name == "remove-node") return RunTargetCommand<RemoveNode>;
  if (name == "force-recover") return RecoverSlots;
  return nullptr;
}

}  // namespace slotkv::control
