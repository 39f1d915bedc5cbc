// Frees disk space and index memory for a slot that is unavailable until this node has stored it.
// Only replicas that no configuration names are ever dropped.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

// Returns whether the slot's activation may depend on the writes that `replica` receives now.
bool IsBlockingActivation(const Context& context, const Replica& replica);

// Returns whether `replica` is a learner whose partition keeps its free space for another slot.
bool MustYieldSpace(const Context& context, const Replica& replica);

// Gives up one other replica in the partition of `blocked`: a learner, or else one of three voters,
// which the controller has to remove first.
void EvictAnotherReplica(Context& context, const Replica& blocked);

// Drops the log and the contents of `replica`, unless a seal may need them.
void DropIfUnconfigured(Context& context, Replica& replica);

// Requires: `replica.is_evicted`.
void TickEviction(Context& context, Replica& replica);

}  // namespace slotkv::replication
