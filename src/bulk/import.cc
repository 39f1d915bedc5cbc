#include "bulk/import.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <memory>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/import_target.h"
#include "bulk/job.h"
#include "bulk/resumable_writer.h"
#include "bulk/row_comparison.h"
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

// Returns the checkpoint of `job`, after its first save and the record of its input.
WriteCheckpoint TakeOverCheckpoint(Client& client, RowSource& source, const ImportPlan& plan,
                                   const Job& job, const ImportOptions& options) {
  for (const protocol::InputRecord& record : plan.added_records) job.RecordInput(record);
  // An earlier run may have advanced since the plan was made.
  WriteCheckpoint earlier(client, job.GetTable().id, plan.earlier_input_id);
  WriteCheckpoint::State state = earlier.GetState().value_or(WriteCheckpoint::State{});
  std::vector<protocol::WriterToken> replaced_tokens = plan.replaced_record_tokens;
  if (state.token == plan.kept_record_token && state.GetReservedPosition() == 0) {
    replaced_tokens.push_back(state.token);
  }
  const bool may_resume = plan.should_resume && state.GetReservedPosition() > 0;
  if (may_resume && plan.continues_record) {
    // Skipping the written rows can take long, and a job without a record counts as killed.
    state.token = job.GetToken();
    state.needs_comparison = plan.needs_comparison;
    earlier.Save(state);
    job.RecordInput({.identity = source.GetIdentity()}, replaced_tokens);
  }
  const bool is_resumed = may_resume && source.PrepareResumption(state);
  if (is_resumed) {
    options.on_notice(fmt::format("Resuming after {} rows.", state.written_position));
    state.needs_comparison = plan.needs_comparison && !state.ranges.empty();
  } else {
    state = {};
  }
  state.token = job.GetToken();
  state.contents_id = source.GetIdentity().contents_id;
  WriteCheckpoint checkpoint(client, job.GetTable().id, plan.command.input_id);
  checkpoint.Save(std::move(state));
  job.RecordInput({.identity = source.GetIdentity()}, replaced_tokens);
  if (earlier.GetState() && plan.earlier_input_id != plan.command.input_id) earlier.Remove();
  return checkpoint;
}

// The nodes skip a repeated row that the interrupted run has written, even if another import has
// replaced it since. `rows` are the repeated ones, after their write.
void CompareRepeatedRows(const Table& table, const Rows& rows, WriteCheckpoint& checkpoint) {
  WriteCheckpoint::State state = *checkpoint.GetState();
  if (!std::exchange(state.needs_comparison, false)) return;
  RowComparison comparison(table);
  comparison.CompareRows(rows);
  if (!comparison.AreRowsStored()) ThrowAmbiguousRepetition(kOtherImportCause);
  checkpoint.Save(std::move(state));
}

