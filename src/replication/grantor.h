// The leader's side of reads from followers. See read_lease.h.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

void HandleLeaseRequest(Context& context, const io::PeerSender& sender,
                        const ReadLeaseMessage& request);
void HandleGrantRequest(Context& context, const io::PeerSender& sender,
                        const ReadLeaseMessage& request);

// Each returns whether the slot may now commit more entries, or answer a seal.
bool HandleInvalidateReply(Replica& replica, Member sender, const ReadLeaseMessage& reply);
bool HandleRelease(Replica& replica, Member sender, const ReadLeaseMessage& release);
bool RecordGranteeProgress(Replica& replica, Member sender, const AppendReply& reply);

// Returns how far the log may commit, given that it is durable on a quorum through `sequence`, and
// asks the grantees for what they have yet to invalidate.
Sequence LimitCommitToGrantees(Context& context, Replica& replica, Sequence sequence);

// Asks each grantee that has not acknowledged the entries that a quorum holds to invalidate them
// anyway. Call it for each replica of ReadLeases::invalidation_sweep.
void RequestOverdueInvalidations(Context& context, Replica& replica);

// Removes the grantees whose leases have ended, and repeats the requests to the others. Call it for
// each replica of ReadLeases::grantee_timeout_sweep. Returns whether it removed one.
bool TickGrantees(Context& context, Replica& replica);

// Asks the grantees to release their grants. Call it when the replica leaves its epoch.
void RevokeGrants(Context& context, Replica& replica);

// Returns whether the replica must not answer a seal yet, because a follower may still read.
inline bool AwaitsGrantees(const Replica& replica) {
  return !replica.grantees.empty() && !SLOTKV_PLANTED_BUG("answer_seal_before_release");
}

}  // namespace slotkv::replication
