#include "tools/bulk/dump_restorer.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/checksum.h"
#include "client/table/table_catalog.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/row_deletion.h"
#include "tools/bulk/scan_output.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using State = WriteCheckpoint::State;

// The target has passed the checks, and this restore may have created some of its tables.
constexpr uint64_t kCheckedTargetVersion = 1;
constexpr size_t kMaxCheckedKeyCount = 256;  // Per batch.

uint64_t ComputeTargetVersion(std::span<const uint64_t> table_ids) {
  uint64_t checksum = 0;
  for (const uint64_t table_id : table_ids) checksum = ComputeChecksum(AsBytes(table_id), checksum);
  return std::max(checksum, kCheckedTargetVersion + 1);
}

// The catalog keeps its keys after the last table has been dropped.
bool IsBookkeepingKey(std::string_view key) {
  return key.starts_with(kCheckpointKeyPrefix) || client::IsCatalogKey(key);
}

// Returns a key of the cluster that matches `options` and is not for bookkeeping, or nullopt.
std::optional<std::string> FindKey(Client& client, const ScanOptions& options) {
  for (Scanner scanner(client, options); !scanner.IsDone();) {
    ReadPagesOrThrow(scanner);
    for (const ScanItem& page : scanner.GetPages()) {
      const auto entry = std::ranges::find_if_not(page.entries, IsBookkeepingKey, &ScanEntry::key);
      if (entry != page.entries.end()) return std::string(entry->key);
    }
  }
  return std::nullopt;
}

// Returns the table IDs of the cluster's row keys, or at least those that `catalog` has.
std::set<uint64_t> ListTableIdsWithRows(Client& client, const client::Catalog& catalog) {
  // A scan with a table's prefix reads no flash, but examines the whole index like any other.
  constexpr size_t kMaxScanCount = 8;
  std::vector<std::string> prefixes;
  for (const auto& [index, shard] : catalog) {
    for (const TableInfo& info : shard.tables) prefixes.push_back(info.GetKeyPrefix());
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

[[noreturn]] void ThrowTableExists(const TableInfo& info) {
  ThrowError("the cluster has the table {}, and this restore cannot continue it; drop it first",
             info.schema.name);
}

// Accepts the hidden tables of `restore_name`, which has only the dump's rows to write to them.
void CheckTargetIsEmpty(Client& client, std::string_view restore_name, bool should_merge) {
  for (const TableInfo& info : client::ListCatalogEntries(client)) {
    if (!client::IsOnlyImport(client, info, restore_name)) ThrowTableExists(info);
  }
  if (should_merge) return;
  if (const std::optional<std::string> key = FindKey(client, {.includes_values = false})) {
    ThrowError("the cluster is not empty: it has the key {:?}; pass --merge to write over its keys",
               *key);
  }
}

// Returns the marker that exists while an interrupted restore of `dump_id` has lost its checkpoint
// to that of another dump.
WriteCheckpoint LoadSupersededMarker(Client& client, const std::string& dump_id,
                                     std::chrono::microseconds timeout) {
  return {client, "superseded:" + dump_id, dump_id, /*should_restart=*/true, timeout};
}

bool HasSentItems(const std::optional<State>& state) {
  return state && state->GetReservedPosition() > 0;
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
        if (protocol::ParseCatalogShardKey(entry.key)) {
          shard_records[std::string(entry.key)] = {index, std::string(entry.value)};
        } else if (const std::optional<uint64_t> table_id = client::DecodeTableId(entry.key)) {
          if (!has_other_keys_) table_ids.insert(*table_id);
        } else {
          has_other_keys_ = true;
        }
      });
  for (const auto& [key, record] : shard_records) {
    if (reader_->GetSupersededRecords().Contains(key, record.first)) continue;
    client::CatalogShard shard = client::CatalogShard::Decode(record.second);
    // In this order, each table of a shard can keep its ID.
    std::ranges::sort(shard.tables, {}, &TableInfo::table_id);
    for (const TableInfo& info : shard.tables) {
      targets_[info.table_id] = nullptr;
      table_ids.erase(info.table_id);
    }
    catalog_[protocol::ParseCatalogShardKey(key).value()] = std::move(shard);
  }
  has_other_keys_ |= !table_ids.empty();
}

