#include "tools/bulk/dump_restorer.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/checksum.h"
#include "client/table/table_catalog.h"
#include "tools/bulk/dumped_tables.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/scan_output.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using State = bulk::WriteCheckpoint::State;
using protocol::TableRecord;

constexpr size_t kMaxCheckedKeyCount = 256;  // Per batch.

// Returns a key of the cluster that matches `options` and is not reserved, or nullopt.
std::optional<std::string> FindKey(Client& client, const ScanOptions& options) {
  for (Scanner scanner(client, options); !scanner.IsDone();) {
    ReadPagesOrThrow(scanner);
    for (const ScanItem& page : scanner.GetPages()) {
      const auto entry = std::ranges::find_if_not(page.entries, IsReservedKey, &ScanEntry::key);
      if (entry != page.entries.end()) return std::string(entry->key);
    }
  }
  return std::nullopt;
}

// Returns the table IDs of the cluster's row keys, or at least those of `tables`.
std::set<uint64_t> ListTableIdsWithRows(Client& client, std::span<const TableRecord> tables) {
  // A scan with a table's prefix reads no flash, but examines the whole index like any other.
  constexpr size_t kMaxScanCount = 8;
  std::vector<std::string> prefixes;
  for (const TableRecord& table : tables) {
    prefixes.push_back(protocol::EncodeRowKeyPrefix(table.id));
  }
  if (prefixes.size() > kMaxScanCount) prefixes = {""};
  std::set<uint64_t> table_ids;
  for (const std::string& prefix : prefixes) {
    Scanner scanner(
        client, {.key_prefix = prefix, .max_key_size = sizeof(RowKey), .includes_values = false});
    while (!scanner.IsDone()) {
      ReadPagesOrThrow(scanner);
      for (const ScanItem& page : scanner.GetPages()) {
        for (const ScanEntry& entry : page.entries) {
          if (const auto table_id = client::DecodeTableId(entry.key)) table_ids.insert(*table_id);
        }
      }
    }
  }
  return table_ids;
}

// Accepts the hidden tables of the restore `input_id`, which has only the dump's rows for them.
void CheckTargetIsEmpty(Client& client, uint64_t input_id, bool should_merge) {
  for (const TableRecord& table : client::ReadCatalog(client).tables) {
    if (table.restore_id == input_id) continue;
    ThrowError("the cluster has the table {}, and this restore cannot continue it; drop it first",
               client::FormatReference(table));
  }
  if (should_merge) return;
  if (const std::optional<std::string> key = FindKey(client, {.includes_values = false})) {
    ThrowError("the cluster is not empty: it has the key {:?}; pass --merge to write over its keys",
               *key);
  }
}

// Returns the restore that is unfinished, or null.
const protocol::JobRecord* FindRestoreJob(const protocol::CatalogReply& catalog) {
  const auto job = std::ranges::find(catalog.jobs, 0, &protocol::JobRecord::table_id);
  return job == catalog.jobs.end() ? nullptr : &*job;
}

// Returns the input of the restore that began last, or zero if the catalog has forgotten it.
uint64_t GetLastRestoredInputId(const protocol::CatalogReply& catalog) {
  if (const protocol::JobRecord* const job = FindRestoreJob(catalog)) return job->input_id;
  uint64_t input_id = 0;
  for (const protocol::EndedJob& job : catalog.ended_jobs) {
    if (job.table_id == 0) input_id = job.input_id;
  }
  return input_id;
}

}  // namespace

DumpRestorer::DumpRestorer(const std::filesystem::path& path) {
  Progress progress("Checked", "MiB");
  std::map<std::string, std::pair<uint64_t, std::string>> shard_records;  // With their indexes.
  std::set<uint64_t> table_ids;
  reader_.emplace(
      path,
      [&](uint64_t offset, uint64_t file_size) {
        progress.Update(offset / kMiB,
                        static_cast<double>(offset) / static_cast<double>(file_size));
      },
      [&](const ScanEntry& entry, uint64_t index) {
        if (protocol::ParseLegacyShardKey(entry.key)) {
          shard_records[std::string(entry.key)] = {index, std::string(entry.value)};
        } else if (const std::optional<uint64_t> table_id = client::DecodeTableId(entry.key)) {
          if (!has_other_keys_) table_ids.insert(*table_id);
          if (*table_id <= protocol::kMaxTableId)
            last_row_table_id_ = std::max(last_row_table_id_, *table_id);
        } else {
          has_other_keys_ = true;
        }
      });
  for (const auto& [key, record] : shard_records) {
    if (reader_->GetSupersededRecords().Contains(key, record.first)) continue;
    for (TableRecord& table : DecodeCatalogRecord(record.second)) {
      key_prefixes_.try_emplace(table.id);
      table_ids.erase(table.id);
      if (table.state == protocol::TableState::kLive) live_tables_.push_back(std::move(table));
    }
  }
  std::ranges::sort(live_tables_, {}, &TableRecord::id);  // In this order, each can keep its ID.
  has_other_keys_ |= !table_ids.empty();
}

