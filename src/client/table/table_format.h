// The keys and records of the table catalog. See docs/formats/tables.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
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

// Returns the table ID of `key`, or nullopt unless it has the form of a row key.
std::optional<uint64_t> DecodeTableId(std::string_view key);

size_t GetCatalogShardIndex(std::string_view table_name);
std::string GetCatalogShardKey(size_t shard_index);
std::string GetImportListKey(uint64_t table_id);
// Returns whether `key` is that of a shard or of a list of unfinished imports.
bool IsCatalogKey(std::string_view key);

// The entries of the tables whose names have one shard index. It is the value of one key.
struct CatalogShard {
  // Throws TableError. An empty `record` stands for an absent key.
  static CatalogShard Decode(std::string_view record);
  std::string Encode() const;

  // Returns the entry of `name` that is not dropped, or null.
  TableInfo* FindCurrentTable(std::string_view name);
  std::vector<TableInfo> ListDroppedTables(std::string_view name) const;
  // Returns whether a drop may have begun to scan the table's rows.
  bool IsTableUnused(uint64_t table_id) const;
  // Appends an entry with an ID that this shard has never had. `unix_seconds` skips the IDs of a
  // state that a restore of release 0.2.0 has overwritten.
  TableInfo& AddTable(const TableSchema& schema, uint64_t unix_seconds);

  uint64_t last_sequence = 0;  // The part of the latest table ID that is not the shard index.
  std::vector<TableInfo> tables;
  // Of the dropped entries whose handles have all expired, so that their rows may be deleted.
  std::set<uint64_t> unused_table_ids;
};

using Catalog = std::map<size_t, CatalogShard>;  // By shard index.

}  // namespace slotkv::client
