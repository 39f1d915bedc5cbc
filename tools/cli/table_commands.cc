// slotkv table list|drop.
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "client/table/table_catalog.h"
#include "slotkv/table.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct TableFlags : BulkFlags {
  std::string table;
  bool is_json = false;
};

std::string_view GetStateName(const TableInfo& info) {
  if (info.is_importing) return "importing";
  return info.is_dropped ? "dropping" : "live";
}

void RunList(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  const std::vector<TableInfo> tables = client::ListAllTables(client);
  size_t name_width = 4;
  for (const TableInfo& info : tables) name_width = std::max(name_width, info.schema.name.size());
  std::string text = fmt::format("{:{}}  DTYPE    DIMENSION  STATE\n", "NAME", name_width);
  nlohmann::json entries = nlohmann::json::array();
  for (const TableInfo& info : tables) {
    const auto& [name, dtype, dimension, initializer, optimizer, time_to_live] = info.schema;
    const std::string_view state = GetStateName(info);
    text += fmt::format("{:{}}  {:7}  {:9}  {}\n", name, name_width, GetDataTypeName(dtype),
                        dimension, state);
    entries.push_back({{"name", name},
                       {"dtype", GetDataTypeName(dtype)},
                       {"dimension", dimension},
                       {"state", state}});
  }
  fmt::print("{}", flags.is_json ? nlohmann::json{{"tables", entries}}.dump() + "\n" : text);
}

void RunDrop(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  const std::vector<protocol::TableRecord> tables = client::DropTable(
      client, flags.table, std::isinf(flags.max_rate) ? 0 : static_cast<uint64_t>(flags.max_rate));
  uint64_t row_count = 0;
  for (const protocol::TableRecord& table : tables) row_count += table.deleted_row_count;
  const bool has_new_table =
      client::FindServedTable(client::ReadCatalog(client, {.name = flags.table})) != nullptr;
  // No request may follow: once the entries are removed, a repetition drops a new table.
  try {
    for (const protocol::TableRecord& table : tables) {
      ForgetDroppedTable(client, client::MakeTableInfo(table));
    }
  } catch (const TableError& error) {
    fmt::print(stderr, "Repeat the drop only if `table list` still shows {} as dropping: {}\n",
               flags.table, error.what());
  }
  fmt::print("Dropped table {} and deleted {} rows.\n", flags.table, row_count);
  if (has_new_table) {
    fmt::print("A new table {} was created after this drop began, and is kept.\n", flags.table);
  }
}

}  // namespace

void AddTableCommands(CLI::App& app) {
  const auto flags = std::make_shared<TableFlags>();
  CLI::App* const table = app.add_subcommand("table", "List and drop tables");
  table->require_subcommand(1);

  CLI::App* const list = table->add_subcommand("list", "Show each table's dtype and dimension");
  list->add_flag("--json", flags->is_json, "Print JSON");
  flags->AddConnectionFlags(*list);
  list->callback([flags] { RunList(*flags); });

  CLI::App* const drop = table->add_subcommand("drop", "Delete a table and its rows");
  drop->add_option("name", flags->table, "The table")->required();
  flags->AddRateFlags(*drop);
  drop->callback([flags] { RunDrop(*flags); });
}

}  // namespace slotkv::tools
