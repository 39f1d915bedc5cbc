#include "control/confirmation/superseded_epochs.h"

#include <limits>
#include <set>

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using protocol::EpochRange;
using protocol::SlotMap;
using protocol::SlotRange;

// Returns `ranges` as at most kMaxSupersededRangeCount disjoint ones, in ascending order.
std::vector<EpochRange> JoinRanges(const std::set<EpochRange>& ranges) {
  std::vector<EpochRange> joined;
  for (const EpochRange range : ranges) {
    if (!joined.empty() && range.first <= joined.back().last) {
      joined.back().last = std::max(joined.back().last, range.last);
    } else {
      joined.push_back(range);
    }
  }
  const auto get_gap = [&](size_t index) { return joined[index].first - joined[index - 1].last; };
  while (joined.size() > kMaxSupersededRangeCount) {
    size_t closest = 1;
    for (size_t index = 2; index < joined.size(); ++index) {
      if (get_gap(index) < get_gap(closest)) closest = index;
    }
    joined[closest - 1].last = joined[closest].last;
    joined.erase(joined.begin() + static_cast<ptrdiff_t>(closest));
  }
  return joined;
}

}  // namespace

void InheritSupersededEpochs(const SlotMap& parent, SlotMap& child) {
  std::vector<EpochRange>& superseded = child.lineage.superseded_epochs;
  std::set<EpochRange> ranges(superseded.begin(), superseded.end());
  ranges.insert(parent.lineage.superseded_epochs.begin(), parent.lineage.superseded_epochs.end());
  // A slot without a pending configuration has had none since its activation.
  Epoch min_active_epoch = std::numeric_limits<Epoch>::max();
  protocol::VisitIntersections(
      parent.ranges, child.ranges,
      [&](size_t, size_t, const SlotRange& parent_range, const SlotRange& child_range) {
        const protocol::SlotAssignment& assignment = child_range.assignment;
        if (!assignment.pending) return;
        min_active_epoch = std::min(min_active_epoch, assignment.active.epoch);
        const Epoch epoch = parent_range.assignment.GetLatestConfiguration().epoch;
        if (epoch > assignment.active.epoch && epoch != assignment.pending->epoch &&
            !SLOTKV_PLANTED_BUG("forget_superseded_epoch")) {
          ranges.insert({epoch, epoch});
        }
      });
  std::erase_if(ranges, [&](EpochRange range) { return range.last <= min_active_epoch; });
  superseded = JoinRanges(ranges);
}

bool IsEpochUnknown(const SlotMap& map, SlotId slot, Epoch epoch) {
  const protocol::SlotAssignment& assignment = map.GetAssignment(slot);
  const Epoch latest_epoch = assignment.GetLatestConfiguration().epoch;
  if (epoch <= assignment.active.epoch || epoch == latest_epoch) return false;
  return epoch > latest_epoch ||
         std::ranges::none_of(map.lineage.superseded_epochs, [&](EpochRange range) {
           return range.first <= epoch && epoch <= range.last;
         });
}

}  // namespace slotkv::control
