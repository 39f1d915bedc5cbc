#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace slotkv {

template <typename... Arguments>
[[noreturn]] void ThrowError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Throws the message followed by the description of errno.
template <typename... Arguments>
[[noreturn]] void ThrowSystemError(fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace slotkv
