#include "control/confirmation/map_confirmation.h"

#include "base/instrumentation.h"
#include "control/confirmation/superseded_epochs.h"

namespace slotkv::control {
namespace {

using protocol::MapStamp;
using protocol::NodeSet;
using protocol::QuorumSet;
using protocol::SlotMap;
using protocol::SlotRange;

constexpr size_t kMaxCandidateCount = 4;

// Keeps the oldest and the newest elements, which are those that other nodes are likely to have.
template <typename Sequence>
void EraseMiddleElement(Sequence& sequence) {
  sequence.erase(sequence.begin() + std::ssize(sequence) / 2);
}

}  // namespace

MapStamp GetConfirmedAncestor(const SlotMap& map) {
  return map.lineage.ancestors.empty() ? GetStamp(map) : map.lineage.ancestors.front();
}

bool IsInLineage(const SlotMap& map, MapStamp stamp) {
  return stamp == GetStamp(map) || std::ranges::binary_search(map.lineage.ancestors, stamp);
}

bool CoversEpochs(const SlotMap& map, const SlotMap& other) {
  const auto get_epochs = [](const SlotRange& range) {
    return std::pair(range.assignment.active.epoch,
                     range.assignment.GetLatestConfiguration().epoch);
  };
  bool is_covered = true;
  protocol::VisitIntersections(
      map.ranges, other.ranges,
      [&](size_t, size_t, const SlotRange& range, const SlotRange& other_range) {
        is_covered &= get_epochs(range) >= get_epochs(other_range);
      });
  return is_covered;
}

bool AreHistoriesIrreconcilable(const SlotMap& left, const SlotMap& right) {
  const auto has_skipped_forced_map = [](const SlotMap& map, const SlotMap& other) {
    return std::ranges::any_of(other.lineage.forced_maps, [&](MapStamp stamp) {
      return stamp.version <= GetConfirmedAncestor(map).version &&
             !std::ranges::binary_search(map.lineage.forced_maps, stamp);
    });
  };
  return has_skipped_forced_map(left, right) || has_skipped_forced_map(right, left);
}

bool ExtendsMap(const SlotMap& map, const SlotMap& stored_map) {
  if (IsInLineage(map, GetStamp(stored_map))) return true;
  if (SLOTKV_PLANTED_BUG("store_forked_map")) return true;
  if (AreHistoriesIrreconcilable(map, stored_map)) return false;
  // Confirmed maps form one branch, so those up to this version are ancestors of `map`.
  if (stored_map.version > GetConfirmedAncestor(map).version) return false;
  // A map of an earlier format took effect without a quorum.
  return !stored_map.lineage.ancestors.empty() || CoversEpochs(map, stored_map);
}

void MapConfirmation::AddMap(MapPointer map, bool is_descendant) {
  if (!is_descendant) candidates_.clear();
  if (candidates_.size() == kMaxCandidateCount) EraseMiddleElement(candidates_);
  latest_map_ = candidates_.emplace_back(std::move(map));
  if (!IsInLineage(*latest_map_, confirmed_stamp_)) {
    confirmed_stamp_ = GetConfirmedAncestor(*latest_map_);
  }
  ConfirmCandidates();
}

void MapConfirmation::RecordAck(const MapAck& ack) {
  RecordConfirmation(ack.confirmed_map);
  if (std::exchange(acks_[ack.origin.node], ack) != ack) ConfirmCandidates();
}

void MapConfirmation::RecordConfirmation(MapStamp stamp) {
  if (stamp.version > confirmed_stamp_.version && IsInLineage(*latest_map_, stamp)) {
    confirmed_stamp_ = stamp;
  }
}

bool MapConfirmation::IsStoredByQuorum(const SlotMap& map) const {
  NodeSet holders;
  NodeSet restarted_holders;
  for (const auto& [node, ack] : acks_) {
    if (ack.stored_map.version < map.version || !IsInLineage(*latest_map_, ack.stored_map)) {
      continue;
    }
    holders.set(node);
    restarted_holders[node] = !map.IsCurrent(ack.origin);
  }
  return HasQuorum(map, holders, restarted_holders) || SLOTKV_PLANTED_BUG("skip_map_quorum");
}

void MapConfirmation::ConfirmCandidates() {
  for (const MapPointer& map : candidates_) {
    if (map->version > confirmed_stamp_.version && IsStoredByQuorum(*map)) {
      RecordConfirmation(GetStamp(*map));
    }
  }
}

MapPointer MapConfirmation::TakeConfirmedMap(MapVersion max_version) {
  MapPointer map;
  while (!candidates_.empty() &&
         candidates_.front()->version <= std::min(max_version, confirmed_stamp_.version)) {
    map = std::move(candidates_.front());
    candidates_.pop_front();
  }
  return map;
}

void MapConfirmation::UpdateQuorumSets(SlotMap& next, const NodeSet& reachable_nodes) const {
  if (!IsLatestMapConfirmed() && !SLOTKV_PLANTED_BUG("replace_unconfirmed_quorum_set")) return;
  std::vector<QuorumSet>& sets = next.lineage.quorum_sets;
  sets = {{.nodes = GetQuorumSets(*latest_map_).back().nodes}};
  if (const NodeSet nodes = SelectQuorumNodes(next, reachable_nodes); nodes != sets.back().nodes) {
    sets.push_back({.nodes = nodes});
  }
}

void MapConfirmation::LinkMap(SlotMap& next) const {
  auto& [ancestors, quorum_sets, superseded_epochs, forced_maps] = next.lineage;
  // The commit ID was not drawn yet when the command listed this map.
  if (!forced_maps.empty() && forced_maps.back().version == next.version) {
    forced_maps.back() = GetStamp(next);
  }
  ancestors.push_back(GetStamp(*latest_map_));
  std::erase_if(ancestors, [&](MapStamp stamp) {
    return stamp.version <= confirmed_stamp_.version && stamp != confirmed_stamp_;
  });
  if (ancestors.size() > kMaxCompleteAncestorCount + 1) EraseMiddleElement(ancestors);
  if (quorum_sets.empty()) quorum_sets = GetQuorumSets(*latest_map_);
  OmitFirstInitialNode(*latest_map_, next);
  MarkRestartedNodes(*latest_map_, next, quorum_sets);
  InheritSupersededEpochs(*latest_map_, next);
}

}  // namespace slotkv::control
