#include "protocol/catalog/job_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/job_names.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {
namespace {

using enum CatalogStatus;

CommandResult RefuseAsSuperseded() {
  return CommandResult::Refuse(kSuperseded, std::string(kSupersededMessage));
}

bool IsSameRestore(const auto& job, const auto& other) {
  return job.table_id == 0 && job.input_id == other.input_id && job.part.count == other.part.count;
}

// Selects the jobs that conflict with a BeginJob.
class ConflictFilter {
 public:
  ConflictFilter(const BeginJob& command, TableId table_id)
      : command_(command), table_id_(table_id), name_hash_(ComputeChecksum(command.name)) {}

  bool operator()(const JobRecord& job) const {
    return job.table_id == table_id_ && HasSameInput(job, ComputeChecksum(job.name));
  }
  // Includes the jobs of a dropped table of that name, so that a delayed command cannot revive it.
  bool operator()(const EndedJob& job) const {
    return job.table_name_hash == table_name_hash_ && HasSameInput(job, job.name_hash);
  }

 private:
  bool HasSameInput(const auto& job, uint64_t name_hash) const {
    if (table_id_ == 0) {
      const bool is_other_part = IsSameRestore(job, command_) && job.part != command_.part;
      return name_hash == name_hash_ && !is_other_part;
    }
    return name_hash == name_hash_ || job.input_id == command_.input_id ||
           job.token == command_.replaced_token;
  }

