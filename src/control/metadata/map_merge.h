// Comparison and merging of maps whose histories may have forked because etcd lost data.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns whether adopting `map` would undo no registration, pending configuration or activation
// of `other`. It holds whenever `map` descends from `other`.
bool CoversMap(const protocol::SlotMap& map, const protocol::SlotMap& other);

// Returns a map that covers both arguments.
protocol::SlotMap MergeMaps(const protocol::SlotMap& left, const protocol::SlotMap& right);

}  // namespace slotkv::control