void DumpRestorer::Restore(Client& client, Client& record_client, RunMarker& marker,
                           const Options& options) {
  WriteCheckpoint checkpoint(client, "restore", std::to_string(reader_->GetDumpId()),
                             options.should_restart, options.timeout);
  checkpoint.Claim([&] { ClaimTarget(client, checkpoint, options); }, &marker);
  PrepareTables(client, checkpoint, options);
  WriteToTables(record_client, tables_, options.max_rate,
                [&] { WriteRecords(record_client, checkpoint, options); });
  for (const Table& table : tables_) client::FinishImport(client, table, GetRestoreName());
  checkpoint.Remove();
  if (expired_count_ > 0) {
    fmt::print(stderr, "{} records have expired since the dump, and have replaced no key.\n",
               expired_count_);
  }
}

bool DumpRestorer::IsAbandoned(Client& client, const WriteCheckpoint& checkpoint,
                               bool should_restart) {
  const State& state = *checkpoint.GetState();
  if (state.target_version == kCheckedTargetVersion) return false;
  const std::vector<TableInfo> entries = client::ListCatalogEntries(client);
  std::map<std::string, uint64_t> current_ids;  // By name.
  for (const TableInfo& info : entries) {
    if (!info.is_dropped) current_ids[info.schema.name] = info.table_id;
  }
  std::vector<uint64_t> table_ids;
  for (const auto& [index, shard] : catalog_) {
    for (const TableInfo& info : shard.tables) {
      if (!info.is_dropped && !info.is_importing)
        table_ids.push_back(current_ids[info.schema.name]);
    }
  }
  if (table_ids.empty()) {
    if (!FindKey(client, {.includes_values = false})) return true;
  } else if (ComputeTargetVersion(table_ids) == state.target_version) {
    return false;
  } else if (std::ranges::none_of(entries, [&](const TableInfo& info) {
               return client::IsOnlyImport(client, info, GetRestoreName());
             })) {
    return true;
  }
  if (!should_restart) CheckPassedKeyExists(client, checkpoint);
  return false;
}

