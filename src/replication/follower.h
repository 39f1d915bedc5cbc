// How a voter or learner answers the leader of its latest configuration.
// Each handler requires that the message is from that leader, in that epoch.
#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Returns false to postpone the message.
bool HandleAppend(Context& context, Replica& replica, const AppendMessage& message,
                  std::string_view mutations);

// Tells the leader about entries that have become durable since the last reply.
void AcknowledgeDurableEntries(Replica& replica);

// Returns this replica's answer to a seal of the configuration that `old_leader` leads.
SealReply MakeSealReply(const Context& context, const Replica& replica, NodeId old_leader);

// Answers the seal, or sets `has_deferred_seal`.
void HandleSeal(Context& context, Replica& replica);

void HandleFetch(Context& context, Replica& replica, const FetchRequest& request);

// Asks for a copy, or for a lost commit notice. Returns whether the follower needs another tick.
bool TickFollower(Replica& replica);

}  // namespace slotkv::replication
