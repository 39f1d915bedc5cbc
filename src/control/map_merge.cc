#include "control/map_merge.h"

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using protocol::NodeInfo;
using protocol::SlotMap;
using protocol::SlotRange;

bool CoversRange(const SlotRange& range, const SlotRange& other) {
  const auto get_epochs = [](const protocol::SlotAssignment& assignment) {
    return std::pair(assignment.active.epoch, assignment.GetLatestConfiguration().epoch);
  };
  return get_epochs(range.assignment) >= get_epochs(other.assignment);
}

bool CoversNode(const NodeInfo& info, const NodeInfo& other) {
  return info.incarnation > other.incarnation ||
         (info.incarnation == other.incarnation &&
          info.registration_token == other.registration_token);
}

}  // namespace

bool CoversMap(const SlotMap& map, const SlotMap& other) {
  bool is_covered = map.version >= other.version;
  for (const auto& [node, other_info] : other.nodes) {
    // An absent node was removed, unless its registration was lost. Then that process exits.
    const NodeInfo* const info = map.FindNode(node);
    if (info != nullptr && !CoversNode(*info, other_info)) is_covered = false;
  }
  protocol::VisitIntersections(
      map.ranges, other.ranges,
      [&](size_t, size_t, const SlotRange& range, const SlotRange& other_range) {
        if (!CoversRange(range, other_range)) is_covered = false;
      });
  return is_covered;
}

SlotMap MergeMaps(const SlotMap& left, const SlotMap& right) {
  const SlotMap& newer = left.version >= right.version ? left : right;
  const SlotMap& older = left.version >= right.version ? right : left;
  SlotMap merged = newer;
  if (CoversMap(newer, older)) return merged;

  SLOTKV_PROBE("control.forked_maps_merged");
  ++merged.version;
  for (const auto& [node, older_info] : older.nodes) {
    NodeInfo& info = merged.nodes.emplace(node, older_info).first->second;
    if (older_info.incarnation > info.incarnation) {
      info = older_info;
    } else if (!CoversNode(info, older_info)) {
      // Two processes registered the same incarnation. A new one supersedes both.
      info.incarnation = merged.version;
      info.state = protocol::NodeState::kDown;
    }
  }
  if (older.initial_nodes.empty()) {
    merged.initial_nodes.clear();
    merged.initial_slot_count = 0;
  }
  merged.ranges.clear();
  protocol::VisitIntersections(
      newer.ranges, older.ranges,
      [&](size_t first, size_t last, const SlotRange& newer_range, const SlotRange& older_range) {
        const SlotRange& range = CoversRange(newer_range, older_range) ? newer_range : older_range;
        protocol::AppendRange(merged.ranges, first, last, range.assignment);
      });
  return merged;
}

}  // namespace slotkv::control