void DumpRestorer::Restore(Client& client, Client& record_client,
                           protocol::CatalogVersion start_version, const Options& options) {
  bulk::CheckLegacyCheckpoint(client, "restore", options.should_restart);
  const protocol::CatalogReply catalog = client::ReadCatalog(client, {.includes_jobs = true});
  const bulk::WriteCheckpoint earlier(client, 0, GetInputId());
  bool is_continued = CheckTarget(client, catalog, earlier, options);
  const bulk::Job job(client, {.input_id = GetInputId(), .start_version = start_version});
  job.Run([&] {
    // The superseded run may have made its first save, or its first writes, since those checks.
    bulk::WriteCheckpoint checkpoint(client, 0, GetInputId());
    is_continued |=
        checkpoint.GetState().value_or(State{}).token > earlier.GetState().value_or(State{}).token;
    if (!is_continued && FindRestoreJob(catalog) != nullptr) {
      CheckTargetIsEmpty(client, GetInputId(), options.should_merge);
    }
    State state = is_continued ? checkpoint.GetState().value_or(State{}) : State{};
    if (options.should_restart) {
      state = {.contents_id = state.contents_id};
    } else if (is_continued) {
      fmt::print(stderr, "Resuming after {} records.\n", state.written_position);
    }
    state.token = job.GetToken();
    checkpoint.Save(state);
    // An earlier run has made the tables live, and was interrupted before it removed the
    // checkpoint.
    const bool is_complete = state.contents_id == ComputeContentsId(catalog.tables) &&
                             state.written_position >= GetEndPosition();
    if (!is_complete) PrepareTables(client, checkpoint, options);
    WriteRecords(record_client, checkpoint, options);
    if (ComputeContentsId(client::ReadCatalog(client).tables) !=
        checkpoint.GetState()->contents_id) {
      ThrowError("a table was dropped during the restore; repeat the command to restore it again");
    }
    return checkpoint;
  });
  if (expired_count_ > 0) {
    fmt::print(stderr, "{} records have expired since the dump, and have replaced no key.\n",
               expired_count_);
  }
}

bool DumpRestorer::IsAbandoned(Client& client, const protocol::CatalogReply& catalog,
                               const bulk::WriteCheckpoint& checkpoint, bool should_restart) {
  const uint64_t contents_id = checkpoint.GetState()->contents_id;
  if (contents_id == 0) return false;
  if (live_tables_.empty()) {
    if (!FindKey(client, {.includes_values = false})) return true;
  } else if (ComputeContentsId(catalog.tables) == contents_id) {
    return false;
  } else if (std::ranges::count(catalog.tables, GetInputId(), &TableRecord::restore_id) == 0) {
    return true;
  }
  if (!should_restart) CheckPassedKeyExists(client, checkpoint);
  return false;
}

