#include "control/metadata/map_relay.h"

namespace slotkv::control {

std::vector<NodeId> ListRelayTargets(const protocol::SlotMap& map, NodeId sender, bool is_root) {
  std::vector<NodeId> nodes;
  nodes.reserve(map.nodes.size());
  for (const auto& [node, info] : map.nodes) nodes.push_back(node);
  const size_t sender_index = std::ranges::lower_bound(nodes, sender) - nodes.begin();

  // Group 0 is the first level, and group i + 1 holds the children of the node at index i.
  std::vector<size_t> groups = {sender_index + 1};
  if (is_root) groups.push_back(0);
  std::vector<NodeId> targets;
  while (!groups.empty()) {
    const size_t first = groups.back() * kRelayFanOut;
    groups.pop_back();
    for (size_t index = first; index < std::min(first + kRelayFanOut, nodes.size()); ++index) {
      if (index == sender_index) continue;
      if (map.nodes.at(nodes[index]).state == protocol::NodeState::kDown) {
        groups.push_back(index + 1);
      } else {
        targets.push_back(nodes[index]);
      }
    }
  }
  return targets;
}

}  // namespace slotkv::control
