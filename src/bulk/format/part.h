#pragma once

#include <vector>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::bulk {

// The share of one process in a dump or restore.
using Part = protocol::JobPart;

void ValidatePart(const Part& part);  // Throws unless it is valid.

// Returns a run of the slots below `slot_count` in the order of protocol::GetInterleavedSlot(). The
// runs of consecutive parts are consecutive.
std::vector<SlotId> ListSlots(const Part& part, size_t slot_count);

}  // namespace slotkv::bulk
