// Decides whether a client's write is appended, held, deduplicated, redirected or refused.
#pragma once

#include "replication/context.h"

namespace slotkv::replication {

void AdmitWrite(Context& context, WriteOperation& operation, Instant now);

// Retries the held writes of `replica` in order. Returns whether none is held any more.
bool ReleaseHeldWrites(Context& context, Replica& replica);

// Finishes the writes whose deadline has passed. Returns whether any write is still outstanding.
bool ExpireWrites(Replica& replica, Instant now);

// Appends `mutations` that no client awaits, ahead of any held writes, unless the log has no room.
// Requires: the replica is serving.
// Returns whether the entry was appended.
bool AppendIfAdmitted(Context& context, Replica& replica, std::string_view mutations);

}  // namespace slotkv::replication
