#include "tests/simulation/cluster/map_logger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "control/admin/cluster_status.h"

namespace slotkv::simulation {
namespace {

// Returns "e7[0.2 1.3]" for epoch 7, led by incarnation 2 of node 0.
std::string DescribeConfiguration(const protocol::Configuration& configuration) {
  std::vector<std::string> voters;
  for (const Member voter : configuration.voters) {
    voters.push_back(fmt::format("{}.{}", voter.node, voter.incarnation));
  }
  return fmt::format("e{}[{}]", configuration.epoch, fmt::join(voters, " "));
}

void LogDifferences(const protocol::SlotMap* previous, const protocol::SlotMap& map) {
  if (previous != nullptr && previous->controller != map.controller) {
    spdlog::debug("map {}: controller {}", map.version, map.controller.node);
  }
  for (const auto& [node, info] : map.nodes) {
    const protocol::NodeInfo* const previous_info = previous ? previous->FindNode(node) : nullptr;
    if (previous_info != nullptr && *previous_info == info) continue;
    spdlog::debug("map {}: node {}.{} is {}{}", map.version, node, info.incarnation,
                  control::DescribeNodeState(info), info.is_draining ? ", draining" : "");
  }
  for (const auto& [first, last, assignment] : map.ranges) {
    if (assignment.target.empty()) continue;
    for (SlotId slot = first; slot <= last; ++slot) {
      if (previous != nullptr && previous->GetAssignment(slot) == assignment) continue;
      spdlog::debug("map {}: slot {} active {} pending {} target [{}]", map.version, slot,
                    DescribeConfiguration(assignment.active),
                    assignment.pending ? DescribeConfiguration(*assignment.pending) : "none",
                    fmt::join(assignment.target, " "));
    }
  }
}

}  // namespace

void MapLogger::LogChanges() {
  if (write_count_ == etcd_.GetWriteCount()) return;
  write_count_ = etcd_.GetWriteCount();
  const bool should_log = spdlog::should_log(spdlog::level::debug);
  if (!should_log && context_.scenario.conditional_probability == 0) return;
  store_.Read(map_, [this, should_log](absl::StatusOr<control::StoredMap> stored) {
    if (!stored.ok() || stored->map == nullptr) return;
    if (should_log) LogDifferences(map_.get(), *stored->map);
    map_ = stored->map;
    for (SlotId slot = 0; slot < context_.scenario.slot_count; ++slot) {
      context_.expiry_tolerance.RecordVoters(context_.world.GetTime(), slot,
                                             map_->GetAssignment(slot));
    }
  });
}

}  // namespace slotkv::simulation
