// Encodes the results of reads in RESP, for a client of this node or of one that forwards.
#pragma once

#include <span>

#include "frontend/execution/operation.h"
#include "protocol/resp_writer.h"

namespace slotkv::frontend {

// Returns the address that follows the encoded values and nulls.
char* StoreValues(char* destination, std::span<const storage::Lookup> lookups,
                  protocol::RespVersion version);
size_t GetEncodedSize(std::span<const storage::Lookup> lookups, protocol::RespVersion version);
void AppendValues(std::string& output, std::span<const storage::Lookup> lookups,
                  protocol::RespVersion version);
size_t GetEncodedSizeBound(std::span<const storage::Lookup> lookups);
// Requires: `lookups` is not empty.
void SendLookups(io::Stream& stream, std::span<const storage::Lookup> lookups,
                 protocol::RespVersion version);

// Adds the start of the reply, and returns the lookups whose values follow it.
// Requires: the status of `read` is kReady or kTooLarge.
std::span<const storage::Lookup> BeginReadReply(const PendingRead& read,
                                                protocol::RespWriter& reply);

}  // namespace slotkv::frontend
