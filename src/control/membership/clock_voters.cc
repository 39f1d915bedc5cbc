#include "control/membership/clock_voters.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

namespace slotkv::control {

void SetClockVoters(const protocol::SlotMap& map, const DataNodes& data_nodes, NodeId self,
                    std::span<const NodeId> peers, replication::ClusterClock& clock) {
  using protocol::NodeState;
  std::map<std::string_view, uint32_t> rack_ids;
  if (const protocol::NodeInfo* const own_info = map.FindNode(self)) rack_ids[own_info->rack] = 0;
  std::vector<uint32_t> rack_sizes(1);
  for (const auto& [node, info] : map.nodes) {
    // A rack that is down still counts after its replicas were rebuilt in the others.
    const bool is_down = info.state == NodeState::kDown;
    if (!is_down && !data_nodes.HasVoterOrTarget(node)) continue;
    const auto [entry, is_new] = rack_ids.emplace(info.rack, rack_sizes.size());
    if (is_new) rack_sizes.push_back(0);
    if (!is_down) ++rack_sizes[entry->second];
  }
  std::vector<replication::ClusterClock::Voter> voters;
  for (const auto& [node, info] : map.nodes) {
    if (node == self || !data_nodes.HasVoterOrTarget(node)) continue;
    const bool is_peer = std::ranges::binary_search(peers, node);
    // A new cluster has no keys, and all of its nodes would poll each other at once.
    if (!is_peer && data_nodes.IsClusterNew()) continue;
    voters.push_back({node, rack_ids.at(info.rack), info.state == NodeState::kDown, is_peer});
  }
  clock.SetVoters(voters, std::move(rack_sizes));
}

}  // namespace slotkv::control
