#pragma once

#include <cstddef>

namespace slotkv::simulation {

// Makes protocol::ComputeSlot() return its result modulo `slot_count`. A simulated cluster has only
// the first slots, and a restore chooses keys by itself: its checkpoint, and rows of new table IDs.
void FoldSlots(size_t slot_count);

}  // namespace slotkv::simulation
