#include "bulk/import_target.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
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
  const bool has_training_options = schema != TableSchema{.name = schema.name,
                                                          .dtype = schema.dtype,
                                                          .dimension = schema.dimension,
                                                          .id_bytes = schema.id_bytes};
  if (options.creates_version) {
    if (has_training_options || table->definition.dtype != definition_.dtype) return;
    definition_.initializer = table->definition.initializer;
    definition_.optimizer = table->definition.optimizer;
    definition_.time_to_live_ms = table->definition.time_to_live_ms;
    return;
  }
  auto error = protocol::CompareTableDefinitions(table->definition, definition_);
  if (!error && has_training_options) {
    error = protocol::CompareTrainingOptions(table->definition, definition_);
  }
  if (error) throw TableError(TableError::Code::kSchemaMismatch, *error);
  table_ = table;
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
  const auto is_later_import = [&](const auto& job) {
    return job.table_id == table_->id && job.input_id != input_id && job.token > state.token;
  };
  const std::vector<protocol::EndedJob>& ended_jobs = catalog_.ended_jobs;
  return std::ranges::any_of(catalog_.jobs, is_later_import) ||
         std::ranges::any_of(ended_jobs, is_later_import) ||
         (ended_jobs.size() == protocol::Catalog::kMaxEndedJobCount &&
          ended_jobs.front().end_version > state.token);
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
          .start_version = catalog_.version,
          .table_id = table_id_,
          .creates_version = options_.creates_version && table_id_ == 0};
}

std::string MakeJobName(const ImportOptions& options, const std::string& default_name) {
  std::string name =
      options.job_name.empty() ? default_name : fmt::format("--job {:?}", options.job_name);
  if (name.size() <= protocol::kMaxJobNameBytes) return name;
  const std::string suffix = fmt::format("... {:016x}", ComputeChecksum(name));
  return name.substr(0, protocol::kMaxJobNameBytes - suffix.size()) + suffix;
}

}  // namespace slotkv::bulk
