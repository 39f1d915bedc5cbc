#include "control/metadata/map_merge.h"

#include <set>
#include <tuple>

#include "base/instrumentation.h"
#include "control/confirmation/map_confirmation.h"
#include "control/confirmation/map_quorum.h"
#include "control/confirmation/superseded_epochs.h"
#include "control/confirmation/version_gaps.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::MapStamp;
using protocol::NodeInfo;
using protocol::QuorumSet;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotRange;

// Returns false if `branch` forked before a confirmed ancestor of `trunk`.
bool MayHaveTakenEffect(const SlotMap& branch, const SlotMap& trunk) {
  const size_t ancestor_count = branch.lineage.ancestors.size();
  return !ExtendsMap(trunk, branch) &&
         (IsInLineage(branch, GetConfirmedAncestor(trunk)) || ancestor_count == 0 ||
          ancestor_count > kMaxCompleteAncestorCount);
}

// At most one of the two has taken effect beyond their common ancestor.
SlotAssignment MergeAssignments(const SlotAssignment& left, const SlotAssignment& right,
                                Epoch new_epoch) {
  const auto get_rank = [](const SlotAssignment& assignment) {
    return std::tuple(assignment.active.epoch, assignment.recovery_epoch,
                      assignment.GetLatestConfiguration().epoch);
  };
  const bool is_left_kept = get_rank(left) >= get_rank(right);
  SlotAssignment merged = is_left_kept ? left : right;
  const SlotAssignment& other = is_left_kept ? right : left;
  // An activation shows that the map of its epoch took effect, and so no other map of that version.
  if (!other.pending || other.pending->epoch <= merged.active.epoch ||
      (other.pending == merged.pending && get_rank(other) == get_rank(merged))) {
    return merged;
  }
  // A new epoch may replace either pending configuration, and outranks the entries of both.
  SLOTKV_PROBE("control.forked_configurations_replaced");
  merged.pending = {new_epoch, merged.GetLatestConfiguration().voters};
  if (merged.IsRecoveryForced()) return merged;
  for (const NodeId node : other.recovery_sources) AddRecoverySource(merged, node);
  // If the activation has not taken effect, the previous voters can have later commits.
  if (other.active != merged.active && !other.IsRecoveryForced()) {
    for (const Member voter : other.active.voters) AddRecoverySource(merged, voter.node);
  }
  return merged;
}

void MergeSlots(const SlotMap& trunk, const SlotMap& branch, SlotMap& merged) {
  if (branch.initial_nodes.empty()) {
    merged.initial_nodes.clear();
    merged.initial_slot_count = 0;
  }
  merged.ranges.clear();
  protocol::VisitIntersections(
      trunk.ranges, branch.ranges,
      [&](size_t first, size_t last, const SlotRange& trunk_range, const SlotRange& branch_range) {
        protocol::AppendRange(
            merged.ranges, first, last,
            MergeAssignments(trunk_range.assignment, branch_range.assignment, merged.version));
      });
}

// A node that only `branch` has was removed, unless a slot names it or it has just registered.
void MergeNodes(const SlotMap& branch, bool may_have_taken_effect, SlotMap& merged) {
  for (const auto& [node, branch_info] : branch.nodes) {
    const auto names_node = [node = node](const SlotRange& range) {
      return range.assignment.NamesNode(node);
    };
    if (!merged.nodes.contains(node) &&
        (!may_have_taken_effect ||
         (branch_info.incarnation <= GetConfirmedAncestor(branch).version &&
          std::ranges::none_of(merged.ranges, names_node)))) {
      continue;
    }
    NodeInfo& info = merged.nodes.emplace(node, branch_info).first->second;
    if (branch_info.incarnation > info.incarnation) {
      const bool is_draining = info.is_draining;
      info = branch_info;
      info.is_draining = is_draining;
    } else if (may_have_taken_effect && branch_info.incarnation == info.incarnation &&
               branch_info.registration_token != info.registration_token) {
      // Two processes registered the same incarnation. A new one supersedes both.
      info.incarnation = merged.version;
      info.state = protocol::NodeState::kDown;
    }
  }
}