  const BeginJob& command_;
  const TableId table_id_;
  const uint64_t name_hash_;
  const uint64_t table_name_hash_ =
      command_.definition ? ComputeChecksum(command_.definition->name) : 0;
};

// Returns the served table that the import `command` names, or null.
const TableRecord* FindTarget(const BeginJob& command, const Catalog& catalog) {
  if (!command.definition || command.creates_version) return nullptr;
  if (command.table_id == 0) return catalog.FindPublishedTable(command.definition->name);
  const TableRecord* const table = catalog.FindTable(command.table_id);
  return table != nullptr && table->IsServed() && table->definition.name == command.definition->name
             ? table
             : nullptr;
}

// `table` is from FindTarget().
std::optional<CommandResult> CheckTarget(const BeginJob& command, const TableRecord* table,
                                         const Catalog& catalog) {
  if (command.name.size() > kMaxJobNameBytes || command.input_id == 0 || command.run_id == 0) {
    return CommandResult::Refuse(
        kInvalidArgument,
        fmt::format("a job needs a name of at most {} bytes, and a nonzero input_id and run_id",
                    kMaxJobNameBytes));
  }
  if (!command.part.IsValid() || (command.definition && command.part.count > 1)) {
    return CommandResult::Refuse(
        kInvalidArgument,
        fmt::format("the job cannot be part {} of {}", command.part.index, command.part.count));
  }
  if (!command.definition) return std::nullopt;
  if (const auto error = CheckTableDefinition(*command.definition)) {
    return CommandResult::Refuse(kInvalidArgument, *error);
  }
  if (table == nullptr && command.table_id != 0) {
    return CommandResult::Refuse(
        kNotFound, fmt::format("table {} has no version {}", QuoteText(command.definition->name),
                               command.table_id));
  }
  if (table == nullptr) return catalog.CheckCapacity(1);
  if (table->role == VersionRole::kReplaced) {
    return CommandResult::Refuse(
        kConflict, fmt::format("version {} of table {} was replaced, and is read-only", table->id,
                               QuoteText(table->definition.name)));
  }
  if (const auto error = CompareTableDefinitions(table->definition, *command.definition)) {
    return CommandResult::Refuse(kSchemaMismatch, *error);
  }
  if (table->restore_id == 0) return std::nullopt;
  return CommandResult::Refuse(
      kConflict, fmt::format("table {} is being written by another command (restore of dump "
                             "{:016x}); finish that command, or drop the table",
                             table->definition.name, table->restore_id));
}

bool IsOvertaken(const BeginJob& command, const ConflictFilter& conflicts, const Catalog& catalog) {
  const auto has_begun_since = [&](const JobRecord& job) {
    return job.token > command.start_version && conflicts(job) &&
           !SLOTKV_PLANTED_BUG("paused_run_replaces_its_successor");
  };
  // The part that begins first ends the jobs of an earlier restore on behalf of all parts.
  const auto was_ended_by_other_part = [&](const EndedJob& job) {
    const JobRecord* const successor = catalog.FindJob(job.end_version);
    return successor != nullptr && IsSameRestore(*successor, command) &&
           successor->part != command.part;
  };
  const auto has_ended_since = [&](const EndedJob& job) {
    return job.end_version > command.start_version && conflicts(job) &&
           !was_ended_by_other_part(job) && !SLOTKV_PLANTED_BUG("paused_run_follows_its_successor");
  };
  return catalog.GetForgottenJobVersion() > command.start_version ||
         std::ranges::any_of(catalog.GetJobs(), has_begun_since) ||
         std::ranges::any_of(catalog.GetEndedJobs(), has_ended_since);
}

size_t GetMaxEncodedJobBytes(const Catalog& catalog) {
  const bool has_many_parts = std::ranges::any_of(catalog.GetJobs(), [](const JobRecord& job) {
    return job.part.count > JobPart::kMaxCount / 2;
  });
  // Without a request, the batch may be one of 0.4.0.
  return kMaxEncodedJobBytes * (has_many_parts && !catalog.GetRequests().IsEmpty() ? 2 : 1);
}

// Returns the tokens that `new_job` revokes, or nullopt if it cannot fit within the limit.
std::optional<std::vector<WriterToken>> SelectRevokedTokens(const JobRecord& new_job,
                                                            const ConflictFilter& conflicts,
                                                            const Catalog& catalog) {
  std::vector<WriterToken> tokens;
  const size_t max_bytes = GetMaxEncodedJobBytes(catalog);
  size_t encoded_bytes = EncodeRecord(new_job).size();
  for (const JobRecord& job : catalog.GetJobs()) {
    if (conflicts(job)) {
      tokens.push_back(job.token);
    } else {
      encoded_bytes += EncodeRecord(job).size();
    }
  }
  for (const JobRecord& job : catalog.GetJobs()) {
    if (encoded_bytes <= max_bytes) break;
    const TableRecord* const table = catalog.FindTable(job.table_id);
    if (conflicts(job) || table == nullptr || table->state != TableState::kLive ||
        !table->IsPublished()) {
      continue;
    }
    tokens.push_back(job.token);
    encoded_bytes -= EncodeRecord(job).size();
  }
  if (encoded_bytes > max_bytes) return std::nullopt;
  return tokens;
}

// Every write of a finished job has committed, so only the others need a barrier.
CommandResult MakeBeginResult(const BeginJob& command, const JobRecord& job,
                              const Catalog& catalog) {
  CommandResult result{.reply = {.token = job.token},
                       .awaited_barrier_version = catalog.GetForgottenJobVersion()};
  CatalogVersion& barrier_version = result.awaited_barrier_version;
  if (const TableRecord* const table = catalog.FindTable(job.table_id)) {
    result.reply.tables.push_back(*table);
    barrier_version =
        std::max(barrier_version, FindLastDropVersion(table->definition.name, catalog));
  }
  const ConflictFilter conflicts(command, job.table_id);
  for (const EndedJob& ended_job : catalog.GetEndedJobs()) {
    if (ended_job.is_finished || !conflicts(ended_job)) continue;
    barrier_version = std::max(barrier_version, ended_job.end_version);
  }
  return result;
}

std::vector<JobRecord> ListJobs(const Catalog& catalog, TableId table_id) {
  std::vector<JobRecord> jobs;
  std::ranges::copy_if(catalog.GetJobs(), std::back_inserter(jobs),
                       [&](const JobRecord& job) { return job.table_id == table_id; });
  return jobs;
}

void PublishRestoredTables(const JobRecord& job, Catalog& catalog) {
  std::vector<TableId> table_ids;
  for (const auto& [table_id, table] : catalog.GetTables()) {
    if (table.restore_id != 0 && catalog.IsRestoreOf(job, table)) table_ids.push_back(table_id);
  }
  for (const TableId table_id : table_ids) catalog.MarkTableLive(table_id);
}

CommandResult FinishRestore(const JobRecord& job, CatalogVersion checked_version,
                            Catalog& catalog) {
  std::vector<JobRecord> jobs = ListJobs(catalog, 0);
  std::erase_if(jobs, [&](const JobRecord& other) {
    return !IsSameRestore(other, job) || other.name != job.name;
  });
  // A part that has begun again since the check may be writing.
  if (job.part.count > 1 && (jobs.size() < job.part.count || jobs.back().token > checked_version)) {
    return {{.jobs = std::move(jobs)}};
  }
  PublishRestoredTables(job, catalog);
  for (const JobRecord& part_job : jobs) catalog.EndJob(part_job.token, /*is_finished=*/true);
  return {};
}

}  // namespace

