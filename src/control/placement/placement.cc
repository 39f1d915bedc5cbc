#include "control/placement/placement.h"

#include <algorithm>
#include <utility>

#include "control/placement/placement_planner.h"
#include "control/placement/rack_rule.h"
#include "control/placement/replica_ring.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

// A rebalance also restores the ring if that multiplies the moved replicas by at most
// kMaxRingMoveFactor, or if it has to move kMinRingMoveShare of all replicas anyway.
constexpr double kMaxRingMoveFactor = 1.05;
constexpr double kMinRingMoveShare = 0.4;
// Exchanges of leaders stop once they have added about this many blocks to the usual ones.
constexpr size_t kMaxExchangeBlockCount = 1024;
constexpr size_t kMaxUsualBlocksPerNode = 6;
constexpr size_t kMaxShortBlockSize = 4;

void AppendBlock(std::vector<Block>& blocks, const Block& block) {
  if (!blocks.empty() && blocks.back().target == block.target &&
      blocks.back().is_pinned == block.is_pinned) {
    blocks.back().last = block.last;
  } else {
    blocks.push_back(block);
  }
}

std::vector<Block> GetBlocks(const SlotMap& map) {
  std::vector<Block> blocks;
  for (const protocol::SlotRange& range : map.ranges) {
    AppendBlock(blocks, {range.first, range.last, range.assignment.target});
  }
  return blocks;
}

// Returns the blocks of `map` after `edit` has changed a one-slot block for each of `slots`.
template <typename Editor>
std::vector<Block> EditBlocks(const SlotMap& map, const std::set<SlotId>& slots, Editor edit) {
  std::vector<Block> blocks;
  auto slot = slots.begin();
  for (const protocol::SlotRange& range : map.ranges) {
    size_t first = range.first;
    for (; slot != slots.end() && *slot <= range.last; first = *slot++ + size_t{1}) {
      if (first < *slot) AppendBlock(blocks, {first, *slot - size_t{1}, range.assignment.target});
      Block block{*slot, *slot, range.assignment.target};
      edit(block, range.assignment);
      AppendBlock(blocks, block);
    }
    if (first <= range.last) AppendBlock(blocks, {first, range.last, range.assignment.target});
  }
  return blocks;
}

// Gives each short block that is not pinned the leader of the block before it, if both have the
// same nodes. This undoes the exchanges of slots that are no longer busy.
void AbsorbShortBlocks(std::vector<Block>& blocks) {
  std::vector<Block> merged_blocks;
  for (Block& block : blocks) {
    if (!merged_blocks.empty() && !block.is_pinned && !merged_blocks.back().is_pinned &&
        block.GetSlotCount() <= kMaxShortBlockSize &&
        std::ranges::is_permutation(block.target, merged_blocks.back().target)) {
      block.target = merged_blocks.back().target;
    }
    AppendBlock(merged_blocks, block);
  }
  blocks = std::move(merged_blocks);
}

