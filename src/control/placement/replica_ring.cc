#include "control/placement/replica_ring.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "base/bytes.h"
#include "base/checksum.h"

namespace slotkv::control {
namespace {

using protocol::NodeList;

struct RingTarget {
  NodeList nodes;
  size_t missing_slot_count = 0;
};

// A block and a target that have nodes in common.
struct Match {
  size_t option_count = 0;  // The number of matches of the block.
  bool changes_leader = false;
  size_t block_index = 0;
  size_t target_index = 0;
};

// Nodes with consecutive IDs often fail together, so a hash orders those of one rack.
std::vector<NodeId> BuildRing(const protocol::SlotMap& map, std::vector<NodeId> nodes) {
  std::map<std::string_view, size_t> rack_sizes;
  for (const NodeId node : nodes) ++rack_sizes[map.nodes.at(node).rack];
  std::ranges::sort(nodes, std::greater{}, [&](NodeId node) {
    const std::string_view rack = map.nodes.at(node).rack;
    return std::tuple(rack_sizes.at(rack), rack, ComputeChecksum(AsBytes(node)));
  });
  // The ring has one segment for each node of the largest rack. Taking every `segment_count`-th
  // node gives a segment at most one node of each rack.
  const size_t segment_count = rack_sizes.at(map.nodes.at(nodes.front()).rack);
  std::vector<NodeId> ring;
  for (size_t segment = 0; segment < segment_count; ++segment) {
    for (size_t index = segment; index < nodes.size(); index += segment_count) {
      ring.push_back(nodes[index]);
    }
  }
  return ring;
}

// Returns two targets for each of `nodes` as the leader, in that order.
std::vector<RingTarget> ListRingTargets(const protocol::SlotMap& map,
                                        const std::vector<NodeId>& nodes, size_t slot_count) {
  const std::vector<NodeId> ring = BuildRing(map, nodes);
  std::vector<RingTarget> targets;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const size_t ring_index = std::ranges::find(ring, nodes[index]) - ring.begin();
    const auto list_nodes = [&](size_t step) {
      return NodeList{nodes[index], ring[(ring_index + step) % ring.size()],
                      ring[(ring_index + 2 * step) % ring.size()]};
    };
    const size_t led_count =
        (index + 1) * slot_count / nodes.size() - index * slot_count / nodes.size();
    targets.push_back({list_nodes(1), (led_count + 1) / 2});
    targets.push_back({list_nodes(ring.size() - 1), led_count / 2});
  }
  return targets;
}

// Returns the matches with `common_count` common nodes, in the order in which to use them.
std::vector<Match> ListMatches(const std::vector<Block>& blocks,
                               const std::vector<RingTarget>& targets, size_t common_count) {
  std::map<NodeId, std::vector<size_t>> target_indexes;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (targets[index].missing_slot_count == 0) continue;
    for (const NodeId node : targets[index].nodes) target_indexes[node].push_back(index);
  }
  std::vector<Match> matches;
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    const NodeList& holders = blocks[block_index].target;
    std::map<size_t, size_t> common_counts;  // By target index.
    for (const NodeId node : holders) {
      for (const size_t index : target_indexes[node]) ++common_counts[index];
    }
    std::erase_if(common_counts, [&](const auto& entry) { return entry.second != common_count; });
    for (const auto& [index, count] : common_counts) {
      const bool changes_leader = holders.front() != targets[index].nodes.front();
      matches.push_back({common_counts.size(), changes_leader, block_index, index});
    }
  }
  std::ranges::stable_sort(matches, {}, [](const Match& match) {
    return std::pair(match.option_count, match.changes_leader);
  });
  return matches;
}

}  // namespace

std::vector<Block> PlaceBlocksOnRing(const protocol::SlotMap& map, const std::vector<NodeId>& nodes,
                                     std::vector<Block> blocks) {
  std::vector<Block> placed_blocks;
  size_t slot_count = 0;
  for (const Block& block : blocks) {
    if (!block.target.empty()) slot_count += block.GetSlotCount();
  }
  std::vector<RingTarget> targets = ListRingTargets(map, nodes, slot_count);
  const auto move_slots = [&](Block& block, RingTarget& target) {
    const size_t count = std::min(block.GetSlotCount(), target.missing_slot_count);
    if (count == 0) return;
    placed_blocks.push_back({block.first, block.first + count - 1, target.nodes});
    block.first += count;
    target.missing_slot_count -= count;
  };
  for (size_t common_count = protocol::kReplicaCount; common_count > 0; --common_count) {
    for (const Match& match : ListMatches(blocks, targets, common_count)) {
      move_slots(blocks[match.block_index], targets[match.target_index]);
    }
  }
  auto target = targets.begin();
  for (Block& block : blocks) {
    if (block.target.empty()) placed_blocks.push_back(block);
    while (!block.target.empty() && block.GetSlotCount() > 0) {
      move_slots(block, *target);
      if (target->missing_slot_count == 0) ++target;
    }
  }
  return placed_blocks;
}

}  // namespace slotkv::control
