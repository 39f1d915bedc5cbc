#include "bulk/import.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <cstring>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/import_target.h"
#include "bulk/job.h"
#include "bulk/resumable_writer.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

// Makes the last row of a repeated ID win, which the client ensures only within one batch.
class DuplicateOrder {
 public:
  // Waits for each batch in flight that has an ID of `rows`, and records the batch of `rows`.
  void AdmitBatch(const Rows& rows, uint64_t end_row, ResumableWriter& writer) {
    for (size_t index = 0; index < rows.GetRowCount(); ++index) {
      const std::span<const uint64_t> id = rows.GetIds(index);
      const auto [entry, is_new] = end_rows_.try_emplace({id.front(), id.back()}, end_row);
      if (!is_new && entry->second != end_row) {
        writer.WaitUntilWritten(std::exchange(entry->second, end_row));
      }
    }
    if (end_rows_.size() < kPruningSize) return;
    absl::erase_if(end_rows_, [written_row = writer.GetWrittenPosition()](const auto& entry) {
      return entry.second <= written_row;
    });
  }

 private:
  static constexpr size_t kPruningSize = 50'000;

  // Of the last batch that had each ID.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> end_rows_;
};

// Inputs with equal IDs share the key of their checkpoint. Copies the checkpoint of other contents
// to the key of its `contents_id`, where a repetition of that import finds it.
void PreserveReplacedCheckpoint(Client& client, const ImportPlan& plan, const Job& job) {
  const protocol::TableRecord& table = job.GetTable();
  if (table.state == protocol::TableState::kImporting) return;
  std::optional<WriteCheckpoint::State> state =
      WriteCheckpoint(client, table.id, plan.command.input_id).GetState();
  if (!state || state->contents_id == plan.contents_id || state->GetReservedPosition() == 0) return;
  state->token = job.GetToken();
  WriteCheckpoint checkpoint(client, table.id, state->contents_id);
  checkpoint.Save(*std::move(state));
}

// Returns the checkpoint of `job`, after its first save.
WriteCheckpoint TakeOverCheckpoint(Client& client, RowSource& source, const ImportPlan& plan,
                                   const Job& job, const ImportOptions& options) {
  // An earlier run may have advanced since the plan was made.
  WriteCheckpoint earlier(client, job.GetTable().id, plan.earlier_input_id);
  WriteCheckpoint::State state = earlier.GetState().value_or(WriteCheckpoint::State{});
  const bool is_resumed =
      plan.should_resume && state.GetReservedPosition() > 0 && source.PrepareResumption(state);
  if (is_resumed) {
    options.on_notice(fmt::format("Resuming after {} rows.", state.written_position));
    state.needs_comparison = plan.needs_comparison && !state.ranges.empty();
  } else {
    state = {};
  }
  state.token = job.GetToken();
  state.contents_id = plan.contents_id;
  if (!is_resumed || plan.earlier_input_id != plan.command.input_id) {
    PreserveReplacedCheckpoint(client, plan, job);
  }
  WriteCheckpoint checkpoint(client, job.GetTable().id, plan.command.input_id);
  checkpoint.Save(std::move(state));
  if (earlier.GetState() && plan.earlier_input_id != plan.command.input_id) earlier.Remove();
  return checkpoint;
}

// The nodes skip a repeated row that the interrupted run has written, even if another import has
// replaced it since. `rows` are the repeated ones, after their write.
void CompareRepeatedRows(const Table& table, const Rows& rows, WriteCheckpoint& checkpoint) {
  WriteCheckpoint::State state = *checkpoint.GetState();
  if (!std::exchange(state.needs_comparison, false)) return;
  RowComparison comparison;
  comparison.CompareRows(table, rows);
  if (!comparison.AreRowsStored()) ThrowAmbiguousRepetition(kOtherImportCause);
  checkpoint.Save(std::move(state));
}

