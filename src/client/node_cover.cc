#include "client/node_cover.h"

#include <algorithm>
#include <utility>

namespace slotkv::client {

using protocol::kReplicaCount;

void NodeCover::ChooseNodes(std::span<const Candidates> items, size_t node_limit, uint64_t random,
                            std::vector<uint8_t>& choices) {
  choices.assign(items.size(), kNoChoice);
  if (items.empty()) return;
  states_.resize(node_limit);
  next_edges_.resize(items.size() * kReplicaCount);
  nodes_.clear();
  required_nodes_.clear();
  uint32_t edge = 0;
  for (const Candidates& candidates : items) {
    for (const NodeId node : candidates) {
      if (node != kNoNode) {
        NodeState& state = states_[node];
        if (state.item_count++ == 0) nodes_.push_back(node);
        next_edges_[edge] = std::exchange(state.first_edge, edge);
      }
      ++edge;
    }
    if (std::ranges::count(candidates, kNoNode) == kReplicaCount - 1) {
      required_nodes_.push_back(std::ranges::min(candidates));
    }
  }

  // These nodes get a message anyway.
  for (std::vector<NodeId>* const nodes : {&required_nodes_, &nodes_}) {
    if (!nodes->empty()) std::ranges::rotate(*nodes, nodes->begin() + random % nodes->size());
  }
  for (const NodeId node : required_nodes_) TakeNode(node, items, choices);
  // Counts only fall, so one pass finds every node that has the highest count at its turn.
  for (uint32_t highest_count = UINT32_MAX; highest_count > 0;) {
    uint32_t next_count = 0;
    for (const NodeId node : nodes_) {
      if (states_[node].item_count == highest_count) TakeNode(node, items, choices);
      next_count = std::max(next_count, states_[node].item_count);
    }
    highest_count = next_count;
  }
  for (const NodeId node : nodes_) states_[node] = {};
}

void NodeCover::TakeNode(NodeId node, std::span<const Candidates> items,
                         std::vector<uint8_t>& choices) {
  for (uint32_t edge = std::exchange(states_[node].first_edge, kNoEdge); edge != kNoEdge;
       edge = next_edges_[edge]) {
    const size_t index = edge / kReplicaCount;
    if (choices[index] != kNoChoice) continue;
    choices[index] = edge % kReplicaCount;
    for (const NodeId candidate : items[index]) {
      if (candidate != kNoNode) --states_[candidate].item_count;
    }
  }
}

}  // namespace slotkv::client
