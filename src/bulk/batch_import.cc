#include "bulk/batch_import.h"

#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/import_target.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

// Only its sent rows can show that an input differs from that of an interrupted run.
class InputMismatch : public std::exception {};

// A repetition of a finished import is recognized by this much of its input, which is buffered.
constexpr size_t kIdentifyingBytes = 16 * kMiB;

class BatchSource final : public RowSource {
 public:
  BatchSource(const BatchReader& reader, const TableSchema& schema)
      : reader_(reader),
        row_bytes_(schema.GetRowBytes()),
        id_word_count_(schema.GetIdWordCount()),
        identifying_row_count_(kIdentifyingBytes / (row_bytes_ + schema.id_bytes)) {
    BufferBatch();
  }

  // Requires: no row has been read.
  std::string DescribeFirstId() const {
    return is_at_end_ ? "no rows"
                      : "the first ID " + protocol::FormatRowId(batches_.front().GetIds(0));
  }

  // Reads ahead until GetContentsId() is final. Requires: no row has been read.
  void BufferIdentifyingRows() {
    while (!is_at_end_ && buffered_count_ <= identifying_row_count_) BufferBatch();
  }
  bool IsAtEnd() const { return is_at_end_; }
  uint64_t GetBufferedCount() const { return buffered_count_; }
  // Requires: IsAtEnd(), and no row has been read.
  bool IsInputStored(const Table& table) const {
    RowComparison comparison;
    for (const Rows& rows : batches_) comparison.CompareRows(table, rows);
    return comparison.AreRowsStored();
  }
  // Like IsInputStored(), for an input of any size. No row can be read afterwards.
  bool ReadAndCompareInput(const Table& table) {
    RowComparison comparison;
    while (comparison.CanMatch()) {
      const Rows rows = ReadRows(0, kMiB / row_bytes_ + 1);
      if (rows.ids.empty()) break;
      comparison.CompareRows(table, rows);
    }
    return comparison.AreRowsStored();
  }

  uint64_t GetContentsId() const override { return contents_id_; }

  // Makes PrepareResumption() throw unless `table` has the written rows.
  void RequireStoredRows(Table table) { compared_table_.emplace(std::move(table)); }

  bool PrepareResumption(const WriteCheckpoint::State& state) override {
    uint64_t checksum = 0;
    RowComparison comparison;
    for (uint64_t row = 0; row < state.written_position;) {
      const Rows rows =
          ReadRows(row, std::min(kMiB / row_bytes_ + 1, state.written_position - row));
      if (rows.ids.empty()) throw InputMismatch();
      checksum = ExtendChecksum(checksum, rows);
      row += rows.GetRowCount();
      if (compared_table_) comparison.CompareRows(*compared_table_, rows);
    }
    repeated_rows_ =
        ReadRows(state.written_position, state.GetReservedPosition() - state.written_position);
    if (ExtendChecksum(checksum, repeated_rows_) != state.input_checksum) {
      throw InputMismatch();
    }
    if (!comparison.AreRowsStored()) ThrowAmbiguousRepetition(kOtherImportCause);
    return true;
  }

  Rows ReadRows(uint64_t /*first_row*/, size_t max_count) override {
    Rows rows = std::exchange(repeated_rows_, {});
    rows.id_word_count = id_word_count_;
    while (rows.GetRowCount() < max_count) {
      if (batches_.empty() && !is_at_end_) BufferBatch();
      if (batches_.empty()) break;
      const Rows& batch = batches_.front();
      const size_t count =
          std::min(max_count - rows.GetRowCount(), batch.GetRowCount() - read_count_);
      AppendRows(batch, read_count_, count, rows);
      read_count_ += count;
      if (read_count_ < batch.GetRowCount()) continue;
      batches_.pop_front();
      read_count_ = 0;
    }
    return rows;
  }

 private:
  void AppendRows(const Rows& batch, size_t first_row, size_t row_count, Rows& rows) const {
    const auto ids = batch.GetIds(first_row, row_count);
    const auto bytes =
        std::span(batch.bytes).subspan(first_row * row_bytes_, row_count * row_bytes_);
    rows.ids.insert(rows.ids.end(), ids.begin(), ids.end());
    rows.bytes.insert(rows.bytes.end(), bytes.begin(), bytes.end());
  }

