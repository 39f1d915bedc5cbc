// The programs report a failure as an exception, whose message main() prints.
#pragma once

#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

#include "base/throw_error.h"

namespace slotkv::tools {

using slotkv::ThrowError;
using slotkv::ThrowSystemError;

inline void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

template <typename T>
T GetValueOrThrow(absl::StatusOr<T> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

}  // namespace slotkv::tools
