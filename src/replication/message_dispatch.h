#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Validates, fences and handles a peer's message about one slot. A malformed or outdated message is
// ignored. Returns false to postpone the message.
bool DispatchSlotMessage(Context& context, Member sender, const MessageHeader& header,
                         std::string_view message);

// Requires: the type of `message` is from kLeaseRequest to kRelease.
void DispatchReadLeaseMessage(Context& context, const io::PeerSender& sender,
                              const ReadLeaseMessage& message);

// Continues the commits, or the seal, that have awaited a grantee of `replica`.
void ResumeAfterGrantees(Context& context, Replica& replica);

}  // namespace slotkv::replication
