// Parses JSON with a limit on its depth. Copying, comparing and printing a value are recursive.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string_view>

namespace slotkv {

inline constexpr size_t kMaxJsonDepth = 64;

// Returns the largest number of arrays and objects that are open at once in `text`. If `text` is
// malformed, that is an upper bound for the part that a parser accepts.
// A parser callback could count them too, but makes an array of objects take quadratic time.
inline size_t MeasureJsonDepth(std::string_view text) {
  size_t depth = 0;
  size_t max_depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++index;
    } else if (character == '[' || character == '{') {
      max_depth = std::max(max_depth, ++depth);
    } else if ((character == ']' || character == '}') && depth > 0) {
      --depth;
    }
  }
  return max_depth;
}

// Throws nlohmann::json::exception if `text` is malformed, or deeper than kMaxJsonDepth.
inline nlohmann::json ParseJson(std::string_view text) {
  if (const size_t depth = MeasureJsonDepth(text); depth > kMaxJsonDepth) {
    throw nlohmann::json::other_error::create(
        501,
        fmt::format("the text is nested {} levels deep; the limit is {}", depth, kMaxJsonDepth),
        nullptr);
  }
  return nlohmann::json::parse(text);
}

}  // namespace slotkv
