#include "control/space_balancer.h"

#include "base/instrumentation.h"
#include "control/placement.h"

namespace slotkv::control {

using protocol::SlotMap;

void SpaceBalancer::RecordReports(std::span<const protocol::SlotReport> reports, Instant now) {
  for (const protocol::SlotReport& report : reports) {
    if (report.type != protocol::SlotReport::Type::kNoSpace) continue;
    refusals_.emplace(std::pair(report.subject, report.slot), Refusal{.first_time = now})
        .first->second.last_time = now;
  }
}

std::set<NodeId> SpaceBalancer::ListRefusingNodes(const SlotMap& map, Instant now) {
  std::erase_if(refusals_, [&](const auto& entry) {
    const auto& [member, slot] = entry.first;
    return now - entry.second.last_time > kRefusalLifetime || !map.IsCurrent(member) ||
           map.GetAssignment(slot).active.HasVoter(member);
  });
  std::set<NodeId> nodes;
  for (const auto& [replica, refusal] : refusals_) nodes.insert(replica.first.node);
  return nodes;
}

size_t SpaceBalancer::MoveRefusedReplicas(SlotMap& map, const std::set<NodeId>& full_nodes) const {
  std::map<SlotId, NodeId> degraded_replicas;
  std::map<SlotId, NodeId> blocking_replicas;
  std::set<NodeId> blocking_nodes;
  for (const auto& [replica, refusal] : refusals_) {
    const auto& [member, slot] = replica;
    const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
    if (assignment.pending) blocking_nodes.insert(member.node);
    if (refusal.last_time - refusal.first_time >= kMinRefusalDuration &&
        protocol::ContainsNode(assignment.target, member.node)) {
      (assignment.pending ? blocking_replicas : degraded_replicas)[slot] = member.node;
    }
  }
  const size_t moved_count = MoveReplicas(map, blocking_replicas, blocking_nodes, full_nodes) +
                             MoveReplicas(map, degraded_replicas, full_nodes, {});
  if (moved_count > 0) SLOTKV_PROBE("control.replicas_moved_for_space");
  return moved_count;
}

}  // namespace slotkv::control
