#include "protocol/catalog/catalog_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/legacy_catalog.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/catalog/version_rules.h"

namespace slotkv::protocol {
namespace {

CommandResult ExecuteCommand(const CreateTable& command, Catalog& catalog) {
  const std::string& name = command.definition.name;
  if (auto error = CheckTableDefinition(command.definition)) {
    return CommandResult::Refuse(CatalogStatus::kInvalidArgument, *std::move(error));
  }
  CommandResult result{.awaited_barrier_version = FindLastDropVersion(name, catalog)};
  TableId last_id_of_name = catalog.GetLastForgottenTableId();
  for (const TableRecord* const table : catalog.ListTables(name)) {
    last_id_of_name = std::max(last_id_of_name, table->id);
    if (table->IsPublished()) result.reply.tables = {*table};
  }
  if (!result.reply.tables.empty()) return result;
  if (last_id_of_name > command.last_table_id && !SLOTKV_PLANTED_BUG("late_create_is_executed")) {
    return CommandResult::Refuse(
        CatalogStatus::kConflict,
        fmt::format("table {} may have been created and dropped since the catalog was read",
                    QuoteText(name)));
  }
  if (auto refusal = catalog.CheckCapacity(1)) return *std::move(refusal);
  result.reply.tables = {
      catalog.AddTable({.id = catalog.GetLastTableId() + 1, .definition = command.definition})};
  return result;
}

CommandResult ExecuteDrop(const DropTable& command, bool is_version_drop, Catalog& catalog) {
  const TableRecord* const table = catalog.FindTable(command.table_id);
  if (table == nullptr) {
    return CommandResult::Refuse(CatalogStatus::kNotFound,
                                 fmt::format("no table has the ID {}", command.table_id));
  }
  if (table->IsServed()) {
    if (auto refusal = CheckDrop(*table, is_version_drop, catalog)) return *std::move(refusal);
    catalog.MarkTableDropping(command.table_id);
  }
  catalog.SetMaxDeleteRate(command.table_id, command.max_delete_rate);
  // The result is stored, and must fit the space that the catalog's file has on a full disk.
  return {.awaited_barrier_version = catalog.FindTable(command.table_id)->drop_version};
}

CommandResult ExecuteCommand(const DropTable& command, Catalog& catalog) {
  return ExecuteDrop(command, /*is_version_drop=*/false, catalog);
}

CommandResult ExecuteCommand(const DropVersion& command, Catalog& catalog) {
  const TableRecord* const table = catalog.FindTable(command.drop.table_id);
  if (table != nullptr && table->IsServed() && table->switch_version != command.switch_version) {
    return CommandResult::Refuse(
        CatalogStatus::kConflict,
        fmt::format("version {} was published during this call", table->id));
  }
  return ExecuteDrop(command.drop, /*is_version_drop=*/true, catalog);
}

CommandResult ExecuteCommand(const ForgetTable& command, Catalog& catalog) {
  const TableRecord* const table = catalog.FindTable(command.table_id);
  if (table == nullptr) return {};
  if (table->state != TableState::kDropped) {
    return CommandResult::Refuse(
        CatalogStatus::kConflict,
        fmt::format("table {} may still have rows", QuoteText(table->definition.name)));
  }
  catalog.RemoveTable(command.table_id);
  return {};
}

CommandResult ExecuteCommand(const ClientCommand& command, Catalog& catalog) {
  return std::visit([&](const auto& body) { return ExecuteCommand(body, catalog); }, command);
}

CommandResult ExecuteCommand(const CompleteBarrier& command, Catalog& catalog) {
  catalog.RecordBarrier(command.version);
  SwitchPublications(catalog);
  return {};
}

CommandResult ExecuteCommand(const AbortPublications& command, Catalog& catalog) {
  while (!catalog.GetPendingPublications().empty() &&
         catalog.GetPendingPublications().front().freeze_version <= command.freeze_version) {
    catalog.AbortFirstPublication();
  }
  return {};
}

CommandResult ExecuteCommand(const CompleteDrop& command, Catalog& catalog) {
  if (catalog.GetDroppingTableIds().contains(command.table_id)) {
    catalog.MarkTableDropped(command.table_id, command.deleted_row_count);
  }
  return {};
}

CommandResult ExecuteCommand(const MigrateTables& command, Catalog& catalog) {
  for (const TableRecord& table : command.tables) {
    if (catalog.FindTable(table.id) != nullptr) continue;
    catalog.AddTable(table);
    if (table.state == TableState::kDropping) catalog.MarkTableDropping(table.id);
  }
  catalog.RaiseLastTableId(command.last_table_id);
  return {};
}

CommandResult ExecuteCommand(const MigrateJob& command, Catalog& catalog) {
  const std::optional<uint64_t> dump_id = ParseLegacyRestoreName(command.name);
  const TableId table_id = dump_id ? 0 : command.table_id;
  if (std::ranges::none_of(catalog.GetJobs(), [&](const JobRecord& job) {
        return job.table_id == table_id && job.name == command.name;
      })) {
    catalog.AddJob({.table_id = table_id, .name = command.name, .input_id = dump_id.value_or(0)});
  }
  return {};
}

CommandResult ExecuteCommand(const RecoverCatalog& command, Catalog& catalog) {
  catalog.RecordLostCommands(command.last_table_id);
  return {};
}

bool CreatesTable(const ClientCommand& command) {
  const auto* const job = std::get_if<BeginJob>(&command);
  return std::holds_alternative<CreateTable>(command) ||
         std::holds_alternative<CreateVersion>(command) || (job != nullptr && job->definition);
}

// The IDs of a cluster start at a random point, so that a new table does not adopt row keys that
// were copied from another cluster. A restore of the cluster instead continues the IDs of its dump.
void SeedTableIds(uint64_t request_id, Catalog& catalog) {
  constexpr int kSeedBits = 39;
  if (catalog.GetLastTableId() == 0) catalog.RaiseLastTableId(request_id >> (64 - kSeedBits));
}

CommandResult AddCatalogVersion(CommandResult result, const Catalog& catalog) {
  result.reply.version = catalog.GetVersion();
  result.reply.last_table_id = catalog.GetLastTableId();
  return result;
}

CommandResult ExecuteCommand(const IdentifiedCommand& attempt, Catalog& catalog) {
  if (auto result = catalog.GetRequests().FindResult(attempt.identity)) return *std::move(result);
  const auto* const job = std::get_if<BeginJob>(&attempt.command);
  if (job != nullptr) EvictRestoresWithoutTables(catalog);
  // A restore of selected tables has a name, and does not continue the IDs of its dump.
  if (CreatesTable(attempt.command) || (job != nullptr && !job->name.empty())) {
    SeedTableIds(attempt.identity.request_id, catalog);
  }
  std::optional<CommandResult> refusal =
      CheckCallerState(attempt.command, attempt.identity, catalog);
  CommandResult result = AddCatalogVersion(
      refusal ? *std::move(refusal) : ExecuteCommand(attempt.command, catalog), catalog);
  // A repeated drop of all versions tells the later ones by it. A bare command of 0.4.0 sets none.
  if (const auto* const command = std::get_if<DropVersion>(&attempt.command)) {
    const TableRecord* const table = catalog.FindTable(command->drop.table_id);
    if (table != nullptr && table->drop_version == catalog.GetVersion()) {
      catalog.SetAttributes(table->id, std::to_string(catalog.GetLastTableId()));
    }
  }
  if (result.reply.status == CatalogStatus::kOk ||
      !SLOTKV_PLANTED_BUG("refused_command_is_executed_again")) {
    catalog.GetRequests().AddResult(attempt.identity.request_id, result);
  }
  return result;
}

// Passes the tables of `query` to `add_table` in order of ID, until that returns false.
void VisitTables(const CatalogQuery& query, const Catalog& catalog,
                 absl::FunctionRef<bool(const TableRecord&)> add_table) {
  if (query.name.empty() && query.published_name_hashes.empty()) {
    auto entry = catalog.GetTables().lower_bound(query.first_table_id);
    while (entry != catalog.GetTables().end() && add_table(entry->second)) ++entry;
  }
  for (const TableRecord* const table : catalog.ListTables(query.name)) {
    if (table->id >= query.first_table_id && !add_table(*table)) break;
  }
}

// Like VisitTables(), for the catalog of `first_page`. Requires: the history has that version.
void VisitEarlierTables(const CatalogQuery& query, const FirstPage& first_page,
                        const Catalog& catalog,
                        absl::FunctionRef<bool(const TableRecord&)> add_table) {
  auto tables = catalog.GetHistory().ListChangedTables(first_page.version);
  size_t visited_count = 0;
  VisitTables(query, catalog, [&](const TableRecord& table) {
    tables.emplace(table.id, &table);
    return ++visited_count <= kMaxPageTableCount;
  });
  for (auto entry = tables.lower_bound(query.first_table_id);
       entry != tables.end() && entry->first <= first_page.last_table_id; ++entry) {
    const TableRecord& table = *entry->second;
    if ((query.name.empty() || table.definition.name == query.name) && !add_table(table)) return;
  }
}

}  // namespace

CatalogBatch MakeBatch(CatalogStamp base, CatalogVersion previous_version,
                       std::vector<std::string> commands) {
  const CatalogStamp result{previous_version + commands.size(),
                            ComputeChecksum(EncodeRecord(commands), base.checksum)};
  return {base, result, std::move(commands)};
}

bool IsBatchDecodable(const CatalogBatch& batch) {
  return std::ranges::all_of(batch.commands, [](const std::string& bytes) {
    return DecodeRecord<LoggedCommand>(bytes).has_value();
  });
}

void ExecuteBatch(const CatalogBatch& batch, Catalog& catalog,
                  absl::FunctionRef<void(uint64_t, CommandResult)> on_result) {
  CatalogVersion version = batch.result.version - batch.commands.size();
  for (const std::string& bytes : batch.commands) {
    catalog.SetVersion(++version);
    const std::optional<LoggedCommand> logged = DecodeRecord<LoggedCommand>(bytes);
    SLOTKV_CHECK(logged.has_value(), "command {} of the catalog is malformed", version);
    if (const auto* const attempt = std::get_if<IdentifiedCommand>(&logged->command)) {
      on_result(attempt->identity.request_id, ExecuteCommand(*attempt, catalog));
      continue;
    }
    if (const auto* const command = std::get_if<ClientCommand>(&logged->command)) {
      if (CreatesTable(*command)) SeedTableIds(logged->request_id, catalog);
    }
    CommandResult result = std::visit(
        [&](const auto& command) { return ExecuteCommand(command, catalog); }, logged->command);
    on_result(0, AddCatalogVersion(std::move(result), catalog));
  }
  catalog.PinBarrierTarget();
}

CatalogVersion FindLastDropVersion(std::string_view name, const Catalog& catalog) {
  CatalogVersion version = 0;
  for (const TableRecord* const table : catalog.ListTables(name)) {
    if (table->role == VersionRole::kPublished) version = std::max(version, table->drop_version);
  }
  return version;
}

CatalogReply ExecuteQuery(const CatalogQuery& query, const Catalog& catalog) {
  CatalogReply reply{.version = catalog.GetVersion(),
                     .last_table_id = catalog.GetLastTableId(),
                     .switch_version = catalog.GetSwitchVersion()};
  const uint64_t input_name_hash = query.name.empty() ? 0 : ComputeChecksum(query.name);
  if (const auto& inputs = query.inputs.trailer) {
    reply.receipts.trailer.emplace();
    reply.inputs.trailer.emplace();
    if (catalog.GetInputs().MayHaveForgotten(input_name_hash, *inputs)) {
      reply.has_forgotten_input.trailer = true;
    }
    return reply;
  }
  // Returns false if `table` is left for the next page.
  const auto add_table = [&](const TableRecord& table) {
    if (reply.tables.size() == kMaxPageTableCount) {
      reply.next_table_id = table.id;
      return false;
    }
    reply.tables.push_back(table);
    return true;
  };
  for (const uint64_t name_hash : query.published_name_hashes) {
    for (const TableRecord* const table : catalog.ListTablesByNameHash(name_hash)) {
      if (table->IsPublished()) add_table(*table);
    }
  }
  if (const auto& first_page = query.first_page.trailer;
      first_page && !SLOTKV_PLANTED_BUG("page_has_current_tables")) {
    if (first_page->version > catalog.GetVersion() ||
        !catalog.GetHistory().HasVersion(first_page->version)) {
      return {CatalogStatus::kExpired, "too many tables have changed during the listing"};
    }
    VisitEarlierTables(query, *first_page, catalog, add_table);
  } else {
    VisitTables(query, catalog, add_table);
  }
  if (query.includes_jobs) {
    reply.jobs = catalog.GetJobs();
    reply.ended_jobs = catalog.GetEndedJobs();
  }
  if (query.includes_jobs && query.first_table_id == 0) {
    const bool has_name = !query.name.empty();
    reply.receipts.trailer = has_name ? catalog.GetReceipts() : std::vector<ImportReceipt>();
    const std::span<const InputRecord> inputs = catalog.GetInputs().ListRecords(input_name_hash);
    reply.inputs.trailer.emplace(inputs.begin(), inputs.end());
    if (catalog.GetInputs().MayHaveForgottenAny(input_name_hash)) {
      reply.has_forgotten_input.trailer = true;
    }
  }
  return reply;
}

}  // namespace slotkv::protocol
