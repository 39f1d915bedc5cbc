#include "client/table/table_catalog.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/core/batch_access.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/catalog/version_rules.h"

namespace slotkv {
namespace {

using client::BatchAccess;
using client::OpenRecord;
using client::ReadTablesOfName;
using protocol::CatalogReply;
using protocol::CatalogStatus;
using protocol::FrameType;
using protocol::TableRecord;
using protocol::TableState;

[[noreturn]] void ThrowRequestError(std::string_view context, Status status) {
  throw TableError(TableError::Code::kRequestFailed,
                   fmt::format("{}: {}", context, DescribeStatus(status)), status);
}

Instant GetDeadline(Client& client, Client::Timeout timeout = {}) {
  return BatchAccess::GetTime(client) +
         (timeout ? Duration(std::min<std::chrono::microseconds>(*timeout, std::chrono::years(10)))
                  : BatchAccess::GetDefaultTimeout(client));
}

CatalogReply SendRequest(Client& client, FrameType type, std::string body,
                         Client::Timeout timeout = {}) {
  client::CatalogRequest request{type, std::move(body)};
  BatchAccess::Execute(client, {.catalog_request = &request}, timeout);
  if (request.status == Status::kOk) return std::move(request.reply);
  const std::string& cause = request.reply.message;
  ThrowRequestError(fmt::format("cannot {} the table catalog{}",
                                type == FrameType::kReadCatalog ? "read" : "change",
                                cause.empty() ? "" : " (" + cause + ")"),
                    request.status);
}

// Returns the result of `command`. A refusal is final: no attempt has taken effect, or ever will.
CatalogReply SendCommand(Client& client, const protocol::ClientCommand& command,
                         uint64_t drop_checksum = 0) {
  const auto send_request = [&] {
    const protocol::RequestIdentity identity{
        .request_id = client.CreateWriteId().nonce,
        .start_version =
            client::ReadCatalogPage(client, {.first_table_id = protocol::kMaxTableId + 1}).version,
        .drop_checksum = drop_checksum};
    // This follows every query of the call, so no command rests on a state after the interrupt.
    if (client.IsInterrupted())
      ThrowRequestError("cannot change the table catalog", Status::kCancelled);
    return SendRequest(client, FrameType::kChangeCatalog,
                       EncodeRecord(protocol::ChangeRequest{command, {identity}}));
  };
  CatalogReply reply = send_request();
  if (reply.status != CatalogStatus::kExpired) return reply;
  // The command is safe to execute again, but a refusal does not tell what the first request did.
  const Instant deadline = GetDeadline(client);
  try {
    while (reply.status == CatalogStatus::kExpired && BatchAccess::GetTime(client) < deadline) {
      reply = send_request();
    }
    if (reply.status == CatalogStatus::kOk) return reply;
  } catch (const TableError&) {
    reply.message = "its result has expired, and its repetition has failed";
  }
  ThrowRequestError(fmt::format("cannot change the table catalog ({})", reply.message),
                    Status::kUnknownOutcome);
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
    case CatalogStatus::kSuperseded:
    case CatalogStatus::kOutdated:
      throw TableError(TableError::Code::kConflict, reply.message);
    case CatalogStatus::kAborted:
    case CatalogStatus::kExpired:
      throw TableError(TableError::Code::kRequestFailed, reply.message, Status::kTimeout);
    default:
      throw TableError(TableError::Code::kInvalidArgument, reply.message);
  }
}

[[noreturn]] void ThrowNotFound(std::string_view name) {
  throw TableError(TableError::Code::kNotFound, fmt::format("table \"{}\" does not exist", name));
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

// Returns false if the tables no longer have `drop_checksum`.
bool SendDrop(Client& client, const TableRecord& table, uint64_t max_delete_rate,
              uint64_t drop_checksum = 0) {
  const protocol::DropTable command{table.id, max_delete_rate};
  CatalogReply reply =
      table.role != protocol::VersionRole::kPublished
          ? SendCommand(client, protocol::DropVersion{command, table.switch_version}, drop_checksum)
          : SendCommand(client, command, drop_checksum);
  if (reply.status == CatalogStatus::kOutdated) return false;
  if (reply.status != CatalogStatus::kNotFound) CheckReply(std::move(reply));
  return true;
}

// Returns once `table` is no longer served. Each request is bound to the state that was last read.
void BeginDrop(Client& client, const TableRecord& table, uint64_t max_delete_rate) {
  const Instant deadline = GetDeadline(client);
  do {
    const std::vector<TableRecord> tables = ReadTablesOfName(client, table.definition.name).tables;
    const auto record = std::ranges::find(tables, table.id, &TableRecord::id);
    if (record == tables.end()) return;
    std::vector<const TableRecord*> versions;
    versions.reserve(tables.size());
    for (const TableRecord& version : tables) versions.push_back(&version);
    if (SendDrop(client, table, max_delete_rate,
                 protocol::ComputeDropChecksum(*record, versions))) {
      return;
    }
  } while (BatchAccess::GetTime(client) < deadline);
  throw TableError(
      TableError::Code::kConflict,
      fmt::format("the versions of table \"{}\" keep changing", table.definition.name));
}

// Returns the record of the dropped `table` once the nodes have deleted its rows. That has no time
// limit, so this throws if a slot or etcd, which the nodes need, is unavailable for the timeout.
TableRecord AwaitDeletion(Client& client, TableRecord table, uint64_t max_delete_rate) {
  constexpr std::chrono::milliseconds kPollInterval(50);
  constexpr size_t kPollCountPerProbe = 20;
  constexpr size_t kPollCountPerCommand = 200;
  table.state = TableState::kDropped;
  for (size_t poll_count = 1;; ++poll_count) {
    const std::vector<TableRecord> tables = ReadTablesOfName(client, table.definition.name).tables;
    const auto record = std::ranges::find(tables, table.id, &TableRecord::id);
    if (record == tables.end()) return table;  // A concurrent drop has finished.
    if (record->state == TableState::kDropped) return *record;
    BatchAccess::SleepUntil(client, BatchAccess::GetTime(client) + kPollInterval);
    Status status = client.IsInterrupted() ? Status::kCancelled : Status::kOk;
    if (status == Status::kOk && poll_count % kPollCountPerProbe == 0) {
      status = ProbeSlots(client, table.id, static_cast<uint8_t>(poll_count / kPollCountPerProbe));
    }
    if (status != Status::kOk) ThrowRequestError("cannot read a sample of the slots", status);
    if (poll_count % kPollCountPerCommand == 0) {
      SendDrop(client, *record, max_delete_rate);
    }
  }
}

TableRecord DropAndWait(Client& client, const TableRecord& table, uint64_t max_delete_rate) {
  BeginDrop(client, table, max_delete_rate);
  try {
    return AwaitDeletion(client, table, max_delete_rate);
  } catch (const TableError& error) {
    // Any other status would claim that the call had no effect.
    throw TableError(TableError::Code::kRequestFailed,
                     fmt::format("table \"{}\" is dropped, but the wait for the deletion of its "
                                 "rows failed: {}",
                                 table.definition.name, error.what()),
                     Status::kUnknownOutcome);
  }
}

}  // namespace

CatalogReply client::ReadCatalog(Client& client, const protocol::CatalogQuery& query,
                                 Client::Timeout timeout) {
  const Instant deadline = GetDeadline(client, timeout);
  CatalogReply reply = ReadCatalogPage(client, query, timeout);
  while (reply.next_table_id != 0) {
    const protocol::CatalogQuery page_query{.name = query.name,
                                            .first_table_id = reply.next_table_id,
                                            .first_page = {{{reply.version, reply.last_table_id}}}};
    CatalogReply page =
        SendRequest(client, FrameType::kReadCatalog, EncodeRecord(page_query), timeout);
    if (page.status == CatalogStatus::kExpired && BatchAccess::GetTime(client) < deadline) {
      reply = ReadCatalogPage(client, query, timeout);
      continue;
    }
    page = CheckReply(std::move(page));
    std::ranges::move(page.tables, std::back_inserter(reply.tables));
    reply.next_table_id = page.next_table_id;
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
    return table_id == 0 ? record.IsPublished() : record.IsServed() && record.id == table_id;
  });
  return table == reply.tables.end() ? nullptr : &*table;
}

