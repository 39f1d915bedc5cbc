#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "client/table/table_format.h"
#include "tools/bulk/import_plan.h"
#include "tools/bulk/job.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/resumable_writer.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct ImportFlags : BulkFlags {
  std::string table;
  std::string ids_path;
  std::string rows_path;
  std::string job_name;
};

// Makes the last row of a repeated ID win, which the client ensures only within one batch.
class DuplicateOrder {
 public:
  // Waits for each batch in flight that has one of `ids`, and records the batch of `ids`.
  void AdmitBatch(std::span<const uint64_t> ids, uint64_t end_row, ResumableWriter& writer) {
    for (const uint64_t id : ids) {
      const auto [entry, is_new] = end_rows_.try_emplace(id, end_row);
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

  absl::flat_hash_map<uint64_t, uint64_t> end_rows_;  // Of the last batch that had each ID.
};

// Returns the checkpoint of `job`, after its first save.
WriteCheckpoint TakeOverCheckpoint(Client& client, ImportInput& input, const ImportPlan& plan,
                                   const Job& job) {
  // An earlier run may have advanced since the plan was made.
  WriteCheckpoint earlier(client, job.GetTable().id, plan.earlier_input_id);
  WriteCheckpoint::State state = earlier.GetState().value_or(WriteCheckpoint::State{});
  const uint64_t sent_count = state.GetReservedPosition();
  if (plan.should_resume && sent_count > 0 && input.HasPrefix(sent_count, state.input_checksum)) {
    fmt::print(stderr, "Resuming after {} rows.\n", state.written_position);
  } else {
    state = {};
  }
  state.token = job.GetToken();
  state.contents_id = plan.contents_id;
  WriteCheckpoint checkpoint(client, job.GetTable().id, plan.command.input_id);
  checkpoint.Save(std::move(state));
  if (earlier.GetState() && plan.earlier_input_id != plan.command.input_id) earlier.Remove();
  return checkpoint;
}

// Writes the rows from the position of `writer` on. `checksum` is of the rows that earlier runs may
// have sent.
void WriteRows(ImportInput& input, const TableInfo& info, ResumableWriter& writer,
               uint64_t checksum) {
  struct Storage {
    std::vector<RowKey> keys;
    ImportInput::Rows rows;
  };
  const uint64_t end_row = input.GetRowCount();
  const size_t row_bytes = info.schema.GetRowBytes();
  uint64_t row = writer.GetWrittenPosition();
  const auto get_fraction = [&] {
    return static_cast<double>(row) / static_cast<double>(std::max<uint64_t>(end_row, 1));
  };
  Progress progress("Imported", "rows", row, get_fraction());
  DuplicateOrder duplicate_order;
  while (row < end_row) {
    const bool is_repeated = row < writer.GetRepeatedPosition();
    const size_t size =
        std::min(is_repeated ? writer.GetRepeatedPosition() - row : writer.PlanBatch(row_bytes),
                 end_row - row);
    const auto storage =
        std::make_shared<Storage>(Storage{std::vector<RowKey>(size), input.ReadRows(row, size)});
    const auto& [ids, rows] = storage->rows;
    if (!is_repeated) checksum = ExtendChecksum(checksum, ids, rows);
    ResumableWriter::Batch batch{.input_checksum = checksum};
    for (size_t index = 0; index < size; ++index) {
      storage->keys[index] = info.EncodeKey(ids[index]);
      batch.items.push_back({.key = AsBytes(storage->keys[index]),
                             .value = std::string_view(&rows[index * row_bytes], row_bytes),
                             .time_to_live = info.schema.time_to_live});
      batch.positions.push_back(row++);
    }
    duplicate_order.AdmitBatch(ids, row, writer);
    writer.SubmitBatch(std::move(batch), row, storage);
    progress.Update(row, get_fraction());
  }
}

void RunImport(const ImportFlags& flags) {
  ImportInput input(flags.ids_path, flags.rows_path);
  Client client(flags.MakeClientOptions());
  Client row_client(flags.MakeWriterOptions(client.GetClusterId()));
  const ImportPlan plan = PlanImport(client, input,
                                     {.table_name = flags.table,
                                      .job_name = flags.job_name,
                                      .should_restart = flags.should_restart,
                                      .should_resume = flags.should_resume});
  const Job job(client, plan.command);
  const TableInfo info = client::MakeTableInfo(job.GetTable());
  const std::vector<protocol::JobRecord> unfinished_jobs = job.Run([&] {
    WriteCheckpoint checkpoint = TakeOverCheckpoint(client, input, plan, job);
    ResumableWriter writer(row_client, checkpoint,
                           {.max_rate = flags.max_rate,
                            .has_row_keys = true,
                            .may_write_twice = info.is_importing || flags.should_overwrite});
    WriteRows(input, info, writer, checkpoint.GetState()->input_checksum);
    writer.Finish(input.GetRowCount());
    input.CheckContentsUnchanged();
    return checkpoint;
  });
  fmt::print("Imported {} rows into table {} ({}, dimension {}).\n", input.GetRowCount(),
             flags.table, GetDataTypeName(info.schema.dtype), info.schema.dimension);
  for (const protocol::JobRecord& unfinished_job : unfinished_jobs) {
    fmt::print("The table stays hidden until the import with {} has finished.\n",
               unfinished_job.name);
  }
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ImportFlags>();
  CLI::App* const command = app.add_subcommand("import", "Write the rows of .npy files to a table");
  command->add_option("--table", flags->table, "The table; created if absent")->required();
  command->add_option("--ids", flags->ids_path, ".npy file of n integer IDs")->required();
  command->add_option("--rows", flags->rows_path, ".npy file of shape (n, dimension)")->required();
  command->add_option(
      "--job", flags->job_name,
      "Replace an unfinished import of this name; default: one from the same files");
  flags->AddResumeFlags(*command);
  command->callback([flags] { RunImport(*flags); });
}

}  // namespace slotkv::tools
