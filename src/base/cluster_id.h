#pragma once

#include <string_view>

namespace slotkv {

// Returns whether `text` has the form of a cluster ID: 32 lowercase hexadecimal digits.
constexpr bool IsClusterId(std::string_view text) {
  return text.size() == 32 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace slotkv
