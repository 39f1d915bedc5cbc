#include "tools/bulk/import_plan.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>

#include "base/checksum.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/table_definition.h"
#include "tools/bulk/write_checkpoint.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using State = WriteCheckpoint::State;

std::string FormatPaths(const ImportInput& input) {
  return fmt::format("--ids {:?} --rows {:?}", canonical(input.GetIdsPath()).string(),
                     canonical(input.GetRowsPath()).string());
}

// Returns the start of the job name that data format 3 has for `input`. The checksum of samples of
// the IDs file distinguishes the parts of a table that have equal paths.
std::string FormatMigratedNamePrefix(const ImportInput& input) {
  constexpr uint64_t kSampleCount = 64;
  constexpr uint64_t kSampleBytes = 4096;
  const File ids_file(input.GetIdsPath(), O_RDONLY);
  const uint64_t file_bytes = ids_file.GetSize();
  uint64_t checksum = file_bytes;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t offset = file_bytes * index / kSampleCount;
    checksum = ComputeChecksum(ids_file.Read(offset, std::min(kSampleBytes, file_bytes - offset)),
                               checksum);
  }
  return fmt::format("{} (IDs {:016x}, ", FormatPaths(input), checksum);
}

// Equal paths in two containers of one host are different directories.
std::string FormatLocation(const ImportInput& input) {
  utsname system{};
  struct stat directory {};
  if (uname(&system) != 0 ||
      stat(canonical(input.GetIdsPath()).parent_path().c_str(), &directory) != 0) {
    ThrowSystemError("cannot stat the directory of {}", input.GetIdsPath().string());
  }
  return fmt::format("{} (host {}, directory {}:{})", FormatPaths(input), system.nodename,
                     directory.st_dev, directory.st_ino);
}

std::string MakeJobName(const ImportInput& input, const ImportOptions& options) {
  std::string name = options.job_name.empty() ? FormatLocation(input)
                                              : fmt::format("--job {:?}", options.job_name);
  if (name.size() <= protocol::kMaxJobNameBytes) return name;
  const std::string suffix = fmt::format("... {:016x}", ComputeChecksum(name));
  return name.substr(0, protocol::kMaxJobNameBytes - suffix.size()) + suffix;
}

class ImportPlanner {
 public:
  ImportPlanner(Client& client, ImportInput& input, const ImportOptions& options)
      : client_(client), input_(input), options_(options) {
    if (table_ == nullptr) return;
    if (const auto error = protocol::CompareTableDefinitions(table_->definition, definition_)) {
      ThrowError("{}", *error);
    }
    CheckLegacyCheckpoint(client, fmt::format("latest:{}", table_->id),
                          options.should_restart || IsTableHidden());
    for (const auto& job : catalog_.jobs) LoadCheckpoint(job);
    for (const auto& job : catalog_.ended_jobs) {
      if (!job.is_finished) LoadCheckpoint(job);
    }
  }

  ImportPlan CreatePlan() {
    std::set<uint64_t> sent_counts;
    for (const auto& [input_id, state] : checkpoints_) {
      sent_counts.insert(state.GetReservedPosition());
    }
    const uint64_t contents_id = input_.CaptureChecksum(std::move(sent_counts));
    // Empty parts of one table must not conflict with each other.
    const uint64_t input_id = std::max<uint64_t>(
        input_.GetRowCount() > 0 ? input_.ComputeIdsChecksum() : ComputeChecksum(job_name_), 1);
    ImportPlan plan{.command = {.definition = definition_,
                                .name = job_name_,
                                .input_id = input_id,
                                .start_version = catalog_.version},
                    .contents_id = contents_id,
                    .earlier_input_id = input_id,
                    .should_resume = !options_.should_restart};
    if (table_ == nullptr) return plan;
    const WriteCheckpoint checkpoint(client_, table_->id, input_id);
    const std::optional<State>& state = checkpoint.GetState();
    if (!state || state->contents_id != contents_id) {
      if (state) checkpoints_[input_id] = *state;
      PlanNewInput(plan);
    } else if (!options_.should_restart && !options_.should_resume) {
      const std::optional<std::string_view> ambiguity = FindAmbiguity(checkpoint, input_id);
      if (ambiguity) plan.should_resume = ResolveAmbiguity(*ambiguity);
    }
    return plan;
  }

 private:
  bool IsTableHidden() const { return table_->state == protocol::TableState::kImporting; }

  void LoadCheckpoint(const auto& job) {
    if (job.table_id != table_->id || checkpoints_.contains(job.input_id)) return;
    const WriteCheckpoint checkpoint(client_, job.table_id, job.input_id);
    if (checkpoint.GetState()) checkpoints_[job.input_id] = *checkpoint.GetState();
  }

