// The follower's side of reads from followers. See read_lease.h.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

// Asks the leader of `slot` for a grant, and for a lease if there is none. The reads that wait for
// it are redirected if this node is not a voter that can read.
void SendGrantRequest(Context& context, SlotId slot);

void HandleLeaseReply(Context& context, const io::PeerSender& sender,
                      const ReadLeaseMessage& reply);
// Handles kGrantReply, kInvalidate and kRevoke.
void HandleGrantorMessage(Context& context, const io::PeerSender& sender,
                          const ReadLeaseMessage& message);

// Call it before an append reply acknowledges `sequence` as durable. Returns whether the entries
// through it are invalidated. Requires: the replica has a grant.
bool InvalidateBeforeAcknowledgement(Replica& replica, Sequence sequence);

// Lets reads use the keys of the entries that have been applied. Requires: the replica has a grant.
void RevalidateAppliedEntries(Replica& replica);

// Stops the reads of the replica, if there are any, and tells the leader.
void ReleaseGrant(Replica& replica);

// Renews the leases that are in use, and ends the others. Does a bounded amount of work.
void PollHeldLeases(Context& context, Instant now);

}  // namespace slotkv::replication
