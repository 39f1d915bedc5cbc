// How the leader of a pending configuration takes over a slot: it seals the active configuration,
// waits out the old leader's lease, adopts the highest log, makes the first entry of its epoch
// durable on every new voter, and asks the controller to activate the epoch.
#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Requires: this process leads the pending configuration of `assignment`.
void BeginReconfiguration(Context& context, Replica& replica,
                          const protocol::SlotAssignment& assignment);

// Gives the answer to a seal that awaited the replica's grantees, whichever node leads.
void ResumeDeferredSeal(Context& context, Replica& replica);

// The remaining functions require that `replica` has a Leadership.

void HandleSealReply(Context& context, Replica& replica, Member sender, const SealReply& reply);

// Takes the next step of the seal or the fetch, if whatever it awaited has happened.
void AdvanceAdoption(Context& context, Replica& replica);

// Returns false to postpone the message.
bool HandleFetchReply(Context& context, Replica& replica, Member sender,
                      const AppendMessage& message, std::string_view mutations);

// Commits the adopted log and starts serving. Requires: the map shows the epoch as active.
void Activate(Context& context, Replica& replica);

// Repeats the requests of the current step. Requires: the leader is not serving yet.
void TickReconfiguration(Context& context, Replica& replica);

}  // namespace slotkv::replication
