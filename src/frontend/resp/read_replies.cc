#include "frontend/resp/read_replies.h"

#include <fmt/format.h>

#include <algorithm>

#include "frontend/resp/conditional_commands.h"

namespace slotkv::frontend {

char* StoreValues(char* destination, std::span<const storage::Lookup> lookups,
                  protocol::RespVersion version) {
  for (size_t index = 0; index < lookups.size(); ++index) {
    storage::PrefetchValuesAhead(lookups, index);
    destination = lookups[index].result == storage::Lookup::Result::kAbsent
                      ? StoreBytes(destination, protocol::GetRespNull(version))
                      : protocol::StoreBulkString(destination, lookups[index].value);
  }
  return destination;
}

size_t GetEncodedSizeBound(std::span<const storage::Lookup> lookups) {
  size_t bytes = lookups.size() * protocol::kMaxBulkOverheadBytes;
  for (const storage::Lookup& lookup : lookups) bytes += lookup.value.size();
  return bytes;
}

void AppendValues(std::string& output, std::span<const storage::Lookup> lookups,
                  protocol::RespVersion version) {
  const size_t old_size = output.size();
  output.resize(old_size + GetEncodedSizeBound(lookups));
  output.resize(StoreValues(output.data() + old_size, lookups, version) - output.data());
}

void SendLookups(io::Stream& stream, std::span<const storage::Lookup> lookups,
                 protocol::RespVersion version) {
  // A large value ends its stage, so only the last one is checked.
  const std::string_view last_value = lookups.back().value;
  const bool is_direct = last_value.size() >= io::Stream::kMinDirectWriteBytes;
  if (is_direct) lookups = lookups.first(lookups.size() - 1);
  char* const begin =
      stream.ReserveOutput(GetEncodedSizeBound(lookups) + protocol::kMaxBulkOverheadBytes);
  char* const end = StoreValues(begin, lookups, version);
  if (!is_direct) return stream.CommitOutput(end - begin);
  stream.CommitOutput(protocol::StoreBulkHeader(end, last_value.size()) - begin);
  stream.WriteDirectly(last_value);
  stream.Write(protocol::kRespLineEnd);
}

size_t GetEncodedSize(std::span<const storage::Lookup> lookups, protocol::RespVersion version) {
  size_t bytes = 0;
  for (const storage::Lookup& lookup : lookups) {
    const size_t size = lookup.value.size();
    bytes += lookup.result == storage::Lookup::Result::kAbsent
                 ? protocol::GetRespNull(version).size()
                 : 1 + fmt::format_int(size).size() + size + 2 * protocol::kRespLineEnd.size();
  }
  return bytes;
}

std::span<const storage::Lookup> BeginReadReply(const PendingRead& read,
                                                protocol::RespWriter& reply) {
  const std::span lookups(read.lookups.data(), read.lookups.size());
  if (read.state.status == ReadStatus::kTooLarge) {
    reply.AddError(fmt::format("ERR the values of this MGET exceed the limit of {} bytes",
                               protocol::kMaxMultiGetBytes));
  } else if (read.reply_format != ReplyFormat::kDefault) {
    reply.AddInteger(GetExpiryReply(read));
  } else if (read.type == OperationType::kExists) {
    reply.AddInteger(std::ssize(lookups) - std::ranges::count(lookups,
                                                              storage::Lookup::Result::kAbsent,
                                                              &storage::Lookup::result));
  } else {
    if (read.type == OperationType::kMultiGet) reply.BeginArray(lookups.size());
    return lookups;
  }
  return {};
}

}  // namespace slotkv::frontend
