// How a follower replaces its slot by a copy from the leader.
#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Handles kCopyChunk and kCopyEnd. Returns false to postpone the message.
// Requires: it is from the leader of the replica's latest configuration, in that epoch.
bool HandleCopyChunk(Context& context, Replica& replica, const CopyChunk& chunk,
                     std::string_view payload);

// Discards a copy that is being received. One that is being installed completes.
void AbortIncomingCopy(Replica& replica);

// Discards a copy whose sender has gone silent. Returns whether another tick is needed.
bool TickIncomingCopy(Replica& replica);

}  // namespace slotkv::replication
