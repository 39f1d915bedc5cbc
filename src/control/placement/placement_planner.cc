#include "control/placement/placement_planner.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"
#include "control/placement/rack_rule.h"

namespace slotkv::control {
namespace {

using protocol::NodeList;
using protocol::SlotMap;

// In a larger cluster, exact balance would move a few slots between every pair of nodes. There, a
// node may differ from its share by kTolerance, which is also the smallest amount worth moving.
constexpr size_t kMaxSmallClusterNodeCount = 33;
constexpr double kTolerance = 0.07;
// A small cluster compares deficits in whole blocks, after subtracting this fraction of one.
constexpr double kSimilarDeficit = 0.1;

}  // namespace

Planner::Planner(const SlotMap& map, std::vector<Block> blocks, std::vector<NodeId> eligible_nodes,
                 std::set<NodeId> evacuated_nodes)
    : eligible_nodes_(std::move(eligible_nodes)),
      evacuated_nodes_(std::move(evacuated_nodes)),
      blocks_(std::move(blocks)) {
  std::map<std::string_view, size_t> rack_indexes;
  for (const auto& [node, info] : map.nodes) {
    nodes_[node].rack_index = rack_indexes.emplace(info.rack, rack_indexes.size()).first->second;
  }
  for (const NodeId node : eligible_nodes_) nodes_[node].is_eligible = true;
  for (size_t index = 0; index < blocks_.size(); ++index) CountBlock(index);
  ComputeQuotas(rack_indexes.size());
}

void Planner::MarkFull(const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) nodes_[node].is_full = true;
}

void Planner::ExcludeReceivers(const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) nodes_[node].is_excluded = true;
}

bool Planner::MoveEvacuatedReplicas() {
  return ReplaceReplicas([&](const NodeList& target, size_t position) {
    return evacuated_nodes_.contains(target[position]);
  });
}

bool Planner::RepairRackViolations() {
  return ReplaceReplicas([&](const NodeList& target, size_t position) {
    return nodes_[target[position]].is_eligible && !CanHold(target, position, target[position]);
  });
}

void Planner::StoreTargets(SlotMap& map) && {
  std::ranges::sort(blocks_, {}, &Block::first);
  std::vector<protocol::SlotRange> ranges;
  protocol::VisitIntersections(
      map.ranges, blocks_,
      [&](size_t first, size_t last, const protocol::SlotRange& range, const Block& block) {
        protocol::SlotAssignment assignment = range.assignment;
        if (!protocol::ContainsNode(block.target, kVacancy)) assignment.target = block.target;
        protocol::AppendRange(ranges, first, last, assignment);
      });
  map.ranges = std::move(ranges);
}

size_t Planner::GetTransferSize(const Load& donor, const Load& receiver) {
  const double surplus = -donor.GetDeficit();
  const double deficit = receiver.GetDeficit();
  if (surplus <= 0 || deficit <= 0 || (!receiver.is_filling && surplus <= donor.tolerance))
    return 0;
  const double size = receiver.is_filling
                          ? std::min(deficit, std::max(surplus, donor.tolerance))
                          : std::min(surplus, std::max(deficit, receiver.tolerance));
  // A size below surplus + deficit reduces the sum of squared deviations, so balancing terminates.
  const double max_size = std::ceil(surplus + deficit - 1e-6) - 1;
  return static_cast<size_t>(std::max(0.0, std::min(std::max(1.0, std::round(size)), max_size)));
}

bool Planner::IsSmallCluster() const { return eligible_nodes_.size() <= kMaxSmallClusterNodeCount; }

void Planner::BalanceLoad(Load NodeLoad::*kind, bool (Planner::*move_to)(NodeId)) {
  for (const NodeId node : eligible_nodes_) {
    Load& load = nodes_[node].*kind;
    load.is_filling = load.GetDeficit() > load.tolerance;
  }
  std::vector<NodeId> receivers = eligible_nodes_;
  for (bool has_moved = true; has_moved;) {
    has_moved = false;
    std::ranges::stable_sort(receivers, std::greater{},
                             [&](NodeId node) { return (nodes_[node].*kind).GetDeficit(); });
    // Only these can give to a receiver that is not filling, and there are few of them.
    std::vector<NodeId> excess_nodes = eligible_nodes_;
    std::erase_if(excess_nodes, [&](NodeId node) {
      const Load& load = nodes_[node].*kind;
      return -load.GetDeficit() <= load.tolerance;
    });
    for (const NodeId receiver : receivers) {
      const Load& load = nodes_[receiver].*kind;
      if (load.GetDeficit() <= 0) continue;
      // This check spares most receivers the search for a block.
      const bool has_donor = std::ranges::any_of(
          load.is_filling ? eligible_nodes_ : excess_nodes,
          [&](NodeId donor) { return GetTransferSize(nodes_[donor].*kind, load) > 0; });
      if (has_donor && (this->*move_to)(receiver)) has_moved = true;
    }
  }
}

