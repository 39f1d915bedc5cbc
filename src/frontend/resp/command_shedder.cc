#include "frontend/resp/command_shedder.h"

#include "frontend/core.h"
#include "frontend/resp/command_table.h"

namespace slotkv::frontend {
namespace {

using ParseResult = protocol::RespRequestParser::Result;

// Clients do not retry UNAVAILABLE.
constexpr std::string_view kMemoryRefusal =
    "-UNAVAILABLE this connection stalled while memory was short; the command had no effect\r\n";
constexpr std::string_view kStopRefusal =
    "-UNAVAILABLE this node is stopping; the command had no effect\r\n";
constexpr size_t kCommandsPerSlice = FlowControl::kSliceWork / Connection::kItemWork;

// No command between MULTI and EXEC may run, even if the shedding starts or ends between them.
void TrackTransaction(ClientState& client, std::string_view command_name) {
  if (MatchesKeyword(command_name, "multi")) {
    client.is_in_transaction = true;
  } else if (MatchesKeyword(command_name, "exec") || MatchesKeyword(command_name, "discard")) {
    client.is_in_transaction = false;
  }
}

}  // namespace

size_t CommandShedder::DiscardCommands(Connection& connection, protocol::RespRequestParser& parser,
                                       std::string_view input) {
  protocol::RespCommand& command = connection.GetCore().GetCommand();
  const size_t old_refusal_count = refusal_count_;
  size_t offset = 0;
  for (size_t step_count = 1; offset < input.size() && connection.IsRunning(); ++step_count) {
    const ParseResult result = parser.Parse(input.substr(offset), command);
    if (result == ParseResult::kIncomplete) {
      if (input.size() - offset < kGuaranteedBytes) break;
      parser.Discard();
      ++refusal_count_;
    } else if (result == ParseResult::kRefused || result == ParseResult::kMalformed) {
      ++refusal_count_;
      if (result == ParseResult::kMalformed) connection.CloseAfterReplies();
    } else {
      offset += command.size;
      if (!command.arguments.empty()) {
        ++refusal_count_;
        TrackTransaction(connection.GetClient(), command.arguments.front());
      }
      if (step_count >= kCommandsPerSlice) connection.SetStall(Stall::kYield);
    }
  }
  connection.GetCore().ShrinkCommand();
  connection.GetCore().GetDeliveryTracker().SkipCommands(connection,
                                                         refusal_count_ - old_refusal_count);
  return offset;
}

void CommandShedder::WriteRefusals(io::Stream& stream) {
  const std::string_view refusal = is_permanent_ ? kStopRefusal : kMemoryRefusal;
  const size_t count = std::min(refusal_count_, kGuaranteedBytes / refusal.size());
  for (size_t index = 0; index < count; ++index) stream.Write(refusal);
  refusal_count_ -= count;
}

}  // namespace slotkv::frontend