const TableInfo& client::GetCheckedInfo(Client& client, const Table& table) {
  if (table.GetClient().GetClusterId() == client.GetClusterId()) return table.GetInfo();
  throw TableError(TableError::Code::kInvalidArgument,
                   fmt::format("table \"{}\" is of another cluster", table.GetInfo().schema.name));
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
                                           const DropOptions& options) {
  const protocol::TableReference target = protocol::ParseTableReference(reference);
  std::vector<TableRecord> tables =
      SelectDroppedTables(ReadTablesOfName(client, target.name).tables, reference, options);
  for (TableRecord& table : tables) {
    table = DropAndWait(client, table, options.max_delete_rate);
  }
  return tables;
}

std::optional<std::string> client::ForgetDroppedTables(Client& client,
                                                       std::span<const TableInfo> tables) {
  try {
    for (const TableInfo& info : tables) ForgetDroppedTable(client, info);
  } catch (const TableError& error) {
    return error.what();
  }
  return std::nullopt;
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
  std::ranges::transform(client::DropTable(client, name, {}), std::back_inserter(tables),
                         client::MakeTableInfo);
  return tables;
}

void DropTable(Client& client, const Table& table) {
  const TableInfo& info = client::GetCheckedInfo(client, table);
  try {
    client::DropTable(client, info.schema.name, {.expected_id = info.table_id});
  } catch (const TableError& error) {
    if (error.GetCode() != TableError::Code::kNotFound) throw;
    return;  // An earlier call has finished the drop.
  }
  client::ForgetDroppedTables(client, {&info, 1});
}

void ForgetDroppedTable(Client& client, const TableInfo& info) {
  CatalogReply reply = SendCommand(client, protocol::ForgetTable{info.table_id});
  if (reply.status != CatalogStatus::kConflict) CheckReply(std::move(reply));
}

}  // namespace slotkv
