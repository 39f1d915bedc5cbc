#pragma once

#include <span>

#include "replication/context.h"

namespace slotkv::replication {

// Which of the replicas are likely to commit their next entry.
enum class Committers : uint8_t {
  kNone,
  kAwaitingDurability,  // Those whose entry is committed once it is durable here.
  kAll,
};

// Loads the state of up to kPrefetchBatchSize slots into the CPU cache, one level of pointers at a
// time. With thousands of slots per core, each visit of a slot otherwise waits for a chain of cache
// misses.
void PrefetchReplicas(const Context& context, std::span<const SlotId> slots, Committers committers);

}  // namespace slotkv::replication
