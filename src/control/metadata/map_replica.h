// This node's copy of the slot map: the newest version that it knows, how far that is confirmed,
// and the recent deltas that it passes on to other nodes.
#pragma once

#include <deque>

#include "control/messages.h"
#include "control/metadata/map_store.h"

namespace slotkv::control {

class MapReplica {
 public:
  // Calls `on_change` after each change of GetMap(), except the one by Initialize(), and
  // `on_confirmation` whenever a later map turns out to be confirmed.
  MapReplica(Callback<void()> on_change, Callback<void()> on_confirmation)
      : on_change_(std::move(on_change)), on_confirmation_(std::move(on_confirmation)) {}

  // Null until a map is known. It may be neither durable nor confirmed yet.
  const MapPointer& GetMap() const { return map_; }

  // Sets the map that the data directory holds, or null. No map may be adopted before that, since
  // it could belong to another cluster.
  void Initialize(MapPointer stored_map);
  bool IsInitialized() const { return is_initialized_; }

  // Adopts `map` if it is newer than GetMap() and extends it. `deltas` lead to `map`, or are empty.
  // `omitted_ancestor` is an ancestor of `map` that its lineage lacks.
  void AdoptMap(MapPointer map, std::vector<std::string> deltas,
                std::optional<protocol::MapStamp> omitted_ancestor = std::nullopt);

  // Adopts the map that another node sent. Returns false if `update` has a gap or is malformed.
  // Requires: a map is known.
  bool ApplyUpdate(MapUpdate update);

  // Returns the deltas that follow `known_map` if they are retained, and a snapshot otherwise.
  // Requires: a map is known.
  MapUpdate BuildUpdate(protocol::MapStamp known_map) const;

  // These require a map. See MapConfirmation.
  const MapConfirmation& GetConfirmation() const { return confirmation_; }
  void RecordAck(const MapAck& ack);
  void RecordConfirmation(protocol::MapStamp stamp);
  MapPointer TakeConfirmedMap(MapVersion max_version) {
    return confirmation_.TakeConfirmedMap(max_version);
  }

 private:
  void ReportNewConfirmation();

  Callback<void()> on_change_;
  Callback<void()> on_confirmation_;
  MapConfirmation confirmation_;
  protocol::MapStamp reported_stamp_;  // Of the last call of `on_confirmation_`.
  bool is_initialized_ = false;
  MapPointer map_;
  std::deque<std::string> history_;  // Consecutive deltas that lead to `map_`.
  size_t history_bytes_ = 0;
};

}  // namespace slotkv::control