bool HasConflict(const BeginJob& command, TableId table_id, const JobRecord& job) {
  return ConflictFilter(command, table_id)(job);
}

bool HasConflict(const BeginJob& command, TableId table_id, const EndedJob& job) {
  return ConflictFilter(command, table_id)(job);
}

void EvictRestoresWithoutTables(Catalog& catalog) {
  // Leaves room for any one job, so that the BeginJob after it evicts no import instead.
  const size_t max_bytes = GetMaxEncodedJobBytes(catalog) - 2 * kMaxJobNameBytes;
  size_t encoded_bytes = 0;
  for (const JobRecord& job : catalog.GetJobs()) encoded_bytes += EncodeRecord(job).size();
  if (encoded_bytes <= max_bytes) return;
  std::multimap<uint64_t, const TableRecord*> tables_by_restore_id;
  for (const auto& [table_id, table] : catalog.GetTables()) {
    if (table.restore_id != 0) tables_by_restore_id.emplace(table.restore_id, &table);
  }
  for (const JobRecord& job : ListJobs(catalog, 0)) {
    if (encoded_bytes <= max_bytes) return;
    const auto [first, last] = tables_by_restore_id.equal_range(job.input_id);
    const auto is_owned = [&](const auto& entry) {
      return catalog.IsRestoreOf(job, *entry.second);
    };
    // A restore of the cluster has no name, and may have only keys.
    if (job.name.empty() || std::any_of(first, last, is_owned)) continue;
    encoded_bytes -= EncodeRecord(job).size();
    catalog.EndJob(job.token, /*is_finished=*/false);
  }
}

CommandResult ExecuteCommand(const BeginJob& command, Catalog& catalog) {
  const TableRecord* const table = FindTarget(command, catalog);
  if (auto refusal = CheckTarget(command, table, catalog)) return *std::move(refusal);
  const auto own_job = std::ranges::find(catalog.GetJobs(), command.run_id, &JobRecord::run_id);
  if (own_job != catalog.GetJobs().end()) return MakeBeginResult(command, *own_job, catalog);

  JobRecord job{.name = command.name,
                .input_id = command.input_id,
                .run_id = command.run_id,
                .part = command.part};
  if (command.definition)
    job.table_id = table != nullptr ? table->id : catalog.GetLastTableId() + 1;
  const ConflictFilter conflicts(command, job.table_id);
  if (IsOvertaken(command, conflicts, catalog)) return RefuseAsSuperseded();
  const auto revoked_tokens = SelectRevokedTokens(job, conflicts, catalog);
  if (!revoked_tokens) {
    return CommandResult::Refuse(
        kLimitExceeded,
        fmt::format("{} imports of new tables are unfinished; finish them, or drop their tables",
                    catalog.GetJobs().size()));
  }
  for (const WriterToken token : *revoked_tokens) catalog.EndJob(token, /*is_finished=*/false);
  if (command.definition && table == nullptr) {
    catalog.AddTable(
        {.id = job.table_id,
         .definition = *command.definition,
         .state = TableState::kImporting,
         .role = command.creates_version ? VersionRole::kStaged : VersionRole::kPublished});
  }
  return MakeBeginResult(command, catalog.AddJob(std::move(job)), catalog);
}

