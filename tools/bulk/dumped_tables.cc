#include "tools/bulk/dumped_tables.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <set>

#include "bulk/write_checkpoint.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/table_definition.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using protocol::TableRecord;

bool IsLive(const TableRecord& table) { return table.state == protocol::TableState::kLive; }

// See docs/formats/dump.md.
DumpedTables::Records EncodeCatalogRecords(std::vector<TableRecord> tables) {
  std::ranges::sort(tables, std::greater(), &TableRecord::id);
  DumpedTables::Records records;
  for (const TableRecord& table : tables) {
    std::string& value =
        records[protocol::GetLegacyShardKey(table.id % protocol::kLegacyShardCount)];
    if (value.empty())
      value = fmt::format("slotkv-tables 1 {}", table.id / protocol::kLegacyShardCount);
    const TableSchema schema = client::MakeTableInfo(table).schema;
    value += fmt::format(
        "\n{} {} {} {} {}", schema.name, GetDataTypeName(schema.dtype), schema.dimension, table.id,
        IsLive(table) ? protocol::kVersionRoleNames.at(static_cast<size_t>(table.role))
                      : "dropped");
    const protocol::TableDefinition& definition = table.definition;
    if (definition !=
        protocol::TableDefinition{definition.name, definition.dtype, definition.dimension}) {
      value += fmt::format(" {}", absl::Base64Escape(EncodeRecord(definition)));
    }
  }
  return records;
}

}  // namespace

bool IsReservedKey(std::string_view key) {
  return key.starts_with(bulk::kCheckpointKeyPrefix) ||
         key.starts_with(protocol::kLegacyImportListKeyPrefix) ||
         protocol::ParseLegacyShardKey(key);
}

std::vector<TableRecord> DecodeCatalogRecord(std::string_view value) {
  absl::StatusOr<protocol::LegacyShard> shard = protocol::DecodeLegacyShard(value);
  if (!shard.ok()) ThrowError("{}", std::string(shard.status().message()));
  return std::move(shard->tables);
}

DumpedTables::Records DumpedTables::ReadCatalogRecords(Client& client) {
  return EncodeCatalogRecords(client::ReadCatalog(client).tables);
}

DumpedTables::DumpedTables(Client& client, const Records& start_records) : client_(client) {
  for (const auto& [key, value] : start_records) {
    for (TableRecord& table : DecodeCatalogRecord(value)) {
      omits_by_table_id_[table.id] = !IsLive(table);
      if (IsLive(table)) start_tables_.push_back(std::move(table));
    }
  }
}

bool DumpedTables::ShouldOmit(std::string_view key) {
  const std::optional<uint64_t> table_id = client::DecodeTableId(key);
  if (!table_id) return IsReservedKey(key);
  if (const auto entry = omits_by_table_id_.find(*table_id); entry != omits_by_table_id_.end()) {
    return entry->second;
  }
  // An application's binary key can have the form of a row key, so only the catalog can tell.
  for (const TableRecord& table :
       client::ReadCatalog(client_, {.first_table_id = *table_id}).tables) {
    omits_by_table_id_.try_emplace(table.id, true);
  }
  if (omits_by_table_id_.contains(*table_id)) return true;
  // Its table may have been dropped, and its row deleted, since the scan has read it.
  std::string value;
  const Status status = client_.Get(key, value);
  if (status == Status::kNotFound) return true;
  if (status != Status::kOk)
    ThrowError("cannot read the key {:?}: {}", key, DescribeStatus(status));
  return omits_by_table_id_[*table_id] = false;
}

DumpedTables::Records DumpedTables::FinishCatalog() {
  std::set<std::string> switched_names;
  std::map<uint64_t, TableRecord> omitted_tables;  // By ID.
  for (const TableRecord& table : client::ReadCatalog(client_).tables) {
    if (table.IsServed()) omitted_tables[table.id] = table;
    if (table.IsPublished() && table.switch_version != 0) {
      switched_names.insert(table.definition.name);
    }
  }
  std::vector<TableRecord> tables = start_tables_;
  for (TableRecord& table : tables) {
    if (omitted_tables.erase(table.id) > 0) continue;
    if (table.IsPublished() && switched_names.contains(table.definition.name)) {
      ThrowError(
          "the live version of table {} was replaced and dropped during the dump; repeat the "
          "command without --resume",
          table.definition.name);
    }
    table.state = protocol::TableState::kDropping;
    omitted_tables[table.id] = table;
  }
  std::set<std::string> omitted_names;
  for (const auto& [table_id, table] : omitted_tables) {
    omitted_names.insert(client::FormatReference(table));
  }
  for (const std::string& name : omitted_names) {
    fmt::print(stderr, "Omitting table {}: it was created, imported or dropped during the dump.\n",
               name);
  }
  return EncodeCatalogRecords(std::move(tables));
}

}  // namespace slotkv::tools
