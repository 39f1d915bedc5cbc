// How a leader sends its log to its followers and decides what is committed.
// Each function that takes a Replica requires that it has a Leadership.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

// Makes the followers those that `assignment` names, keeping the progress of known ones.
void UpdateFollowers(Context& context, Replica& replica,
                     const protocol::SlotAssignment& assignment);

// Appends an entry of the current epoch and sends it to every follower that is up to date.
LogPosition AppendAndSend(Context& context, Replica& replica, protocol::RequestId request,
                          std::string_view mutations);

// Returns the last sequence that is durable on this node and on another voter.
Sequence GetQuorumSequence(const Replica& replica);

// Acts on a follower's, or this node's, log having become durable: commits entries, or requests the
// activation of a pending epoch.
void AdvanceCommit(Context& context, Replica& replica);

// Returns the progress of `member`, or null if it is not a follower.
Progress* FindProgress(Leadership& leadership, Member member);

// Returns whether the follower's durable log has reached the leader's commits.
bool IsCaughtUp(const Replica& replica, const Progress& progress);

void HandleAppendReply(Context& context, Replica& replica, Progress& progress,
                       const AppendReply& reply);

// Asks the follower where its log ends.
void SendProbe(Replica& replica, Progress& progress);

void SendCommitNotices(Replica& replica);

// Continues a bounded number of queued catch-ups and copies. Returns whether it should be called
// again without waiting.
bool ServeQueuedFollowers(Context& context);

// Continues the catch-up of the learner whose turn it is, if the core's transfer rate allows it.
void ContinuePacedCatchUp(Context& context, Instant now);

// Repeats whatever followers have not answered. Returns whether another tick is needed.
bool TickFollowers(Context& context, Replica& replica);

}  // namespace slotkv::replication
