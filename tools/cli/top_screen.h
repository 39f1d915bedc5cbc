#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace slotkv::tools {

struct ScreenSize {
  size_t row_count = SIZE_MAX;
  size_t column_count = SIZE_MAX;
};

// Formats a snapshot of `slotkv top --json` as tables that fit `size`. Nodes that do not answer
// come first, then the busiest ones. A single node is shown with all of its cores.
std::string FormatTopScreen(const nlohmann::json& snapshot, ScreenSize size);

}  // namespace slotkv::tools