std::vector<NodeId> ListEligibleNodes(const SlotMap& map, const std::set<NodeId>& excluded_nodes) {
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : map.nodes) {
    if (map.IsUp(node) && !info.is_draining && !excluded_nodes.contains(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

// Returns a planner for moving the replicas of `evacuated_nodes`.
Planner CreatePlanner(const SlotMap& map, const std::set<NodeId>& evacuated_nodes) {
  return {map, GetBlocks(map), ListEligibleNodes(map, evacuated_nodes), evacuated_nodes};
}

// Returns the node of a live voter that a migration is to replace, or kNoNode.
NodeId FindLeavingVoter(const SlotMap& map, const protocol::SlotAssignment& assignment) {
  for (const Member voter : assignment.active.voters) {
    if (map.IsLive(voter) && !protocol::ContainsNode(assignment.target, voter.node)) {
      return voter.node;
    }
  }
  return kNoNode;
}

// Returns the slots of `replicas` whose targets include the given node.
std::set<SlotId> ListUnmovedSlots(const SlotMap& map, const std::map<SlotId, NodeId>& replicas) {
  std::set<SlotId> slots;
  for (const auto& [slot, node] : replicas) {
    if (protocol::ContainsNode(map.GetAssignment(slot).target, node)) slots.insert(slot);
  }
  return slots;
}

// Deviates from the ring only if the racks are too unequal for it.
void PlaceOnRing(SlotMap& map, const std::vector<NodeId>& nodes, std::vector<Block> blocks) {
  Planner planner(map, PlaceBlocksOnRing(map, nodes, std::move(blocks)), nodes, {});
  if (planner.RepairRackViolations()) {
    planner.BalanceReplicas();
    planner.BalanceLeaders();
  }
  std::move(planner).StoreTargets(map);
}

// Returns the fraction of the replicas of `map` that are on other nodes in `old_map`.
double ComputeMovedShare(const SlotMap& old_map, const SlotMap& map) {
  size_t replica_count = 0;
  size_t moved_count = 0;
  protocol::VisitIntersections(
      old_map.ranges, map.ranges,
      [&](size_t first, size_t last, const auto& old_range, const auto& new_range) {
        for (const NodeId node : new_range.assignment.target) {
          replica_count += last - first + 1;
          if (!protocol::ContainsNode(old_range.assignment.target, node)) {
            moved_count += last - first + 1;
          }
        }
      });
  return static_cast<double>(moved_count) / std::max(1.0, static_cast<double>(replica_count));
}

}  // namespace

void PlaceInitialSlots(SlotMap& map) {
  const std::vector<NodeId> nodes = std::exchange(map.initial_nodes, {});
  const size_t slot_count = std::exchange(map.initial_slot_count, 0);
  std::vector<Block> blocks = {{0, slot_count - 1, {kVacancy}}};
  if (slot_count < kSlotCount) blocks.push_back({slot_count, kSlotCount - 1, {}});
  PlaceOnRing(map, nodes, std::move(blocks));
}

void EvacuateNodes(SlotMap& map, const std::set<NodeId>& nodes,
                   const std::set<NodeId>& full_nodes) {
  const bool has_replicas = std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    return std::ranges::any_of(range.assignment.target,
                               [&](NodeId node) { return nodes.contains(node); });
  });
  if (!has_replicas) return;
  Planner planner = CreatePlanner(map, nodes);
  planner.MarkFull(full_nodes);
  if (!planner.MoveEvacuatedReplicas()) return;
  planner.BalanceLeaders();
  std::move(planner).StoreTargets(map);
}

size_t MoveReplicas(SlotMap& map, const std::map<SlotId, NodeId>& replicas,
                    const std::set<NodeId>& excluded_nodes, const std::set<NodeId>& full_nodes) {
  if (replicas.empty()) return 0;
  const std::vector<NodeId> eligible_nodes = ListEligibleNodes(map, excluded_nodes);
  std::set<SlotId> slots = ListUnmovedSlots(map, replicas);
  for (const bool allows_draining_voter : {false, true}) {
    const auto vacate = [&](Block& block, const protocol::SlotAssignment& assignment) {
      const NodeId voter = FindLeavingVoter(map, assignment);
      const bool keeps_voter =
          voter != kNoNode && (allows_draining_voter || !map.nodes.at(voter).is_draining);
      *std::ranges::find(block.target, replicas.at(block.first)) = keeps_voter ? voter : kVacancy;
    };
    Planner planner(map, EditBlocks(map, slots, vacate), eligible_nodes, {kVacancy});
    planner.MarkFull(full_nodes);
    planner.MoveEvacuatedReplicas();
    std::move(planner).StoreTargets(map);
    slots = ListUnmovedSlots(map, replicas);
  }
  return replicas.size() - slots.size();
}

bool ReturnReplicas(SlotMap& map, NodeId node, const std::set<SlotId>& slots) {
  bool has_changed = false;
  const auto replace_learner = [&](Block& block, const protocol::SlotAssignment& assignment) {
    const protocol::Configuration& latest = assignment.GetLatestConfiguration();
    if (latest.voters.size() == protocol::kReplicaCount ||
        protocol::ContainsNode(block.target, node)) {
      return;
    }
    *std::ranges::find_if(block.target, [&](NodeId other) { return !latest.HasNode(other); }) =
        node;
    has_changed = true;
  };
  Planner planner(map, EditBlocks(map, slots, replace_learner), ListEligibleNodes(map, {}), {});
  if (!has_changed) return false;
  planner.BalanceLeaders();
  std::move(planner).StoreTargets(map);
  return true;
}

