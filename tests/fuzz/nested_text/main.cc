// Parses the input as JSON and as TOML, and checks that no accepted text exceeds the depth limits.
#include "base/check.h"
#include "base/json.h"
#include "tools/common/toml_file.h"

namespace slotkv::tools {
namespace {

size_t ComputeDepth(const nlohmann::json& value) {
  if (!value.is_structured()) return 0;
  size_t depth = 0;
  for (const nlohmann::json& element : value) depth = std::max(depth, ComputeDepth(element));
  return depth + 1;
}

// Counts only the tables that a dot or a header has created, since toml++ limits the others.
size_t ComputeKeyDepth(const toml::node& node) {
  size_t depth = 0;
  if (const toml::array* const array = node.as_array()) {
    for (const toml::node& element : *array) depth = std::max(depth, ComputeKeyDepth(element));
  } else if (const toml::table* const table = node.as_table()) {
    for (const auto& [key, element] : *table) depth = std::max(depth, ComputeKeyDepth(element));
    if (!table->is_inline()) ++depth;
  }
  return depth;
}

void CheckJson(std::string_view input) {
  const bool is_within_limit = MeasureJsonDepth(input) <= kMaxJsonDepth;
  try {
    SLOTKV_CHECK(ComputeDepth(ParseJson(input)) <= MeasureJsonDepth(input) && is_within_limit);
  } catch (const nlohmann::json::exception&) {
    SLOTKV_CHECK(!is_within_limit || !nlohmann::json::accept(input));
  }
}

void CheckToml(std::string_view input) try {
  // The root, a header and an entry below it.
  SLOTKV_CHECK(ComputeKeyDepth(ParseToml(input, "file")) <= 2 + 2 * kMaxTomlDotCount);
} catch (const std::runtime_error& error) {
  SLOTKV_CHECK(std::string_view(error.what()).starts_with("file:"), "{}", error.what());
}

}  // namespace
}  // namespace slotkv::tools

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  slotkv::tools::CheckJson(input);
  slotkv::tools::CheckToml(input);
  return 0;
}