void DumpRestorer::CheckPassedKeyExists(Client& client, const bulk::WriteCheckpoint& checkpoint) {
  const State& state = *checkpoint.GetState();
  const ExpiryTime save_time = checkpoint.ReadSaveTime();
  const uint64_t end_index = std::min(state.GetReservedPosition(), GetFirstRowPosition());
  bool has_live_key = false;
  uint64_t index = 0;
  reader_->Rewind();
  for (DumpBlock block; index < end_index && reader_->ReadRecords(block);) {
    for (std::span<const ScanEntry> rest = block.entries; !rest.empty() && index < end_index;) {
      std::vector<GetItem> items;
      for (; !rest.empty() && index < end_index && items.size() < kMaxCheckedKeyCount; ++index) {
        const ScanEntry& entry = rest.front();
        rest = rest.subspan(1);
        const std::optional<uint64_t> table_id = client::DecodeTableId(entry.key);
        if (IsReservedKey(entry.key) || (table_id && key_prefixes_.contains(*table_id)) ||
            reader_->GetSupersededRecords().Contains(entry.key, index)) {
          continue;
        }
        items.push_back({.key = entry.key});
        has_live_key |= entry.expiry_time == ExpiryTime{} || entry.expiry_time > save_time;
      }
      client.GetBatch(items);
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

bool DumpRestorer::CheckTarget(Client& client, const protocol::CatalogReply& catalog,
                               const bulk::WriteCheckpoint& checkpoint, const Options& options) {
  const std::optional<State>& state = checkpoint.GetState();
  if (state && GetLastRestoredInputId(catalog) == GetInputId() &&
      !IsAbandoned(client, catalog, checkpoint, options.should_restart)) {
    if (has_other_keys_ && !options.should_restart && !options.should_resume &&
        checkpoint.IsStale()) {
      bulk::ThrowAmbiguousRepetition(bulk::kStaleCheckpointCause);
    }
    return true;
  }
  const protocol::JobRecord* const job = FindRestoreJob(catalog);
  // The cluster can still be empty. Superseding that run could then make both fail.
  const bool is_other_restore_starting = job != nullptr && job->input_id != GetInputId() &&
                                         bulk::WriteCheckpoint(client, 0, job->input_id)
                                                 .GetState()
                                                 .value_or(State{})
                                                 .written_position == 0;
  CheckTargetIsEmpty(client, GetInputId(), options.should_merge);
  if (options.should_restart) return false;
  if (is_other_restore_starting && !options.should_merge) {
    ThrowError(
        "a restore of another dump has begun to write to this cluster; if it has ended, pass "
        "--restart");
  }
  if (has_other_keys_ && state && state->GetReservedPosition() > 0 &&
      FindKey(client, {.includes_values = false})) {
    ThrowError(
        "an interrupted restore of this dump cannot resume, because its tables were dropped or "
        "another dump was restored; pass --restart to write every key again, also over newer "
        "writes");
  }
  return false;
}

std::vector<TableRecord> DumpRestorer::AddTables(Client& client, const State& state,
                                                 bool should_merge) const {
  constexpr size_t kMaxEncodedTableBytes = protocol::kMaxTableNameBytes + 128;
  // An aborted restore of data format 2 leaves rows that have no table.
  const std::set<uint64_t> used_ids = should_merge && state.contents_id == 0
                                          ? ListTableIdsWithRows(client, live_tables_)
                                          : std::set<uint64_t>();
  std::vector<TableRecord> tables;
  for (auto dumped = live_tables_.begin(); dumped != live_tables_.end();) {
    protocol::AddTables command{.token = state.token,
                                .min_last_table_id = std::max(
                                    last_row_table_id_, used_ids.empty() ? 0 : *used_ids.rbegin())};
    for (size_t size = 2 * kMaxEncodedTableBytes;
         size < protocol::kMaxCatalogRequestBytes && dumped != live_tables_.end(); ++dumped) {
      command.tables.push_back({dumped->definition, used_ids.contains(dumped->id) ? 0 : dumped->id,
                                dumped->role, dumped->id});
      size += EncodeRecord(command.tables.back()).size();
    }
    std::ranges::move(client::ChangeCatalog(client, command).tables, std::back_inserter(tables));
  }
  // No later table may adopt dumped rows that have no table.
  if (last_row_table_id_ > (tables.empty() ? 0 : tables.back().id)) {
    client::ChangeCatalog(client, protocol::AddTables{state.token, {}, last_row_table_id_});
  }
  return tables;
}

void DumpRestorer::PrepareTables(Client& client, bulk::WriteCheckpoint& checkpoint,
                                 const Options& options) {
  State state = *checkpoint.GetState();
  const std::vector<TableRecord> tables = AddTables(client, state, options.should_merge);
  for (size_t index = 0; index < live_tables_.size(); ++index) {
    key_prefixes_[live_tables_[index].id] = protocol::EncodeRowKeyPrefix(tables.at(index).id);
  }
  const uint64_t contents_id = ComputeContentsId(tables);
  if (contents_id != state.contents_id && state.written_position >= GetFirstRowPosition()) {
    state = {.token = state.token, .written_position = GetFirstRowPosition()};
  }
  state.contents_id = contents_id;
  checkpoint.Save(std::move(state));
}

void DumpRestorer::WriteRecords(Client& record_client, bulk::WriteCheckpoint& checkpoint,
                                const Options& options) {
  for (const bool is_row_pass : {false, true}) {
    const uint64_t end_position = is_row_pass ? GetEndPosition() : GetFirstRowPosition();
    if (checkpoint.GetState()->written_position >= end_position) continue;
    bulk::ResumableWriter writer(record_client, checkpoint,
                                 {.max_rate = options.max_rate,
                                  .has_row_keys = is_row_pass,
                                  .may_write_twice = is_row_pass || options.should_overwrite});
    WritePass(writer, is_row_pass, checkpoint.ReadSaveTime());
    writer.Finish(end_position);
  }
}

void DumpRestorer::WritePass(bulk::ResumableWriter& writer, bool is_row_pass,
                             ExpiryTime start_time) {
  // This machine's wall clock may be wrong.
  const auto estimate_time = [start_time, local_start_time = std::chrono::steady_clock::now()] {
    return start_time + std::chrono::floor<std::chrono::milliseconds>(
                            std::chrono::steady_clock::now() - local_start_time);
  };
  const uint64_t base_position = is_row_pass ? GetFirstRowPosition() : 0;
  const uint64_t first_index = writer.GetWrittenPosition() - base_position;
  const auto get_fraction = [&](uint64_t index) {
    return static_cast<double>(index) / static_cast<double>(GetRecordCount());
  };
  Progress progress(is_row_pass ? "Restored the rows of" : "Restored the keys of", "records",
                    first_index, get_fraction(first_index));
  reader_->Rewind();
  uint64_t index = 0;
  for (auto block = std::make_shared<DumpBlock>(); reader_->ReadRecords(*block);
       block = std::make_shared<DumpBlock>()) {
    const size_t mean_item_bytes =
        block->payload.size() / std::max<size_t>(block->entries.size(), 1);
    size_t batch_size = writer.PlanBatch(mean_item_bytes);
    ExpiryTime now = estimate_time();
    bulk::ResumableWriter::Batch batch;
    for (const ScanEntry& entry : block->entries) {
      const std::optional<uint64_t> table_id = client::DecodeTableId(entry.key);
      const auto prefix = table_id ? key_prefixes_.find(*table_id) : key_prefixes_.end();
      const bool is_row = prefix != key_prefixes_.end();
      if (index >= first_index && is_row == is_row_pass &&
          (is_row ? !prefix->second.empty() : !IsReservedKey(entry.key)) &&
          !reader_->GetSupersededRecords().Contains(entry.key, index)) {
        if (is_row) {
          const auto key = block->payload.begin() + (entry.key.data() - block->payload.data());
          std::ranges::copy(prefix->second, key);
        }
        // A put with a time in the past deletes its key. Skipping it would trust `now`.
        const bool is_expired = entry.expiry_time != ExpiryTime{} && entry.expiry_time <= now;
        expired_count_ += is_expired ? 1 : 0;
        batch.items.push_back({.key = entry.key,
                               .value = entry.value,
                               .condition = is_expired ? Condition::kIfAbsent : Condition::kNone,
                               .expiry_time = entry.expiry_time});
        batch.positions.push_back(base_position + index);
      }
      ++index;
      const bool is_last = &entry == &block->entries.back();
      if (batch.items.size() < (is_last ? 1 : batch_size)) continue;
      const uint64_t batch_end_position = batch.positions.back() + 1;
      writer.SubmitBatch(std::exchange(batch, {}), batch_end_position, block);
      batch_size = writer.PlanBatch(mean_item_bytes);
      now = estimate_time();
    }
    if (index > first_index) progress.Update(index, get_fraction(index));
  }
}

uint64_t DumpRestorer::ComputeContentsId(std::span<const TableRecord> tables) const {
  // By name and, unless the table is published, by its ID in the dump.
  absl::flat_hash_map<std::pair<std::string_view, uint64_t>, uint64_t> table_ids;
  for (const TableRecord& table : tables) {
    if (!table.IsServed()) continue;
    table_ids[{table.definition.name, table.IsPublished() ? 0 : table.creation_id}] = table.id;
  }
  uint64_t checksum = 0;
  for (const TableRecord& dumped : live_tables_) {
    const uint64_t table_id =
        table_ids[{dumped.definition.name, dumped.IsPublished() ? 0 : dumped.id}];
    checksum = ComputeChecksum(AsBytes(table_id), checksum);
  }
  return std::max<uint64_t>(checksum, 1);
}

}  // namespace slotkv::tools
