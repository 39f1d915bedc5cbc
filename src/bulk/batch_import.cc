#include "bulk/batch_import.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/throw_error.h"
#include "bulk/import_target.h"

namespace slotkv::bulk {
namespace {

// Only its sent rows can show that an input differs from that of an interrupted run.
class InputMismatch : public std::exception {};

class BatchSource final : public RowSource {
 public:
  BatchSource(const BatchReader& reader, const TableSchema& schema)
      : reader_(reader),
        row_bytes_(schema.GetRowBytes()),
        id_word_count_(schema.GetIdWordCount()),
        batch_(reader.read_batch()),
        is_at_end_(batch_.ids.empty()) {}

  // Requires: no row has been read.
  std::string DescribeFirstId() const {
    return is_at_end_ ? "no rows" : "the first ID " + protocol::FormatRowId(batch_.GetIds(0));
  }

  bool PrepareResumption(const WriteCheckpoint::State& state) override {
    uint64_t checksum = 0;
    for (uint64_t row = 0; row < state.written_position;) {
      const Rows rows =
          ReadRows(row, std::min(kMiB / row_bytes_ + 1, state.written_position - row));
      if (rows.ids.empty()) throw InputMismatch();
      checksum = ExtendChecksum(checksum, rows);
      row += rows.GetRowCount();
    }
    repeated_rows_ =
        ReadRows(state.written_position, state.GetReservedPosition() - state.written_position);
    if (ExtendChecksum(checksum, repeated_rows_) != state.input_checksum) {
      throw InputMismatch();
    }
    return true;
  }

  Rows ReadRows(uint64_t /*first_row*/, size_t max_count) override {
    Rows rows = std::exchange(repeated_rows_, {});
    rows.id_word_count = id_word_count_;
    while (rows.GetRowCount() < max_count && !is_at_end_) {
      if (read_count_ == batch_.GetRowCount()) {
        batch_ = reader_.read_batch();
        read_count_ = 0;
        is_at_end_ = batch_.ids.empty();
      }
      const size_t count =
          std::min(max_count - rows.GetRowCount(), batch_.GetRowCount() - read_count_);
      const auto ids = batch_.GetIds(read_count_, count);
      const auto bytes =
          std::span(batch_.bytes).subspan(read_count_ * row_bytes_, count * row_bytes_);
      rows.ids.insert(rows.ids.end(), ids.begin(), ids.end());
      rows.bytes.insert(rows.bytes.end(), bytes.begin(), bytes.end());
      read_count_ += count;
    }
    return rows;
  }

 private:
  const BatchReader& reader_;
  const size_t row_bytes_;
  const size_t id_word_count_;
  Rows batch_;
  size_t read_count_ = 0;  // Of the rows of `batch_`.
  bool is_at_end_;
  Rows repeated_rows_;  // An import reads these in one call, before any other.
};

ImportPlan PlanImport(Client& client, ImportTarget& target, const std::string& job_name,
                      const ImportOptions& options) {
  const uint64_t input_id = std::max<uint64_t>(ComputeChecksum(job_name), 1);
  // Other batches may lack IDs that the interrupted run has written, so they get another version.
  if (!options.should_restart) target.SelectInterruptedVersion(input_id);
  const protocol::TableRecord* const table = target.GetTable();
  if (table != nullptr && !options.should_restart && !options.should_resume) {
    const WriteCheckpoint checkpoint(client, table->id, input_id);
    if (const auto& state = checkpoint.GetState(); state && state->GetReservedPosition() > 0) {
      const bool is_hidden = table->state == protocol::TableState::kImporting;
      if (is_hidden && table->definition.time_to_live_ms != 0) {
        ThrowAmbiguousRepetition("those rows may have expired");
      }
      if (!is_hidden && checkpoint.IsStale()) ThrowAmbiguousRepetition(kStaleCheckpointCause);
      if (!is_hidden && target.MayFollowOtherImport(*state, input_id)) {
        ThrowAmbiguousRepetition("another import may have replaced that part");
      }
    }
  }
  return {.command = target.MakeCommand(job_name, input_id),
          .earlier_input_id = input_id,
          .should_resume = !options.should_restart};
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
    const ImportPlan plan = PlanImport(client, target, MakeJobName(options, first_id), run_options);
    try {
      return ExecuteImport(client, row_client, source, plan, run_options);
    } catch (const InputMismatch&) {
      run_options.should_restart = true;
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