void Planner::CountBlock(size_t index, bool is_added) {
  const Block& block = blocks_[index];
  const double slot_count = static_cast<double>(block.GetSlotCount()) * (is_added ? 1 : -1);
  for (size_t position = 0; position < block.target.size(); ++position) {
    NodeLoad& load = nodes_[block.target[position]];
    load.replicas.count += slot_count;
    if (position == 0) load.leaders.count += slot_count;
    if (is_added) {
      load.block_indexes.push_back(index);
    } else {
      std::erase(load.block_indexes, index);
    }
  }
}

void Planner::ComputeQuotas(size_t rack_count) {
  std::vector<std::vector<NodeId>> racks(rack_count);
  for (const NodeId node : eligible_nodes_) racks[nodes_[node].rack_index].push_back(node);
  std::erase_if(racks, [](const auto& rack) { return rack.empty(); });
  std::ranges::stable_sort(racks, std::greater{}, &std::vector<NodeId>::size);
  max_replicas_per_rack_ = GetMaxReplicasPerRack(racks.size());

  double slot_count = 0;
  double replica_count = 0;
  double leader_count = 0;
  for (NodeId node = 0; node <= kVacancy; ++node) {
    const NodeLoad& load = nodes_[node];
    slot_count += load.leaders.count;
    if (!load.is_eligible && !evacuated_nodes_.contains(node)) continue;
    replica_count += load.replicas.count;
    leader_count += load.leaders.count;
  }
  const double tolerance = IsSmallCluster() ? 0 : kTolerance;
  const double leader_quota = leader_count / static_cast<double>(eligible_nodes_.size());
  size_t remaining_node_count = eligible_nodes_.size();
  for (const std::vector<NodeId>& rack : racks) {
    const double max_share =
        std::min(1.0, static_cast<double>(max_replicas_per_rack_) / rack.size());
    const double quota = std::min(replica_count / remaining_node_count, max_share * slot_count);
    for (const NodeId node : rack) {
      SetQuota(nodes_[node].replicas, quota, tolerance);
      SetQuota(nodes_[node].leaders, leader_quota, tolerance);
    }
    replica_count -= quota * static_cast<double>(rack.size());
    remaining_node_count -= rack.size();
  }
}

void Planner::SetQuota(Load& load, double quota, double tolerance) {
  load.quota = quota;
  load.tolerance = std::floor(quota * tolerance);
}

bool Planner::CanHold(const NodeList& target, size_t position, NodeId node) {
  size_t rack_replica_count = 1;
  for (size_t other = 0; other < target.size(); ++other) {
    if (other == position) continue;
    if (target[other] == node) return false;
    if (nodes_[target[other]].rack_index == nodes_[node].rack_index) ++rack_replica_count;
  }
  return rack_replica_count <= max_replicas_per_rack_;
}

void Planner::RetargetBlock(size_t index, size_t slot_count, const NodeList& target) {
  CountBlock(index, /*is_added=*/false);
  if (Block rest = blocks_[index]; slot_count < rest.GetSlotCount()) {
    rest.first += slot_count;
    blocks_[index].last = rest.first - 1;
    blocks_.push_back(std::move(rest));
    CountBlock(blocks_.size() - 1);
  }
  blocks_[index].target = target;
  CountBlock(index);
}

void Planner::ReplaceReplica(size_t index, size_t position, NodeId node, size_t slot_count) {
  NodeList target = blocks_[index].target;
  target[position] = node;
  RetargetBlock(index, slot_count, target);
}

double Planner::CountSharedSlots(const Block& block, NodeId node) const {
  size_t slot_count = 0;
  for (const size_t index : nodes_[node].block_indexes) {
    for (const NodeId holder : block.target) {
      if (nodes_[holder].is_eligible && protocol::ContainsNode(blocks_[index].target, holder)) {
        slot_count += blocks_[index].GetSlotCount();
      }
    }
  }
  return static_cast<double>(slot_count);
}