void RestoreRackRule(SlotMap& map, const std::set<NodeId>& excluded_nodes) {
  const RackRule rule(map);
  if (std::ranges::none_of(map.ranges, [&](const protocol::SlotRange& range) {
        return rule.IsViolatedBy(range.assignment.target);
      })) {
    return;
  }
  Planner planner = CreatePlanner(map, {});
  planner.ExcludeReceivers(excluded_nodes);
  if (!planner.RepairRackViolations()) return;
  planner.BalanceLeaders();
  std::move(planner).StoreTargets(map);
}

void ExchangeLeaders(SlotMap& map, const std::map<SlotId, NodeId>& new_leaders,
                     const std::set<SlotId>& pinned_slots) {
  const size_t block_count = GetBlocks(map).size();
  const size_t usual_block_count = kMaxUsualBlocksPerNode * map.nodes.size();
  std::vector<Block> blocks = EditBlocks(map, pinned_slots, [&](Block& block, const auto&) {
    block.is_pinned = true;
    const auto leader = new_leaders.find(block.first);
    if (leader != new_leaders.end() && block_count < usual_block_count + kMaxExchangeBlockCount) {
      std::iter_swap(block.target.begin(), std::ranges::find(block.target, leader->second));
    }
  });
  if (block_count >= usual_block_count + kMaxExchangeBlockCount / 2) AbsorbShortBlocks(blocks);
  Planner planner(map, std::move(blocks), ListEligibleNodes(map, {}), {});
  planner.BalanceLeaders();
  std::move(planner).StoreTargets(map);
}

NodeId FindUnavailableNode(const SlotMap& map) {
  for (const auto& [node, info] : map.nodes) {
    if (!map.IsUp(node) && !info.is_draining) return node;
  }
  return kNoNode;
}

void RebalanceSlots(SlotMap& map, RebalanceGoal goal) {
  std::set<NodeId> draining_nodes;
  for (const auto& [node, info] : map.nodes) {
    if (info.is_draining) draining_nodes.insert(node);
  }
  const SlotMap old_map = map;
  Planner planner = CreatePlanner(map, draining_nodes);
  planner.MoveEvacuatedReplicas();
  planner.RepairRackViolations();
  planner.BalanceReplicas();
  planner.BalanceLeaders();
  std::move(planner).StoreTargets(map);

  const std::vector<NodeId> nodes = ListEligibleNodes(map, {});
  if (nodes.size() < protocol::kReplicaCount || FindUnavailableNode(map) != kNoNode) return;
  const double min_moved_share = ComputeMovedShare(old_map, map);
  if (goal == RebalanceGoal::kFewestMoves && min_moved_share == 0) return;
  SlotMap ring_map = old_map;
  PlaceOnRing(ring_map, nodes, GetBlocks(old_map));
  const double ring_moved_share = ComputeMovedShare(old_map, ring_map);
  if (goal == RebalanceGoal::kFewestMoves && ring_moved_share == 0) {
    // The replica counts differ only by rounding. The leaders that LeaderBalancer chose stay.
    map.ranges = old_map.ranges;
    ExchangeLeaders(map, {}, {});
  } else if (goal == RebalanceGoal::kFewestPeers || min_moved_share >= kMinRingMoveShare ||
             ring_moved_share <= kMaxRingMoveFactor * min_moved_share) {
    map.ranges = std::move(ring_map.ranges);
  }
}

double ComputeMeanPeerCount(const SlotMap& map) {
  std::set<NodeId> nodes;
  std::set<std::pair<NodeId, NodeId>> links;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::NodeList& target = range.assignment.target;
    for (const NodeId node : target) {
      nodes.insert(node);
      if (node != target.front()) links.insert(std::minmax(node, target.front()));
    }
  }
  return 2 * static_cast<double>(links.size()) / std::max(1.0, static_cast<double>(nodes.size()));
}

}  // namespace slotkv::control
