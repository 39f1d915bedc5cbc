// The valid names, element types and dimensions of tables.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::protocol {

struct ElementTypeInfo {
  std::string_view name;  // NumPy's.
  size_t element_bytes;
};

// In the order of ElementType.
inline constexpr std::array<ElementTypeInfo, 11> kElementTypes = {{{"float16", 2},
                                                                   {"float32", 4},
                                                                   {"float64", 8},
                                                                   {"int8", 1},
                                                                   {"int16", 2},
                                                                   {"int32", 4},
                                                                   {"int64", 8},
                                                                   {"uint8", 1},
                                                                   {"uint16", 2},
                                                                   {"uint32", 4},
                                                                   {"uint64", 8}}};

std::optional<ElementType> FindElementType(std::string_view name);

// Returns `text` for an error message: shortened, escaped and in quotation marks.
std::string QuoteText(std::string_view text);

// Each returns an error message, or nullopt if its argument is valid.
std::optional<std::string> CheckTableName(std::string_view name);
std::optional<std::string> CheckTableDefinition(const TableDefinition& definition);
// Returns an error message, or nullopt if the two definitions of one name are equal.
std::optional<std::string> CompareTableDefinitions(const TableDefinition& actual,
                                                   const TableDefinition& expected);

}  // namespace slotkv::protocol