NodeId Planner::ChooseReceiver(const Block& block, size_t position) {
  NodeId receiver = kNoNode;
  std::pair best_rank(-HUGE_VAL, 0.0);
  for (const NodeId node : eligible_nodes_) {
    if (nodes_[node].is_excluded) continue;
    double deficit = nodes_[node].replicas.GetDeficit();
    if (IsSmallCluster()) deficit = std::ceil(deficit / block.GetSlotCount() - kSimilarDeficit);
    if (nodes_[node].is_full) deficit -= 2 * kSlotCount;
    if (deficit < best_rank.first || !CanHold(block.target, position, node)) continue;
    const std::pair<double, double> rank(
        deficit, IsSmallCluster()
                     ? -CountSharedSlots(block, node)
                     : static_cast<double>(ComputeChecksum(AsBytes(node), block.first)));
    if (rank > best_rank) std::tie(receiver, best_rank) = std::pair(node, rank);
  }
  return receiver;
}

template <typename Predicate>
bool Planner::ReplaceReplicas(Predicate must_replace) {
  bool has_moved = false;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    for (size_t position = blocks_[index].target.size(); position-- > 0;) {
      if (!must_replace(blocks_[index].target, position)) continue;
      const NodeId receiver = ChooseReceiver(blocks_[index], position);
      if (receiver == kNoNode) continue;
      const Load& load = nodes_[receiver].replicas;
      const double min_size = load.GetDeficit() < 1 ? load.quota * kTolerance / 2 : load.tolerance;
      const double size = std::max({1.0, min_size, load.GetDeficit()});
      ReplaceReplica(index, position, receiver, static_cast<size_t>(size));
      has_moved = true;
    }
  }
  return has_moved;
}

bool Planner::MoveReplicasTo(NodeId receiver) {
  std::tuple<double, size_t> best_rank(0, 0);
  size_t best_index = 0;
  size_t best_position = 0;
  size_t best_size = 0;
  for (const NodeId donor : eligible_nodes_) {
    const NodeLoad& load = nodes_[donor];
    const size_t size = GetTransferSize(load.replicas, nodes_[receiver].replicas);
    if (size == 0) continue;
    for (const size_t index : load.block_indexes) {
      const Block& block = blocks_[index];
      const std::tuple rank(-load.replicas.GetDeficit(), block.GetSlotCount());
      const size_t position = std::ranges::find(block.target, donor) - block.target.begin();
      if (rank <= best_rank || !CanHold(block.target, position, receiver)) continue;
      std::tie(best_rank, best_index, best_position, best_size) =
          std::tuple(rank, index, position, size);
    }
  }
  if (best_size > 0) ReplaceReplica(best_index, best_position, receiver, best_size);
  return best_size > 0;
}

bool Planner::MoveLeadersTo(NodeId receiver) {
  const double deficit = std::ceil(nodes_[receiver].leaders.GetDeficit());
  for (auto min_size = static_cast<size_t>(deficit); min_size > 0; min_size /= 2) {
    if (ShiftLeaders(receiver, min_size)) return true;
  }
  return false;
}

bool Planner::ShiftLeaders(NodeId receiver, size_t min_size) {
  struct Edge {
    NodeId follower = kNoNode;
    size_t block_index = 0;
    size_t max_size = SIZE_MAX;  // Of the smallest block on the path from `receiver`.
  };
  std::map<NodeId, Edge> edges = {{receiver, {}}};  // By leader.
  for (std::deque<NodeId> queue = {receiver}; !queue.empty(); queue.pop_front()) {
    NodeId node = queue.front();
    const size_t size = GetTransferSize(nodes_[node].leaders, nodes_[receiver].leaders);
    if (size >= min_size) {
      const size_t path_size = std::min(size, edges[node].max_size);
      for (; node != receiver; node = edges[node].follower) {
        NodeList target = blocks_[edges[node].block_index].target;
        std::iter_swap(target.begin(), std::ranges::find(target, edges[node].follower));
        RetargetBlock(edges[node].block_index, path_size, target);
      }
      return true;
    }
    for (const size_t index : nodes_[node].block_indexes) {
      if (blocks_[index].is_pinned || blocks_[index].GetSlotCount() < min_size) continue;
      const NodeId leader = blocks_[index].target.front();
      const Edge edge{node, index, std::min(edges[node].max_size, blocks_[index].GetSlotCount())};
      if (nodes_[leader].is_eligible && edges.emplace(leader, edge).second) queue.push_back(leader);
    }
  }
  return false;
}

}  // namespace slotkv::control
