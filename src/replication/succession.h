// How a serving leader prepares the slot's preferred leader, its successor, to take over: it sends
// the values that it has cached, then tells the controller to transfer the leadership.
#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Makes the successor the one that `assignment` prefers. Requires: `replica` has a Leadership.
void UpdateSuccessor(Context& context, Replica& replica,
                     const protocol::SlotAssignment& assignment);

// Queues the warm-up of a successor that has caught up, or repeats the report that it is ready.
// Returns whether another tick is needed. Requires: `replica` has a Leadership.
bool TickSuccession(Context& context, Replica& replica);

// Sends the next cached values of the first queued slot, if the core's transfer rate allows it.
void ContinueWarmUp(Context& context, Instant now);

// Requires: the message is from the leader of the replica's latest configuration, in that epoch.
void HandleCacheFill(Context& context, Replica& replica, const CommitNotice& message,
                     std::string_view puts);

}  // namespace slotkv::replication
