#include "bulk/batch_import.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/import_target.h"
#include "bulk/job.h"
#include "bulk/row_comparison.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

// Only its sent rows can show that an input differs from that of an interrupted run.
class InputMismatch : public std::exception {};

class BatchSource final : public RowSource {
 public:
  BatchSource(const BatchReader& reader, const TableSchema& schema)
      : reader_(reader),
        row_bytes_(schema.GetRowBytes()),
        identifying_row_count_(kIdentifyingBytes / (row_bytes_ + schema.id_bytes)),
        buffer_{.id_word_count = schema.GetIdWordCount()} {
    BufferRows(1);
  }

  // Requires: no row has been read.
  std::string DescribeFirstId() const {
    return buffered_count_ == 0 ? "no rows"
                                : "the first ID " + protocol::FormatRowId(buffer_.GetIds(0));
  }

  protocol::InputIdentity GetIdentity() const override {
    const bool is_complete = is_at_end_ || buffered_count_ >= identifying_row_count_;
    return {contents_id_, is_complete ? 0 : buffered_count_};
  }

  bool HasIdentity(const protocol::InputIdentity& identity) override {
    const uint64_t row_count = identity.prefix_row_count;
    // With one more row, the record of this run cannot equal that of the prefix, and replace it.
    BufferRows(row_count == 0 ? identifying_row_count_
                              : std::min(row_count, identifying_row_count_ - 1) + 1);
    if (row_count == 0) return identity == GetIdentity();
    return row_count <= buffered_count_ &&
           ExtendChecksum(0, CopyRows(0, row_count)) == identity.contents_id;
  }

  std::optional<uint64_t> CountRows() override {
    BufferRows(identifying_row_count_ + 1);
    return is_at_end_ ? std::optional(buffered_count_) : std::nullopt;
  }

  bool IsInputAbsent(const Table& table) override {
    if (!CountRows()) return IsTableEmpty(table) || AreAllBatchesAbsent(table);
    return AreRowsAbsent(table, std::bind_front(&BatchSource::CopyChunk, this), buffered_count_);
  }

  bool IsInputStored(const Table& table) override {
    if (CountRows()) {
      return AreRowsStored(table, std::bind_front(&BatchSource::CopyChunk, this), buffered_count_,
                           buffered_count_);
    }
    RowComparison comparison(table);
    while (comparison.CanMatch()) {
      const Rows rows = ReadRows(read_count_, GetChunkSize());
      if (rows.ids.empty()) break;
      comparison.CompareRows(rows);
    }
    return comparison.AreRowsStored();
  }

  // Makes PrepareResumption() throw unless `table` has the written rows.
  void RequireStoredRows(Table table) { comparison_.emplace(std::move(table)); }

  bool PrepareResumption(const WriteCheckpoint::State& state) override {
    uint64_t checksum = 0;
    while (read_count_ < state.written_position) {
      const Rows rows =
          ReadRows(read_count_, std::min(GetChunkSize(), state.written_position - read_count_));
      if (rows.ids.empty()) throw InputMismatch();
      checksum = ExtendChecksum(checksum, rows);
      if (comparison_) comparison_->CompareRows(rows);
    }
    BufferRows(state.GetReservedPosition());
    const Rows repeated_rows = CopyRows(read_count_, state.GetReservedPosition());
    if (ExtendChecksum(checksum, repeated_rows) != state.input_checksum) throw InputMismatch();
    if (!comparison_) return true;
    comparison_->AcceptReplacements(repeated_rows);
    if (!comparison_->AreRowsStored()) ThrowAmbiguousRepetition(kOtherImportCause);
    return true;
  }

  Rows ReadRows(uint64_t /*first_row*/, size_t max_count) override {
    BufferRows(read_count_ + max_count);
    Rows rows = CopyRows(read_count_, read_count_ + max_count);
    read_count_ += rows.GetRowCount();
    return rows;
  }

