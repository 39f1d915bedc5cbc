#pragma once

#include <span>

#include "replication/context.h"

namespace slotkv::replication {

// Loads the state of up to kPrefetchBatchSize slots into the CPU cache, one level of pointers at a
// time. With thousands of slots per core, each visit of a slot otherwise waits for a chain of cache
// misses. If `may_commit`, also loads what committing each slot's next entry needs.
void PrefetchReplicas(const Context& context, std::span<const SlotId> slots, bool may_commit);

}  // namespace slotkv::replication
