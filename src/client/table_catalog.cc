// The catalog functions of slotkv/table.h. Each change is one compare-and-set of one shard.
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "client/table_format.h"
#include "client/table_lease.h"
#include "slotkv/table.h"

namespace slotkv {
namespace {

using client::CatalogShard;

[[noreturn]] void ThrowRequestFailed(std::string_view key, Status status) {
  throw TableError(TableError::Code::kRequestFailed,
                   fmt::format("cannot access the catalog key {}: {}", key, DescribeStatus(status)),
                   status);
}

[[noreturn]] void ThrowNotFound(std::string_view name) {
  throw TableError(TableError::Code::kNotFound, fmt::format("table \"{}\" does not exist", name));
}

// A shard as it was read, and the means to replace it unless it has changed since.
class ShardTransaction {
 public:
  ShardTransaction(Client& client, size_t shard_index)
      : client_(client), key_(client::GetCatalogShardKey(shard_index)) {
    const Status status = client.Get(key_, record_);
    if (status != Status::kOk && status != Status::kNotFound) ThrowRequestFailed(key_, status);
    exists_ = status == Status::kOk;
    shard = CatalogShard::Decode(record_);
  }

  ShardTransaction(Client& client, std::string_view table_name)
      : ShardTransaction(client, client::GetCatalogShardIndex(table_name)) {}

  // Returns false if another process has changed the shard.
  bool Commit() {
    const std::string new_record = shard.Encode();
    WriteItem item{.key = key_,
                   .value = new_record,
                   .condition = exists_ ? Condition::kIfEqual : Condition::kIfAbsent,
                   .expected_value = record_};
    client_.WriteBatch({&item, 1});
    if (item.status != Status::kOk && item.status != Status::kConditionFailed) {
      ThrowRequestFailed(key_, item.status);
    }
    return item.status == Status::kOk;
  }

  CatalogShard shard;

 private:
  Client& client_;
  const std::string key_;
  std::string record_;
  bool exists_ = false;
};

// Waits until the handles of the tables that are now marked as dropped have stopped working.
void WaitForLeaseExpiry(const Client& client) {
  constexpr int kStepCount = 100;
  // One more step covers clocks that run at different rates.
  for (int step = 0; step <= kStepCount; ++step) {
    std::this_thread::sleep_for(client::TableLease::kDuration / kStepCount);
    if (client.IsInterrupted()) {
      throw TableError(TableError::Code::kRequestFailed,
                       "interrupted while the handles of a dropped table expire",
                       Status::kCancelled);
    }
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

}  // namespace

Table OpenTable(Client& client, std::string_view name) {
  client::ValidateTableName(name);
  ShardTransaction transaction(client, name);
  const TableInfo* const info = transaction.shard.FindLiveTable(name);
  if (info == nullptr) ThrowNotFound(name);
  return {client, *info};
}

Table OpenTable(Client& client, const TableSchema& schema) {
  Table table = OpenTable(client, schema.name);
  CheckSchema(table.GetInfo().schema, schema);
  return table;
}

Table CreateTable(Client& client, const TableSchema& schema) {
  client::ValidateSchema(schema);
  while (true) {
    ShardTransaction transaction(client, schema.name);
    if (const TableInfo* const info = transaction.shard.FindLiveTable(schema.name)) {
      CheckSchema(info->schema, schema);
      return {client, *info};
    }
    // A drop may be in progress, and one name must never have two working tables.
    if (!transaction.shard.ListDroppedTables(schema.name).empty()) WaitForLeaseExpiry(client);
    const TableInfo& info = transaction.shard.AddTable(schema, GetUnixSeconds());
    if (transaction.Commit()) return {client, info};
  }
}

std::vector<TableInfo> ListTables(Client& client) {
  std::vector<std::string> keys(client::kCatalogShardCount);
  std::vector<GetItem> items(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = client::GetCatalogShardKey(index);
    items[index].key = keys[index];
  }
  client.GetBatch(items);  // Without buffers, it only finds the shards that exist.
  std::vector<TableInfo> tables;
  for (size_t index = 0; index < keys.size(); ++index) {
    const Status status = items[index].status;
    if (status == Status::kNotFound || status == Status::kOk) continue;
    if (status != Status::kBufferTooSmall) ThrowRequestFailed(keys[index], status);
    std::ranges::move(ShardTransaction(client, index).shard.tables, std::back_inserter(tables));
  }
  std::ranges::sort(
      tables, {}, [](const TableInfo& info) { return std::tie(info.schema.name, info.table_id); });
  return tables;
}

std::vector<TableInfo> DropTable(Client& client, std::string_view name) {
  client::ValidateTableName(name);
  while (true) {
    ShardTransaction transaction(client, name);
    if (TableInfo* const info = transaction.shard.FindLiveTable(name)) {
      info->is_dropped = true;
      if (!transaction.Commit()) continue;
    }
    std::vector<TableInfo> dropped_tables = transaction.shard.ListDroppedTables(name);
    if (dropped_tables.empty()) ThrowNotFound(name);
    WaitForLeaseExpiry(client);
    return dropped_tables;
  }
}

void ForgetDroppedTable(Client& client, const TableInfo& info) {
  const auto is_forgotten = [&](const TableInfo& entry) {
    return entry.is_dropped && entry.table_id == info.table_id;
  };
  while (true) {
    ShardTransaction transaction(client, info.schema.name);
    if (std::erase_if(transaction.shard.tables, is_forgotten) == 0 || transaction.Commit()) return;
  }
}

}  // namespace slotkv
