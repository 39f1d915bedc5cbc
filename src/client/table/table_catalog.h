// Requests to the nodes' catalog, for the bulk commands. slotkv/table.h has the public functions.
#pragma once

#include <string_view>
#include <vector>

#include "client/table/table_format.h"

namespace slotkv::client {

// Each function blocks, and throws TableError unless the nodes reply with CatalogStatus::kOk.

// Returns the first page of `query`, with the tables of all pages. Each page is linearizable.
protocol::CatalogReply ReadCatalog(Client& client, protocol::CatalogQuery query = {},
                                   Client::Timeout timeout = {});
protocol::CatalogReply ChangeCatalog(Client& client, const protocol::ClientCommand& command);

// Returns the importing or live table of the reply to a query by name, or null.
const protocol::TableRecord* FindServedTable(const protocol::CatalogReply& reply);

// Like ListTables(), but includes the tables that are being imported.
std::vector<TableInfo> ListAllTables(Client& client);

// Like slotkv::DropTable(). `max_delete_rate` is in rows per second, or zero for no limit.
std::vector<protocol::TableRecord> DropTable(Client& client, std::string_view name,
                                             uint64_t max_delete_rate);

}  // namespace slotkv::client
