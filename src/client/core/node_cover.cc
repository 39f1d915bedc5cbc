#include "client/core/node_cover.h"

#include <algorithm>
#include <utility>

namespace slotkv::client {
namespace {

using protocol::kReplicaCount;

bool HasOneCandidate(const NodeCover::Candidates& candidates) {
  return std::ranges::count(candidates, kNoNode) == kReplicaCount - 1;
}

}  // namespace

void NodeCover::ChooseNodes(std::span<const Candidates> items, size_t node_limit, uint64_t random,
                            std::vector<uint8_t>& choices) {
  choices.assign(items.size(), kNoChoice);
  if (items.empty()) return;
  items_ = items;
  choices_ = choices;
  states_.resize(node_limit);
  BuildEdges();
  std::ranges::rotate(nodes_, nodes_.begin() + random % nodes_.size());
  for (const NodeId node : nodes_) {
    if (states_[node].item_count == 1) unchecked_items_.push_back(states_[node].index_sum);
  }
  TakeDominantNodes();
  // Counts only fall, so one pass finds every node that has the highest count at its turn.
  for (uint32_t highest_count = UINT32_MAX; highest_count > 0;) {
    uint32_t next_count = 0;
    for (const NodeId node : nodes_) {
      if (states_[node].item_count == highest_count) {
        TakeNode(node);
        TakeDominantNodes();
      }
      next_count = std::max(next_count, states_[node].item_count);
    }
    highest_count = next_count;
  }
  for (const NodeId node : nodes_) states_[node] = {};
}

void NodeCover::BuildEdges() {
  next_edges_.resize(items_.size() * kReplicaCount);
  nodes_.clear();
  uint32_t edge = 0;
  for (const Candidates& candidates : items_) {
    const uint32_t index = edge / kReplicaCount;
    if (HasOneCandidate(candidates)) unchecked_items_.push_back(index);
    for (const NodeId node : candidates) {
      if (node != kNoNode) {
        NodeState& state = states_[node];
        if (state.item_count++ == 0) nodes_.push_back(node);
        state.index_sum += index;
        next_edges_[edge] = std::exchange(state.first_edge, edge);
      }
      ++edge;
    }
  }
}

NodeId NodeCover::FindDominantNode(const Candidates& candidates) const {
  if (HasOneCandidate(candidates)) return std::ranges::min(candidates);
  const auto has_other_items = [this](NodeId node) {
    return node != kNoNode && states_[node].item_count > 1;
  };
  return std::ranges::count_if(candidates, has_other_items) == 1
             ? *std::ranges::find_if(candidates, has_other_items)
             : kNoNode;
}

void NodeCover::TakeDominantNodes() {
  while (!unchecked_items_.empty()) {
    const uint32_t index = unchecked_items_.back();
    unchecked_items_.pop_back();
    if (choices_[index] != kNoChoice) continue;
    if (const NodeId node = FindDominantNode(items_[index]); node != kNoNode) TakeNode(node);
  }
}

void NodeCover::TakeNode(NodeId node) {
  for (uint32_t edge = std::exchange(states_[node].first_edge, kNoEdge); edge != kNoEdge;
       edge = next_edges_[edge]) {
    const uint32_t index = edge / kReplicaCount;
    if (choices_[index] != kNoChoice) continue;
    choices_[index] = edge % kReplicaCount;
    for (const NodeId candidate : items_[index]) {
      if (candidate == kNoNode) continue;
      NodeState& state = states_[candidate];
      state.index_sum -= index;
      if (--state.item_count == 1) unchecked_items_.push_back(state.index_sum);
    }
  }
}

}  // namespace slotkv::client
