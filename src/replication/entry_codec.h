// Decodes the log entry in an AppendMessage.
#pragma once

#include <string_view>

#include "protocol/mutation.h"
#include "replication/messages.h"

namespace slotkv::replication {

// Returns whether `payload` is that of a well-formed entry with the fields in `message`.
inline bool IsValidEntry(const AppendMessage& message, std::string_view payload) {
  const MessageHeader& header = message.header;
  const size_t absorbed_bytes = header.absorbed_count * sizeof(protocol::RequestId);
  return message.stamp.IsValid() &&
         static_cast<size_t>(header.entry_type) < protocol::kEntryTypeCount &&
         header.absorbed_count <= protocol::kMaxAbsorbedCount && absorbed_bytes <= payload.size() &&
         payload.size() - absorbed_bytes <= protocol::kMaxEntryBytes &&
         protocol::AreMutationsValid(payload.substr(absorbed_bytes));
}

// Requires: IsValidEntry().
inline protocol::LogEntry DecodeEntry(const AppendMessage& message, std::string_view payload) {
  const size_t absorbed_bytes = message.header.absorbed_count * sizeof(protocol::RequestId);
  return {.position = {message.entry_epoch, message.previous_sequence + 1},
          .request = message.request,
          .mutations = payload.substr(absorbed_bytes),
          .type = message.header.entry_type,
          .absorbed_requests = payload.substr(0, absorbed_bytes),
          .is_delayable = (message.header.flags & kDelayableEntryFlag) != 0};
}

}  // namespace slotkv::replication
