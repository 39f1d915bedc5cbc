#pragma once

#include <toml++/toml.h>

#include "tools/common/errors.h"

namespace slotkv::tools {

// Throws an error that names `path`, the line and the column.
inline toml::table ParseToml(std::string_view text, const std::string& path) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    ThrowError("{}:{}:{}: {}", path, error.source().begin.line, error.source().begin.column,
               error.description());
  }
}

}  // namespace slotkv::tools
