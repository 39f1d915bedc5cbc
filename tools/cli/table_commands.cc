// slotkv table list|drop|create-version|warm|publish.
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "client/table/table_catalog.h"
#include "protocol/catalog/table_definition.h"
#include "slotkv/versions.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct TableFlags : BulkFlags {
  std::string table;
  bool is_json = false;
  bool drops_all_versions = false;
  std::optional<std::string> expected_table;
  std::string dtype;
  size_t dimension = 0;
  size_t id_bytes = TableSchema().id_bytes;
  std::vector<std::string> versions;
  std::vector<std::string> expected_versions;
  double warming_rate = kDefaultWarmingRate;
};

std::string_view GetStateName(const TableInfo& info) {
  if (info.is_importing) return "importing";
  return info.is_dropped ? "dropping"
                         : protocol::kVersionRoleNames.at(static_cast<size_t>(info.role));
}

void RunList(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  const std::vector<TableInfo> tables = client::ListAllTables(client);
  size_t name_width = 4;
  for (const TableInfo& info : tables) name_width = std::max(name_width, info.schema.name.size());
  std::string text =
      fmt::format("{:{}}  DTYPE     DIMENSION  STATE      VERSION\n", "NAME", name_width);
  nlohmann::json result{{"tables", nlohmann::json::array()}, {"versions", nlohmann::json::array()}};
  for (const TableInfo& info : tables) {
    const TableSchema& schema = info.schema;
    text += fmt::format("{:{}}  {:8}  {:9}  {:9}  {}\n", schema.name, name_width,
                        GetDataTypeName(schema.dtype), schema.dimension, GetStateName(info),
                        info.table_id);
    nlohmann::json entry{{"name", schema.name},
                         {"dtype", GetDataTypeName(schema.dtype)},
                         {"dimension", schema.dimension},
                         {"state", GetStateName(info)}};
    if (info.role == VersionRole::kPublished) result["tables"].push_back(entry);
    entry["version"] = info.table_id;
    entry["id_bytes"] = schema.id_bytes;
    result["versions"].push_back(entry);
  }
  fmt::print("{}", flags.is_json ? result.dump() + "\n" : text);
}

void RunDrop(const TableFlags& flags) {
  client::DropOptions options{
      .max_delete_rate = std::isinf(flags.max_rate) ? 0 : static_cast<uint64_t>(flags.max_rate),
      .drops_all_versions = flags.drops_all_versions};
  if (flags.expected_table) {
    const auto [name, table_id] = protocol::ParseTableReference(*flags.expected_table);
    if (name != flags.table || table_id == 0) {
      ThrowError("--expected is {:?}; expected {}@VERSION", *flags.expected_table, flags.table);
    }
    options.expected_id = table_id;
  }
  Client client(flags.MakeClientOptions());
  const std::vector<protocol::TableRecord> tables = client::DropTable(client, flags.table, options);
  std::vector<TableInfo> infos;
  std::ranges::transform(tables, std::back_inserter(infos), client::MakeTableInfo);
  // No request may follow: once the entries are removed, a repetition by name drops a new table.
  if (const std::optional<std::string> error = client::ForgetDroppedTables(client, infos)) {
    fmt::print(stderr, "Repeat the drop only if `table list` still shows {} as dropping: {}\n",
               flags.table, *error);
  }
  for (const protocol::TableRecord& table : tables) {
    fmt::print("Dropped table {} and deleted {} rows.\n", client::FormatReference(table),
               table.deleted_row_count);
  }
}

void RunCreateVersion(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  const TableSchema schema = flags.dtype.empty() ? OpenTable(client, flags.table).GetInfo().schema
                                                 : TableSchema{.name = flags.table,
                                                               .dtype = ParseDataType(flags.dtype),
                                                               .dimension = flags.dimension,
                                                               .id_bytes = flags.id_bytes};
  fmt::print("{}@{}\n", schema.name, CreateVersion(client, schema).GetInfo().table_id);
}

