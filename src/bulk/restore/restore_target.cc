#include "bulk/restore/restore_target.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/format/reserved_keys.h"
#include "bulk/job.h"
#include "bulk/write_interrupt.h"
#include "client/core/batch_access.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/catalog.h"

namespace slotkv::bulk {
namespace {

using protocol::TableRecord;
using State = WriteCheckpoint::State;

constexpr size_t kMaxCheckedKeyCount = 256;  // Per batch.
constexpr size_t kScannedSlotCount = 128;    // Per batch.
constexpr std::string_view kLaterPublicationCause =
    "this restore would replace a version that may have been published since";

// Passes the keys of the slots of `part` to `is_match`, and returns the first that it accepts.
std::optional<std::string> SearchKeys(Client& client, const Part& part, const ScanOptions& options,
                                      absl::FunctionRef<bool(std::string_view)> is_match) {
  const std::vector<SlotId> slots = ListSlots(part, client::BatchAccess::GetSlotCount(client));
  InterruptPoller interrupt_poller(client);
  for (size_t index = 0; index < slots.size();) {
    ScanState state{.started_slot_count = kSlotCount};
    while (index < slots.size() && state.cursors.size() < kScannedSlotCount) {
      state.cursors.push_back({slots[index++]});
    }
    for (Scanner scanner(client, options, std::move(state)); !scanner.IsDone();) {
      interrupt_poller.PollInterrupt();
      if (const Status status = scanner.ReadPages(); status != Status::kOk) {
        ThrowError("a scan failed: {} Repeat the command to resume.", DescribeStatus(status));
      }
      for (const ScanItem& page : scanner.GetPages()) {
        const auto entry = std::ranges::find_if(page.entries, is_match, &ScanEntry::key);
        if (entry != page.entries.end()) return std::string(entry->key);
      }
    }
  }
  return std::nullopt;
}

bool IsLive(const TableRecord* table) {
  return table != nullptr && table->state == protocol::TableState::kLive;
}

bool IsStaged(const TableRecord* table) {
  return table != nullptr && table->role == protocol::VersionRole::kStaged;
}

}  // namespace

bool HasFinished(const protocol::CatalogReply& catalog, const State& state) {
  return std::ranges::any_of(catalog.ended_jobs, [&](const protocol::EndedJob& job) {
    return job.token == state.token && job.is_finished;
  });
}

bool RestoreTarget::CheckStart(const protocol::CatalogReply& catalog,
                               const WriteCheckpoint& checkpoint) const {
  const std::optional<State>& state = checkpoint.GetState();
  // Only this restore writes to its versions until they are live.
  if (input_.HasSelection()) {
    if (!state || state->contents_id != input_.ComputeContentsId(catalog.tables)) return false;
    const std::vector<const TableRecord*> tables = input_.MatchTables(catalog.tables);
    if (!options_.should_restart && !options_.should_resume &&
        std::ranges::any_of(tables, IsStaged) && MayReplaceLaterTable(catalog, state->token)) {
      ThrowAmbiguousRepetition(kLaterPublicationCause);
    }
    if (std::ranges::none_of(tables, IsLive)) return true;
    return HasFinished(catalog, *state) &&
           (!options_.should_restart || std::ranges::any_of(tables, IsStaged));
  }
  if (state && !IsObsolete(catalog, *state) && !IsAbandoned(catalog, checkpoint)) {
    if (input_.HasOtherKeys() && !options_.should_restart && !options_.should_resume &&
        checkpoint.IsStale()) {
      ThrowAmbiguousRepetition(kStaleCheckpointCause);
    }
    return true;
  }
  const protocol::JobRecord* const job = FindRestoreJob(catalog);
  // The part's slots can still be empty. Superseding that run could then make both fail.
  const bool is_other_restore_starting =
      job != nullptr && job->input_id != input_.GetInputId() &&
      (job->part.count > 1 || options_.part.count > 1 ||
       WriteCheckpoint(client_, 0, job->input_id).GetState().value_or(State{}).written_position ==
           0);
  CheckIsEmpty();
  if (options_.should_restart) return false;
  if (is_other_restore_starting && !options_.should_merge) {
    ThrowError(
        "a restore of another dump has begun to write to this cluster; if it has ended, pass "
        "--restart");
  }
  if (input_.HasOtherKeys() && state && state->GetReservedPosition() > 0 && FindKey()) {
    ThrowError(
        "an interrupted restore of this dump cannot resume, because its tables were dropped or "
        "another dump was restored, or this one in other parts; pass --restart to write every key "
        "again, also over newer writes");
  }
  const std::optional<protocol::EndedJob> previous = FindPreviousRestore(catalog);
  if (input_.HasOtherKeys() && previous && previous->input_id == input_.GetInputId() &&
      !previous->is_finished && previous->part.count != options_.part.count &&
      (previous->end_version == 0 || FindKey())) {
    ThrowError(
        "an interrupted restore of this dump has the part count {}; repeat it with that count, or "
        "pass --restart to write every key again, also over newer writes",
        previous->part.count);
  }
  return false;
}

bool RestoreTarget::CheckFinishedRestore(const protocol::CatalogReply& catalog,
                                         const WriteCheckpoint& checkpoint) const {
  if (options_.should_restart) return false;
  const std::optional<protocol::InputRecord> run =
      FindLastRun(catalog, /*includes_other_parts=*/false);
  if (input_.HasSelection()) {
    const std::vector<const TableRecord*> tables = input_.MatchTables(catalog.tables);
    if (!std::ranges::all_of(tables, IsLive)) {
      const std::optional<State>& state = checkpoint.GetState();
      const auto is_published = [&](const TableRecord& table) {
        return table.IsPublished() && input_.HasTableName(table.definition.name);
      };
      const auto is_importing = [](const TableRecord* table) {
        return table != nullptr && !IsLive(table);
      };
      const bool has_finished =
          (run && run->is_finished) || (state && HasFinished(catalog, *state)) ||
          (std::ranges::any_of(tables, IsLive) && std::ranges::none_of(tables, is_importing));
      if (has_finished && std::ranges::any_of(catalog.tables, is_published)) {
        ThrowError(
            "a version that an earlier run has restored was dropped since; pass --restart to "
            "restore it again, also over newer writes");
      }
      // This part may have no checkpoint, although the restore began before the publication.
      const auto last_run = FindLastRun(catalog, /*includes_other_parts=*/true);
      if (last_run && !options_.should_resume && MayReplaceLaterTable(catalog, last_run->token)) {
        ThrowAmbiguousRepetition(kLaterPublicationCause);
      }
      return false;
    }
  } else {
    // CheckIsEmpty() has refused a cluster that still has the dump's tables.
    const std::optional<protocol::EndedJob> previous = FindPreviousRestore(catalog);
    // The job of an earlier release has no record.
    const bool has_finished =
        run ? run->is_finished
            : previous && previous->is_finished && previous->input_id == input_.GetInputId();
    // CheckStart() has decided on an unfinished run whose checkpoint this part has.
    if (!input_.HasOtherKeys() || !options_.should_merge ||
        !(has_finished || (run && !checkpoint.GetState())) || !FindKey()) {
      return false;
    }
    if (!has_finished || !input_.GetTables().empty()) {
      ThrowError(
          "an earlier run has written keys of this dump, and cannot resume; pass --restart to "
          "write "
          "every key again, also over newer writes");
    }
  }
  if (!options_.should_resume) ThrowFinishedRepetition("clients may have written since");
  return true;
}

bool RestoreTarget::MayReplaceLaterTable(const protocol::CatalogReply& catalog,
                                         protocol::WriterToken token) const {
  // A table that was created has no switch, so only its ID tells its age. Without a version of the
  // run to compare that with, a job that still runs shows that it has had none yet.
  const protocol::JobRecord* const job = FindRestoreJob(catalog);
  const bool is_running = job != nullptr && job->input_id == input_.GetInputId();
  protocol::TableId first_later_id = 0;
  for (const TableRecord* const table : input_.MatchTables(catalog.tables)) {
    if (IsStaged(table)) first_later_id = std::max(first_later_id, table->id);
  }
  if (first_later_id == 0 && is_running) first_later_id = protocol::kMaxTableId;
  return std::ranges::any_of(catalog.tables, [&](const TableRecord& table) {
    return table.IsPublished() && table.creation_id != input_.GetInputId() &&
           input_.HasTableName(table.definition.name) &&
           (table.switch_version > token ||
            (table.switch_version == 0 && table.id > first_later_id));
  });
}

protocol::InputIdentity RestoreTarget::GetIdentity() const {
  // Every credential can read it, so it must not reveal the input ID.
  return {ComputeChecksum(fmt::format("{:016x} {}", input_.GetInputId(), input_.GetJobName()))};
}

std::optional<protocol::InputRecord> RestoreTarget::FindLastRun(
    const protocol::CatalogReply& catalog, bool includes_other_parts) const {
  const bool has_other_part =
      !includes_other_parts &&
      std::ranges::any_of(ListRestores(catalog),
                          [this](const protocol::EndedJob& job) { return IsOtherPart(job); });
  std::optional<protocol::InputRecord> run;
  for (const protocol::InputRecord& record : catalog.inputs.trailer.value()) {
    if (record.identity == GetIdentity() && (record.is_finished || !has_other_part)) run = record;
  }
  if (!run && !has_other_part && catalog.has_forgotten_input.trailer &&
      MayBeForgotten(client_, "", {{.identity = GetIdentity()}})) {
    run.emplace();  // It may be unfinished, and precedes every publication.
  }
  return run;
}

protocol::CatalogVersion RestoreTarget::AdvanceStartVersion(
    const protocol::CatalogReply& catalog, protocol::CatalogVersion start_version) const {
  // The catalog refuses a job once it has forgotten any that ended after its start version. The
  // versions of the selected tables also show whether another restore has overtaken this one.
  const auto has_switched = [&](const TableRecord& table) {
    return table.switch_version > start_version && input_.HasTableName(table.definition.name);
  };
  const auto has_overtaken = [&](const protocol::EndedJob& job) {
    return !IsOtherPart(job) && std::max(job.token, job.end_version) > start_version;
  };
  const std::vector<protocol::EndedJob>& ended_jobs = catalog.ended_jobs;
  const bool can_advance = input_.HasSelection() &&
                           ended_jobs.size() == protocol::Catalog::kMaxEndedJobCount &&
                           std::ranges::none_of(catalog.tables, has_switched) &&
                           std::ranges::none_of(ListRestores(catalog), has_overtaken);
  return can_advance ? catalog.version : start_version;
}

void RestoreTarget::CheckIsEmpty() const {
  if (input_.HasSelection()) return;
  for (const TableRecord& table : client::ReadCatalog(client_).tables) {
    if (table.restore_id == input_.GetInputId()) continue;
    ThrowError(
        "the cluster has the table {}, and this restore cannot continue it; drop it first, or pass "
        "--table NAME to restore a table as a new version",
        client::FormatReference(table));
  }
  if (options_.should_merge) return;
  if (const std::optional<std::string> key = FindKey()) {
    ThrowError("the cluster is not empty: it has the key {:?}; pass --merge to write over its keys",
               *key);
  }
}

std::set<uint64_t> RestoreTarget::ListTableIdsWithRows() const {
  // A scan with a table's prefix reads no flash, but examines the whole index like any other.
  constexpr size_t kMaxScanCount = 8;
  std::vector<std::string> prefixes;
  for (const protocol::AddTables::Table& table : input_.GetTables()) {
    prefixes.push_back(protocol::EncodeRowKeyPrefix(table.preferred_id));
  }
  if (prefixes.size() > kMaxScanCount) prefixes = {""};
  std::set<uint64_t> table_ids;
  const auto record_table_id = [&](std::string_view key) {
    if (const auto table_id = client::DecodeTableId(key)) table_ids.insert(*table_id);
    return false;
  };
  for (const std::string& prefix : prefixes) {
    SearchKeys(
        client_, Part{},
        {.key_prefix = prefix, .max_key_size = protocol::kMaxRowKeyBytes, .includes_values = false},
        record_table_id);
  }
  return table_ids;
}

const protocol::JobRecord* RestoreTarget::FindRestoreJob(
    const protocol::CatalogReply& catalog) const {
  const auto job = std::ranges::find_if(catalog.jobs, [this](const protocol::JobRecord& record) {
    return record.table_id == 0 && record.name == input_.GetJobName();
  });
  return job == catalog.jobs.end() ? nullptr : &*job;
}

std::vector<protocol::EndedJob> RestoreTarget::ListRestores(
    const protocol::CatalogReply& catalog) const {
  const uint64_t name_hash = ComputeChecksum(input_.GetJobName());
  std::vector<protocol::EndedJob> jobs;
  for (const protocol::EndedJob& job : catalog.ended_jobs) {
    if (job.table_id == 0 && job.name_hash == name_hash) jobs.push_back(job);
  }
  for (const protocol::JobRecord& job : catalog.jobs) {
    if (job.table_id != 0 || job.name != input_.GetJobName()) continue;
    jobs.push_back({.token = job.token, .input_id = job.input_id, .part = job.part});
  }
  std::ranges::sort(jobs, {}, &protocol::EndedJob::token);
  return jobs;
}

bool RestoreTarget::IsOtherPart(const protocol::EndedJob& job) const {
  return job.end_version == 0 && job.input_id == input_.GetInputId() &&
         job.part.count == options_.part.count && job.part != options_.part;
}

std::optional<protocol::EndedJob> RestoreTarget::FindPreviousRestore(
    const protocol::CatalogReply& catalog) const {
  std::optional<protocol::EndedJob> previous;
  for (const protocol::EndedJob& job : ListRestores(catalog)) {
    if (!IsOtherPart(job)) previous = job;
  }
  return previous;
}

bool RestoreTarget::IsObsolete(const protocol::CatalogReply& catalog, const State& state) const {
  const std::vector<protocol::EndedJob> jobs = ListRestores(catalog);
  return jobs.empty() || jobs.back().input_id != input_.GetInputId() ||
         std::ranges::any_of(jobs, [&](const protocol::EndedJob& job) {
           return job.token > state.token &&
                  (job.input_id != input_.GetInputId() || job.part.count != options_.part.count);
         });
}

bool RestoreTarget::IsAbandoned(const protocol::CatalogReply& catalog,
                                const WriteCheckpoint& checkpoint) const {
  const uint64_t contents_id = checkpoint.GetState()->contents_id;
  if (contents_id == 0) return false;
  if (input_.GetTables().empty()) {
    if (!FindKey()) return true;
  } else if (input_.ComputeContentsId(catalog.tables) == contents_id) {
    return false;
  } else if (std::ranges::count(catalog.tables, input_.GetInputId(), &TableRecord::restore_id) ==
             0) {
    return true;
  }
  if (!options_.should_restart) CheckPassedKeyExists(checkpoint);
  return false;
}

void RestoreTarget::CheckPassedKeyExists(const WriteCheckpoint& checkpoint) const {
  const ExpiryTime save_time = checkpoint.ReadSaveTime();
  const uint64_t end_index =
      std::min(checkpoint.GetState()->GetReservedPosition(), input_.GetFirstRowPosition());
  bool has_live_key = false;
  uint64_t index = input_.GetSource().SeekRecord(0);
  for (RecordBlock block; index < end_index && input_.GetSource().ReadRecords(block);) {
    for (std::span<const ScanEntry> rest = block.entries; !rest.empty() && index < end_index;) {
      std::vector<GetItem> items;
      for (; !rest.empty() && index < end_index && items.size() < kMaxCheckedKeyCount; ++index) {
        const ScanEntry& entry = rest.front();
        rest = rest.subspan(1);
        if (input_.ClassifyKey(entry.key) != RestoreInput::kOtherKey) continue;
        items.push_back({.key = entry.key});
        has_live_key |= entry.expiry_time == ExpiryTime{} || entry.expiry_time > save_time;
      }
      client_.GetBatch(items);
      for (const GetItem& item : items) {
        if (item.status == Status::kOk || item.status == Status::kBufferTooSmall) return;
        if (item.status != Status::kNotFound) {
          ThrowError("a read failed: {} Repeat the command to resume.",
                     DescribeStatus(item.status));
        }
      }
    }
  }
  if (!has_live_key) return;
  ThrowError(
      "the cluster has none of the keys that the interrupted restore has sent; pass --restart to "
      "write them again");
}

std::optional<std::string> RestoreTarget::FindKey() const {
  // A table with a new ID has its rows in other slots than in the dump.
  std::set<uint64_t> restored_ids;
  return SearchKeys(client_, options_.part, {.includes_values = false}, [&](std::string_view key) {
    const std::optional<uint64_t> table_id = client::DecodeTableId(key);
    if (!table_id) return !IsReservedKey(key);
    if (restored_ids.contains(*table_id)) return false;
    for (const TableRecord& table :
         client::ReadCatalogPage(client_, {.first_table_id = *table_id}).tables) {
      if (table.restore_id == input_.GetInputId()) restored_ids.insert(table.id);
    }
    return !restored_ids.contains(*table_id);
  });
}

}  // namespace slotkv::bulk