// Writes the rows from the position of `writer` on, and returns the count of all rows.
uint64_t WriteRows(RowSource& source, const Table& table, ResumableWriter& writer,
                   WriteCheckpoint& checkpoint, const ImportOptions& options) {
  const TableInfo& info = table.GetInfo();
  uint64_t checksum = checkpoint.GetState()->input_checksum;
  struct Storage {
    Rows rows;
    std::vector<protocol::RowKeyBuffer> keys;
  };
  const size_t row_bytes = info.schema.GetRowBytes();
  DuplicateOrder duplicate_order;
  for (uint64_t row = writer.GetWrittenPosition();;) {
    if (options.on_progress) options.on_progress(row);
    const bool is_repeated = row < writer.GetRepeatedPosition();
    const size_t max_count =
        is_repeated ? writer.GetRepeatedPosition() - row : writer.PlanBatch(row_bytes);
    const auto storage = std::make_shared<Storage>(Storage{source.ReadRows(row, max_count)});
    const Rows& rows = storage->rows;
    if (rows.ids.empty()) return row;
    if (!is_repeated) checksum = ExtendChecksum(checksum, rows);
    ResumableWriter::Batch batch{.input_checksum = checksum};
    storage->keys.resize(rows.GetRowCount());
    for (size_t index = 0; index < storage->keys.size(); ++index) {
      batch.items.push_back(
          {.key = protocol::EncodeRowKey(info.table_id, rows.GetIds(index), storage->keys[index]),
           .value = std::string_view(&rows.bytes[index * row_bytes], row_bytes),
           .time_to_live = info.schema.time_to_live});
      batch.positions.push_back(row++);
    }
    duplicate_order.AdmitBatch(rows, row, writer);
    writer.SubmitBatch(std::move(batch), row, storage);
    if (is_repeated) CompareRepeatedRows(table, rows, checkpoint);
  }
}

// Writes each row on the condition that it is stored, which renews its time to live. Returns the
// count of rows, or throws if one has changed. No row changes, so it needs no job or checkpoint.
uint64_t RewriteStoredRows(Client& client, RowSource& source, const TableInfo& table,
                           const ImportOptions& options) {
  struct Storage {
    Rows rows;
    std::vector<protocol::RowKeyBuffer> keys;
    std::vector<size_t> row_indexes;  // Of each item.
    std::vector<bool> is_stored;      // Of each item.
  };
  std::map<uint64_t, std::shared_ptr<Storage>> batches;  // In flight, by their end row.
  const auto record_failures = [&](std::span<const WriteItem> items, uint64_t end_row) {
    for (size_t index = 0; index < items.size(); ++index) {
      const Status status = items[index].status;
      if (status != Status::kOk && status != Status::kConditionFailed) ThrowWriteFailure(status);
      batches.at(end_row)->is_stored[index] = status == Status::kOk;
    }
  };
  WritePipeline pipeline(client, {.max_rate = options.max_rate, .has_row_keys = true}, 0,
                         record_failures);
  RowComparison comparison;
  const auto compare_finished_batches = [&] {
    while (!batches.empty() && batches.begin()->first <= pipeline.GetWrittenPosition()) {
      const Storage& batch = *batches.begin()->second;
      for (size_t index = 0; index < batch.is_stored.size(); ++index) {
        comparison.AddResult(batch.rows.GetIds(batch.row_indexes[index]), batch.is_stored[index]);
      }
      batches.erase(batches.begin());
    }
  };
  const size_t row_bytes = table.schema.GetRowBytes();
  uint64_t row = 0;
  while (comparison.CanMatch()) {
    if (options.on_progress) options.on_progress(row);
    // An item has its row twice: as the value and as the expected value.
    const auto storage =
        std::make_shared<Storage>(Storage{source.ReadRows(row, pipeline.PlanBatch(2 * row_bytes))});
    const size_t row_count = storage->rows.GetRowCount();
    if (row_count == 0) break;
    storage->keys.resize(row_count);
    std::vector<WriteItem> items;
    // A client accepts one conditional item per key, so a batch has only the last row of an ID.
    absl::flat_hash_set<std::string_view> later_keys;
    for (size_t index = row_count; index-- > 0;) {
      const std::string_view key =
          protocol::EncodeRowKey(table.table_id, storage->rows.GetIds(index), storage->keys[index]);
      if (!later_keys.insert(key).second) continue;
      storage->row_indexes.push_back(index);
      const std::string_view value(&storage->rows.bytes[index * row_bytes], row_bytes);
      items.push_back({.key = key,
                       .value = value,
                       .condition = Condition::kIfEqual,
                       .time_to_live = table.schema.time_to_live,
                       .expected_value = value});
    }
    storage->is_stored.resize(items.size(), true);
    row += row_count;
    batches[row] = storage;
    pipeline.WaitForRoom(row_count);
    pipeline.SubmitItems(std::move(items), row, storage);
    compare_finished_batches();
  }
  pipeline.WaitUntilWritten();
  compare_finished_batches();
  if (!comparison.AreRowsStored()) ThrowFinishedRepetition("rows have changed since");
  source.CheckContentsUnchanged();
  return row;
}

}  // namespace

