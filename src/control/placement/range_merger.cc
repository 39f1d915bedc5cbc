#include "control/placement/range_merger.h"

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotRange;

// Returns whether the live voters are the target, so that no other reconfiguration is in prospect.
bool IsStable(const SlotMap& map, const SlotAssignment& assignment) {
  const protocol::Configuration& active = assignment.active;
  return !assignment.pending && active.voters.size() == protocol::kReplicaCount &&
         !assignment.target.empty() && active.GetLeader().node == assignment.target.front() &&
         std::ranges::all_of(active.voters, [&](Member voter) {
           return protocol::ContainsNode(assignment.target, voter.node) && map.IsLive(voter);
         });
}

bool CanMerge(const SlotMap& map, const SlotAssignment& left, const SlotAssignment& right) {
  return left.target == right.target && left.recovery_epoch == right.recovery_epoch &&
         left.original_target == right.original_target && IsStable(map, left) &&
         IsStable(map, right);
}

}  // namespace

bool MergeRanges(SlotMap& map) {
  std::vector<SlotRange>& ranges = map.ranges;
  std::vector<bool> joins_previous(ranges.size());
  size_t used_slot_count = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (!ranges[index].assignment.target.empty()) used_slot_count += ranges[index].GetSlotCount();
    joins_previous[index] =
        index > 0 && CanMerge(map, ranges[index - 1].assignment, ranges[index].assignment);
  }
  const size_t redundant_count = std::ranges::count(joins_previous, true);
  if (redundant_count <= used_slot_count / kSlotsPerRedundantRange) return false;

  size_t slot_budget = kMaxMergedSlotCount;
  for (size_t begin = 0, end = 1; begin < ranges.size(); begin = end++) {
    const auto count_slots = [&](size_t index) {
      return size_t{1} + ranges[index].last - ranges[begin].first;
    };
    while (end < ranges.size() && joins_previous[end] && count_slots(end) <= slot_budget) ++end;
    if (end - begin == 1) continue;
    SLOTKV_PROBE("control.ranges_merged");
    slot_budget -= count_slots(end - 1);
    const protocol::Configuration pending{map.version, ranges[begin].assignment.active.voters};
    for (size_t index = begin; index < end; ++index) ranges[index].assignment.pending = pending;
  }
  return slot_budget < kMaxMergedSlotCount;
}

}  // namespace slotkv::control
