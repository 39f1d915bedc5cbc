#include "bulk/import_target.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/job.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {
namespace {

using protocol::InputRecord;

// It is that of any input. The job of an earlier release has no record of its contents.
constexpr protocol::InputIdentity kUnknownIdentity{.prefix_row_count = UINT64_MAX};
// Bounds the size of a command.
constexpr size_t kMaxReplacedRecordCount = 512;

bool IsUnfinishedVersion(const protocol::TableRecord& table) {
  return table.state == protocol::TableState::kImporting && !table.IsPublished();
}

[[noreturn]] void ThrowUnrecordedRepetition() {
  ThrowError(
      "an import of these IDs, or of batches with this job name or first ID, has finished under an "
      "earlier release, which recorded no contents, so this may be its repetition. Pass --restart "
      "to write everything, also over newer writes");
}

}  // namespace

ImportTarget::ImportTarget(Client& client, TableSchema schema, const ImportOptions& options)
    : client_(client), options_(options) {
  const protocol::TableReference reference = protocol::ParseTableReference(options.table);
  table_id_ = reference.table_id;
  if (options.creates_version && table_id_ != 0) {
    throw TableError(
        TableError::Code::kInvalidArgument,
        fmt::format("a new version needs a name without a version, not {}", options.table));
  }
  schema.name = reference.name;
  definition_ = client::MakeTableDefinition(schema);
  catalog_ = client::ReadCatalog(client, {.name = schema.name, .includes_jobs = true});
  const protocol::TableRecord* const table = client::FindServedTable(catalog_, table_id_);
  if (table == nullptr) return;
  if (options.creates_version) {
    InheritOptions(table->definition);
    return;
  }
  auto error = protocol::CompareTableDefinitions(table->definition, definition_);
  if (!error) error = CompareGivenOptions(table->definition, definition_, options);
  if (error) throw TableError(TableError::Code::kSchemaMismatch, *error);
  table_ = table;
}

void ImportTarget::InheritOptions(const protocol::TableDefinition& published) {
  if (options_.has_initializer || options_.has_optimizer || options_.has_time_to_live ||
      !protocol::CompareTrainingOptions(published, definition_)) {
    return;
  }
  if (published.dtype != definition_.dtype) {
    options_.on_notice(
        "The new version has another dtype than the live one, so it gets none of its table "
        "options.");
    return;
  }
  definition_.initializer = published.initializer;
  definition_.optimizer = published.optimizer;
  definition_.time_to_live_ms = published.time_to_live_ms;
  if (published.time_to_live_ms == 0) return;
  options_.on_notice(fmt::format("The new version gets the live one's time to live of {} ms.",
                                 published.time_to_live_ms));
}

void ImportTarget::SelectInterruptedVersion(uint64_t input_id) {
  if (!options_.creates_version) return;
  for (const protocol::TableRecord& table : catalog_.tables) {
    const auto is_its_job = [&](const protocol::JobRecord& job) {
      return job.table_id == table.id && job.input_id == input_id;
    };
    if (IsUnfinishedVersion(table) && table.definition == definition_ &&
        std::ranges::any_of(catalog_.jobs, is_its_job)) {
      table_ = &table;
      table_id_ = table.id;
    }
  }
}

bool ImportTarget::MayFollowOtherImport(const WriteCheckpoint::State& state,
                                        uint64_t input_id) const {
  const auto is_other_import = [&](const auto& job) {
    return job.table_id == table_->id && job.input_id != input_id;
  };
  const auto has_ended_later = [&](const protocol::EndedJob& job) {
    return is_other_import(job) && job.end_version > state.token;
  };
  const std::vector<protocol::EndedJob>& ended_jobs = catalog_.ended_jobs;
  return state.needs_comparison || std::ranges::any_of(catalog_.jobs, is_other_import) ||
         std::ranges::any_of(ended_jobs, has_ended_later) ||
         (ended_jobs.size() == protocol::Catalog::kMaxEndedJobCount &&
          ended_jobs.front().end_version > state.token);
}

