#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/types.h"
#include "protocol/slot_map.h"

namespace slotkv::client {

// Assigns items to few nodes. A node is *dominant* if it is the only candidate of an item, or the
// only one that can also answer another item. Some minimum cover contains it, so such nodes are
// taken first, and otherwise the node with the most items
// (journal/decisions/client/replica-choice.md). It keeps its buffers between calls.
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
    uint32_t index_sum = 0;   // Of the same items. It identifies the last one.
  };

  void BuildEdges();
  // Returns kNoNode if none of the `candidates` of an item is dominant.
  NodeId FindDominantNode(const Candidates& candidates) const;
  // Empties `unchecked_items_`.
  void TakeDominantNodes();
  // Assigns `node` all of its items that have no choice yet.
  void TakeNode(NodeId node);

  // The arguments of the current call.
  std::span<const Candidates> items_;
  std::span<uint8_t> choices_;

  std::vector<NodeState> states_;          // By node. All have their initial value between calls.
  std::vector<NodeId> nodes_;              // Those that are candidates.
  std::vector<uint32_t> unchecked_items_;  // Those that may have a dominant node.
  std::vector<uint32_t> next_edges_;
};

}  // namespace slotkv::client
