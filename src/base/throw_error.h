#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace slotkv {

template <typename... Arguments>
[[noreturn]] void ThrowError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace slotkv