bool ImportTarget::MayRestartSilently(protocol::WriterToken token, uint64_t input_id) const {
  return table_->state == protocol::TableState::kImporting &&
         std::ranges::none_of(catalog_.inputs.trailer.value(), [&](const InputRecord& record) {
           return record.table_id == table_->id && record.token > token &&
                  (record.is_finished || record.input_id == input_id);
         });
}

std::optional<WriteCheckpoint::State> ImportTarget::LoadState(protocol::TableId table_id,
                                                              uint64_t input_id) const {
  // A named credential cannot read it then.
  if (std::ranges::count(catalog_.tables, table_id, &protocol::TableRecord::id) == 0) {
    return std::nullopt;
  }
  return WriteCheckpoint(client_, table_id, input_id).GetState();
}

bool ImportTarget::IsRunning(const InputRecord& run) const {
  return std::ranges::count(catalog_.jobs, run.token, &protocol::JobRecord::token) > 0;
}

std::vector<InputRecord> ImportTarget::ListRecords(uint64_t input_id) const {
  const bool follows_publications = table_id_ == 0;
  // A command that has found its input in a published version, and written nothing, has no record.
  const auto was_published = [&](const InputRecord& record) {
    const auto table =
        std::ranges::find(catalog_.tables, record.table_id, &protocol::TableRecord::id);
    return record.was_published || table == catalog_.tables.end() ||
           table->role != protocol::VersionRole::kStaged;
  };
  const auto is_repeatable = [&](const InputRecord& record) {
    return record.table_id == table_->id || (follows_publications && was_published(record));
  };
  std::vector<InputRecord> records;
  for (const InputRecord& record : catalog_.inputs.trailer.value()) {
    if (record.input_id == input_id && is_repeatable(record)) records.push_back(record);
  }
  std::ranges::sort(records, {}, &InputRecord::token);
  if (!records.empty()) return records;
  // Earlier releases have left only ended jobs and checkpoints. These records have no `name_hash`.
  const auto add_unfinished_run = [&](protocol::WriterToken token, protocol::TableId table_id) {
    const std::optional<WriteCheckpoint::State> state = LoadState(table_id, input_id);
    if (state && state->GetReservedPosition() > 0 && (token == 0 || token == state->token)) {
      const protocol::InputIdentity prefix{state->input_checksum, state->GetReservedPosition()};
      const protocol::InputIdentity contents{state->contents_id};
      records.push_back(
          {state->token, state->contents_id == 0 ? prefix : contents, false, 0, table_id});
    } else if (token != 0) {
      records.push_back({token, kUnknownIdentity, false, 0, table_id});
    }
  };
  const std::vector<protocol::ImportReceipt>& receipts = catalog_.receipts.trailer.value();
  for (const protocol::EndedJob& job : catalog_.ended_jobs) {
    if (job.input_id != input_id || job.table_name_hash != ComputeChecksum(definition_.name)) {
      continue;
    }
    const auto receipt = std::ranges::find(receipts, job.token, &protocol::ImportReceipt::token);
    if (job.table_id == table_->id && receipt != receipts.end()) {
      records.push_back({job.token, {receipt->contents_id}, true, 0, job.table_id});
    } else if (job.is_finished && receipt == receipts.end()) {
      const InputRecord record{job.token, kUnknownIdentity, true, 0, job.table_id};
      if (is_repeatable(record)) records.push_back(record);
    } else if (job.table_id != table_->id && !job.is_finished && follows_publications &&
               job.token < table_->switch_version) {
      add_unfinished_run(job.token, job.table_id);
    }
  }
  if (records.empty() || !records.back().is_finished ||
      LoadState(table_->id, input_id).value_or(WriteCheckpoint::State{}).token !=
          records.back().token) {
    add_unfinished_run(0, table_->id);
  }
  return records;
}

