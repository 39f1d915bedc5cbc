// The catalog functions that only the bulk commands use. slotkv/table.h declares the others.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "client/table/table_format.h"
#include "slotkv/table.h"

namespace slotkv::client {

// Returns the shards that exist. They are read at different times.
Catalog ReadCatalog(Client& client);
CatalogShard ReadCatalogShard(Client& client, size_t shard_index);

// Like ListTables(), but includes the tables that are being imported.
std::vector<TableInfo> ListCatalogEntries(Client& client);

// Opens the table for the import named `import_name`, which must contain no line feed. A table that
// it has to create stays hidden until every import that has begun on it has finished.
// This import takes the place of each unfinished one for whose name `is_replaced` returns true.
using ImportFilter = std::function<bool(const std::string& import_name)>;
Table BeginImport(Client& client, const TableSchema& schema, std::string_view import_name,
                  const ImportFilter& is_replaced);

// A restore is an import with this name, which no other import joins.
std::string GetRestoreName(uint64_t dump_id);

// Like BeginImport(), for the entry `dumped` of a shard whose last sequence number is
// `dumped_sequence`. A table that it creates keeps the dumped ID if `may_keep_id` and the cluster's
// shard has not passed that ID. A table that exists is returned as it is, if it is live.
Table BeginRestore(Client& client, const TableInfo& dumped, uint64_t dumped_sequence,
                   bool may_keep_id, std::string_view restore_name);

// Returns whether the import named `import_name` is the only one that keeps the table hidden.
bool IsOnlyImport(Client& client, const TableInfo& info, std::string_view import_name);

// Keeps the shard from assigning an ID with a sequence number up to `last_sequence`.
void ReserveTableIds(Client& client, size_t shard_index, uint64_t last_sequence);

// Returns the names of the unfinished imports that keep `table` hidden. If there is none, the table
// is visible. After a failure, repeat both calls.
std::vector<std::string> FinishImport(Client& client, const Table& table,
                                      std::string_view import_name);

}  // namespace slotkv::client
