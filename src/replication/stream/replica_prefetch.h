#pragma once

#include <array>
#include <span>

#include "base/prefetch.h"
#include "base/types.h"
#include "replication/core_services.h"

namespace slotkv::replication {

// What the caller is about to use.
enum class PrefetchScope : uint8_t {
  kReplica,   // Its role and sequences, and a leader's followers.
  kLog,       // Also what an append needs.
  kAllState,  // Also the state that a put does not use.
  kCommit,    // Like kLog, and what applying the next entry needs.
};

// Starts the first level of PrefetchReplicas(), and waits for nothing.
void AnnounceReplicas(const ReplicaTable& table, std::span<const SlotId> slots,
                      PrefetchScope scope);

// Loads the state of up to kPrefetchBatchSize slots into the CPU cache, one level of pointers at a
// time. With thousands of slots per core, each visit of a slot otherwise waits for a chain of cache
// misses.
void PrefetchReplicas(const ReplicaTable& table, std::span<const SlotId> slots,
                      PrefetchScope scope);

// Adds what PrefetchScope::kCommit has beyond kLog.
void PrefetchNextCommits(std::span<Replica* const> replicas);

// The number of replicas or writes between two checks of whether a task should yield.
inline constexpr size_t kYieldStepSize = 16;

// Calls `visit(slots)` for up to `step_size` prefetched slots at a time that are due in `sweep`,
// until the task should yield. Requires: `step_size` <= kPrefetchBatchSize.
template <typename Visitor>
void ContinueSweepInSteps(const CoreServices& core, SlotSweep& sweep, Instant now, size_t step_size,
                          PrefetchScope scope, Visitor visit) {
  do {
    std::array<SlotId, kPrefetchBatchSize> slots;
    size_t count = 0;
    for (; count < step_size; ++count) {
      const std::optional<SlotId> slot = sweep.PopDue(now);
      if (!slot) break;
      slots[count] = *slot;
    }
    if (count == 0) break;
    PrefetchReplicas(core.replicas, std::span(slots).first(count), scope);
    AnnounceReplicas(core.replicas, sweep.PeekDueSlots(step_size), scope);
    visit(std::span(slots).first(count));
  } while (sweep.IsInProgress() && !core.host.ShouldYield());
  sweep.RequestPoll();
}

// Calls `visit(replica)` for the replicas that are due in `sweep`, until the task should yield.
template <typename Visitor>
void ContinueSweep(const CoreServices& core, SlotSweep& sweep, Instant now, Visitor visit) {
  const auto visit_slots = [&](std::span<const SlotId> slots) {
    for (const SlotId slot : slots) {
      if (Replica* const replica = core.replicas.FindReplica(slot)) visit(*replica);
    }
  };
  ContinueSweepInSteps(core, sweep, now, kYieldStepSize, PrefetchScope::kAllState, visit_slots);
}

}  // namespace slotkv::replication
