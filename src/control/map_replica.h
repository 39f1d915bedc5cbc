// This node's copy of the slot map: the newest version that it knows, the recent deltas that it
// passes on to other nodes, and the file that keeps the map across restarts.
#pragma once

#include <deque>

#include "control/map_store.h"
#include "control/messages.h"
#include "io/file_system.h"

namespace slotkv::control {

class MapReplica {
 public:
  // Calls `on_change` after each change of GetMap(), except the one by LoadFile().
  MapReplica(io::FileSystem& file_system, Callback<void()> on_change)
      : file_system_(file_system), on_change_(std::move(on_change)) {}

  // Null until a map is known. It may not be durable yet.
  const MapPointer& GetMap() const { return map_; }

  absl::Status LoadFile();
  absl::Status SaveFile();

  // Adopts `map` if it is newer than GetMap() and covers it. `deltas` lead to `map`, or are empty.
  void AdoptMap(MapPointer map, std::vector<std::string> deltas);

  // Adopts the map that another node sent. Returns false if `update` has a gap or is malformed.
  // Requires: a map is known.
  bool ApplyUpdate(MapUpdate update);

  // Returns the deltas that follow `known_map` if they are retained, and a snapshot otherwise.
  // Requires: a map is known.
  MapUpdate BuildUpdate(protocol::MapStamp known_map) const;

 private:
  io::FileSystem& file_system_;
  Callback<void()> on_change_;
  MapPointer map_;
  std::deque<std::string> history_;  // Consecutive deltas that lead to `map_`.
  size_t history_bytes_ = 0;
};

}  // namespace slotkv::control