void AddQuorumSets(const SlotMap& parent, SlotMap& merged) {
  std::vector<QuorumSet> parent_sets = GetQuorumSets(parent);
  MarkRestartedNodes(parent, merged, parent_sets);
  std::vector<QuorumSet>& sets = merged.lineage.quorum_sets;
  for (QuorumSet& set : parent_sets) {
    if (const auto equal_set = std::ranges::find(sets, set.nodes, &QuorumSet::nodes);
        equal_set != sets.end()) {
      set.restarted_nodes |= equal_set->restarted_nodes;
      sets.erase(equal_set);
    }
    sets.push_back(set);
  }
}

std::vector<MapStamp> MergeAncestors(const SlotMap& trunk, const SlotMap& branch) {
  const MapStamp confirmed_ancestor = GetConfirmedAncestor(trunk);
  std::set<MapStamp> ancestors = {GetStamp(trunk), GetStamp(branch)};
  for (const SlotMap* const parent : {&trunk, &branch}) {
    ancestors.insert(parent->lineage.ancestors.begin(), parent->lineage.ancestors.end());
  }
  std::erase_if(ancestors, [&](MapStamp stamp) {
    return stamp.version <= confirmed_ancestor.version && stamp != confirmed_ancestor;
  });
  return {ancestors.begin(), ancestors.end()};
}

std::vector<MapStamp> MergeForcedMaps(const SlotMap& trunk, const SlotMap& branch) {
  std::vector<MapStamp> stamps;
  std::ranges::set_union(trunk.lineage.forced_maps, branch.lineage.forced_maps,
                         std::back_inserter(stamps));
  return stamps;
}

}  // namespace

bool CoversMap(const SlotMap& map, const SlotMap& other) {
  return ExtendsMap(map, other) && std::ranges::all_of(other.nodes, [&](const auto& entry) {
           const NodeInfo* const info = map.FindNode(entry.first);
           return info == nullptr || info->incarnation >= entry.second.incarnation;
         });
}

SlotMap MergeMaps(const SlotMap& left, const SlotMap& right, uint64_t commit_id) {
  if (CoversMap(left, right)) return left;
  if (CoversMap(right, left)) return right;
  SLOTKV_PROBE("control.forked_maps_merged");
  const auto& [branch, trunk] = std::ranges::minmax(left, right, {}, [](const SlotMap& map) {
    return std::pair(GetConfirmedAncestor(map).version, map.version);
  });
  const bool may_have_taken_effect = MayHaveTakenEffect(branch, trunk);
  SlotMap merged = trunk;
  // The maps of `branch` become ancestors too, and can have the versions of later gaps.
  EraseUnconfirmedGaps(merged);
  merged.version = std::max(left.version, right.version) + 1;
  merged.commit_id = commit_id;
  if (may_have_taken_effect) MergeSlots(trunk, branch, merged);
  MergeNodes(branch, may_have_taken_effect, merged);
  merged.lineage = {.ancestors = MergeAncestors(trunk, branch),
                    .forced_maps = MergeForcedMaps(trunk, branch)};
  if (may_have_taken_effect) AddQuorumSets(branch, merged);
  AddQuorumSets(trunk, merged);
  if (may_have_taken_effect) InheritSupersededEpochs(branch, merged);
  InheritSupersededEpochs(trunk, merged);
  return merged;
}

SlotMap CreateRestoredMap(const SlotMap& merged, uint64_t commit_id) {
  SlotMap map = merged;
  SkipVersions(map, kRestoreVersionGap - 1);
  ++map.version;
  map.commit_id = commit_id;
  map.lineage.ancestors.push_back(GetStamp(merged));
  map.lineage.quorum_sets = GetQuorumSets(merged);
  // If the proposal has taken effect, nodes may have executed its batch under a map that the merge
  // has dropped.
  if (merged.catalog.map_version <= GetConfirmedAncestor(merged).version) {
    map.catalog.ConfirmBatch(map.version);
  }
  return map;
}

}  // namespace slotkv::control
