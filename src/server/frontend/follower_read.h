#pragma once

#include "server/frontend/node_state.h"
#include "server/frontend/operation.h"

namespace slotkv::frontend {

// Returns the route for one attempt of `read` at a node that does not lead its slot: kServe, kHold
// while it awaits a grant or a commit, or else `redirect`. Requests the grant if there is none.
// Threads: that of `loop`.
replication::SlotRoute RouteFollowerRead(NodeState& node, io::EventLoop& loop, PendingRead& read,
                                         replication::SlotRoute redirect);

}  // namespace slotkv::frontend
