#include "protocol/catalog/catalog.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"
#include "protocol/catalog/job_names.h"

namespace slotkv::protocol {
namespace {

void EndRestoreOf(TableRecord& table) {
  table.restore_id = 0;
  if (table.attributes == kListedAttribute) table.attributes.clear();
}

}  // namespace

std::optional<Catalog> Catalog::Decode(std::string_view snapshot) {
  ByteReader reader(snapshot);
  Catalog catalog;
  ReadField(reader, catalog.state_);
  while (!reader.IsAtEnd() && reader.GetRemainder().front() != '\0') {
    TableRecord table;
    ReadField(reader, table);
    if (table.id == 0 || table.id > catalog.GetLastTableId() ||
        catalog.tables_.contains(table.id)) {
      return std::nullopt;
    }
    catalog.AddTable(std::move(table));
  }
  if (!reader.IsAtEnd()) {
    reader.ReadBytes(1);
    ReadField(reader, catalog.extension_);
    if (!reader.IsAtEnd()) ReadField(reader, catalog.inputs_);
    if (!reader.IsAtEnd()) {
      ReadField(reader, InputLog::GetForgottenHashes(catalog.inputs_));
      ReadField(reader, catalog.forgotten_table_ids_);
    }
    if (!reader.IsAtEnd() || !catalog.GetRequests().BuildIndex() || !catalog.inputs_.IsValid()) {
      return std::nullopt;
    }
  }
  catalog.history_.Reset(catalog.GetVersion());
  for (const PendingPublication& publication : catalog.GetPendingPublications()) {
    for (const auto& [table_id, replaced_id] : publication.changes) {
      if (!catalog.tables_.contains(table_id) ||
          (replaced_id != 0 && !catalog.tables_.contains(replaced_id))) {
        return std::nullopt;
      }
    }
  }
  if (!reader.IsValid()) return std::nullopt;
  return catalog;
}

std::string Catalog::Encode() const {
  std::string snapshot = EncodeRecord(state_);
  for (const auto& [table_id, table] : tables_) AppendField(snapshot, table);
  snapshot += '\0';  // No table has the ID zero.
  AppendField(snapshot, extension_);
  if (inputs_ == InputLog() && forgotten_table_ids_ == TableIdRanges()) return snapshot;
  AppendField(snapshot, inputs_);
  AppendField(snapshot, InputLog::GetForgottenHashes(inputs_));
  AppendField(snapshot, forgotten_table_ids_);
  return snapshot;
}

void Catalog::RecordBarrier(CatalogVersion version) {
  state_.barrier_version = std::max(state_.barrier_version, version);
}

CatalogVersion Catalog::GetBarrierTarget() const {
  return extension_.barrier_target > state_.barrier_version ? extension_.barrier_target
                                                            : state_.revocation_version;
}

void Catalog::PinBarrierTarget() {
  // Without a request, the batch may be one of 0.4.0.
  if (!GetRequests().IsEmpty()) extension_.barrier_target = GetBarrierTarget();
}

const TableRecord* Catalog::FindTable(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : &entry->second;
}

std::vector<const TableRecord*> Catalog::ListTables(std::string_view name) const {
  std::vector<const TableRecord*> tables = ListTablesByNameHash(ComputeChecksum(name));
  std::erase_if(tables, [&](const TableRecord* table) { return table->definition.name != name; });
  return tables;
}

std::vector<const TableRecord*> Catalog::ListTablesByNameHash(uint64_t name_hash) const {
  std::vector<const TableRecord*> tables;
  for (auto entry = name_index_.lower_bound({name_hash, 0});
       entry != name_index_.end() && entry->first == name_hash; ++entry) {
    tables.push_back(&tables_.at(entry->second));
  }
  return tables;
}

bool Catalog::HasNameHash(uint64_t name_hash) const {
  const auto entry = name_index_.lower_bound({name_hash, 0});
  return entry != name_index_.end() && entry->first == name_hash;
}

const TableRecord* Catalog::FindPublishedTable(std::string_view name) const {
  const std::vector<const TableRecord*> tables = ListTables(name);
  const auto table = std::ranges::find_if(tables, &TableRecord::IsPublished);
  return table == tables.end() ? nullptr : *table;
}

void Catalog::RaiseLastTableId(TableId table_id) {
  state_.last_table_id = std::max(state_.last_table_id, table_id);
}

std::optional<CommandResult> Catalog::CheckCapacity(size_t table_count) const {
  if (tables_.size() + table_count <= kMaxTableCount &&
      state_.last_table_id + table_count <= kMaxTableId) {
    return std::nullopt;
  }
  return CommandResult::Refuse(
      CatalogStatus::kLimitExceeded,
      fmt::format("the catalog has {} tables and the last table ID {}; the limits are {} and {}",
                  tables_.size(), state_.last_table_id, kMaxTableCount, kMaxTableId));
}

const TableRecord& Catalog::AddTable(TableRecord table) {
  const TableId table_id = table.id;
  RaiseLastTableId(table_id);
  name_index_.emplace(ComputeChecksum(table.definition.name), table_id);
  if (table.state == TableState::kDropping) dropping_table_ids_.insert(table_id);
  return tables_.emplace(table_id, std::move(table)).first->second;
}

TableRecord& Catalog::EditTable(TableId table_id) {
  TableRecord& table = tables_.at(table_id);
  history_.RecordChange(state_.version, table);
  return table;
}

void Catalog::MarkTableLive(TableId table_id) {
  TableRecord& table = EditTable(table_id);
  table.state = TableState::kLive;
  EndRestoreOf(table);
}

void Catalog::MarkTableDropping(TableId table_id) {
  TableRecord& table = EditTable(table_id);
  table.state = TableState::kDropping;
  // A restore fails without this table, and must not go on to write its other keys.
  const auto writes_table = [&](const JobRecord& job) {
    return job.table_id == table_id || IsRestoreOf(job, table);
  };
  table.drop_version = state_.revocation_version = state_.version;
  dropping_table_ids_.insert(table_id);
  while (true) {
    const auto job = std::ranges::find_if(state_.jobs, writes_table);
    if (job == state_.jobs.end()) break;
    EndJob(job->token, /*is_finished=*/false);
  }
  EndRestoreOf(table);
}

void Catalog::MarkTableDropped(TableId table_id, uint64_t deleted_row_count) {
  TableRecord& table = EditTable(table_id);
  table.state = TableState::kDropped;
  table.deleted_row_count = deleted_row_count;
  dropping_table_ids_.erase(table_id);
}

void Catalog::RemoveTable(TableId table_id) {
  const uint64_t name_hash = ComputeChecksum(EditTable(table_id).definition.name);
  name_index_.erase({name_hash, table_id});
  // Only a command that has reached the table by its name can be repeated on another one.
  const bool was_switched = tables_.at(table_id).switch_version != 0;
  inputs_.RemoveRecords(name_hash, [&](const InputRecord& record) {
    return record.table_id == table_id && !record.was_published && !was_switched;
  });
  tables_.erase(table_id);
  // Without a request, the batch may be one of 0.4.0.
  if (!GetRequests().IsEmpty()) forgotten_table_ids_.AddId(table_id);
  state_.last_forgotten_table_id = std::max(state_.last_forgotten_table_id, table_id);
}

void Catalog::SetMaxDeleteRate(TableId table_id, uint64_t max_delete_rate) {
  EditTable(table_id).max_delete_rate = max_delete_rate;
}

void Catalog::SetAttributes(TableId table_id, std::string attributes) {
  EditTable(table_id).attributes = std::move(attributes);
}

void Catalog::AddPublication(std::vector<VersionChange> changes) {
  state_.publications.push_back({std::move(changes), state_.version});
  state_.revocation_version = state_.version;
}

void Catalog::EndFirstPublication(const std::optional<CommandResult>& refusal) {
  const PendingPublication publication = std::move(state_.publications.front());
  state_.publications.erase(state_.publications.begin());
  GetRequests().EndPublication(
      publication.freeze_version,
      refusal.value_or(CommandResult{.awaited_barrier_version = state_.version}));
  if (refusal) return;
  state_.switch_version = state_.revocation_version = state_.version;
  for (const auto& [table_id, replaced_id] : publication.changes) {
    TableRecord& table = EditTable(table_id);
    table.role = VersionRole::kPublished;
    table.switch_version = state_.version;
    if (replaced_id == 0 || replaced_id == table_id) continue;
    EditTable(replaced_id).role = VersionRole::kReplaced;
    for (const JobRecord& job : std::vector(state_.jobs)) {
      if (job.table_id == replaced_id) EndJob(job.token, /*is_finished=*/false);
    }
  }
}

void Catalog::AbortFirstPublication() {
  EndFirstPublication(CommandResult::Refuse(CatalogStatus::kAborted, std::string(kAbortMessage)));
  state_.abort_version = state_.version;
}

const JobRecord* Catalog::FindJob(WriterToken token) const {
  const auto job = std::ranges::find(state_.jobs, token, &JobRecord::token);
  return job == state_.jobs.end() ? nullptr : &*job;
}

const JobRecord& Catalog::AddJob(JobRecord job) {
  job.token = state_.version;
  return state_.jobs.emplace_back(std::move(job));
}

void Catalog::EndJob(WriterToken token, bool is_finished) {
  if (state_.ended_jobs.size() >= kMaxEndedJobCount) {
    state_.forgotten_job_version =
        std::max(state_.forgotten_job_version, state_.ended_jobs.front().end_version);
    std::erase_if(extension_.receipts, [this](const ImportReceipt& receipt) {
      return receipt.token == state_.ended_jobs.front().token;
    });
    state_.ended_jobs.erase(state_.ended_jobs.begin());
  }
  const auto job = std::ranges::find(state_.jobs, token, &JobRecord::token);
  const TableRecord* const table = FindTable(job->table_id);
  state_.ended_jobs.push_back(
      {.token = token,
       .table_id = job->table_id,
       .name_hash = ComputeChecksum(job->name),
       .input_id = job->input_id,
       .end_version = state_.version,
       .is_finished = is_finished,
       .table_name_hash = table != nullptr ? ComputeChecksum(table->definition.name) : 0,
       .part = job->part});
  if (is_finished) inputs_.FinishRecord(state_.ended_jobs.back().table_name_hash, token, {});
  state_.jobs.erase(job);
  state_.revocation_version = state_.version;
}

bool Catalog::IsRestoreOf(const JobRecord& job, const TableRecord& table) const {
  if (job.table_id != 0 || job.input_id != table.restore_id) return false;
  // Without a request, the batch may be one of 0.4.0, which compared only the IDs.
  if (GetRequests().IsEmpty()) return true;
  // A client chooses `input_id`, but needs a permission for each name.
  const std::vector<std::string> names = ParseRestoreName(job.name);
  return names.empty() ? table.attributes != kListedAttribute
                       : std::ranges::count(names, table.definition.name) > 0;
}

void Catalog::RecordLostCommands(TableId last_table_id) {
  while (!state_.jobs.empty()) EndJob(state_.jobs.front().token, /*is_finished=*/false);
  RaiseLastTableId(last_table_id);
  GetRequests().RecordLostResults(state_.version);
  history_.Reset(state_.version);
  state_.last_forgotten_table_id = state_.last_table_id;
  state_.forgotten_job_version = state_.revocation_version = state_.version;
}

}  // namespace slotkv::protocol
