#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "tools/common/errors.h"

namespace slotkv::tools {

// toml++ limits the nesting of values, but recurses without a limit over the parts of dotted keys.
inline constexpr size_t kMaxTomlDotCount = 256;

// Returns the offset after the string that begins with the quotation mark at `offset`.
inline size_t SkipTomlString(std::string_view text, size_t offset) {
  const char quote = text[offset];
  const bool is_multiline = text.substr(offset, 3) == std::string(3, quote);
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter)) {
    offset += quote == '"' && text[offset] == '\\' ? 2 : 1;
  }
  // The contents of a multi-line string may end with quotation marks.
  return std::min(is_multiline ? text.find_first_not_of(quote, offset) : offset + 1, text.size());
}

// Throws if a table header, or a key with its value, has too many dots outside of strings.
inline void CheckTomlDotCount(std::string_view text, const std::string& path) {
  size_t dot_count = 0;
  size_t depth = 0;
  for (size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset = SkipTomlString(text, offset);
      continue;
    }
    if (character == '[' || character == '{') ++depth;
    if ((character == ']' || character == '}') && depth > 0) --depth;
    if (character == '\n' && depth == 0) dot_count = 0;
    if (character == '.' && ++dot_count > kMaxTomlDotCount) {
      ThrowError("{}:{}: the keys of one entry have more than {} dots", path,
                 1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxTomlDotCount);
    }
    offset = character == '#' ? text.find('\n', offset) : offset + 1;
  }
}

// Throws an error that names `path` and the line.
inline toml::table ParseToml(std::string_view text, const std::string& path) {
  CheckTomlDotCount(text, path);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    ThrowError("{}:{}:{}: {}", path, error.source().begin.line, error.source().begin.column,
               error.description());
  }
}

}  // namespace slotkv::tools
