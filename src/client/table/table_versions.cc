#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/rate_limiter.h"
#include "client/table/table_catalog.h"
#include "slotkv/scan.h"
#include "slotkv/versions.h"

namespace slotkv {
namespace {

using client::GetCheckedInfo;
using protocol::CatalogReply;
using protocol::TableRecord;
using Code = TableError::Code;

CatalogReply ReadPublishedTables(Client& client, std::span<const std::string> names) {
  if (names.empty() || names.size() > protocol::kMaxPageTableCount) {
    throw TableError(Code::kInvalidArgument,
                     fmt::format("the call has {} tables; expected 1 to {}", names.size(),
                                 protocol::kMaxPageTableCount));
  }
  protocol::CatalogQuery query;
  for (const std::string& name : names) {
    client::ValidateTableName(name);
    query.published_name_hashes.push_back(ComputeChecksum(name));
  }
  return client::ReadCatalogPage(client, query);
}

const TableRecord* FindTable(const CatalogReply& reply, std::string_view name) {
  const auto table = std::ranges::find_if(
      reply.tables, [&](const TableRecord& record) { return record.definition.name == name; });
  return table == reply.tables.end() ? nullptr : &*table;
}

void CheckWarmingStatus(Status status) {
  if (status == Status::kOk) return;
  throw TableError(Code::kRequestFailed,
                   fmt::format("cannot warm the version: {}", DescribeStatus(status)), status);
}

// Returns how many of the rows exist.
uint64_t LoadRows(const Table& table, std::span<const uint64_t> ids) {
  const TableSchema& schema = table.GetInfo().schema;
  std::vector<Status> statuses(ids.size() / schema.GetIdWordCount());
  std::vector<char> rows(statuses.size() * schema.GetRowBytes());
  // A full cache keeps a value only if it is read again after its insertion.
  CheckWarmingStatus(table.GetRows(ids, rows, statuses));
  CheckWarmingStatus(table.GetRows(ids, rows, statuses));
  return std::ranges::count(statuses, Status::kOk);
}

}  // namespace

Table CreateVersion(Client& client, const TableSchema& schema) {
  protocol::CreateVersion command{.definition = client::MakeTableDefinition(schema),
                                  .creation_id = client.CreateWriteId().nonce};
  while (true) {
    command.last_table_id = client::ReadCatalogPage(client, {.name = schema.name}).last_table_id;
    try {
      return {client, client::MakeTableInfo(client::ChangeCatalog(client, command).tables.at(0))};
    } catch (const TableError& error) {
      if (error.GetCode() != Code::kConflict) throw;
    }
  }
}

void PublishVersions(Client& client, std::span<const Table> versions,
                     std::optional<std::span<const Table>> expected) {
  std::vector<std::string> names;
  protocol::Publish command;
  for (const Table& version : versions) {
    names.push_back(GetCheckedInfo(client, version).schema.name);
    command.changes.push_back({version.GetInfo().table_id});
  }
  for (const Table& table : expected.value_or(std::span<const Table>())) {
    const TableInfo& info = GetCheckedInfo(client, table);
    const size_t index = std::ranges::find(names, info.schema.name) - names.begin();
    if (index == names.size() ||
        std::exchange(command.changes[index].replaced_id, info.table_id) != 0) {
      throw TableError(
          Code::kInvalidArgument,
          fmt::format("the expected table \"{}\" is repeated, or is not in the publication",
                      info.schema.name));
    }
  }
  const CatalogReply catalog = ReadPublishedTables(client, names);
  command.start_version = catalog.version;
  const bool is_repetition = std::ranges::all_of(command.changes, [&](const auto& change) {
    return client::FindServedTable(catalog, change.table_id) != nullptr;
  });
  for (size_t index = 0; (!expected || is_repetition) && index < names.size(); ++index) {
    const TableRecord* const table = FindTable(catalog, names[index]);
    if (table != nullptr) command.changes[index].replaced_id = table->id;
  }
  // After a return to a cold copy, another name can have the ID. The catalog notices that only by
  // the replaced version.
  for (size_t index = 0; index < names.size(); ++index) {
    const auto [table_id, replaced_id] = command.changes[index];
    if (replaced_id != 0) continue;
    const CatalogReply reply = client::ReadTablesOfName(client, names[index]);
    if (client::FindServedTable(reply, table_id) == nullptr) {
      throw TableError(Code::kNotFound, fmt::format("version {} does not exist", table_id));
    }
  }
  // A repetition in another order joins the pending publication.
  std::ranges::sort(command.changes, {}, &protocol::VersionChange::table_id);
  client::ChangeCatalog(client, command);
}

std::vector<Table> OpenTables(Client& client, std::span<const std::string> names) {
  if (names.empty()) return {};
  const CatalogReply catalog = ReadPublishedTables(client, names);
  std::vector<Table> tables;
  for (const std::string& name : names) {
    const TableRecord* const table = FindTable(catalog, name);
    // Throws if the reply omits the table because the credential may not read it.
    if (table == nullptr) client::ReadTablesOfName(client, name);
    tables.push_back(client::OpenRecord(client, name, table));
  }
  return tables;
}

std::vector<TableInfo> ListVersions(Client& client, std::string_view name) {
  std::vector<TableInfo> versions;
  for (const TableRecord& table : client::ReadTablesOfName(client, name).tables) {
    if (table.IsServed()) versions.push_back(client::MakeTableInfo(table));
  }
  return versions;
}

void DropVersion(Client& client, const Table& version) {
  const TableInfo& info = GetCheckedInfo(client, version);
  client::DropTable(client, fmt::format("{}@{}", info.schema.name, info.table_id), {});
  client::ForgetDroppedTables(client, {&info, 1});
}

uint64_t WarmVersion(Client& client, const Table& version, double max_rate) {
  // Small batches keep the queues of the flash devices short for the lookups.
  constexpr double kBatchRate = 2000;
  constexpr double kMaxBatchSize = 1024;
  const TableInfo& info = GetCheckedInfo(client, version);
  if (!(max_rate >= 1)) {
    throw TableError(Code::kInvalidArgument,
                     fmt::format("max_rate is {}; it must be at least 1", max_rate));
  }
  const CatalogReply catalog = client::ReadTablesOfName(client, info.schema.name);
  const TableRecord* const published = client::FindServedTable(catalog);
  if (published == nullptr || published->id == info.table_id) return 0;
  const TableInfo published_info = client::MakeTableInfo(*published);
  if (published_info.schema.id_bytes != info.schema.id_bytes) return 0;
  const size_t id_word_count = info.schema.GetIdWordCount();
  const size_t batch_word_count =
      id_word_count * static_cast<size_t>(std::clamp(max_rate / kBatchRate, 1.0, kMaxBatchSize));
  RateLimiter limiter;
  uint64_t row_count = 0;
  Scanner scanner(client, {.key_prefix = published_info.GetKeyPrefix(),
                           .includes_values = false,
                           .is_table_scan = true,
                           .includes_uncached_keys = false});
  while (!scanner.IsDone()) {
    CheckWarmingStatus(scanner.ReadPages());
    std::vector<uint64_t> ids;
    for (const ScanItem& page : scanner.GetPages()) {
      for (const ScanEntry& entry : page.entries) published_info.DecodeKey(entry.key, ids);
    }
    for (size_t index = 0; index < ids.size(); index += batch_word_count) {
      const auto batch =
          std::span(ids).subspan(index, std::min(batch_word_count, ids.size() - index));
      limiter.WaitForTurn(batch.size() / id_word_count, max_rate);
      if (client.IsInterrupted()) CheckWarmingStatus(Status::kCancelled);
      row_count += LoadRows(version, batch);
    }
  }
  return row_count;
}

}  // namespace slotkv
