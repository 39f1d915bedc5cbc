// Each change of the catalog is one compare-and-set of one key.
#include "client/table/table_catalog.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <set>
#include <thread>

#include "client/table/table_format.h"
#include "client/table/table_lease.h"
#include "slotkv/scan.h"
#include "slotkv/table.h"

namespace slotkv {
namespace {

using client::CatalogShard;

constexpr std::string_view kRestoreNamePrefix = "restore of dump ";

[[noreturn]] void ThrowRequestFailed(std::string_view key, Status status) {
  throw TableError(TableError::Code::kRequestFailed,
                   fmt::format("cannot access the catalog key {}: {}", key, DescribeStatus(status)),
                   status);
}

[[noreturn]] void ThrowNotFound(std::string_view name) {
  throw TableError(TableError::Code::kNotFound, fmt::format("table \"{}\" does not exist", name));
}

// The value of a key as it was read, and the means to replace it unless it has changed since.
class KeyTransaction {
 public:
  KeyTransaction(Client& client, std::string key) : client_(client), key_(std::move(key)) {
    const Status status = client.Get(key_, value_);
    if (status != Status::kOk && status != Status::kNotFound) ThrowRequestFailed(key_, status);
    exists_ = status == Status::kOk;
  }

  const std::string& GetValue() const { return value_; }  // Empty if the key is absent.

  // Returns false if another process has changed the key. An empty `new_value` deletes it.
  bool Commit(std::string_view new_value) {
    if (new_value == value_) return true;
    WriteItem item{.key = key_,
                   .condition = exists_ ? Condition::kIfEqual : Condition::kIfAbsent,
                   .expected_value = value_};
    if (!new_value.empty()) item.value = new_value;
    client_.WriteBatch({&item, 1});
    if (item.status != Status::kOk && item.status != Status::kConditionFailed) {
      ThrowRequestFailed(key_, item.status);
    }
    return item.status == Status::kOk;
  }

 private:
  Client& client_;
  const std::string key_;
  std::string value_;
  bool exists_ = false;
};

// A KeyTransaction on one shard of the catalog.
class ShardTransaction {
 public:
  ShardTransaction(Client& client, size_t shard_index)
      : transaction_(client, client::GetCatalogShardKey(shard_index)) {
    shard = CatalogShard::Decode(transaction_.GetValue());
  }

  ShardTransaction(Client& client, std::string_view table_name)
      : ShardTransaction(client, client::GetCatalogShardIndex(table_name)) {}

  bool Commit() { return transaction_.Commit(shard.Encode()); }

  CatalogShard shard;

