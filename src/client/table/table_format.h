// Row keys, and conversions between the public types and the catalog's records.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/catalog/catalog_records.h"
#include "slotkv/table.h"

namespace slotkv::client {

// Each throws TableError if its argument is invalid.
void ValidateTableName(std::string_view name);
protocol::TableDefinition MakeTableDefinition(const TableSchema& schema);

// Converts an Initializer or an Optimizer between its public form and the catalog's.
template <typename Target>
Target ConvertOption(const auto& option) {
  const auto& [type, first_parameter, second_parameter] = option;
  return {static_cast<typename Target::Type>(type), first_parameter, second_parameter};
}

TableInfo MakeTableInfo(const protocol::TableRecord& table);

// Returns NAME for a published table, and otherwise NAME@VERSION.
std::string FormatReference(const protocol::TableRecord& table);

// Returns the table ID of `key`, or nullopt unless it has the form of a row key.
std::optional<uint64_t> DecodeTableId(std::string_view key);

}  // namespace slotkv::client
