// How a leader copies a slot to a follower while writes go on.
//
// The copy is a stream of mutations. Each batch holds the next scanned values, then the entries
// committed since the previous batch. After any batch, the scanned keys therefore have their values
// of the leader's commit position, and after the last one the whole slot has.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

// Queues a copy for the follower, unless it has one.
void RequestCopy(Context& context, Replica& replica, Progress& progress);

// Starts one of the copies queued for `peer` if the core has room. Returns whether it took one off
// the queue.
bool StartQueuedCopy(Context& context, Peer& peer);

// Starts the next batch of the copy whose turn it is, if the core's transfer rate allows it.
void ContinuePacedCopy(Context& context, Instant now);

// Returns true once the follower has installed the copy.
bool HandleCopyReply(Context& context, Replica& replica, Progress& progress,
                     const CopyReply& reply);

// Abandons a copy whose receiver has gone silent. Requires: `progress` has a copy.
void TickOutgoingCopy(Context& context, Progress& progress);

// Suspends the pacing of a copy whose buffered commits pile up, and abandons one that writes have
// outrun. Requires: `progress` has a copy.
void LimitOutgoingCopyMemory(Context& context, Replica& replica, Progress& progress);

}  // namespace slotkv::replication
