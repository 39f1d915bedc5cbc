// The keys and records of the table catalog. See docs/formats/tables.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/catalog_key.h"
#include "slotkv/table.h"

namespace slotkv::client {

using protocol::kCatalogKeyPrefix;
using protocol::kCatalogShardCount;
using protocol::kMaxCatalogShardBytes;

// Each throws TableError.
void ValidateTableName(std::string_view name);
void ValidateSchema(const TableSchema& schema);

size_t GetCatalogShardIndex(std::string_view table_name);
std::string GetCatalogShardKey(size_t shard_index);

// The entries of the tables whose names have one shard index. It is the value of one key.
struct CatalogShard {
  // Throws TableError. An empty `record` stands for an absent key.
  static CatalogShard Decode(std::string_view record);
  std::string Encode() const;

  // Returns the entry of `name` that is not dropped, or null.
  TableInfo* FindCurrentTable(std::string_view name);
  std::vector<TableInfo> ListDroppedTables(std::string_view name) const;
  // Appends an entry with a new table ID. `unix_seconds` keeps the IDs distinct also from those of
  // another cluster, or of a state that a restore has overwritten.
  TableInfo& AddTable(const TableSchema& schema, uint64_t unix_seconds);

  uint64_t last_sequence = 0;  // The part of the latest table ID that is not the shard index.
  std::vector<TableInfo> tables;
};

}  // namespace slotkv::client
