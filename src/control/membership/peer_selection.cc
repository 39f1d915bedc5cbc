#include "control/membership/peer_selection.h"

#include <array>

namespace slotkv::control {
namespace {

using protocol::NodeState;
using protocol::SlotMap;

constexpr size_t kNeighborCount = 2;  // In each direction. It is also the number of standbys.
// A node shares slots with only four others. The failure detector needs more reporters to find the
// smaller side of a partition, so a node with replicas also watches those at these distances.
constexpr std::array<size_t, 8> kSampleDistances = {3, 4, 5, 6, 9, 14, 23, 37};

// Returns the first kNeighborCount nodes that satisfy `is_eligible`, going cyclically from `start`.
template <typename Predicate>
std::vector<NodeId> ListNeighbors(const SlotMap& map, NodeId start, bool is_ascending,
                                  Predicate is_eligible) {
  std::vector<NodeId> neighbors;
  auto entry = map.nodes.lower_bound(start);
  for (size_t step = 0; step < map.nodes.size() && neighbors.size() < kNeighborCount; ++step) {
    if (entry == (is_ascending ? map.nodes.end() : map.nodes.begin())) {
      entry = is_ascending ? map.nodes.begin() : map.nodes.end();
    }
    const NodeId node = (is_ascending ? *entry++ : *--entry).first;
    if (node != start && is_eligible(node)) neighbors.push_back(node);
  }
  return neighbors;
}

void AddSampledPeers(const SlotMap& map, const DataNodes& data_nodes, NodeId self,
                     PeerSelection& peers) {
  if (!data_nodes.HasVoterOrTarget(self)) return;
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : map.nodes) {
    if (data_nodes.HasVoterOrTarget(node)) nodes.push_back(node);
  }
  const size_t self_index = std::ranges::lower_bound(nodes, self) - nodes.begin();
  for (const size_t distance : kSampleDistances) {
    if (2 * distance > nodes.size()) break;
    peers.emplace(nodes[(self_index + distance) % nodes.size()], false);
    peers.emplace(nodes[(self_index + nodes.size() - distance) % nodes.size()], false);
  }
}

}  // namespace

PeerSelection SelectPeers(const SlotMap& map, const DataNodes& data_nodes, Member self) {
  PeerSelection peers;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (!assignment.NamesNode(self.node)) continue;
    for (const auto* configuration : {&assignment.active, &assignment.GetLatestConfiguration()}) {
      for (const Member voter : configuration->voters) {
        peers[voter.node] |= configuration->GetLeader() == self;
      }
    }
    for (const NodeId node : assignment.target) peers.emplace(node, false);
  }
  AddSampledPeers(map, data_nodes, self.node, peers);
  const auto add_neighbors = [&](auto is_eligible) {
    for (const bool is_ascending : {false, true}) {
      for (const NodeId node : ListNeighbors(map, self.node, is_ascending, is_eligible)) {
        peers.emplace(node, false);
      }
    }
  };
  add_neighbors([&](NodeId node) { return !map.HasState(node, NodeState::kDown); });
  add_neighbors([&](NodeId node) {
    return data_nodes.HasVoter(node) && !map.HasState(node, NodeState::kDown);
  });
  // If all of those have died, only a node that is marked down can show that `self` is connected.
  add_neighbors([](NodeId) { return true; });
  absl::erase_if(peers, [&](const auto& peer) {
    return peer.first == self.node || !map.nodes.contains(peer.first);
  });
  return peers;
}

std::vector<NodeId> ListStandbys(const SlotMap& map) {
  return ListNeighbors(map, map.controller.node, /*is_ascending=*/true,
                       [&](NodeId node) { return map.IsUp(node); });
}

}  // namespace slotkv::control