CommandResult ExecuteCommand(const AddTables& command, Catalog& catalog) {
  const JobRecord* const job = catalog.FindJob(command.token);
  if (job == nullptr || job->table_id != 0) return RefuseAsSuperseded();
  if (command.tables.empty())
    catalog.RaiseLastTableId(std::min(command.min_last_table_id, kMaxRequestedId));
  // Without a request, the batch may be one of 0.4.0.
  const bool is_listed = !ParseRestoreName(job->name).empty() && !catalog.GetRequests().IsEmpty();
  const std::string attributes(is_listed ? kListedAttribute : "");
  CommandResult result;
  for (const auto& [definition, preferred_id, role, dumped_id] : command.tables) {
    if (const auto error = CheckTableDefinition(definition)) {
      return CommandResult::Refuse(kInvalidArgument, *error);
    }
    const TableRecord* table = nullptr;
    for (const TableRecord* const version : catalog.ListTables(definition.name)) {
      if (version->IsServed() && version->role == role &&
          (version->IsPublished() || version->creation_id == dumped_id)) {
        table = version;
      }
    }
    if (table == nullptr) {
      if (auto refusal = catalog.CheckCapacity(1)) return *std::move(refusal);
      const TableId last_id = catalog.GetLastTableId();
      const TableId table_id =
          preferred_id > last_id && preferred_id <= kMaxRequestedId
              ? preferred_id
              : std::max(last_id, std::min(command.min_last_table_id, kMaxRequestedId)) + 1;
      table = &catalog.AddTable({.id = table_id,
                                 .definition = definition,
                                 .state = TableState::kImporting,
                                 .restore_id = job->input_id,
                                 .role = role,
                                 .creation_id = dumped_id});
    } else if (table->restore_id != job->input_id || table->definition != definition) {
      return CommandResult::Refuse(
          kConflict,
          fmt::format(
              "the cluster has the table {}, and this restore cannot continue it; drop it first",
              definition.name));
    }
    if (table->attributes != attributes) catalog.SetAttributes(table->id, attributes);
    result.reply.tables.push_back(*table);
  }
  return result;
}

CommandResult ExecuteCommand(const FinishJob& command, Catalog& catalog) {
  if (const JobRecord* const job = catalog.FindJob(command.token)) {
    if (job->table_id == 0) return FinishRestore(*job, command.checked_version, catalog);
    if (ListJobs(catalog, job->table_id).size() == 1) catalog.MarkTableLive(job->table_id);
    catalog.EndJob(command.token, /*is_finished=*/true);
  }
  const auto job = std::ranges::find(catalog.GetEndedJobs(), command.token, &EndedJob::token);
  if (job == catalog.GetEndedJobs().end() || !job->is_finished) return RefuseAsSuperseded();
  const TableRecord* const table = catalog.FindTable(job->table_id);
  if (table == nullptr || table->state != TableState::kImporting) return {};
  return {{.jobs = ListJobs(catalog, job->table_id)}};
}

CommandResult ExecuteCommand(const FinishImport& command, Catalog& catalog) {
  const JobRecord* const job = catalog.FindJob(command.receipt.token);
  const bool is_running_import = job != nullptr && job->table_id != 0;
  CommandResult result = ExecuteCommand(FinishJob{command.receipt.token}, catalog);
  if (!is_running_import) return result;
  catalog.AddReceipt(command.receipt);
  catalog.GetInputs().FinishRecord(catalog.GetEndedJobs().back().table_name_hash,
                                   command.receipt.token, command.receipt.contents_id);
  return result;
}

CommandResult ExecuteCommand(const RecordInput& command, Catalog& catalog) {
  const JobRecord* const job = catalog.FindJob(command.token);
  if (job == nullptr) return RefuseAsSuperseded();
  const TableRecord* const table = catalog.FindTable(job->table_id);
  InputRecord record{command.record.token, command.record.identity, command.record.is_finished};
  if (table != nullptr) {
    record.name_hash = ComputeChecksum(table->definition.name);
    record.table_id = table->id;
    record.input_id = job->input_id;
    record.was_published = table->IsPublished();
  } else if (record.token != job->token || !command.replaced_tokens.empty()) {
    // The restores of all credentials share one name.
    return CommandResult::Refuse(kInvalidArgument, "a restore can record only its own input");
  }
  InputLog& inputs = catalog.GetInputs();
  inputs.RemoveRecords(record.name_hash, [&](const InputRecord& other) {
    return other.token == record.token ||
           std::ranges::count(command.replaced_tokens, other.token) > 0 ||
           (other.HasSameInput(record) && !other.is_finished &&
            catalog.FindJob(other.token) == nullptr);
  });
  inputs.AddRecord(record, [&](uint64_t name_hash) { return catalog.HasNameHash(name_hash); });
  return {};
}

}  // namespace slotkv::protocol
