// Merging of maps whose histories may have forked because etcd lost data.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns whether `map` extends `other` and has its registrations, so that a merge adds nothing.
bool CoversMap(const protocol::SlotMap& map, const protocol::SlotMap& other);

// Returns a map that covers both arguments: one of them, or a new one with `commit_id`. It is a
// safe successor of either, whichever has taken effect, and needs the quorums of both.
// Requires: not AreHistoriesIrreconcilable().
protocol::SlotMap MergeMaps(const protocol::SlotMap& left, const protocol::SlotMap& right,
                            uint64_t commit_id);

// Returns the map with which the cluster continues after `merged`.
protocol::SlotMap CreateRestoredMap(const protocol::SlotMap& merged, uint64_t commit_id);

}  // namespace slotkv::control