uint64_t ExtendChecksum(uint64_t checksum, const Rows& rows) {
  const size_t row_count = rows.GetRowCount();
  for (size_t index = 0; index < row_count; ++index) {
    const size_t row_bytes = rows.bytes.size() / row_count;
    const uint64_t row_checksum =
        ComputeChecksum(std::string_view(&rows.bytes[index * row_bytes], row_bytes));
    for (const uint64_t id_word : rows.GetIds(index)) {
      checksum = ComputeChecksum(AsBytes(std::array{checksum, id_word, row_checksum}));
    }
  }
  return checksum;
}

void RowComparison::CompareRows(const Table& table, const Rows& rows) {
  if (!can_match_) return;
  const size_t row_bytes = table.GetInfo().schema.GetRowBytes();
  std::vector<char> stored_bytes(rows.bytes.size());
  std::vector<Status> statuses(rows.GetRowCount());
  table.GetRows(rows.ids, stored_bytes, statuses);
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Status status = statuses[index];
    if (status == Status::kNotFound || status == Status::kRowSizeMismatch) {
      can_match_ = false;
      return;
    }
    if (status != Status::kOk) {
      ThrowError("a read failed: {} Repeat the command to resume.", DescribeStatus(status));
    }
    const size_t offset = index * row_bytes;
    AddResult(rows.GetIds(index),
              std::memcmp(&stored_bytes[offset], &rows.bytes[offset], row_bytes) == 0);
  }
}

void RowComparison::AddResult(std::span<const uint64_t> id, bool is_stored) {
  if (is_stored) {
    differing_ids_.erase({id.front(), id.back()});
  } else if (differing_ids_.size() < kMaxDifferingIdCount) {
    differing_ids_.emplace(id.front(), id.back());
  } else {
    can_match_ = false;
  }
}

ImportResult ExecuteImport(Client& client, Client& row_client, RowSource& source,
                           const ImportPlan& plan, const ImportOptions& options) {
  if (plan.finished_result) {
    options.on_notice(std::string(kFinishedInputNotice));
    return *plan.finished_result;
  }
  if (plan.rewritten_table) {
    if (plan.replaces_job) Job(client, plan.command).FinishImport(source.GetContentsId());
    return {*plan.rewritten_table,
            RewriteStoredRows(row_client, source, *plan.rewritten_table, options)};
  }
  const Job job(client, plan.command);
  // Another client may have created the table since the plan was made. The job has then ended no
  // other, or else the catalog would have refused it.
  if (const auto error = CompareGivenOptions(job.GetTable().definition,
                                             plan.command.definition.value(), options)) {
    job.Finish();
    throw TableError(TableError::Code::kSchemaMismatch, *error);
  }
  ImportResult result{client::MakeTableInfo(job.GetTable())};
  std::optional<WriteCheckpoint> checkpoint;
  job.RunWrites([&] {
    checkpoint.emplace(TakeOverCheckpoint(client, source, plan, job, options));
    ResumableWriter writer(
        row_client, *checkpoint,
        {.max_rate = options.max_rate,
         .has_row_keys = true,
         .may_write_twice = result.table.is_importing || options.should_overwrite});
    result.row_count = WriteRows(source, {client, result.table}, writer, *checkpoint, options);
    writer.Finish(result.row_count);
    source.CheckContentsUnchanged();
  });
  result.unfinished_jobs = job.FinishImport(source.GetContentsId());
  checkpoint.value().Remove();
  return result;
}

}  // namespace slotkv::bulk
