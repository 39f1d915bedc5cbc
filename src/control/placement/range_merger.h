// Bounds the size of the map. Slots of one target that were reconfigured at different times have
// different epochs, so they stay separate ranges until they are reconfigured together.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

// The map may have one such redundant range for this many slots in use: 256 in all.
inline constexpr size_t kSlotsPerRedundantRange = 64;
// Writes to the merged slots are held for some milliseconds, so few are merged at a time.
inline constexpr size_t kMaxMergedSlotCount = 512;

// Gives adjacent stable ranges that differ only in their epochs one pending configuration with the
// same voters, if `map` has too many of them. Returns whether it changed `map`.
bool MergeRanges(protocol::SlotMap& map);

}  // namespace slotkv::control
