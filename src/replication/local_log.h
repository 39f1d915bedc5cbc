// Operations on a replica's own log that leaders and followers share.
#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Returns whether the log includes the entry at `position`, which must be committed somewhere.
bool HoldsCommittedPosition(const Replica& replica, LogPosition position);

// Forgets what is known about the leader's log, as at the start of an epoch.
void ResetMatch(Replica& replica);

// Call it after the partition has replaced or dropped the slot.
void ResetReplica(Replica& replica, RequestHistory requests);

// Raises `matched_sequence` as far as follows from the other log's holding `position`.
void AdvanceMatch(Replica& replica, LogPosition position);

// Learns that `position` is committed, and applies the entries that this allows.
void LearnCommit(Context& context, Replica& replica, LogPosition position);

// Applies the entries up to `commit_sequence` that are durable, and finishes their writes.
void ApplyCommittedEntries(Context& context, Replica& replica);

enum class AcceptResult : uint8_t {
  kAppended,
  kAlreadyHeld,  // Also the result of a probe that found no gap.
  kGap,
  kPostponed,  // Input is resumed when the message can be handled.
  kRefused,
};

// Checks for room for another node's `mutations`. Returns kAppended if they can be written now.
AcceptResult AdmitReplicatedWrite(Context& context, Replica& replica, std::string_view mutations);

// Makes the log follow the sender's by the entry in `message`, and learns the sender's commit.
AcceptResult AcceptEntry(Context& context, Replica& replica, const AppendMessage& message,
                         std::string_view mutations);

// Sends `entry` as an AppendMessage. Returns false if the link has dropped it.
bool SendEntry(Peer& peer, MessageHeader header, LogPosition committed,
               const protocol::LogEntry& entry);

}  // namespace slotkv::replication
