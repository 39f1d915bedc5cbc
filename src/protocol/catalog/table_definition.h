// The valid definitions of tables, and the sizes of their rows.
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
inline constexpr std::array<ElementTypeInfo, 12> kElementTypes = {{{"float16", 2},
                                                                   {"float32", 4},
                                                                   {"float64", 8},
                                                                   {"int8", 1},
                                                                   {"int16", 2},
                                                                   {"int32", 4},
                                                                   {"int64", 8},
                                                                   {"uint8", 1},
                                                                   {"uint16", 2},
                                                                   {"uint32", 4},
                                                                   {"uint64", 8},
                                                                   {"bfloat16", 2}}};

// In the order of VersionRole.
inline constexpr std::array<std::string_view, 3> kVersionRoleNames = {"live", "staged", "replaced"};

std::optional<ElementType> FindElementType(std::string_view name);

inline size_t GetElementBytes(ElementType dtype) {
  return kElementTypes.at(static_cast<size_t>(dtype)).element_bytes;
}
inline size_t GetRowBytes(const TableDefinition& table) {
  return table.dimension * GetElementBytes(table.dtype);
}
inline size_t GetIdWordCount(const TableDefinition& table) {
  return table.id_bytes / sizeof(uint64_t);
}
// Returns the size of a row together with its optimizer's state.
inline size_t GetStoredBytes(const TableDefinition& table) {
  return GetRowBytes(table) + table.optimizer.CountAccumulators(table.dimension) * sizeof(float);
}

// Covers the name, and what CompareTableDefinitions() compares.
uint64_t ComputeTableChecksum(const TableDefinition& table);

// Returns `text` for an error message: shortened, escaped and in quotation marks.
std::string QuoteText(std::string_view text);

// NAME@VERSION, or NAME for the published version.
struct TableReference {
  std::string_view name;
  TableId table_id = 0;  // Zero for the published version.
};
// Unless `text` ends with a valid version, all of it is the name.
TableReference ParseTableReference(std::string_view text);

// Each returns an error message, or nullopt if its argument is valid.
std::optional<std::string> CheckTableName(std::string_view name);
std::optional<std::string> CheckTableDefinition(const TableDefinition& definition);
// Returns an error message, or nullopt if the two have the same dtype, dimension and id_bytes.
std::optional<std::string> CompareTableDefinitions(const TableDefinition& actual,
                                                   const TableDefinition& expected);
// The same for their initializers, optimizers and times to live.
std::optional<std::string> CompareTrainingOptions(const TableDefinition& actual,
                                                  const TableDefinition& expected);

}  // namespace slotkv::protocol