void DumpRestorer::CheckPassedKeyExists(Client& client, const WriteCheckpoint& checkpoint) {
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
        if (IsBookkeepingKey(entry.key) || (table_id && targets_.contains(*table_id)) ||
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

void DumpRestorer::ClaimTarget(Client& client, WriteCheckpoint& checkpoint,
                               const Options& options) {
  const std::optional<State> own_state = checkpoint.GetState();
  if (own_state && own_state->target_version != 0 &&
      !IsAbandoned(client, checkpoint, options.should_restart)) {
    if (has_other_keys_ && !options.should_restart && !options.should_resume &&
        checkpoint.IsStale()) {
      ThrowAmbiguousRepetition(kStaleCheckpointCause);
    }
    State state = options.should_restart ? checkpoint.GetRestartState() : *own_state;
    state.target_version = own_state->target_version;
    if (!options.should_restart) {
      fmt::print(stderr, "Resuming after {} records.\n", state.written_position);
    }
    return checkpoint.TakeOver(std::move(state));
  }
  // A restore that is refused must not take over the checkpoint of another.
  CheckTargetIsEmpty(client, GetRestoreName(), options.should_merge);
  const std::optional<State>& other_state = checkpoint.GetStateOfOtherInput();
  if (other_state && !other_state->ranges.empty() && other_state->written_position == 0 &&
      !options.should_merge && !options.should_restart) {
    ThrowError(
        "a restore of another dump has begun to write to this cluster; if it has ended, pass "
        "--restart");
  }
  WriteCheckpoint marker =
      LoadSupersededMarker(client, std::to_string(reader_->GetDumpId()), options.timeout);
  if (has_other_keys_ && !options.should_restart &&
      (HasSentItems(own_state) || marker.GetState()) &&
      FindKey(client, {.includes_values = false})) {
    ThrowError(
        "an interrupted restore of this dump cannot resume, because its tables were dropped or "
        "another dump was restored; pass --restart to write every key again, also over newer "
        "writes");
  }
  if (HasSentItems(other_state)) {
    LoadSupersededMarker(client, checkpoint.GetLoadedInputVersion(), options.timeout).Save({});
  }
  checkpoint.TakeOver(checkpoint.GetRestartState());
  marker.Remove();
  // Another restore may have run from start to end since the checkpoint was loaded.
  CheckTargetIsEmpty(client, GetRestoreName(), options.should_merge);
  checkpoint.Save({.target_version = kCheckedTargetVersion});
}

void DumpRestorer::PrepareTables(Client& client, WriteCheckpoint& checkpoint,
                                 const Options& options) {
  State state = *checkpoint.GetState();
  // An aborted restore of release 0.2.0 leaves rows that have no table. Once this restore has
  // created its tables, the shards' sequence numbers exclude the dumped IDs anyway.
  const std::set<uint64_t> used_ids =
      options.should_merge && state.target_version == kCheckedTargetVersion
          ? ListTableIdsWithRows(client, catalog_)
          : std::set<uint64_t>();
  std::vector<uint64_t> dumped_ids;
  std::vector<uint64_t> table_ids;
  for (const auto& [index, shard] : catalog_) {
    for (const TableInfo& dumped : shard.tables) {
      if (dumped.is_dropped || dumped.is_importing) continue;
      if (checkpoint.IsSaveDue()) checkpoint.Save(state);
      const bool may_keep_id = !used_ids.contains(dumped.table_id);
      tables_.push_back(
          client::BeginRestore(client, dumped, shard.last_sequence, may_keep_id, GetRestoreName()));
      dumped_ids.push_back(dumped.table_id);
      table_ids.push_back(tables_.back().GetInfo().table_id);
    }
    client::ReserveTableIds(client, index, shard.last_sequence);
  }
  const uint64_t target_version = ComputeTargetVersion(table_ids);
  for (size_t index = 0; index < tables_.size(); ++index) {
    const TableInfo& info = tables_[index].GetInfo();
    if (info.is_importing) {
      targets_[dumped_ids[index]] = &info;
    } else if (target_version != state.target_version) {
      ThrowTableExists(info);
    }
  }
  if (target_version != state.target_version && state.written_position >= GetFirstRowPosition()) {
    state = checkpoint.GetRestartState();
    state.written_position = GetFirstRowPosition();
  }
  state.target_version = target_version;
  checkpoint.TakeOver(std::move(state));
}

void DumpRestorer::WriteRecords(Client& record_client, WriteCheckpoint& checkpoint,
                                const Options& options) {
  for (const bool is_row_pass : {false, true}) {
    const uint64_t end_position = is_row_pass ? GetEndPosition() : GetFirstRowPosition();
    if (checkpoint.GetState()->written_position >= end_position) continue;
    ResumableWriter writer(
        record_client, checkpoint,
        {.max_rate = options.max_rate,
         .may_write_twice = is_row_pass || options.should_overwrite,
         .check_target = [this] { std::ranges::for_each(tables_, CheckTableExists); }});
    WritePass(writer, is_row_pass, checkpoint.ReadSaveTime());
    writer.Finish(end_position);
  }
}

void DumpRestorer::WritePass(ResumableWriter& writer, bool is_row_pass, ExpiryTime start_time) {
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
    ResumableWriter::Batch batch;
    for (const ScanEntry& entry : block->entries) {
      const std::optional<uint64_t> table_id = client::DecodeTableId(entry.key);
      const auto target = table_id ? targets_.find(*table_id) : targets_.end();
      const bool is_row = target != targets_.end();
      if (index >= first_index && is_row == is_row_pass &&
          (is_row ? target->second != nullptr : !IsBookkeepingKey(entry.key)) &&
          !reader_->GetSupersededRecords().Contains(entry.key, index)) {
        if (is_row) {
          const auto key = block->payload.begin() + (entry.key.data() - block->payload.data());
          std::ranges::copy(target->second->GetKeyPrefix(), key);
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

std::string DumpRestorer::GetRestoreName() const {
  return client::GetRestoreName(reader_->GetDumpId());
}

}  // namespace slotkv::tools