 private:
  uint64_t GetChunkSize() const { return std::min<uint64_t>(kMiB / row_bytes_ + 1, 16'384); }

  // Reads the input once more, if that is possible, and then buffers its first rows again. After
  // false, the source is unusable.
  bool AreAllBatchesAbsent(const Table& table) {
    if (!reader_.rewind()) return false;
    for (Rows batch = reader_.read_batch(); !batch.ids.empty(); batch = reader_.read_batch()) {
      buffer_ = std::move(batch);
      buffered_count_ = buffer_.GetRowCount();
      if (!AreRowsAbsent(table, std::bind_front(&BatchSource::CopyChunk, this), buffered_count_)) {
        return false;
      }
    }
    const uint64_t contents_id = std::exchange(contents_id_, 0);
    buffered_count_ = 0;
    buffer_ = {.id_word_count = buffer_.id_word_count};
    return reader_.rewind() && !CountRows() && contents_id_ == contents_id;
  }

  // Returns the buffered ones of these rows. Requires: the buffer has not discarded `first_row`.
  Rows CopyRows(uint64_t first_row, uint64_t end_row) const {
    const size_t index = first_row - (buffered_count_ - buffer_.GetRowCount());
    const size_t row_count = std::min(end_row, buffered_count_) - first_row;
    const auto ids = buffer_.GetIds(index, row_count);
    const auto bytes = std::span(buffer_.bytes).subspan(index * row_bytes_, row_count * row_bytes_);
    return {{ids.begin(), ids.end()}, {bytes.begin(), bytes.end()}, buffer_.id_word_count};
  }

  Rows CopyChunk(uint64_t first_row, uint64_t end_row) const {
    return CopyRows(first_row, std::min(end_row, first_row + GetChunkSize()));
  }

  // Reads batches up to `end_row`. Only a further batch discards the rows that have been read.
  void BufferRows(uint64_t end_row) {
    while (!is_at_end_ && buffered_count_ < end_row) {
      const Rows batch = reader_.read_batch();
      is_at_end_ = batch.ids.empty();
      if (is_at_end_) return;
      if (buffered_count_ - read_count_ < buffer_.GetRowCount()) {
        buffer_ = CopyRows(read_count_, buffered_count_);
      }
      buffer_.ids.insert(buffer_.ids.end(), batch.ids.begin(), batch.ids.end());
      buffer_.bytes.insert(buffer_.bytes.end(), batch.bytes.begin(), batch.bytes.end());
      const uint64_t first_row =
          std::exchange(buffered_count_, buffered_count_ + batch.GetRowCount());
      if (first_row < identifying_row_count_) {
        contents_id_ = ExtendChecksum(contents_id_, CopyRows(first_row, identifying_row_count_));
      }
    }
  }

  const BatchReader& reader_;
  const size_t row_bytes_;
  const uint64_t identifying_row_count_;
  Rows buffer_;                  // The last rows that `reader_` has returned.
  uint64_t buffered_count_ = 0;  // Of all rows that `reader_` has returned.
  uint64_t read_count_ = 0;      // Of all rows that ReadRows() has returned.
  uint64_t contents_id_ = 0;
  bool is_at_end_ = false;
  std::optional<RowComparison> comparison_;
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
  if (record == nullptr) return plan;
  const WriteCheckpoint checkpoint(client, record->id, input_id);
  const std::optional<WriteCheckpoint::State>& state = checkpoint.GetState();
  // PrepareResumption() verifies the rows that a later run has sent.
  const auto is_own_checkpoint = [&](const protocol::InputRecord& run) {
    return state->token == run.token || state->contents_id == run.identity.contents_id ||
           (!run.is_finished && run.table_id == record->id && state->GetReservedPosition() > 0);
  };
  if (target.PlanRepetition(source, checkpoint, is_own_checkpoint, plan) || !state ||
      state->GetReservedPosition() == 0 || options.should_restart || options.should_resume) {
    return plan;
  }
  const bool is_hidden = record->state == protocol::TableState::kImporting;
  if (is_hidden && record->definition.time_to_live_ms != 0) {
    ThrowAmbiguousRepetition("those rows may have expired");
  }
  if (!is_hidden && checkpoint.IsStale()) ThrowAmbiguousRepetition(kStaleCheckpointCause);
  plan.needs_comparison = target.MayFollowOtherImport(*state, input_id);
  if (plan.needs_comparison) source.RequireStoredRows({client, client::MakeTableInfo(*record)});
  return plan;
}

}  // namespace

ImportResult ImportBatches(Client& client, Client& row_client, const TableSchema& schema,
                           const BatchReader& reader, const ImportOptions& options) {
  ImportOptions run_options = options;
  std::string first_id;
  do {
    std::optional<ImportTarget> target(std::in_place, client, schema, run_options);
    BatchSource source(reader, schema);
    first_id = source.DescribeFirstId();
    while (true) {
      try {
        const ImportPlan plan =
            PlanImport(client, *target, source, MakeJobName(options, first_id), run_options);
        return ExecuteImport(client, row_client, source, plan, run_options);
      } catch (const OutdatedPlan& outdated_plan) {
        run_options.start_version = outdated_plan.start_version;
        target.emplace(client, schema, run_options);
      } catch (const InputMismatch&) {
        break;
      }
    }
    run_options.should_restart = true;
    run_options.start_version.reset();  // It precedes this run's own first job.
    // In any other table, a restart would keep the rows of the interrupted run, and end its job.
  } while (options.creates_version && reader.rewind());
  ThrowError(
      "the batches differ from those that an interrupted import with {} has written. Pass "
      "--restart to write "
      "these from the beginning",
      MakeJobName(options, first_id));
}

}  // namespace slotkv::bulk
