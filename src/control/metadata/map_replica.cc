#include "control/metadata/map_replica.h"

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using protocol::GetDeltaBase;
using protocol::GetStamp;
using protocol::SlotMap;

constexpr size_t kMaxHistoryLength = 64;
constexpr size_t kMaxHistoryBytes = 256 * kKiB;

// Returns the delta that applies to `stamp`, or the end.
auto FindDelta(auto& deltas, protocol::MapStamp stamp) {
  return std::ranges::find_if(
      deltas, [&](const std::string& delta) { return GetDeltaBase(delta) == stamp; });
}

}  // namespace

void MapReplica::Initialize(MapPointer stored_map) {
  map_ = std::move(stored_map);
  is_initialized_ = true;
  if (map_) confirmation_.AddMap(map_, /*is_descendant=*/false);
}

void MapReplica::AdoptMap(MapPointer map, std::vector<std::string> deltas,
                          std::optional<protocol::MapStamp> omitted_ancestor) {
  if (map_ && (map->version <= map_->version || map->cluster_id != map_->cluster_id)) return;
  auto delta = map_ ? FindDelta(deltas, GetStamp(*map_)) : deltas.end();
  const bool is_descendant = delta != deltas.end();
  if (!is_descendant) {
    if (map_ && omitted_ancestor != GetStamp(*map_) && !ExtendsMap(*map, *map_)) {
      SLOTKV_PROBE("control.forked_map_refused");
      return;
    }
    history_.clear();
    history_bytes_ = 0;
  }
  for (; delta != deltas.end(); ++delta) {
    history_bytes_ += history_.emplace_back(std::move(*delta)).size();
  }
  while (history_.size() > kMaxHistoryLength || history_bytes_ > kMaxHistoryBytes) {
    history_bytes_ -= history_.front().size();
    history_.pop_front();
  }
  map_ = std::move(map);
  confirmation_.AddMap(map_, is_descendant);
  on_change_();
  ReportNewConfirmation();
}

void MapReplica::RecordAck(const MapAck& ack) {
  confirmation_.RecordAck(ack);
  ReportNewConfirmation();
}

void MapReplica::RecordConfirmation(protocol::MapStamp stamp) {
  confirmation_.RecordConfirmation(stamp);
  ReportNewConfirmation();
}

void MapReplica::ReportNewConfirmation() {
  const protocol::MapStamp stamp = confirmation_.GetConfirmedStamp();
  if (std::exchange(reported_stamp_, stamp) != stamp) on_confirmation_();
}

bool MapReplica::ApplyUpdate(MapUpdate update) {
  if (update.version <= map_->version) return true;
  auto delta = FindDelta(update.deltas, GetStamp(*map_));
  const bool needs_snapshot = delta == update.deltas.end();
  if (needs_snapshot) delta = FindDelta(update.deltas, {});
  if (delta == update.deltas.end()) return false;
  SlotMap map = needs_snapshot ? protocol::CreateEmptyMap() : *map_;
  for (; delta != update.deltas.end(); ++delta) {
    if (!protocol::ApplyMapDelta(*delta, map).ok()) return false;
  }
  AdoptMap(std::make_shared<const SlotMap>(std::move(map)), std::move(update.deltas));
  return true;
}

MapUpdate MapReplica::BuildUpdate(protocol::MapStamp known_map) const {
  const auto delta = FindDelta(history_, known_map);
  if (delta == history_.end()) return {map_->version, {protocol::EncodeSlotMap(*map_)}};
  return {map_->version, {delta, history_.end()}};
}

}  // namespace slotkv::control