// The catalog explains why a version cannot be published, so this also accepts an importing one.
std::vector<Table> FindVersions(Client& client, const std::vector<std::string>& references) {
  std::vector<Table> versions;
  for (const std::string& reference : references) {
    const auto [name, table_id] = protocol::ParseTableReference(reference);
    if (table_id == 0) ThrowError("{:?} has no version; expected NAME@VERSION", reference);
    const std::vector<TableInfo> infos = ListVersions(client, name);
    const auto info = std::ranges::find(infos, table_id, &TableInfo::table_id);
    if (info == infos.end()) ThrowError("table {:?} does not exist", reference);
    versions.emplace_back(client, *info);
  }
  return versions;
}

void RunWarm(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  for (const Table& version : FindVersions(client, flags.versions)) {
    fmt::print("Loaded {} rows of table {} into the caches.\n",
               WarmVersion(client, version, flags.warming_rate), version.GetInfo().schema.name);
  }
}

void RunPublish(const TableFlags& flags) {
  Client client(flags.MakeClientOptions());
  const std::vector<Table> expected = FindVersions(client, flags.expected_versions);
  PublishVersions(client, FindVersions(client, flags.versions),
                  expected.empty() ? std::nullopt : std::optional(std::span(expected)));
  for (const std::string& version : flags.versions) fmt::print("Published {}.\n", version);
}

}  // namespace

void AddTableCommands(CLI::App& app) {
  const auto flags = std::make_shared<TableFlags>();
  CLI::App* const table =
      app.add_subcommand("table", "List, publish and drop tables and their versions");
  table->require_subcommand(1);

  CLI::App* const list = table->add_subcommand("list", "Show each table's dtype and dimension");
  list->add_flag("--json", flags->is_json, "Print JSON");
  flags->AddConnectionFlags(*list);
  list->callback([flags] { RunList(*flags); });

  CLI::App* const drop = table->add_subcommand("drop", "Delete a table and its rows");
  drop->add_option("name", flags->table,
                   "NAME, or NAME@VERSION for an unpublished or dropping version")
      ->required();
  drop->add_flag("--all-versions", flags->drops_all_versions, "Also drop its other versions");
  drop->add_option("--expected", flags->expected_table,
                   "NAME@VERSION of the published version; never drop a later table of that name");
  flags->AddRateFlags(*drop);
  drop->callback([flags] { RunDrop(*flags); });

  CLI::App* const create = table->add_subcommand(
      "create-version", "Create an empty, staged version, and print NAME@VERSION");
  create->add_option("name", flags->table, "The table")->required();
  CLI::Option* const dtype =
      create->add_option("--dtype", flags->dtype, "Default: the schema of the published version");
  dtype->needs(
      create->add_option("--dimension", flags->dimension, "Elements per row")->needs(dtype));
  create->add_option("--id-bytes", flags->id_bytes, "8 for integer IDs, or 16")->needs(dtype);
  flags->AddConnectionFlags(*create);
  create->callback([flags] { RunCreateVersion(*flags); });

  CLI::App* const warm = table->add_subcommand(
      "warm", "Cache the rows of versions that are cached for the published ones");
  warm->add_option("versions", flags->versions, "Each is NAME@VERSION")->required();
  warm->add_option("--max-rate", flags->warming_rate, "Rows per second at most")
      ->capture_default_str();
  flags->AddConnectionFlags(*warm);
  warm->callback([flags] { RunWarm(*flags); });

  CLI::App* const publish =
      table->add_subcommand("publish", "Atomically switch tables to new or earlier versions");
  publish->add_option("versions", flags->versions, "Each is NAME@VERSION")->required();
  publish->add_option("--expected", flags->expected_versions,
                      "Fail unless exactly these versions of the names are published");
  flags->AddConnectionFlags(*publish);
  publish->callback([flags] { RunPublish(*flags); });
}

}  // namespace slotkv::tools
