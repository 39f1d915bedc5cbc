#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "replication/core_services.h"
#include "replication/slot_queue.h"
#include "replication/transfer/transfer_rate_limiter.h"

namespace slotkv::replication {

// Sends a returning node the entries that it has missed in one sequential pass over a partition's
// log, for all of the partition's slots at once. That needs no random read per entry, and reaches
// back beyond the retained log. See journal/decisions/replication/catch-up.md.
//
// A pass only advances the followers' next sequences, and may end at any time. The TransferQueue
// then replays or copies what each slot still lacks.
class SequentialReplayer {
 public:
  SequentialReplayer(const CoreServices& core, TransferRateLimiter& rate_limiter)
      : core_(core), rate_limiter_(rate_limiter) {}

  // Call it when a process of `node` stops being a voter. It remembers where a pass has to start.
  void RecordAbsence(NodeId node);

  // Adds a learner's slot to the next pass. Returns false if the slot has had one in this epoch, or
  // the node was not absent. Requires: `progress` awaits a replay.
  bool AddSlot(const Replica& replica, Progress& progress);

  // Starts the reads that are due, and calls `resume_slot` for each slot of a pass that has ended.
  void Poll(Instant now, absl::FunctionRef<void(SlotId, Peer&)> resume_slot);

 private:
  struct Pass {
    storage::Partition& partition;
    Peer& peer;
    Member member;
    storage::LogCursor cursor;
    Instant step_time;  // Of the latest AddSlot() or read.
    SlotQueue slots;
    uint64_t remaining_bytes = 0;  // Once it has read these, random reads would have been cheaper.
    size_t sent_count = 0;
    size_t gap_count = 0;  // The entries that followed one that is no longer in the log.
    bool has_started = false;
    bool is_reading = false;  // Storage has a callback that refers to this object.
  };

  // Returns false if `pass` has ended.
  bool ContinuePass(Pass& pass, Instant now);
  void SendEntries(Pass& pass, std::span<const storage::SlotEntry> entries);

  const CoreServices core_;
  TransferRateLimiter& rate_limiter_;
  std::map<std::pair<NodeId, size_t>, storage::LogCursor> absence_cursors_;  // By partition index.
  std::list<Pass> passes_;
};

}  // namespace slotkv::replication
