#include "tools/bulk/dumped_tables.h"

#include <algorithm>
#include <set>

#include "client/table/table_catalog.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

bool IsLive(const TableInfo& info) { return !info.is_dropped && !info.is_importing; }

}  // namespace

DumpedTables::Records DumpedTables::ReadCatalogRecords(Client& client) {
  Records records;
  for (const auto& [index, shard] : client::ReadCatalog(client)) {
    records[client::GetCatalogShardKey(index)] = shard.Encode();
  }
  return records;
}

DumpedTables::DumpedTables(Client& client, const Records& start_records) : client_(client) {
  for (const auto& [key, record] : start_records) {
    client::CatalogShard shard = client::CatalogShard::Decode(record);
    for (const TableInfo& info : shard.tables) omits_by_table_id_[info.table_id] = !IsLive(info);
    start_catalog_[protocol::ParseCatalogShardKey(key).value()] = std::move(shard);
  }
}

bool DumpedTables::ShouldOmit(std::string_view key) {
  const std::optional<uint64_t> table_id = client::DecodeTableId(key);
  if (!table_id) return client::IsCatalogKey(key);
  if (const auto entry = omits_by_table_id_.find(*table_id); entry != omits_by_table_id_.end()) {
    return entry->second;
  }
  // An application's binary key can have the form of a row key, so only the catalog can tell.
  const std::vector<TableInfo> tables =
      client::ReadCatalogShard(client_, *table_id % client::kCatalogShardCount).tables;
  const bool is_new_table =
      std::ranges::find(tables, *table_id, &TableInfo::table_id) != tables.end();
  if (!is_new_table) {
    // Its table may have been dropped, and its row deleted, since the scan has read it.
    std::string value;
    const Status status = client_.Get(key, value);
    if (status == Status::kNotFound) return true;
    if (status != Status::kOk)
      ThrowError("cannot read the key {:?}: {}", key, DescribeStatus(status));
  }
  return omits_by_table_id_[*table_id] = is_new_table;
}

DumpedTables::Records DumpedTables::FinishCatalog() {
  std::set<std::string> omitted_names;
  std::set<uint64_t> live_ids;
  for (const TableInfo& info : client::ListCatalogEntries(client_)) {
    if (!info.is_dropped) omitted_names.insert(info.schema.name);
    if (IsLive(info)) live_ids.insert(info.table_id);
  }
  Records records;
  for (auto [index, shard] : start_catalog_) {
    std::erase_if(shard.tables, std::not_fn(IsLive));
    for (TableInfo& info : shard.tables) {
      info.is_dropped = !live_ids.contains(info.table_id);
      if (info.is_dropped) {
        omitted_names.insert(info.schema.name);
      } else {
        omitted_names.erase(info.schema.name);
      }
    }
    records[client::GetCatalogShardKey(index)] = shard.Encode();
  }
  for (const std::string& name : omitted_names) {
    fmt::print(stderr, "Omitting table {}: it was created, imported or dropped during the dump.\n",
               name);
  }
  return records;
}

}  // namespace slotkv::tools