std::optional<InputRecord> ImportTarget::FindLastRun(RowSource& source, ImportPlan& plan) const {
  const uint64_t input_id = plan.command.input_id;
  std::optional<InputRecord> last_run;
  std::optional<InputRecord> last_table_run;  // Of the same table.
  // The rest of an interrupted run's input is unknown, so its record must outlast this run. That of
  // the shortest prefix also stands for the others.
  std::optional<InputRecord> shortest_run;
  bool must_add_shortest_run = false;
  for (InputRecord record : ListRecords(input_id)) {
    const bool is_known = record.identity != kUnknownIdentity;
    const uint64_t prefix_row_count = is_known ? record.identity.prefix_row_count : 0;
    const auto state = prefix_row_count != 0 ? LoadState(record.table_id, input_id) : std::nullopt;
    const bool is_extended =
        state && state->token == record.token && state->GetReservedPosition() > prefix_row_count;
    if (is_extended) record.identity = {state->input_checksum, state->GetReservedPosition()};
    const bool is_stored = record.name_hash != 0;
    const bool must_add =
        !record.is_finished && (!is_stored || (is_extended && record.table_id == table_->id));
    if (is_known && !source.HasIdentity(record.identity)) {
      if (must_add) plan.added_records.push_back(record);
      continue;
    }
    last_run = record;
    if (record.table_id == table_->id) last_table_run = record;
    if (prefix_row_count == 0 || record.table_id != table_->id) continue;
    if (!shortest_run ||
        record.identity.prefix_row_count < shortest_run->identity.prefix_row_count) {
      must_add_shortest_run = must_add;
      record = std::exchange(shortest_run, record).value_or(InputRecord{});
    }
    if (record.token != 0 && plan.replaced_record_tokens.size() < kMaxReplacedRecordCount) {
      plan.replaced_record_tokens.push_back(record.token);
    }
  }
  if (shortest_run) plan.kept_record_token = shortest_run->token;
  if (shortest_run && must_add_shortest_run) plan.added_records.push_back(*shortest_run);
  // After a rollback, the input is still that of this version, whatever a later one has got.
  return last_table_run && last_table_run->is_finished ? last_table_run : last_run;
}

bool ImportTarget::MayBeForgottenInput(RowSource& source, uint64_t input_id) const {
  if (!catalog_.has_forgotten_input.trailer) return false;
  source.CountRows();  // Completes the identity.
  return MayBeForgotten(client_, definition_.name,
                        {{.identity = source.GetIdentity(), .input_id = input_id},
                         {.identity = kUnknownIdentity, .input_id = input_id}});
}

bool ImportTarget::PlanRepetition(RowSource& source, const WriteCheckpoint& checkpoint,
                                  absl::FunctionRef<bool(const InputRecord&)> is_own_checkpoint,
                                  ImportPlan& plan) const {
  std::optional<InputRecord> run = FindLastRun(source, plan);
  if (options_.should_restart) return false;
  const bool is_forgotten = !run && MayBeForgottenInput(source, plan.command.input_id);
  if (is_forgotten) run = {.identity = source.GetIdentity()};
  if (!run) return false;
  const bool is_same_table = run->table_id == table_->id;
  if (checkpoint.GetState() && checkpoint.GetState()->token >= run->token &&
      is_own_checkpoint(*run)) {
    plan.continues_record = true;
    return false;
  }
  const bool is_finished = is_same_table && run->is_finished;
  if (MayRestartSilently(run->token, plan.command.input_id) &&
      !(is_finished && options_.should_resume)) {
    return false;
  }
  if (is_forgotten) {
    ThrowError(
        "an earlier run may have written this input, and the catalog has only a hash of its "
        "record. "
        "Pass --restart to write everything, also over newer writes");
  }
  if (is_finished) {
    PlanFinishedInput(*run, source, plan);
    return true;
  }
  if (is_same_table) {
    // Nothing has replaced a job that still runs, so an operator has deleted its checkpoint.
    if (!checkpoint.GetState() && IsRunning(*run)) return false;
    ThrowError(
        "an interrupted run has written a part of this input, and another import has replaced that "
        "run. Pass --restart to write everything again, also over newer writes");
  }
  // A version that was published lacks its absent rows on purpose, unlike a table that was created.
  const bool was_created = table_->switch_version == 0;
  const bool has_other_run =
      std::ranges::any_of(catalog_.inputs.trailer.value(), [&](const InputRecord& record) {
        return record.table_id == table_->id && record.input_id == plan.command.input_id &&
               IsRunning(record);
      });
  if (was_created && !has_other_run &&
      source.IsInputAbsent({client_, client::MakeTableInfo(*table_)}))
    return false;
  if (run->is_finished && run->identity == kUnknownIdentity) ThrowUnrecordedRepetition();
  ThrowError(
      "an {} run has written this input to version {}, and {} was {} since. Pass --restart to "
      "write "
      "everything to that version, also over newer writes",
      run->is_finished ? "earlier" : "interrupted", run->table_id, client::FormatReference(*table_),
      was_created ? "created and written" : "published");
}

