#pragma once

#include <string_view>

#include "replication/context.h"

namespace slotkv::replication {

// Validates, fences and handles a peer's message about one slot. A malformed or outdated message is
// ignored. Returns false to postpone the message.
bool DispatchSlotMessage(Context& context, Member sender, const MessageHeader& header,
                         std::string_view message);

}  // namespace slotkv::replication
