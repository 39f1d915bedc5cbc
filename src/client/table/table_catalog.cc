#include "client/table/table_catalog.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/core/batch_access.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv {
namespace {

using client::OpenRecord;
using client::ReadTablesOfName;
using protocol::CatalogReply;
using protocol::CatalogStatus;
using protocol::FrameType;
using protocol::TableRecord;
using protocol::TableState;

CatalogReply SendRequest(Client& client, FrameType type, std::string body,
                         Client::Timeout timeout = {}) {
  client::CatalogRequest request{type, std::move(body)};
  client::BatchAccess::Execute(client, {.catalog_request = &request}, timeout);
  if (request.status == Status::kOk) return std::move(request.reply);
  const std::string& cause = request.reply.message;
  throw TableError(
      TableError::Code::kRequestFailed,
      fmt::format("cannot {} the table catalog{}: {}",
                  type == FrameType::kReadCatalog ? "read" : "change",
                  cause.empty() ? "" : " (" + cause + ")", DescribeStatus(request.status)),
      request.status);
}

CatalogReply SendCommand(Client& client, const protocol::ClientCommand& command) {
  return SendRequest(client, FrameType::kChangeCatalog, EncodeRecord(command));
}

CatalogReply CheckReply(CatalogReply reply) {
  switch (reply.status) {
    case CatalogStatus::kOk:
      return reply;
    case CatalogStatus::kNotFound:
      throw TableError(TableError::Code::kNotFound, reply.message);
    case CatalogStatus::kSchemaMismatch:
      throw TableError(TableError::Code::kSchemaMismatch, reply.message);
    case CatalogStatus::kLimitExceeded:
      throw TableError(TableError::Code::kInvalidCatalog, reply.message);
    case CatalogStatus::kConflict:
      throw TableError(TableError::Code::kConflict, reply.message);
    case CatalogStatus::kAborted:
      throw TableError(TableError::Code::kRequestFailed, reply.message, Status::kTimeout);
    default:
      throw TableError(TableError::Code::kInvalidArgument, reply.message);
  }
}

[[noreturn]] void ThrowNotFound(std::string_view name) {
  throw TableError(TableError::Code::kNotFound, fmt::format("table \"{}\" does not exist", name));
}

// Zero selects the tables that are published, or were so at their drop.
bool IsSelected(const TableRecord& table, protocol::TableId table_id) {
  return table_id == 0 ? table.role == protocol::VersionRole::kPublished : table.id == table_id;
}

Table CheckSchema(Table table, const TableSchema& schema) {
  const auto error = protocol::CompareTableDefinitions(
      client::MakeTableDefinition(table.GetInfo().schema), client::MakeTableDefinition(schema));
  if (error) throw TableError(TableError::Code::kSchemaMismatch, *error);
  return table;
}

// Reads keys of 256 slots, and returns the first failure or kOk. CRC16 is a bijection of the last
// two bytes of a key, so the values of `sample_index` together cover every slot. The keys have the
// prefix of `table_id`, so that a credential for that table suffices.
Status ProbeSlots(Client& client, protocol::TableId table_id, uint8_t sample_index) {
  std::array<std::string, 256> keys;
  std::array<GetItem, keys.size()> items;
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = protocol::EncodeRowKeyPrefix(table_id) + static_cast<char>(sample_index) +
                  static_cast<char>(index);
    items[index].key = keys[index];
  }
  client.GetBatch(items);
  for (const GetItem& item : items) {
    using enum Status;
    // The keys are denied once a concurrent drop has removed the table's record.
    if (item.status != kOk && item.status != kNotFound && item.status != kBufferTooSmall &&
        item.status != kPermissionDenied) {
      return item.status;
    }
  }
  return Status::kOk;
}

// Drops `table`, and returns its record once the nodes have deleted the rows. That has no time
// limit, so this throws if a slot or etcd, which the nodes need, is unavailable for the timeout.
TableRecord DropAndWait(Client& client, const TableRecord& table, uint64_t max_delete_rate) {
  constexpr std::chrono::milliseconds kPollInterval(50);
  constexpr size_t kPollCountPerProbe = 20;
  constexpr size_t kPollCountPerCommand = 200;
  for (size_t poll_count = 0;; ++poll_count) {
    if (poll_count % kPollCountPerCommand == 0) {
      const protocol::DropTable command{table.id, max_delete_rate};
      CatalogReply reply =
          table.role == protocol::VersionRole::kPublished
              ? SendCommand(client, command)
              : SendCommand(client, protocol::DropVersion{command, table.switch_version});
      if (reply.status != CatalogStatus::kNotFound) CheckReply(std::move(reply));
    }
    const std::vector<TableRecord> tables = ReadTablesOfName(client, table.definition.name).tables;
    const auto record = std::ranges::find(tables, table.id, &TableRecord::id);
    if (record == tables.end()) return table;  // A concurrent drop has finished.
    if (record->state == TableState::kDropped) return *record;
    client::BatchAccess::SleepUntil(client, client::BatchAccess::GetTime(client) + kPollInterval);
    Status status = client.IsInterrupted() ? Status::kCancelled : Status::kOk;
    if (status == Status::kOk && (poll_count + 1) % kPollCountPerProbe == 0) {
      status = ProbeSlots(client, table.id, static_cast<uint8_t>(poll_count / kPollCountPerProbe));
    }
    if (status == Status::kOk) continue;
    throw TableError(TableError::Code::kRequestFailed,
                     fmt::format("table \"{}\" is dropped, but the wait for the deletion of its "
                                 "rows failed: {}",
                                 table.definition.name, DescribeStatus(status)),
                     status);
  }
}

}  // namespace

