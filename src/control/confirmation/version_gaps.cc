#include "control/confirmation/version_gaps.h"

#include "control/confirmation/map_confirmation.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

bool HasSkippedConfirmedMap(const SlotMap& map, const SlotMap& other) {
  // A map of an earlier format took effect without a quorum.
  if (other.lineage.ancestors.empty()) return false;
  const MapVersion version = GetConfirmedAncestor(other).version;
  return std::ranges::any_of(map.version_gaps, [&](protocol::EpochRange gap) {
    return gap.first <= version && version <= gap.last &&
           gap.last < GetConfirmedAncestor(map).version;
  });
}

}  // namespace

void SkipVersions(SlotMap& map, MapVersion count) {
  if (count == 0) return;
  std::vector<protocol::EpochRange>& gaps = map.version_gaps;
  if (gaps.size() >= kMaxVersionGapCount) gaps.erase(gaps.begin());
  gaps.push_back({map.version + 1, map.version + count});
  map.version += count;
}

void EraseUnconfirmedGaps(SlotMap& map) {
  const MapVersion version = GetConfirmedAncestor(map).version;
  std::erase_if(map.version_gaps, [&](protocol::EpochRange gap) { return gap.last >= version; });
}

bool AreBothForksConfirmed(const SlotMap& left, const SlotMap& right) {
  return HasSkippedConfirmedMap(left, right) || HasSkippedConfirmedMap(right, left);
}

}  // namespace slotkv::control