// Writes the rows from the position of `writer` on, and returns the count of all rows.
uint64_t WriteRows(RowSource& source, const Job& job, const Table& table, ResumableWriter& writer,
                   WriteCheckpoint& checkpoint, const ImportOptions& options) {
  const TableInfo& info = table.GetInfo();
  uint64_t checksum = checkpoint.GetState()->input_checksum;
  struct Storage {
    Rows rows;
    std::vector<protocol::RowKeyBuffer> keys;
  };
  const size_t row_bytes = info.schema.GetRowBytes();
  DuplicateOrder duplicate_order;
  uint64_t recorded_row_count = source.GetIdentity().prefix_row_count;  // Zero: all.
  for (uint64_t row = writer.GetWrittenPosition();;) {
    if (options.on_progress) options.on_progress(row);
    const bool is_repeated = row < writer.GetRepeatedPosition();
    const size_t max_count =
        is_repeated ? writer.GetRepeatedPosition() - row : writer.PlanBatch(row_bytes);
    const auto storage = std::make_shared<Storage>(Storage{source.ReadRows(row, max_count)});
    const Rows& rows = storage->rows;
    if (rows.ids.empty()) return row;
    // Only the checkpoint has the checksum of the sent rows, and it may not outlive the table.
    const protocol::InputIdentity identity = source.GetIdentity();
    if (recorded_row_count != 0 && row + rows.GetRowCount() > recorded_row_count &&
        (identity.prefix_row_count == 0 || identity.prefix_row_count >= 2 * recorded_row_count)) {
      job.RecordInput({.identity = identity});
      recorded_row_count = identity.prefix_row_count;
    }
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

// Writes each row on the condition that it is stored. No row changes, so it needs no checkpoint.
// Returns the count of rows, or nullopt if one has changed. Requires: `table` has no time to live.
std::optional<uint64_t> RewriteStoredRows(Client& row_client, RowSource& source, const Job& job,
                                          const Table& table, const ImportOptions& options) {
  struct Storage {
    Rows rows;
    std::vector<protocol::RowKeyBuffer> keys;
  };
  bool has_failed_condition = false;
  const auto record_failures = [&](std::span<const WriteItem> items, uint64_t /*end_row*/) {
    for (const WriteItem& item : items) {
      if (item.status == Status::kOk) continue;
      if (item.status != Status::kConditionFailed) ThrowWriteFailure(item.status);
      has_failed_condition = true;
    }
  };
  WritePipeline pipeline(row_client, {options.max_rate, job.GetToken(), /*has_row_keys=*/true}, 0,
                         record_failures);
  const TableInfo& info = table.GetInfo();
  const size_t row_bytes = info.schema.GetRowBytes();
  uint64_t row = 0;
  while (true) {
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
          protocol::EncodeRowKey(info.table_id, storage->rows.GetIds(index), storage->keys[index]);
      if (!later_keys.insert(key).second) continue;
      const std::string_view value(&storage->rows.bytes[index * row_bytes], row_bytes);
      items.push_back(
          {.key = key, .value = value, .condition = Condition::kIfEqual, .expected_value = value});
    }
    row += row_count;
    pipeline.WaitForRoom(row_count);
    pipeline.SubmitItems(std::move(items), row, storage);
  }
  pipeline.WaitUntilWritten();
  // The condition also fails for each row whose ID has a later one.
  if (has_failed_condition && !source.IsInputStored(table)) return std::nullopt;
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

ImportResult ExecuteImport(Client& client, Client& row_client, RowSource& source,
                           const ImportPlan& plan, const ImportOptions& options) {
  if (plan.finished_result) {
    if (plan.replaces_job) Job(client, plan.command).FinishImport(source.GetIdentity().contents_id);
    options.on_notice(std::string(kFinishedInputNotice));
    return *plan.finished_result;
  }
  const Job job(client, plan.command);
  // Another client may have created the table since the plan was made. The job has then ended no
  // other, or else the catalog would have refused it.
  if (const auto error = CompareGivenOptions(job.GetTable().definition,
                                             plan.command.definition.value(), options)) {
    job.FinishImport(/*contents_id=*/0);  // Without a receipt, it would count as one of 0.4.0.
    throw TableError(TableError::Code::kSchemaMismatch, *error);
  }
  ImportResult result{client::MakeTableInfo(job.GetTable())};
  const Table table(client, result.table);
  if (plan.should_rewrite) {
    std::optional<uint64_t> row_count;
    job.RunWrites([&] {
      WriteCheckpoint replaced_checkpoint(client, result.table.table_id, plan.command.input_id);
      for (const protocol::InputRecord& record : plan.added_records) job.RecordInput(record);
      job.RecordInput({.identity = source.GetIdentity(), .is_finished = true},
                      plan.replaced_record_tokens);
      row_count = RewriteStoredRows(row_client, source, job, table, options);
      // The run that this one has replaced must not write the rest of its input.
      if (row_count && replaced_checkpoint.GetState()) replaced_checkpoint.Remove();
    });
    std::vector<protocol::JobRecord> unfinished_jobs =
        job.FinishImport(source.GetIdentity().contents_id);
    if (!row_count) ThrowFinishedRepetition("rows have changed since");
    return {result.table, *row_count, std::move(unfinished_jobs)};
  }
  std::optional<WriteCheckpoint> checkpoint;
  job.RunWrites([&] {
    checkpoint.emplace(TakeOverCheckpoint(client, source, plan, job, options));
    ResumableWriter writer(
        row_client, *checkpoint,
        {.max_rate = options.max_rate,
         .has_row_keys = true,
         .may_write_twice = result.table.is_importing || options.should_overwrite});
    result.row_count = WriteRows(source, job, table, writer, *checkpoint, options);
    writer.Finish(result.row_count);
    source.CheckContentsUnchanged();
  });
  result.unfinished_jobs = job.FinishImport(source.GetIdentity().contents_id);
  checkpoint.value().Remove();
  return result;
}

}  // namespace slotkv::bulk
