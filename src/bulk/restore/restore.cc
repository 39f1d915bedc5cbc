#include "bulk/restore/restore.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/throw_error.h"
#include "bulk/job.h"
#include "bulk/restore/record_writer.h"
#include "bulk/restore/restore_target.h"
#include "bulk/write_interrupt.h"
#include "client/core/batch_access.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/name_index.h"

namespace slotkv::bulk {
namespace {

using client::BatchAccess;
using protocol::CatalogReply;
using protocol::JobRecord;
using protocol::TableRecord;
using State = WriteCheckpoint::State;

constexpr std::chrono::milliseconds kPollInterval(50);

// One part of a restore. Each part has its own job and checkpoint, and all share the hidden tables.
// A part marks its checkpoint as complete before it reads the others', so at least one finds them
// all complete. That one makes the tables live.
class RestoreRun {
 public:
  RestoreRun(Client& client, Client& record_client, const RestoreOptions& options)
      : client_(client),
        record_client_(record_client),
        options_(options),
        start_version_(ReadJobs(client_).version),
        input_(options, [this] { interrupt_poller_.PollInterrupt(); }),
        target_(client, input_, options) {}

  RestoreResult Execute() {
    while (true) {
      try {
        return PlanAndWrite();
      } catch (const OutdatedPlan& outdated_plan) {
        start_version_ = outdated_plan.start_version;
      }
    }
  }

 private:
  RestoreResult PlanAndWrite() {
    if (!input_.HasSelection()) CheckLegacyCheckpoint(client_, "restore", options_.should_restart);
    const CatalogReply catalog = client::ReadCatalog(client_, {.includes_jobs = true});
    const WriteCheckpoint earlier = LoadCheckpoint(options_.part);
    const bool is_continued = target_.CheckStart(catalog, earlier);
    state_ = earlier.GetState().value_or(State{});
    // An earlier run has made the tables live, and was interrupted before its exit.
    const bool was_finished = is_continued ? (!options_.should_restart || input_.HasSelection()) &&
                                                 HasFinished(catalog, state_)
                                           : target_.CheckFinishedRestore(catalog, earlier);
    std::vector<WriteCheckpoint> checkpoints;
    if (was_finished) {
      if (is_continued) ReportResumption();
      options_.reporter.on_notice(std::string(kFinishedInputNotice));
      for (const TableRecord* const table : input_.MatchTables(catalog.tables)) {
        if (table != nullptr) tables_.push_back(*table);
      }
      checkpoints = LoadAllCheckpoints();
    } else {
      const Job job(client_, {.name = input_.GetJobName(),
                              .input_id = input_.GetInputId(),
                              .start_version = target_.AdvanceStartVersion(catalog, start_version_),
                              .part = options_.part});
      const bool has_predecessor = target_.FindRestoreJob(catalog) != nullptr;
      job.RunWrites([&] { WritePart(job, is_continued, has_predecessor); });
      const CatalogReply jobs = ReadJobs(client_);
      checkpoints = LoadAllCheckpoints();
      // Version zero finishes no restore of several parts, but tells whether another part has.
      if (!job.Finish(AreAllPartsComplete(jobs, checkpoints) ? jobs.version : 0).empty()) {
        return MakeResult(/*is_complete=*/false);
      }
    }
    if (input_.HasSelection()) PublishVersions();
    // The own checkpoint is last, so that a repetition removes the rest.
    for (size_t distance = 1; distance <= checkpoints.size(); ++distance) {
      checkpoints[(options_.part.index + distance) % checkpoints.size()].Remove();
    }
    return MakeResult(/*is_complete=*/true);
  }

