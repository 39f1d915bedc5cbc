#pragma once

#include <functional>
#include <span>

#include "slotkv/table.h"

namespace slotkv::tools {

// Deletes the rows of a dropped table, and returns their count. It needs no checkpoint, since a
// repeated scan passes the deleted rows at no cost.
uint64_t DeleteRows(Client& client, const TableInfo& info, double max_rate);

// Calls `write_rows`, which must have no write in flight when it throws. If it throws because one
// of `tables` was dropped, deletes the rows that have arrived after that drop's scan, and rethrows.
void WriteToTables(Client& client, std::span<const Table> tables, double max_rate,
                   const std::function<void()>& write_rows);

}  // namespace slotkv::tools
