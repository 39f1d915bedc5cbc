// A shortcut past RespRequestParser for the most frequent command
// (journal/decisions/frontend/read-throughput.md).
#pragma once

#include <absl/strings/ascii.h>

#include <optional>
#include <string_view>

#include "protocol/limits.h"

namespace slotkv::protocol {

struct RespGet {
  std::string_view key;
  size_t size;  // Of the whole command.
};

// Returns the command with which `input` begins if it is a complete, valid GET, sent as an array,
// with a key below 1,000 bytes. RespRequestParser would return the same key and size.
inline std::optional<RespGet> ParseRespGet(std::string_view input) {
  constexpr std::string_view kUpperCasePrefix = "*2\r\n$3\r\nGET\r\n$";
  constexpr std::string_view kLowerCasePrefix = "*2\r\n$3\r\nget\r\n$";
  constexpr size_t kDigitsEnd = kUpperCasePrefix.size() + 3;
  static_assert(kMaxKeyBytes >= 999);
  const auto has_line_end = [&](size_t offset) {
    return offset + 2 <= input.size() && input[offset] == '\r' && input[offset + 1] == '\n';
  };
  if (input.size() < kDigitsEnd) return std::nullopt;
  const std::string_view prefix(input.data(), kUpperCasePrefix.size());
  if (prefix != kUpperCasePrefix && prefix != kLowerCasePrefix) return std::nullopt;
  size_t offset = prefix.size();
  size_t key_size = 0;
  for (; offset < kDigitsEnd && absl::ascii_isdigit(input[offset]); ++offset) {
    key_size = 10 * key_size + (input[offset] - '0');
  }
  const size_t key_end = offset + 2 + key_size;
  if (offset == prefix.size() || !has_line_end(offset) || !has_line_end(key_end)) {
    return std::nullopt;
  }
  return RespGet{{input.data() + offset + 2, key_size}, key_end + 2};
}

}  // namespace slotkv::protocol