 private:
  KeyTransaction transaction_;
};

// Adds `import_name` to the unfinished imports of a table, or removes it. Returns those that
// remain.
std::vector<std::string> UpdateUnfinishedImports(
    Client& client, const TableInfo& info, std::string_view import_name, bool is_finished,
    const client::ImportFilter& is_replaced = nullptr) {
  while (true) {
    KeyTransaction transaction(client, client::GetImportListKey(info.table_id));
    std::set<std::string> names = absl::StrSplit(transaction.GetValue(), '\n', absl::SkipEmpty());
    names.erase(std::string(import_name));
    if (is_replaced) std::erase_if(names, is_replaced);
    if (!names.empty() && (import_name.starts_with(kRestoreNamePrefix) ||
                           names.begin()->starts_with(kRestoreNamePrefix))) {
      throw TableError(
          TableError::Code::kInvalidArgument,
          fmt::format("the cluster has the table {}, which is being written by another "
                      "command ({}); finish that command, or drop the table",
                      info.schema.name, *names.begin()));
    }
    if (!is_finished) names.emplace(import_name);
    if (transaction.Commit(absl::StrJoin(names, "\n"))) return {names.begin(), names.end()};
  }
}

// Waits until the handles of the tables that are now marked as dropped have stopped working.
void WaitForLeaseExpiry(const Client& client) {
  constexpr int kStepCount = 100;
  // A tenth more covers clocks that run at different rates.
  for (int step = 0; step < kStepCount + kStepCount / 10; ++step) {
    std::this_thread::sleep_for(client::TableLease::kDuration / kStepCount);
    if (client.IsInterrupted()) {
      throw TableError(TableError::Code::kRequestFailed,
                       "interrupted while the handles of a dropped table expire",
                       Status::kCancelled);
    }
  }
}

// A put that does not see this mark has arrived before the scan of the rows. Any other put deletes
// its rows itself.
void MarkTablesAsUnused(Client& client, std::string_view name, std::span<const TableInfo> tables) {
  while (true) {
    ShardTransaction transaction(client, name);
    for (const TableInfo& info : tables) transaction.shard.unused_table_ids.insert(info.table_id);
    if (transaction.Commit()) return;
  }
}

void CheckSchema(const TableSchema& actual, const TableSchema& expected) {
  if (actual == expected) return;
  throw TableError(
      TableError::Code::kSchemaMismatch,
      fmt::format("table \"{}\" has dtype {} and dimension {}, not dtype {} and dimension {}",
                  actual.name, GetDataTypeName(actual.dtype), actual.dimension,
                  GetDataTypeName(expected.dtype), expected.dimension));
}

uint64_t GetUnixSeconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
}

// Returns the entry of `schema.name` that is not dropped, and adds one if there is none. If
// `add_entry` is set, it appends that entry to the shard.
TableInfo FindOrAddEntry(Client& client, const TableSchema& schema, bool is_importing,
                         const std::function<TableInfo&(CatalogShard&)>& add_entry = nullptr) {
  client::ValidateSchema(schema);
  while (true) {
    ShardTransaction transaction(client, schema.name);
    if (const TableInfo* const info = transaction.shard.FindCurrentTable(schema.name)) {
      CheckSchema(info->schema, schema);
      return *info;
    }
    // A drop may be in progress, and one name must never have two working tables.
    const auto may_have_handles = [&](const TableInfo& info) {
      return !transaction.shard.unused_table_ids.contains(info.table_id);
    };
    if (std::ranges::any_of(transaction.shard.ListDroppedTables(schema.name), may_have_handles)) {
      WaitForLeaseExpiry(client);
    }
    TableInfo& info = add_entry ? add_entry(transaction.shard)
                                : transaction.shard.AddTable(schema, GetUnixSeconds());
    info.is_importing = is_importing;
    if (transaction.Commit()) return info;
  }
}

Table OpenEntry(Client& client, const TableInfo& info) {
  if (!info.is_importing) return {client, info};
  throw TableError(TableError::Code::kNotFound,
                   fmt::format("table \"{}\" is not available until its import has finished; "
                               "repeat an interrupted import, or drop the table",
                               info.schema.name));
}

}  // namespace

Table OpenTable(Client& client, std::string_view name) {
  client::ValidateTableName(name);
  ShardTransaction transaction(client, name);
  const TableInfo* const info = transaction.shard.FindCurrentTable(name);
  if (info == nullptr) ThrowNotFound(name);
  return OpenEntry(client, *info);
}

Table OpenTable(Client& client, const TableSchema& schema) {
  Table table = OpenTable(client, schema.name);
  CheckSchema(table.GetInfo().schema, schema);
  return table;
}

Table CreateTable(Client& client, const TableSchema& schema) {
  return OpenEntry(client, FindOrAddEntry(client, schema, /*is_importing=*/false));
}

Table client::BeginImport(Client& client, const TableSchema& schema, std::string_view import_name,
                          const ImportFilter& is_replaced) {
  ValidateSchema(schema);
  const ShardTransaction transaction(client, schema.name);
  for (const TableInfo& info : transaction.shard.ListDroppedTables(schema.name)) {
    if (KeyTransaction(client, GetImportListKey(info.table_id)).GetValue().empty()) continue;
    throw TableError(
        TableError::Code::kInvalidArgument,
        fmt::format("table \"{0}\" was dropped during its import, or replaced by a client of "
                    "release 0.2.0; run `slotkv table drop {0}`, and repeat each of its imports",
                    schema.name));
  }
  const TableInfo info = FindOrAddEntry(client, schema, /*is_importing=*/true);
  if (info.is_importing) {
    UpdateUnfinishedImports(client, info, import_name, /*is_finished=*/false, is_replaced);
  }
  return {client, info};
}

std::string client::GetRestoreName(uint64_t dump_id) {
  return fmt::format("{}{:016x}", kRestoreNamePrefix, dump_id);
}

Table client::BeginRestore(Client& client, const TableInfo& dumped, uint64_t dumped_sequence,
                           bool may_keep_id, std::string_view restore_name) {
  const auto add_entry = [&](CatalogShard& shard) -> TableInfo& {
    const uint64_t sequence = dumped.table_id / kCatalogShardCount;
    const bool keeps_id = may_keep_id && sequence > shard.last_sequence;
    shard.last_sequence = keeps_id ? sequence - 1 : std::max(shard.last_sequence, dumped_sequence);
    return shard.AddTable(dumped.schema, keeps_id ? 0 : GetUnixSeconds());
  };
  const TableInfo info = FindOrAddEntry(client, dumped.schema, /*is_importing=*/true, add_entry);
  if (info.is_importing) UpdateUnfinishedImports(client, info, restore_name, /*is_finished=*/false);
  return {client, info};
}

