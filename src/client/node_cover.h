#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/types.h"
#include "protocol/slot_map.h"

namespace slotkv::client {

// Assigns items to few nodes, by greedy set cover. It keeps its buffers between calls.
class NodeCover {
 public:
  // The nodes that can answer one item. At least one differs from kNoNode, and none repeats.
  using Candidates = std::array<NodeId, protocol::kReplicaCount>;

  // Sets `choices[i]` to an index into `items[i]`. `random` breaks ties. Every node ID is below
  // `node_limit`.
  void ChooseNodes(std::span<const Candidates> items, size_t node_limit, uint64_t random,
                   std::vector<uint8_t>& choices);

 private:
  static constexpr uint32_t kNoEdge = UINT32_MAX;
  static constexpr uint8_t kNoChoice = UINT8_MAX;

  // An edge is kReplicaCount times the index of an item, plus the index of one of its candidates.
  struct NodeState {
    uint32_t first_edge = kNoEdge;
    uint32_t item_count = 0;  // Of the items without a choice.
  };

  // Assigns `node` all of its items that have no choice yet.
  void TakeNode(NodeId node, std::span<const Candidates> items, std::vector<uint8_t>& choices);

  std::vector<NodeState> states_;  // By node. All have their initial value between calls.
  std::vector<NodeId> nodes_;      // Those that are candidates.
  std::vector<NodeId> required_nodes_;
  std::vector<uint32_t> next_edges_;
};

}  // namespace slotkv::client
