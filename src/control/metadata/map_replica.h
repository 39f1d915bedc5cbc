// This node's copy of the slot map: the newest version that it knows, and the recent deltas that it
// passes on to other nodes.
#pragma once

#include <deque>

#include "control/messages.h"
#include "control/metadata/map_store.h"

namespace slotkv::control {

class MapReplica {
 public:
  // Calls `on_change` after each change of GetMap(), except the one by Initialize().
  explicit MapReplica(Callback<void()> on_change) : on_change_(std::move(on_change)) {}

  // Null until a map is known. It may not be durable yet.
  const MapPointer& GetMap() const { return map_; }

  // Sets the map that the data directory holds, or null. No map may be adopted before that, since
  // it could belong to another cluster.
  void Initialize(MapPointer stored_map) {
    map_ = std::move(stored_map);
    is_initialized_ = true;
  }
  bool IsInitialized() const { return is_initialized_; }

  // Adopts `map` if it is newer than GetMap() and covers it. `deltas` lead to `map`, or are empty.
  void AdoptMap(MapPointer map, std::vector<std::string> deltas);

  // Adopts the map that another node sent. Returns false if `update` has a gap or is malformed.
  // Requires: a map is known.
  bool ApplyUpdate(MapUpdate update);

  // Returns the deltas that follow `known_map` if they are retained, and a snapshot otherwise.
  // Requires: a map is known.
  MapUpdate BuildUpdate(protocol::MapStamp known_map) const;

 private:
  Callback<void()> on_change_;
  bool is_initialized_ = false;
  MapPointer map_;
  std::deque<std::string> history_;  // Consecutive deltas that lead to `map_`.
  size_t history_bytes_ = 0;
};

}  // namespace slotkv::control