  void WritePart(const Job& job, bool is_continued, bool has_predecessor) {
    // The superseded run may have made its first save, or its first writes, since CheckStart().
    WriteCheckpoint checkpoint = LoadCheckpoint(options_.part);
    is_continued |= checkpoint.GetState().value_or(State{}).token > state_.token;
    if (!is_continued && has_predecessor) target_.CheckIsEmpty();
    state_ = is_continued ? checkpoint.GetState().value_or(State{}) : State{};
    if (options_.should_restart) {
      state_ = {.contents_id = state_.contents_id};
    } else if (is_continued) {
      ReportResumption();
    }
    state_.token = job.GetToken();
    state_.is_complete = SLOTKV_PLANTED_BUG("restore_part_completes_early");
    checkpoint.Save(state_);
    job.RecordInput({.identity = target_.GetIdentity()});
    if (input_.HasOtherKeys()) WaitUntilAllPartsHaveBegun();

    tables_ = AddTables();
    const uint64_t contents_id = input_.ComputeContentsId(tables_);
    if (contents_id != state_.contents_id && state_.contents_id != 0 &&
        state_.written_position >= input_.GetFirstRowPosition()) {
      state_ = {.token = state_.token, .written_position = input_.GetFirstRowPosition()};
    }
    state_.contents_id = contents_id;
    checkpoint.Save(state_);
    expired_count_ = WriteRecords(record_client_, input_, tables_, checkpoint, options_);
    if (input_.ComputeContentsId(client::ReadCatalog(client_).tables) != contents_id) {
      ThrowError("a table was dropped during the restore; repeat the command to restore it again");
    }
    if (options_.part.count == 1) return;
    state_ = *checkpoint.GetState();
    state_.is_complete = true;
    checkpoint.Save(state_);
  }

  // A part begins its job after its checks. Keys are visible once they are written, unlike rows.
  void WaitUntilAllPartsHaveBegun() const {
    if (options_.part.count == 1) return;
    const Instant deadline =
        BatchAccess::GetTime(client_) + BatchAccess::GetDefaultTimeout(client_);
    while (true) {
      const std::vector<JobRecord> jobs = ListOwnJobs(ReadJobs(client_));
      if (jobs.size() == options_.part.count) return;
      if (std::ranges::count(jobs, state_.token, &JobRecord::token) == 0) {
        ThrowError("{}", protocol::kSupersededMessage);
      }
      if (BatchAccess::GetTime(client_) >= deadline || client_.IsInterrupted()) {
        Part part{0, options_.part.count};
        while (std::ranges::count(jobs, part, &JobRecord::part) > 0) ++part.index;
        ThrowError(
            "part {} of the restore has not passed its checks within the timeout; start it, "
            "and repeat the command",
            part.index);
      }
      BatchAccess::SleepUntil(client_, BatchAccess::GetTime(client_) + kPollInterval);
    }
  }

  // Returns the ID that new table IDs must exceed. No table may adopt dumped rows that have no
  // table. The IDs that follow the dump's may belong to a history that a rollback has discarded.
  protocol::TableId DrawMinLastTableId() const {
    if (input_.HasSelection()) return 0;
    // An ordinary key can resemble a row of any ID. The catalog's limit must cancel neither this
    // gap nor those of later restores, which keep the IDs that follow it.
    const auto limit_id = [](protocol::TableId id) {
      constexpr protocol::TableId kReservedIdCount = 4096 * protocol::kMaxTableIdGap;
      return id > protocol::kMaxRequestedId ? protocol::kMaxRequestedId - kReservedIdCount : id;
    };
    protocol::TableId table_id = limit_id(input_.GetSource().GetDescription().last_row_table_id);
    for (const protocol::AddTables::Table& table : input_.GetTables()) {
      table_id = std::max(table_id, limit_id(table.preferred_id));
    }
    return table_id == 0 ? 0 : table_id + client_.CreateWriteId().nonce % protocol::kMaxTableIdGap;
  }

  // Returns the cluster's table for each of the input's, after creating those that are absent.
  std::vector<TableRecord> AddTables() const {
    constexpr size_t kMaxEncodedTableBytes = protocol::kMaxTableNameBytes + 128;
    // An aborted restore of data format 2 leaves rows that have no table.
    const std::set<uint64_t> used_ids =
        options_.should_merge && !input_.HasSelection() && state_.contents_id == 0
            ? target_.ListTableIdsWithRows()
            : std::set<uint64_t>();
    const protocol::TableId min_last_table_id = DrawMinLastTableId();
    std::vector<TableRecord> tables;
    for (auto dumped = input_.GetTables().begin(); dumped != input_.GetTables().end();) {
      protocol::AddTables command{
          .token = state_.token,
          .min_last_table_id =
              std::max(min_last_table_id, used_ids.empty() ? 0 : *used_ids.rbegin())};
      for (size_t size = 2 * kMaxEncodedTableBytes;
           size < protocol::kMaxCatalogRequestBytes && dumped != input_.GetTables().end();
           ++dumped) {
        protocol::AddTables::Table& table = command.tables.emplace_back(*dumped);
        if (used_ids.contains(table.preferred_id)) table.preferred_id = 0;
        size += EncodeRecord(table).size();
      }
      std::ranges::move(client::ChangeCatalog(client_, command).tables, std::back_inserter(tables));
    }
    if (min_last_table_id > (tables.empty() ? 0 : tables.back().id)) {
      client::ChangeCatalog(client_, protocol::AddTables{state_.token, {}, min_last_table_id});
    }
    return tables;
  }

