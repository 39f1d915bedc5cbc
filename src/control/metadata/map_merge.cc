#include "control/metadata/map_merge.h"

#include <utility>

#include "base/instrumentation.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::NodeInfo;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotRange;

bool CoversRange(const SlotRange& range, const SlotRange& other) {
  const auto get_epochs = [](const protocol::SlotAssignment& assignment) {
    return std::pair(assignment.active.epoch, assignment.GetLatestConfiguration().epoch);
  };
  return get_epochs(range.assignment) >= get_epochs(other.assignment);
}

// Returns whether each fork gave one epoch to another configuration, and no recovery has followed.
bool HasReusedEpoch(const SlotAssignment& assignment, const SlotAssignment& other) {
  for (const auto* const own : {&assignment.active, &assignment.GetLatestConfiguration()}) {
    for (const auto* const others : {&other.active, &other.GetLatestConfiguration()}) {
      if (own->epoch == others->epoch && *own != *others &&
          assignment.recovery_epoch <= own->epoch) {
        return true;
      }
    }
  }
  return false;
}

// Starts a new epoch from the logs of all voters, which loses nothing. Any other replica may hold
// an entry of the other fork, and gets a copy.
void RecoverFromOwnVoters(SlotAssignment& assignment, Epoch recovery_epoch) {
  SLOTKV_PROBE("control.reused_epoch_recovered");
  const bool has_sources = assignment.IsRecoveryForced();
  assignment.recovery_epoch = recovery_epoch;
  if (assignment.pending) assignment.pending->epoch = recovery_epoch;
  if (has_sources) return;
  // The pending configuration may have been activated, and have commits.
  for (const auto* const configuration :
       {&std::as_const(assignment).active, &assignment.GetLatestConfiguration()}) {
    for (const Member voter : configuration->voters) AddRecoverySource(assignment, voter.node);
  }
}

bool CoversNode(const NodeInfo& info, const NodeInfo& other) {
  return info.incarnation > other.incarnation ||
         (info.incarnation == other.incarnation &&
          info.registration_token == other.registration_token);
}

Epoch GetLastActivation(const SlotMap& map) {
  Epoch epoch = 0;
  for (const SlotRange& range : map.ranges) epoch = std::max(epoch, range.assignment.active.epoch);
  return epoch;
}

// `main` has a later activation than the other fork of `merged`, which has registered nodes in an
// old map. Only `main` knows of the later drains and removals.
void KeepMembership(const SlotMap& main, SlotMap& merged) {
  std::erase_if(merged.nodes, [&](const auto& entry) {
    return !main.nodes.contains(entry.first) &&
           std::ranges::none_of(merged.ranges, [&](const SlotRange& range) {
             return range.assignment.NamesNode(entry.first);
           });
  });
  for (const auto& [node, info] : main.nodes) merged.nodes.at(node).is_draining = info.is_draining;
  if (!merged.nodes.contains(merged.controller.node)) merged.controller = main.controller;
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
        is_covered &= CoversRange(range, other_range) &&
                      !HasReusedEpoch(range.assignment, other_range.assignment);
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
        const bool is_newer_kept = CoversRange(newer_range, older_range);
        SlotAssignment assignment = (is_newer_kept ? newer_range : older_range).assignment;
        if (HasReusedEpoch(assignment, (is_newer_kept ? older_range : newer_range).assignment)) {
          RecoverFromOwnVoters(assignment, merged.version);
        }
        protocol::AppendRange(merged.ranges, first, last, assignment);
      });
  if (const auto order = GetLastActivation(newer) <=> GetLastActivation(older);
      std::is_neq(order)) {
    KeepMembership(std::is_gt(order) ? newer : older, merged);
  }
  return merged;
}

}  // namespace slotkv::control
