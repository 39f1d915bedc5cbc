// The single steps between a leader and one follower that streams, transfers and ticks share.
#pragma once

#include "replication/core_services.h"
#include "replication/replica.h"
#include "replication/report_queue.h"

namespace slotkv::replication {

// Returns the stamp with which to send `entry` of `slot`.
inline SlotTimeStamp ReadEntryStamp(const CoreServices& core, SlotId slot,
                                    const protocol::LogEntry& entry) {
  return entry.NeedsTimeStamp() ? core.ReadSlotClock(slot) : SlotTimeStamp{};
}

// Sends `entry` as an AppendMessage. Returns false if the link has dropped it.
bool SendEntry(const CoreServices& core, Peer& peer, MessageHeader header, LogPosition committed,
               const protocol::LogEntry& entry);

// Returns about kCatchUpBatchBytes of entries from `first_sequence` on, which must be uncommitted.
std::vector<protocol::LogEntry> ListUncommittedEntries(const Replica& replica,
                                                       Sequence first_sequence);

// The remaining functions require that `replica` has a Leadership.

// Sends `entry`, which is the follower's next one. Returns false if the link has dropped it.
bool SendNextEntry(const CoreServices& core, const Replica& replica, Progress& progress,
                   LogPosition committed, const protocol::LogEntry& entry);

// Asks the follower where its log ends.
void SendProbe(Replica& replica, Progress& progress);

// Records that the follower's log is durable through `sequence`. Returns whether that can advance
// the commit.
bool RecordDurableSequence(ReportQueue& reports, const Replica& replica, Progress& progress,
                           Sequence sequence);

void SendCommitNotice(const Replica& replica, Peer& peer);

// Returns whether the follower is a learner that the controller may promote.
bool IsLearnerReady(const Replica& replica, const Progress& progress);

}  // namespace slotkv::replication
