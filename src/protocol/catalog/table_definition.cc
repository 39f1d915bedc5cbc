#include "protocol/catalog/table_definition.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

#include "protocol/limits.h"

namespace slotkv::protocol {

std::optional<ElementType> FindElementType(std::string_view name) {
  const auto* const entry = std::ranges::find(kElementTypes, name, &ElementTypeInfo::name);
  if (entry == kElementTypes.end()) return std::nullopt;
  return static_cast<ElementType>(entry - kElementTypes.begin());
}

std::string QuoteText(std::string_view text) {
  return fmt::format("\"{}\"",
                     absl::CHexEscape(std::string(text.substr(0, 2 * kMaxTableNameBytes))));
}

std::optional<std::string> CheckTableName(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("_-.:/").find(byte) != std::string::npos;
  };
  if (!name.empty() && name.size() <= kMaxTableNameBytes && std::ranges::all_of(name, is_allowed)) {
    return std::nullopt;
  }
  return fmt::format("table name {} must be 1 to {} ASCII letters, digits and _-.:/",
                     QuoteText(name), kMaxTableNameBytes);
}

std::optional<std::string> CheckTableDefinition(const TableDefinition& definition) {
  if (auto error = CheckTableName(definition.name)) return error;
  const ElementTypeInfo& type = kElementTypes.at(static_cast<size_t>(definition.dtype));
  const size_t max_dimension = kMaxValueBytes / type.element_bytes;
  if (definition.dimension > 0 && definition.dimension <= max_dimension) return std::nullopt;
  return fmt::format("dimension is {}; for {} it must be 1 to {}", definition.dimension, type.name,
                     max_dimension);
}

std::optional<std::string> CompareTableDefinitions(const TableDefinition& actual,
                                                   const TableDefinition& expected) {
  if (actual == expected) return std::nullopt;
  const auto describe_rows = [](const TableDefinition& definition) {
    return fmt::format("dtype {} and dimension {}",
                       kElementTypes.at(static_cast<size_t>(definition.dtype)).name,
                       definition.dimension);
  };
  return fmt::format("table {} has {}, not {}", QuoteText(actual.name), describe_rows(actual),
                     describe_rows(expected));
}

}  // namespace slotkv::protocol
