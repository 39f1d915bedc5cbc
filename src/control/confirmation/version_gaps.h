// Each restart and each restore skips map versions. A map lists its latest gaps, and so tells a
// history that a return to a cold copy has discarded from a descendant that etcd has lost.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

inline constexpr size_t kMaxVersionGapCount = 64;

// Raises the version of `map` by `count`, and records that no map has the skipped ones.
void SkipVersions(protocol::SlotMap& map, MapVersion count);

// Erases the gaps after the confirmed ancestor of `map`, in which another fork may be confirmed.
void EraseUnconfirmedGaps(protocol::SlotMap& map);

// Returns whether the confirmed history of one map has skipped a confirmed map of the other. A
// rollback of etcd alone never confirms two forks.
bool AreBothForksConfirmed(const protocol::SlotMap& left, const protocol::SlotMap& right);

}  // namespace slotkv::control