  void BufferBatch() {
    Rows batch = reader_.read_batch();
    is_at_end_ = batch.ids.empty();
    if (is_at_end_) return;
    if (buffered_count_ < identifying_row_count_) {
      Rows rows{.id_word_count = id_word_count_};
      AppendRows(batch, 0, std::min(batch.GetRowCount(), identifying_row_count_ - buffered_count_),
                 rows);
      contents_id_ = ExtendChecksum(contents_id_, rows);
    }
    buffered_count_ += batch.GetRowCount();
    batches_.push_back(std::move(batch));
  }

  const BatchReader& reader_;
  const size_t row_bytes_;
  const size_t id_word_count_;
  const uint64_t identifying_row_count_;
  std::deque<Rows> batches_;
  size_t read_count_ = 0;        // Of the rows of the first of `batches_`.
  uint64_t buffered_count_ = 0;  // Of all rows that `reader_` has returned.
  uint64_t contents_id_ = 0;
  bool is_at_end_ = false;
  Rows repeated_rows_;  // An import reads these in one call, before any other.
  std::optional<Table> compared_table_;
};

ImportPlan PlanImport(Client& client, ImportTarget& target, BatchSource& source,
                      const std::string& job_name, const ImportOptions& options) {
  const uint64_t input_id = std::max<uint64_t>(ComputeChecksum(job_name), 1);
  // Other batches may lack IDs that the interrupted run has written, so they get another version.
  if (!options.should_restart) target.SelectInterruptedVersion(input_id);
  ImportPlan plan{.command = target.MakeCommand(job_name, input_id),
                  .earlier_input_id = input_id,
                  .should_resume = !options.should_restart};
  const protocol::TableRecord* const record = target.GetTable();
  if (record == nullptr || options.should_restart) return plan;
  target.CheckReplacedImport(input_id);
  const Table table(client, client::MakeTableInfo(*record));
  const WriteCheckpoint checkpoint(client, record->id, input_id);
  if (const auto& state = checkpoint.GetState(); state && state->GetReservedPosition() > 0) {
    if (options.should_resume) return plan;
    const bool is_hidden = record->state == protocol::TableState::kImporting;
    if (is_hidden && record->definition.time_to_live_ms != 0) {
      ThrowAmbiguousRepetition("those rows may have expired");
    }
    if (!is_hidden && checkpoint.IsStale()) ThrowAmbiguousRepetition(kStaleCheckpointCause);
    plan.needs_comparison = target.MayFollowOtherImport(*state, input_id);
    if (plan.needs_comparison) source.RequireStoredRows(table);
  } else if (const auto contents_id = target.FindFinishedContentsId(input_id)) {
    source.BufferIdentifyingRows();
    if (source.GetContentsId() != *contents_id) return plan;
    const bool is_hidden = table.GetInfo().is_importing;
    // The receipt does not cover the rest of the input, so only the stored rows can identify it.
    if (!source.IsAtEnd() && !is_hidden &&
        !(options.should_resume && source.ReadAndCompareInput(table))) {
      ThrowError(
          "a finished import into this table began with the same {} MiB of rows, so this may be "
          "its repetition. Pass --restart to write these batches, also over newer writes",
          kIdentifyingBytes / kMiB);
    }
    if (options.should_resume && source.IsAtEnd()) {
      plan.finished_result = {table.GetInfo(), source.GetBufferedCount()};
    } else if (!is_hidden) {
      if (!source.IsInputStored(table)) ThrowFinishedRepetition("rows may have changed since");
      target.PlanRewrite(plan);
    }
  }
  return plan;
}

}  // namespace

ImportResult ImportBatches(Client& client, Client& row_client, const TableSchema& schema,
                           const BatchReader& reader, const ImportOptions& options) {
  ImportOptions run_options = options;
  std::string first_id;
  do {
    ImportTarget target(client, schema, run_options);
    BatchSource source(reader, schema);
    first_id = source.DescribeFirstId();
    const ImportPlan plan =
        PlanImport(client, target, source, MakeJobName(options, first_id), run_options);
    try {
      return ExecuteImport(client, row_client, source, plan, run_options);
    } catch (const InputMismatch&) {
      run_options.should_restart = true;
      run_options.start_version.reset();  // It precedes this run's own first job.
    }
    // In any other table, a restart would keep the rows of the interrupted run, and end its job.
  } while (options.creates_version && reader.rewind());
  ThrowError(
      "the batches differ from those that an interrupted import with {} has written. Pass "
      "--restart to write "
      "these from the beginning",
      MakeJobName(options, first_id));
}

}  // namespace slotkv::bulk
