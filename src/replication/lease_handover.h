// Keeps reads flowing during a leader transfer.
//
// A leader stops committing when it applies a successor's pending configuration, and no later
// leader commits before its lease has ended or it has answered a seal. Its contents are therefore
// current for the rest of its lease, of which it keeps a bounded part: the frozen lease. It reads
// under that until the successor's seal arrives. Its answer passes the frozen lease on, and the
// successor reads under it until the activation. If the pending configuration is replaced instead,
// the old leader's later answers make the next leader wait for the frozen lease to end.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

// Returns the frozen lease that `replica` keeps in the new epoch of `assignment`, if any.
// Requires: the replica is still in its previous epoch.
FrozenLease FreezeLease(const Context& context, const Replica& replica,
                        const protocol::SlotAssignment& assignment);

// Stops reading, and adds the frozen lease to `reply`, which goes to another node.
void PassLease(Context& context, Replica& replica, SealReply& reply);

// Accepts the frozen lease of `reply`. Requires: it is the first from the active leader's process.
void ReceiveLease(Context& context, Replica& replica, const SealReply& reply);

// Starts reading under a received lease once the contents equal those of the old leader.
void ReadUnderReceivedLease(Context& context, Replica& replica);

}  // namespace slotkv::replication
