// Assertions that stay enabled in release builds. They are for bugs, never for invalid input.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace slotkv {

[[noreturn]] void FailCheck(const char* file, int line, const char* condition,
                            std::string_view message);

}  // namespace slotkv

// Aborts unless `condition` holds. The optional arguments are those of fmt::format().
#define SLOTKV_CHECK(condition, ...)                                                      \
  do {                                                                                    \
    if (!(condition)) [[unlikely]] {                                                      \
      ::slotkv::FailCheck(__FILE__, __LINE__, #condition, ::fmt::format("" __VA_ARGS__)); \
    }                                                                                     \
  } while (false)

// Returns the absl::Status `expression` from the enclosing function unless it is OK.
#define SLOTKV_RETURN_IF_ERROR(expression)                                                  \
  do {                                                                                      \
    if (auto returned_status = (expression); !returned_status.ok()) return returned_status; \
  } while (false)
