// Requests to the nodes' catalog, for the bulk commands. slotkv/table.h has the public functions.
#pragma once

#include <string_view>
#include <vector>

#include "client/table/drop_selection.h"
#include "client/table/table_format.h"

namespace slotkv::client {

// Each function blocks, and throws TableError unless the nodes reply with CatalogStatus::kOk.

// Returns the first page of `query`, with the tables of all pages as they were at its version.
protocol::CatalogReply ReadCatalog(Client& client, const protocol::CatalogQuery& query = {},
                                   Client::Timeout timeout = {});
protocol::CatalogReply ReadCatalogPage(Client& client, const protocol::CatalogQuery& query,
                                       Client::Timeout timeout = {});
protocol::CatalogReply ReadTablesOfName(Client& client, std::string_view name);
// `command` takes effect at most once. It has no effect unless this returns, or throws the status
// kUnknownOutcome.
protocol::CatalogReply ChangeCatalog(Client& client, const protocol::ClientCommand& command);

// Returns the importing or live version `table_id` of the reply to a query by name, or null. Zero
// means the published version.
const protocol::TableRecord* FindServedTable(const protocol::CatalogReply& reply,
                                             protocol::TableId table_id = 0);
// Throws kInvalidArgument if `table` is of another cluster, which may have a table with its ID.
const TableInfo& GetCheckedInfo(Client& client, const Table& table);
// Throws kNotFound for `name` if `table` is null or importing.
Table OpenRecord(Client& client, std::string_view name, const protocol::TableRecord* table);

// Like ListTables(), but includes unpublished versions and the tables that are being imported.
std::vector<TableInfo> ListAllTables(Client& client);

// Like slotkv::DropTable(), for the tables of SelectDroppedTables().
std::vector<protocol::TableRecord> DropTable(Client& client, std::string_view reference,
                                             const DropOptions& options);
// Removes the entries of finished drops. Returns any error instead of throwing it: the drops have
// succeeded, and their repetition could drop a new table once the entries are gone.
std::optional<std::string> ForgetDroppedTables(Client& client, std::span<const TableInfo> tables);

}  // namespace slotkv::client
