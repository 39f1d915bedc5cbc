#include "control/placement/space_balancer.h"

#include "base/instrumentation.h"
#include "control/placement/placement.h"

namespace slotkv::control {

using protocol::SlotMap;

void SpaceBalancer::RecordReports(std::span<const protocol::SlotReport> reports, Instant now) {
  for (const protocol::SlotReport& report : reports) {
    if (report.type != protocol::SlotReport::Type::kNoSpace) continue;
    Refusal& refusal = refusals_[{report.subject, report.slot}];
    refusal = {.first_time = refusal.first_time.value_or(now), .last_time = now};
  }
}

std::set<NodeId> SpaceBalancer::ListRefusingNodes(const SlotMap& map, Instant now) {
  std::erase_if(refusals_, [&](const auto& entry) {
    const auto& [member, slot] = entry.first;
    return now - entry.second.last_time > kRefusalLifetime || !map.IsCurrent(member) ||
           map.GetAssignment(slot).active.HasVoter(member);
  });
  std::set<NodeId> nodes;
  for (auto& [replica, refusal] : refusals_) {
    const auto& [member, slot] = replica;
    nodes.insert(member.node);
    if (!map.GetAssignment(slot).NamesNode(member.node)) refusal.first_time.reset();
  }
  return nodes;
}

std::map<NodeId, size_t> SpaceBalancer::CountUnplacedReplicas(const SlotMap& map,
                                                              Instant now) const {
  std::map<NodeId, size_t> counts;
  for (const auto& [replica, refusal] : refusals_) {
    const auto& [member, slot] = replica;
    const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
    // MoveRefusedReplicas() has had time to find another node.
    if (refusal.GetDuration() >= kMinRefusalDuration * 3 / 2 &&
        now - refusal.last_time < kMinRefusalDuration &&
        protocol::ContainsNode(assignment.target, member.node) &&
        !assignment.active.HasVoter(member)) {
      ++counts[member.node];
    }
  }
  return counts;
}

size_t SpaceBalancer::MoveRefusedReplicas(SlotMap& map, const std::set<NodeId>& full_nodes) const {
  std::map<SlotId, NodeId> degraded_replicas;
  std::map<SlotId, NodeId> blocking_replicas;
  std::set<NodeId> blocking_nodes;
  std::set<NodeId> refusing_nodes;
  for (const auto& [replica, refusal] : refusals_) {
    const auto& [member, slot] = replica;
    const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
    refusing_nodes.insert(member.node);
    if (assignment.pending) blocking_nodes.insert(member.node);
    if (refusal.GetDuration() >= kMinRefusalDuration &&
        protocol::ContainsNode(assignment.target, member.node)) {
      (assignment.pending ? blocking_replicas : degraded_replicas)[slot] = member.node;
    }
  }
  const size_t moved_count = MoveReplicas(map, blocking_replicas, blocking_nodes, full_nodes) +
                             MoveReplicas(map, degraded_replicas, refusing_nodes, full_nodes);
  if (moved_count > 0) SLOTKV_PROBE("control.replicas_moved_for_space");
  return moved_count;
}

}  // namespace slotkv::control
