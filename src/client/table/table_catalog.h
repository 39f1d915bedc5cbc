// The catalog functions that only the bulk commands use. slotkv/table.h declares the others.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "slotkv/table.h"

namespace slotkv::client {

// Like ListTables(), but includes the tables that are being imported.
std::vector<TableInfo> ListCatalogEntries(Client& client);

// Opens the table for the import named `import_name`, which must contain no line feed. A table that
// it has to create stays hidden until every import that has begun on it has finished.
Table BeginImport(Client& client, const TableSchema& schema, std::string_view import_name);

// Returns the names of the unfinished imports that keep `table` hidden. If there is none, the table
// is visible. After a failure, repeat both calls.
std::vector<std::string> FinishImport(Client& client, const Table& table,
                                      std::string_view import_name);

}  // namespace slotkv::client
