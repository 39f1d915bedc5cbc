// Walks the entries of an EntryWindow together with their replicas.
#pragma once

#include <algorithm>
#include <array>

#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "replication/core_services.h"
#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {

// Removes entries from the start of `window` until `visit(entry, replica)` returns false. An entry
// whose slot has no replica is removed without a visit.
template <typename Visitor>
void ConsumeEntries(const CoreServices& core, EntryWindow& window, PrefetchScope scope,
                    Visitor visit) {
  while (!window.IsEmpty()) {
    const size_t count = std::min(window.GetSize(), kPrefetchBatchSize);
    std::array<SlotId, kPrefetchBatchSize> slots;
    for (size_t offset = 0; offset < count; ++offset) slots[offset] = window[offset].slot;
    PrefetchReplicas(core.replicas, std::span(slots).first(count), scope);
    for (const SlotId slot : std::span(slots).first(count)) {
      Replica* const replica = core.replicas.FindReplica(slot);
      if (replica != nullptr && !visit(window[0], *replica)) return;
      window.Pop();
    }
  }
}

// Removes the entries below `range.end_index`, and calls `visit(replica, position)` for those in
// `range`. The slots of the others are left to their retry ticks.
template <typename Visitor>
void ConsumeRange(const CoreServices& core, EntryWindow& window, const StreamRange& range,
                  Visitor visit) {
  ConsumeEntries(core, window, PrefetchScope::kReplica,
                 [&](const EntryWindow::Entry& entry, Replica& replica) {
                   if (entry.index >= range.end_index) return false;
                   if (entry.index >= range.first_index ||
                       SLOTKV_PLANTED_BUG("range_covers_earlier_entries")) {
                     visit(replica, entry.position);
                   } else {
                     SLOTKV_PROBE("replication.stream_entry_omitted");
                     core.sweeps.ScheduleRetry(replica);
                   }
                   return true;
                 });
}

// Adds the slots of the entries in flight to the retry sweep, which must be about to start.
inline void TickWindows(const CoreServices& core, StreamWindows& windows) {
  for (EntryWindow* const window : {&windows.unacknowledged, &windows.uncommitted}) {
    window->Tick([&](SlotId slot) { core.sweeps.AddToRetrySweep(slot); });
  }
}

// With many peers, one burst to each would exceed the memory for the core's links.
inline bool ShouldFreeLargeBuffers(const CoreServices& core) {
  constexpr size_t kMaxRetainedBufferCount = 8;
  return core.peers.GetSize() > kMaxRetainedBufferCount;
}

}  // namespace slotkv::replication
