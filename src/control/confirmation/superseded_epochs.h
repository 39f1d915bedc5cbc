// Tracks the epochs of pending configurations that were replaced before their activation. A log can
// end in such an epoch. Any other epoch between a slot's active and pending ones is of another
// history, because each restart skips a random count of map versions.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

// Beyond this count, the closest ranges are joined.
inline constexpr size_t kMaxSupersededRangeCount = 64;

// Adds the superseded epochs of `parent` to `child`, and the pending ones that `child` replaces.
// Omits those that no slot needs any more.
void InheritSupersededEpochs(const protocol::SlotMap& parent, protocol::SlotMap& child);

// Returns whether `epoch` is above the active one of `slot`, although no configuration of that slot
// in `map` or its ancestors can have had it.
bool IsEpochUnknown(const protocol::SlotMap& map, SlotId slot, Epoch epoch);

}  // namespace slotkv::control
