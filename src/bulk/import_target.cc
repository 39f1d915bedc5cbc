#include "bulk/import_target.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {
namespace {

bool IsUnfinishedVersion(const protocol::TableRecord& table) {
  return table.state == protocol::TableState::kImporting && !table.IsPublished();
}

}  // namespace

ImportTarget::ImportTarget(Client& client, TableSchema schema, const ImportOptions& options)
    : options_(options) {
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

const protocol::EndedJob* ImportTarget::FindLastJob(uint64_t input_id) const {
  if (table_ == nullptr || options_.should_restart) return nullptr;
  const auto is_running = [&](const protocol::JobRecord& job) {
    return job.table_id == table_->id && job.input_id == input_id;
  };
  if (std::ranges::any_of(catalog_.jobs, is_running)) return nullptr;
  // The last job of each version that has preceded the table, by table ID.
  std::map<protocol::TableId, const protocol::EndedJob*> earlier_jobs;
  const uint64_t name_hash = ComputeChecksum(definition_.name);
  const protocol::EndedJob* last_job = nullptr;
  for (const protocol::EndedJob& job : catalog_.ended_jobs) {
    if (job.input_id != input_id) continue;
    if (job.table_id == table_->id) {
      last_job = &job;
    } else if (table_id_ == 0 && job.table_name_hash == name_hash &&
               job.token < table_->switch_version) {
      earlier_jobs[job.table_id] = &job;
    }
  }
  // An import into a staged version does not settle an unfinished one, which may have other rows.
  if (last_job != nullptr && last_job->token > table_->switch_version) return last_job;
  for (const auto& [table_id, job] : earlier_jobs) {
    if (!job->is_finished) return job;
  }
  return last_job;
}

void ImportTarget::CheckReplacedImport(uint64_t input_id) const {
  const protocol::EndedJob* const job = FindLastJob(input_id);
  if (job == nullptr || job->is_finished || job->table_id == table_->id) return;
  ThrowError(
      "an interrupted run has written to version {}, and {} was published since. Pass --restart to "
      "write everything to that version, also over newer writes",
      job->table_id, client::FormatReference(*table_));
}

std::optional<uint64_t> ImportTarget::FindFinishedContentsId(uint64_t input_id) const {
  const protocol::EndedJob* const job = FindLastJob(input_id);
  if (job == nullptr || !catalog_.receipts.trailer) return std::nullopt;
  const std::vector<protocol::ImportReceipt>& receipts = *catalog_.receipts.trailer;
  const auto receipt = std::ranges::find(receipts, job->token, &protocol::ImportReceipt::token);
  return receipt == receipts.end() ? std::nullopt : std::optional(receipt->contents_id);
}

void ImportTarget::PlanRewrite(ImportPlan& plan) const {
  plan.rewritten_table = client::MakeTableInfo(*table_);
  plan.replaces_job = std::ranges::any_of(catalog_.jobs, [&](const protocol::JobRecord& job) {
    return job.table_id == table_->id && job.name == plan.command.name;
  });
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
