// Runs the RESP parsers over input that arrives in fragments. The unit tests and the fuzzer use it.
#pragma once

#include <fmt/ranges.h>

#include <string>
#include <vector>

#include "base/check.h"
#include "protocol/resp_reply.h"
#include "protocol/resp_request.h"

namespace slotkv::protocol {

using Transcript = std::vector<std::string>;

// Returns each command's arguments, joined by '|', or its error. Every argument of "DEL" is a key.
inline Transcript ParseRequests(std::string_view input, size_t fragment_size) {
  using Result = RespRequestParser::Result;
  RespRequestParser parser([](std::string_view name) {
    return name == "DEL" ? KeyLayout{1, -1, 1} : KeyLayout{};
  });
  RespCommand command;
  Transcript transcript;
  size_t begin = 0;
  for (size_t end = 0; end < input.size();) {
    end = std::min(input.size(), end + fragment_size);
    while (begin < end) {
      const Result result = parser.Parse(input.substr(begin, end - begin), command);
      if (result == Result::kIncomplete) {
        SLOTKV_CHECK(end - begin <= parser.GetSizeBound() + 32);
        break;
      }
      if (result == Result::kComplete) {
        transcript.push_back(fmt::format("{}", fmt::join(command.arguments, "|")));
      }
      if (result == Result::kRefused || result == Result::kMalformed) {
        transcript.push_back(command.error);
      } else {
        begin += command.size;
      }
      if (result == Result::kMalformed) return transcript;
    }
  }
  return transcript;
}

// Returns each value as its type's RESP marker and its text or integer, or "malformed".
inline Transcript ParseReplies(std::string_view input, size_t fragment_size) {
  using Result = RespReplyParser::Result;
  constexpr std::string_view kMarkers = "+-:$_*%";
  RespReplyParser parser;
  Transcript transcript;
  size_t begin = 0;
  for (size_t end = 0; end < input.size();) {
    end = std::min(input.size(), end + fragment_size);
    Result result;
    while ((result = parser.Parse(input.substr(begin, end - begin))) == Result::kComplete) {
      for (const RespValue& value : parser.GetValues()) {
        transcript.push_back(fmt::format("{}{}{}", kMarkers[static_cast<size_t>(value.type)],
                                         value.text,
                                         value.integer == 0 ? "" : std::to_string(value.integer)));
      }
      begin += parser.GetSize();
    }
    if (result == Result::kMalformed) {
      transcript.emplace_back("malformed");
      break;
    }
  }
  return transcript;
}

}  // namespace slotkv::protocol
