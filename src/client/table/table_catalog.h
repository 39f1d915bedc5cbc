// Requests to the nodes' catalog, for the bulk commands. slotkv/table.h has the public functions.
#pragma once

#include <string_view>
#include <vector>

#include "client/table/table_format.h"

namespace slotkv::client {

// Each function blocks, and throws TableError unless the nodes reply with CatalogStatus::kOk.

// Returns the first page of `query`, with the tables of all pages. Each page is linearizable,
// and no publication has switched between them.
protocol::CatalogReply ReadCatalog(Client& client, const protocol::CatalogQuery& query = {},
                                   Client::Timeout timeout = {});
protocol::CatalogReply ReadCatalogPage(Client& client, const protocol::CatalogQuery& query,
                                       Client::Timeout timeout = {});
protocol::CatalogReply ReadTablesOfName(Client& client, std::string_view name);
protocol::CatalogReply ChangeCatalog(Client& client, const protocol::ClientCommand& command);

// Returns the importing or live version `table_id` of the reply to a query by name, or null. Zero
// means the published version.
const protocol::TableRecord* FindServedTable(const protocol::CatalogReply& reply,
                                             protocol::TableId table_id = 0);
// Throws kNotFound for `name` if `table` is null or importing.
Table OpenRecord(Client& client, std::string_view name, const protocol::TableRecord* table);

// Like ListTables(), but includes unpublished versions and the tables that are being imported.
std::vector<TableInfo> ListAllTables(Client& client);

// Like slotkv::DropTable(), but `reference` may be NAME@VERSION. `max_delete_rate` is in rows per
// second, or zero for no limit.
std::vector<protocol::TableRecord> DropTable(Client& client, std::string_view reference,
                                             uint64_t max_delete_rate);

}  // namespace slotkv::client