// The run that has written this input may have been killed before it could report that.
void ImportTarget::PlanFinishedInput(const InputRecord& run, RowSource& source,
                                     ImportPlan& plan) const {
  const Table table(client_, client::MakeTableInfo(*table_));
  std::optional<uint64_t> row_count = source.CountRows();
  // If the record does not cover the whole input, only the stored rows can identify it.
  const bool is_known = run.identity != kUnknownIdentity;
  if (!row_count || !is_known) {
    const bool is_stored = (row_count || options_.should_resume) && source.IsInputStored(table);
    if (!is_stored && !is_known) ThrowUnrecordedRepetition();
    if (is_stored) row_count = source.CountRows();
  }
  if (!row_count) {
    ThrowError(
        "a finished import into this table began with the same {} MiB of rows, so this may be its "
        "repetition. Pass --restart to write these batches, also over newer writes",
        kIdentifyingBytes / kMiB);
  }
  if (options_.should_resume) {
    plan.finished_result = {table.GetInfo(), *row_count};
    plan.replaces_job = IsRunning(run);
    return;
  }
  // No row shows whether the import or a later writer has chosen its expiry time.
  if (table_->definition.time_to_live_ms != 0) {
    ThrowFinishedRepetition("a client may have given rows another time to live since");
  }
  if (is_known && !source.IsInputStored(table)) ThrowFinishedRepetition("rows have changed since");
  plan.should_rewrite = true;
}

protocol::BeginJob ImportTarget::MakeCommand(std::string job_name, uint64_t input_id) const {
  for (const protocol::TableRecord& table : catalog_.tables) {
    if (!options_.creates_version || !IsUnfinishedVersion(table) || &table == table_) continue;
    options_.on_notice(
        fmt::format("Another import of this table is unfinished. If it was abandoned, drop {}.",
                    client::FormatReference(table)));
  }
  return {.definition = definition_,
          .name = std::move(job_name),
          .input_id = input_id,
          .start_version = options_.start_version.value_or(catalog_.version),
          // A publication must not redirect the job to a version that the plan has not examined.
          .table_id = table_ != nullptr ? table_->id : table_id_,
          .creates_version = options_.creates_version && table_id_ == 0};
}

std::optional<std::string> CompareGivenOptions(const protocol::TableDefinition& actual,
                                               protocol::TableDefinition expected,
                                               const ImportOptions& options) {
  if (!options.has_initializer) expected.initializer = actual.initializer;
  if (!options.has_optimizer) expected.optimizer = actual.optimizer;
  if (!options.has_time_to_live) expected.time_to_live_ms = actual.time_to_live_ms;
  return protocol::CompareTrainingOptions(actual, expected);
}

std::string MakeJobName(const ImportOptions& options, const std::string& default_name) {
  std::string name =
      options.job_name.empty() ? default_name : fmt::format("--job {:?}", options.job_name);
  if (name.size() <= protocol::kMaxJobNameBytes) return name;
  const std::string suffix = fmt::format("... {:016x}", ComputeChecksum(name));
  return name.substr(0, protocol::kMaxJobNameBytes - suffix.size()) + suffix;
}

}  // namespace slotkv::bulk