bool client::IsOnlyImport(Client& client, const TableInfo& info, std::string_view import_name) {
  return info.is_importing &&
         KeyTransaction(client, GetImportListKey(info.table_id)).GetValue() == import_name;
}

void client::ReserveTableIds(Client& client, size_t shard_index, uint64_t last_sequence) {
  while (true) {
    ShardTransaction transaction(client, shard_index);
    transaction.shard.last_sequence = std::max(transaction.shard.last_sequence, last_sequence);
    if (transaction.Commit()) return;
  }
}

std::vector<std::string> client::FinishImport(Client& client, const Table& table,
                                              std::string_view import_name) {
  const TableInfo& info = table.GetInfo();
  if (!info.is_importing) return {};
  std::vector<std::string> unfinished_names =
      UpdateUnfinishedImports(client, info, import_name, /*is_finished=*/true);
  while (true) {
    ShardTransaction transaction(client, info.schema.name);
    TableInfo* const entry = transaction.shard.FindCurrentTable(info.schema.name);
    if (entry == nullptr || entry->table_id != info.table_id) ThrowNotFound(info.schema.name);
    if (entry->is_importing && !unfinished_names.empty()) return unfinished_names;
    entry->is_importing = false;
    if (transaction.Commit()) return {};
  }
}

std::vector<TableInfo> ListTables(Client& client) {
  std::vector<TableInfo> tables = client::ListCatalogEntries(client);
  std::erase_if(tables, [](const TableInfo& info) { return info.is_importing; });
  return tables;
}

CatalogShard client::ReadCatalogShard(Client& client, size_t shard_index) {
  return ShardTransaction(client, shard_index).shard;
}

client::Catalog client::ReadCatalog(Client& client) {
  std::vector<std::string> keys(client::kCatalogShardCount);
  std::vector<GetItem> items(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = client::GetCatalogShardKey(index);
    items[index].key = keys[index];
  }
  client.GetBatch(items);  // Without buffers, it only finds the shards that exist.
  Catalog catalog;
  for (size_t index = 0; index < keys.size(); ++index) {
    const Status status = items[index].status;
    if (status == Status::kNotFound || status == Status::kOk) continue;
    if (status != Status::kBufferTooSmall) ThrowRequestFailed(keys[index], status);
    catalog[index] = ReadCatalogShard(client, index);
  }
  return catalog;
}

std::vector<TableInfo> client::ListCatalogEntries(Client& client) {
  std::vector<TableInfo> tables;
  for (auto& [index, shard] : ReadCatalog(client)) {
    std::ranges::move(shard.tables, std::back_inserter(tables));
  }
  std::ranges::sort(
      tables, {}, [](const TableInfo& info) { return std::tie(info.schema.name, info.table_id); });
  return tables;
}

std::vector<TableInfo> DropTable(Client& client, std::string_view name) {
  client::ValidateTableName(name);
  while (true) {
    ShardTransaction transaction(client, name);
    std::vector<TableInfo> dropped_tables = transaction.shard.ListDroppedTables(name);
    if (dropped_tables.empty()) {
      TableInfo* const info = transaction.shard.FindCurrentTable(name);
      if (info == nullptr) ThrowNotFound(name);
      info->is_dropped = true;
      info->is_importing = false;
      if (!transaction.Commit()) continue;
      dropped_tables.push_back(*info);
      KeyTransaction(client, client::GetImportListKey(info->table_id)).Commit({});
    }
    WaitForLeaseExpiry(client);
    MarkTablesAsUnused(client, name, dropped_tables);
    return dropped_tables;
  }
}

void ForgetDroppedTable(Client& client, const TableInfo& info) {
  const auto is_forgotten = [&](const TableInfo& entry) {
    return entry.is_dropped && entry.table_id == info.table_id;
  };
  if (info.is_dropped) KeyTransaction(client, client::GetImportListKey(info.table_id)).Commit({});
  while (true) {
    ShardTransaction transaction(client, info.schema.name);
    if (std::erase_if(transaction.shard.tables, is_forgotten) == 0 || transaction.Commit()) return;
  }
}

}  // namespace slotkv