CatalogReply client::ReadCatalog(Client& client, const protocol::CatalogQuery& query,
                                 Client::Timeout timeout) {
  CatalogReply reply = ReadCatalogPage(client, query, timeout);
  while (reply.next_table_id != 0) {
    CatalogReply page = ReadCatalogPage(client, {query.name, reply.next_table_id}, timeout);
    std::ranges::move(page.tables, std::back_inserter(reply.tables));
    reply.next_table_id = page.next_table_id;
    if (page.switch_version != reply.switch_version) {
      reply = ReadCatalogPage(client, query, timeout);
    }
  }
  return reply;
}

CatalogReply client::ReadCatalogPage(Client& client, const protocol::CatalogQuery& query,
                                     Client::Timeout timeout) {
  return CheckReply(SendRequest(client, FrameType::kReadCatalog, EncodeRecord(query), timeout));
}

CatalogReply client::ReadTablesOfName(Client& client, std::string_view name) {
  ValidateTableName(name);
  return ReadCatalog(client, {.name = std::string(name)});
}

CatalogReply client::ChangeCatalog(Client& client, const protocol::ClientCommand& command) {
  return CheckReply(SendCommand(client, command));
}

const TableRecord* client::FindServedTable(const CatalogReply& reply, protocol::TableId table_id) {
  const auto table = std::ranges::find_if(reply.tables, [&](const TableRecord& record) {
    return record.IsServed() && IsSelected(record, table_id);
  });
  return table == reply.tables.end() ? nullptr : &*table;
}

Table client::OpenRecord(Client& client, std::string_view name, const TableRecord* table) {
  if (table == nullptr) ThrowNotFound(name);
  if (table->state == TableState::kLive) return {client, MakeTableInfo(*table)};
  throw TableError(TableError::Code::kNotFound,
                   fmt::format("table \"{}\" is not available until its import has finished; "
                               "repeat an interrupted import, or drop the table",
                               name));
}

std::vector<TableRecord> client::DropTable(Client& client, std::string_view reference,
                                           uint64_t max_delete_rate) {
  const protocol::TableReference target = protocol::ParseTableReference(reference);
  std::vector<TableRecord> tables = ReadTablesOfName(client, target.name).tables;
  std::erase_if(tables,
                [&](const TableRecord& table) { return !IsSelected(table, target.table_id); });
  if (tables.empty()) ThrowNotFound(reference);
  if (target.table_id != 0 && tables.front().IsPublished()) {
    throw TableError(TableError::Code::kConflict,
                     fmt::format("{} is published; publish another version first", reference));
  }
  // An earlier drop is unfinished, so a served table was created after that drop began.
  if (tables.size() > 1) std::erase_if(tables, std::mem_fn(&TableRecord::IsServed));
  for (TableRecord& table : tables) {
    table.state = TableState::kDropped;
    table = DropAndWait(client, table, max_delete_rate);
  }
  return tables;
}

Table OpenTable(Client& client, std::string_view name) {
  const protocol::TableReference reference = protocol::ParseTableReference(name);
  const CatalogReply reply = ReadTablesOfName(client, reference.name);
  return OpenRecord(client, name, client::FindServedTable(reply, reference.table_id));
}

Table OpenTable(Client& client, const TableSchema& schema) {
  return CheckSchema(OpenTable(client, schema.name), schema);
}

Table CreateTable(Client& client, const TableSchema& schema) {
  const protocol::TableDefinition definition = client::MakeTableDefinition(schema);
  while (true) {
    CatalogReply reply = ReadTablesOfName(client, schema.name);
    if (client::FindServedTable(reply) == nullptr) {
      reply = SendCommand(client, protocol::CreateTable{definition, reply.last_table_id});
      if (reply.status != CatalogStatus::kConflict) reply = CheckReply(std::move(reply));
    }
    if (const TableRecord* const table = client::FindServedTable(reply)) {
      Table handle = CheckSchema(OpenRecord(client, schema.name, table), schema);
      const auto error = protocol::CompareTrainingOptions(table->definition, definition);
      if (error) throw TableError(TableError::Code::kSchemaMismatch, *error);
      return handle;
    }
  }
}

std::vector<TableInfo> ListTables(Client& client) {
  std::vector<TableInfo> tables = client::ListAllTables(client);
  std::erase_if(tables, [](const TableInfo& info) {
    return info.is_importing || info.role != VersionRole::kPublished;
  });
  return tables;
}

std::vector<TableInfo> client::ListAllTables(Client& client) {
  std::vector<TableInfo> tables;
  std::ranges::transform(ReadCatalog(client).tables, std::back_inserter(tables), MakeTableInfo);
  std::ranges::sort(
      tables, {}, [](const TableInfo& info) { return std::tie(info.schema.name, info.table_id); });
  return tables;
}

std::vector<TableInfo> DropTable(Client& client, std::string_view name) {
  std::vector<TableInfo> tables;
  std::ranges::transform(client::DropTable(client, name, /*max_delete_rate=*/0),
                         std::back_inserter(tables), client::MakeTableInfo);
  return tables;
}

void ForgetDroppedTable(Client& client, const TableInfo& info) {
  CatalogReply reply = SendCommand(client, protocol::ForgetTable{info.table_id});
  if (reply.status != CatalogStatus::kConflict) CheckReply(std::move(reply));
}

}  // namespace slotkv
