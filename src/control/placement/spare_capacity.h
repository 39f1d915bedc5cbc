// Whether moving all leaderships off a slow node would help. Pure functions.
#pragma once

#include "control/placement/load_table.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns whether `node` serves far more requests per core than the voters of its slots. Its load
// then explains its delay, and would delay its successor as well. LeaderBalancer divides that load.
bool HasExcessLoad(const protocol::SlotMap& map, const LoadTable::Entries& loads, NodeId node);

// Returns whether the processors of the other voters can also serve the requests of `node`.
bool HaveVotersSpareCapacity(const protocol::SlotMap& map, const LoadTable::Entries& loads,
                             NodeId node);

}  // namespace slotkv::control