  const protocol::JobRecord* FindJob(const auto& predicate) const {
    const auto job = std::ranges::find_if(catalog_.jobs, [&](const protocol::JobRecord& record) {
      return record.table_id == table_->id && predicate(record);
    });
    return job == catalog_.jobs.end() ? nullptr : &*job;
  }

  // Returns whether to resume. No client can have written to a hidden table.
  bool ResolveAmbiguity(std::string_view cause) const {
    if (!options_.should_resume && !options_.should_restart && !IsTableHidden()) {
      ThrowAmbiguousRepetition(cause);
    }
    return options_.should_resume;
  }

  // Returns whether an import of another input may have begun since `state` was saved.
  bool MayFollowOtherImport(const State& state, uint64_t input_id) const {
    const auto is_later_import = [&](const auto& job) {
      return job.table_id == table_->id && job.input_id != input_id && job.token > state.token;
    };
    const std::vector<protocol::EndedJob>& ended_jobs = catalog_.ended_jobs;
    return std::ranges::any_of(catalog_.jobs, is_later_import) ||
           std::ranges::any_of(ended_jobs, is_later_import) ||
           (ended_jobs.size() == protocol::Catalog::kMaxEndedJobCount &&
            ended_jobs.front().end_version > state.token);
  }

  // Returns why a command with the input of `checkpoint` may be meant as a new import, or nullopt.
  std::optional<std::string_view> FindAmbiguity(const WriteCheckpoint& checkpoint,
                                                uint64_t input_id) {
    const State& state = *checkpoint.GetState();
    if (state.GetReservedPosition() == 0) return std::nullopt;
    if (checkpoint.IsStale()) return kStaleCheckpointCause;
    if (MayFollowOtherImport(state, input_id) &&
        !input_.IsPrefixStored({client_, client::MakeTableInfo(*table_)}, state.written_position)) {
      return "another import, of other files, may have replaced that part";
    }
    return std::nullopt;
  }

  // Completes `plan` for contents that no checkpoint describes.
  void PlanNewInput(ImportPlan& plan) const {
    // The job of an import of data format 3 has no input ID. It cannot resume, so only --restart
    // replaces it.
    const auto is_migrated_job = [prefix = FormatMigratedNamePrefix(input_)](const auto& job) {
      return job.input_id == 0 && job.name.starts_with(prefix);
    };
    if (const auto* const job = FindJob(is_migrated_job); job && options_.should_restart) {
      plan.command.replaced_token = job->token;
    }

    const auto* const named_job = FindJob([&](const auto& job) { return job.name == job_name_; });
    const uint64_t replaced_input_id =
        named_job != nullptr ? named_job->input_id : plan.command.input_id;
    for (const auto& [input_id, state] : checkpoints_) {
      const uint64_t sent_count = state.GetReservedPosition();
      if (sent_count == 0 || !input_.HasPrefix(sent_count, state.input_checksum) ||
          (IsTableHidden() && input_id != replaced_input_id)) {
        continue;
      }
      plan.earlier_input_id = input_id;
      plan.should_resume = ResolveAmbiguity("its files had other contents after that part");
      const auto* const job =
          FindJob([&](const auto& record) { return record.input_id == plan.earlier_input_id; });
      if (job != nullptr) plan.command.replaced_token = job->token;
      return;
    }
    if (!checkpoints_.contains(replaced_input_id)) return;
    fmt::print(stderr,
               "Starting from the beginning: the files have changed since the interrupted import, "
               "whose rows remain in the table.\n");
    // In a live table, a checkpoint of other IDs stays, to keep a repetition from reverting
    // clients' writes.
    if (!IsTableHidden()) return;
    plan.earlier_input_id = replaced_input_id;
    plan.should_resume = false;
  }

  Client& client_;
  ImportInput& input_;
  const ImportOptions& options_;
  const protocol::TableDefinition definition_ =
      client::MakeTableDefinition(input_.MakeSchema(options_.table_name));
  const std::string job_name_ = MakeJobName(input_, options_);
  const protocol::CatalogReply catalog_ =
      client::ReadCatalog(client_, {.name = options_.table_name, .includes_jobs = true});
  const protocol::TableRecord* const table_ = client::FindServedTable(catalog_);  // May be null.
  std::map<uint64_t, State> checkpoints_;  // Of the table's unfinished imports, by input ID.
};

}  // namespace

ImportPlan PlanImport(Client& client, ImportInput& input, const ImportOptions& options) {
  return ImportPlanner(client, input, options).CreatePlan();
}

}  // namespace slotkv::tools
