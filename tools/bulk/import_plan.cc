#include "tools/bulk/import_plan.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>

#include "base/checksum.h"
#include "bulk/import_target.h"
#include "bulk/job.h"
#include "client/table/table_catalog.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using bulk::ImportOptions;
using bulk::ImportPlan;
using State = bulk::WriteCheckpoint::State;

std::string FormatPaths(const ImportInput& input) {
  if (!input.HasIdsFile())
    return fmt::format("--rows {:?}", canonical(input.GetRowsPath()).string());
  return fmt::format("--ids {:?} --rows {:?}", canonical(input.GetIdsPath()).string(),
                     canonical(input.GetRowsPath()).string());
}

// Returns the start of the job name that data format 3 has for `input`. The checksum of samples of
// the IDs file distinguishes the parts of a table that have equal paths.
std::string FormatMigratedNamePrefix(const ImportInput& input) {
  constexpr uint64_t kSampleCount = 64;
  constexpr uint64_t kSampleBytes = 4096;
  const bulk::File ids_file(input.GetIdsPath(), O_RDONLY);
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

class ImportPlanner {
 public:
  ImportPlanner(Client& client, ImportInput& input, const ImportOptions& options)
      : client_(client), input_(input), options_(options) {
    // An import replaces every row of an earlier one with the same IDs. Empty parts of one table
    // must not conflict with each other.
    input_id_ = std::max<uint64_t>(
        input_.GetRowCount() > 0 ? input_.ComputeIdsChecksum() : ComputeChecksum(job_name_), 1);
    target_.SelectInterruptedVersion(input_id_);
    table_ = target_.GetTable();
    if (table_ == nullptr) return;
    bulk::CheckLegacyCheckpoint(client, fmt::format("latest:{}", table_->id),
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
    ImportPlan plan{.command = target_.MakeCommand(job_name_, input_id_),
                    .earlier_input_id = input_id_,
                    .should_resume = !options_.should_restart};
    if (table_ == nullptr) return plan;
    const bulk::WriteCheckpoint checkpoint(client_, table_->id, input_id_);
    const std::optional<State>& state = checkpoint.GetState();
    const auto has_same_contents = [&](const auto&) { return state->contents_id == contents_id; };
    if (target_.PlanRepetition(input_, checkpoint, has_same_contents, plan)) return plan;
    if (!state || state->contents_id != contents_id) {
      if (state) checkpoints_[input_id_] = *state;
      PlanNewInput(plan);
    } else if (!options_.should_restart && !options_.should_resume) {
      const std::optional<std::string_view> ambiguity = FindAmbiguity(checkpoint, input_id_);
      if (ambiguity) plan.should_resume = ResolveAmbiguity(*ambiguity, *state);
      plan.needs_comparison = target_.MayFollowOtherImport(*state, input_id_);
    }
    // The rows of the interrupted run may have expired, and the table must appear whole.
    if (IsTableHidden() && table_->definition.time_to_live_ms != 0 && !options_.should_resume) {
      plan.should_resume = false;
    }
    return plan;
  }

 private:
  bool IsTableHidden() const { return table_->state == protocol::TableState::kImporting; }

  void LoadCheckpoint(const auto& job) {
    if (job.table_id != table_->id || checkpoints_.contains(job.input_id)) return;
    const bulk::WriteCheckpoint checkpoint(client_, job.table_id, job.input_id);
    if (checkpoint.GetState()) checkpoints_[job.input_id] = *checkpoint.GetState();
  }

  const protocol::JobRecord* FindJob(const auto& predicate) const {
    const auto job = std::ranges::find_if(catalog_.jobs, [&](const protocol::JobRecord& record) {
      return record.table_id == table_->id && predicate(record);
    });
    return job == catalog_.jobs.end() ? nullptr : &*job;
  }

  // Returns whether to resume the run of `state`.
  bool ResolveAmbiguity(std::string_view cause, const State& state) const {
    if (!options_.should_resume && !options_.should_restart &&
        !target_.MayRestartSilently(state.token, input_id_)) {
      bulk::ThrowAmbiguousRepetition(cause);
    }
    return options_.should_resume;
  }

  // Returns why a command with the input of `checkpoint` may be meant as a new import, or nullopt.
  std::optional<std::string_view> FindAmbiguity(const bulk::WriteCheckpoint& checkpoint,
                                                uint64_t input_id) {
    const State& state = *checkpoint.GetState();
    if (state.GetReservedPosition() == 0) return std::nullopt;
    if (!IsTableHidden() && checkpoint.IsStale()) return bulk::kStaleCheckpointCause;
    if (target_.MayFollowOtherImport(state, input_id) &&
        !input_.IsPrefixStored({client_, client::MakeTableInfo(*table_)}, state.written_position,
                               state.GetReservedPosition())) {
      return "another import, of other files, may have replaced that part";
    }
    return std::nullopt;
  }

  // Completes `plan` for contents that the checkpoint of `input_id_` does not describe.
  void PlanNewInput(ImportPlan& plan) const {
    // Builds without input records have copied the checkpoint of a replaced import to this key.
    const uint64_t contents_id = input_.GetIdentity().contents_id;
    if (const bulk::WriteCheckpoint copy(client_, table_->id, contents_id); copy.GetState()) {
      plan.earlier_input_id = contents_id;
      plan.should_resume = ResolveAmbiguity(bulk::kOtherImportCause, *copy.GetState());
      return;
    }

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
      plan.should_resume = ResolveAmbiguity("its files had other contents after that part", state);
      const auto* const job =
          FindJob([&](const auto& record) { return record.input_id == plan.earlier_input_id; });
      if (job != nullptr) plan.command.replaced_token = job->token;
      return;
    }
    if (!checkpoints_.contains(replaced_input_id)) return;
    options_.on_notice(
        "Starting from the beginning: the files have changed since the interrupted import, "
        "whose rows remain in the table.");
    // In a live table, a checkpoint of other IDs stays, to keep a repetition from reverting
    // clients' writes.
    if (!IsTableHidden()) return;
    plan.earlier_input_id = replaced_input_id;
    plan.should_resume = false;
  }

  Client& client_;
  ImportInput& input_;
  const ImportOptions& options_;
  bulk::ImportTarget target_{client_, input_.MakeSchema(), options_};
  const protocol::CatalogReply& catalog_ = target_.GetCatalog();
  const std::string job_name_ = bulk::MakeJobName(options_, FormatLocation(input_));
  uint64_t input_id_ = 0;
  const protocol::TableRecord* table_ = nullptr;  // Null if the import creates it.
  std::map<uint64_t, State> checkpoints_;         // Of the table's unfinished imports, by input ID.
};

}  // namespace

bulk::ImportResult ImportFiles(Client& client, Client& row_client, ImportInput& input,
                               ImportOptions options) {
  while (true) {
    try {
      return ExecuteImport(client, row_client, input,
                           ImportPlanner(client, input, options).CreatePlan(), options);
    } catch (const bulk::OutdatedPlan& outdated_plan) {
      options.start_version = outdated_plan.start_version;
    }
  }
}

}  // namespace slotkv::tools