  bool AreAllPartsComplete(const CatalogReply& catalog,
                           std::span<const WriteCheckpoint> checkpoints) const {
    const auto is_complete = [&](const JobRecord& job) {
      const State state = checkpoints[job.part.index].GetState().value_or(State{});
      return state.is_complete && state.token == job.token;
    };
    return std::ranges::count_if(ListOwnJobs(catalog), is_complete) == options_.part.count;
  }

  // Requires: the restore's job has finished. Another part may be publishing too.
  void PublishVersions() const {
    for (int attempt_count = 1;; ++attempt_count) {
      const CatalogReply catalog = client::ReadCatalog(client_);
      protocol::Publish command{.start_version = catalog.version};
      for (const TableRecord& restored : tables_) {
        const TableRecord* const table = client::FindServedTable(catalog, restored.id);
        if (table == nullptr) {
          ThrowError("a restored version was dropped; pass --restart to restore it again");
        }
        if (table->role != protocol::VersionRole::kStaged) continue;
        const auto published = std::ranges::find_if(catalog.tables, [&](const TableRecord& other) {
          return other.IsPublished() && other.definition.name == table->definition.name;
        });
        command.changes.push_back(
            {table->id, published == catalog.tables.end() ? 0 : published->id});
      }
      ThrowIfInterrupted(client_);
      try {
        if (!command.changes.empty()) client::ChangeCatalog(client_, command);
        return;
      } catch (const TableError& error) {
        if (error.GetCode() == TableError::Code::kConflict && attempt_count == 1) continue;
        ThrowError("cannot publish the restored versions; repeat the command to do so: {}",
                   error.what());
      }
    }
  }

  void ReportResumption() const {
    options_.reporter.on_notice(fmt::format("Resuming after {} records.", state_.written_position));
  }

  RestoreResult MakeResult(bool is_complete) const {
    if (expired_count_ > 0) {
      options_.reporter.on_notice(fmt::format(
          "{} records have expired since the dump, and have replaced no key.", expired_count_));
    }
    return {input_.GetRestoredCount() - expired_count_, is_complete};
  }

  std::vector<JobRecord> ListOwnJobs(CatalogReply catalog) const {
    std::erase_if(catalog.jobs, [this](const JobRecord& job) {
      return job.table_id != 0 || job.input_id != input_.GetInputId() ||
             job.name != input_.GetJobName() || job.part.count != options_.part.count;
    });
    return std::move(catalog.jobs);
  }

  WriteCheckpoint LoadCheckpoint(const Part& part) const {
    return {client_, 0, ComputeCheckpointId(input_.GetInputId(), part),
            input_.HasSelection() ? input_.GetJobName() : ""};
  }

  std::vector<WriteCheckpoint> LoadAllCheckpoints() const {
    std::vector<WriteCheckpoint> checkpoints;
    checkpoints.reserve(options_.part.count);
    for (uint32_t index = 0; index < options_.part.count; ++index) {
      checkpoints.push_back(LoadCheckpoint({index, options_.part.count}));
    }
    return checkpoints;
  }

  Client& client_;
  Client& record_client_;
  const RestoreOptions& options_;
  protocol::CatalogVersion start_version_;  // From before the files were checked.
  InterruptPoller interrupt_poller_{client_};
  const RestoreInput input_;
  const RestoreTarget target_;
  State state_;                      // Of the checkpoint, without the progress of the writes.
  std::vector<TableRecord> tables_;  // Of the cluster, for each table of `input_`.
  uint64_t expired_count_ = 0;
};

}  // namespace

uint64_t CheckDump(const RestoreOptions& options) {
  return RestoreInput(options).GetRestoredCount();
}

RestoreResult ExecuteRestore(Client& client, Client& record_client, const RestoreOptions& options) {
  return RestoreRun(client, record_client, options).Execute();
}

}  // namespace slotkv::bulk
