#include "control/placement/rack_rule.h"

#include <set>
#include <string_view>

namespace slotkv::control {

RackRule::RackRule(const protocol::SlotMap& map) : rack_indexes_(kMaxNodeCount) {
  std::map<std::string_view, uint16_t> indexes;
  std::set<uint16_t> usable_racks;
  for (const auto& [node, info] : map.nodes) {
    rack_indexes_[node] = indexes.emplace(info.rack, indexes.size()).first->second;
    if (!info.is_draining) usable_racks.insert(rack_indexes_[node]);
  }
  max_replicas_per_rack_ = GetMaxReplicasPerRack(usable_racks.size());
}

bool RackRule::IsViolatedBy(const protocol::NodeList& nodes) const {
  const auto get_rack = [this](NodeId node) { return rack_indexes_[node]; };
  return std::ranges::any_of(nodes, [&](NodeId node) {
    const size_t replica_count = std::ranges::count(nodes, get_rack(node), get_rack);
    return replica_count > max_replicas_per_rack_;
  });
}

bool RackRule::IsViolatedBy(const protocol::Configuration& configuration) const {
  protocol::NodeList nodes;
  for (const Member voter : configuration.voters) nodes.push_back(voter.node);
  return IsViolatedBy(nodes);
}

}  // namespace slotkv::control
