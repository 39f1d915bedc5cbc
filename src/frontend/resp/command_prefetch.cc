#include "frontend/resp/command_prefetch.h"

#include "frontend/resp/command_table.h"

namespace slotkv::frontend {
namespace {

constexpr size_t kMaxCommandKeyCount = 8;
constexpr size_t kMaxParsedBytes = 4 * kKiB;

}  // namespace

bool IsSmallMultiGet(const protocol::RespCommand& command) {
  // A quoted key does not outlive the parsing of the next command.
  return command.arguments.size() >= 2 && command.arguments.size() <= 1 + kMaxCommandKeyCount &&
         MatchesKeyword(command.arguments.front(), "mget") && command.inline_storage.empty();
}

size_t PrefetchMultiGets(std::string_view input, protocol::RespCommand& command, ReadStage& stage,
                         storage::Reader& reader) {
  input = input.substr(0, kMaxParsedBytes);
  protocol::RespRequestParser parser(GetKeyLayout);
  size_t offset = 0;
  while (offset < input.size() && stage.size < kPrefetchBatchSize &&
         parser.Parse(input.substr(offset), command) ==
             protocol::RespRequestParser::Result::kComplete &&
         IsSmallMultiGet(command)) {
    offset += command.size;
    for (const std::string_view key : std::span(command.arguments).subspan(1)) stage.AddKey(key, 0);
  }
  reader.Prefetch({stage.lookups.data(), std::exchange(stage.size, 0)});
  return offset;
}

}  // namespace slotkv::frontend
