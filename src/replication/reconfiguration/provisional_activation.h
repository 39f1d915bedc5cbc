// Lets the leader of a pending configuration serve while its activation is late, as in an outage of
// etcd (journal/bugs/replication/etcd-outage-during-reconfiguration.md).
//
// The leader cannot know whether the next seal will be of the active or of the pending
// configuration, so it serves under a *joint quorum*, which intersects both: every commit and every
// lease involves the leader, one of its followers, and two voters of the active configuration.
//
// That intersects any seal but one that the old leader alone answers. A successor therefore first
// asks the old leader and the followers of the joint quorum to *promise*. From then on, the old
// leader's answer counts only as a follower's, and each answer reports the successor's lease too.
#pragma once

#include "replication/core_services.h"

namespace slotkv::replication {

// Creates the JointQuorum of `replica` once its activation is late, and requests the promises that
// it lacks. Returns whether it has them all. Requires: it leads, and awaits its activation.
bool TickJointQuorum(const CoreServices& core, Replica& replica);

// Handles a kPromiseRequest of the leader of `replica`, in its epoch.
void HandlePromiseRequest(const CoreServices& core, Replica& replica);

// Handles a kPromise of `sender`, in the epoch of `leadership`.
void HandlePromise(Leadership& leadership, Member sender);

}  // namespace slotkv::replication
