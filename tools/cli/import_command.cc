#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>

#include "base/checksum.h"
#include "client/table/table_catalog.h"
#include "slotkv/table.h"
#include "tools/bulk/npy_reader.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/write_checkpoint.h"
#include "tools/bulk/write_pipeline.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct ImportFlags : BulkFlags {
  std::string table;
  std::string ids_path;
  std::string rows_path;
};

// A pair of arrays that has passed every check that needs no cluster.
class ImportInput {
 public:
  explicit ImportInput(const ImportFlags& flags) : ids(flags.ids_path), rows(flags.rows_path) {
    // numpy.array([]) has the dtype float64.
    if (ids.GetDimension() != 1 || (!ids.HasIntegers() && ids.GetRowCount() > 0)) {
      ThrowError("--ids {} holds {} of shape {}; expected integers of shape (n,) or (n, 1)",
                 flags.ids_path, GetDataTypeName(ids.GetHeader().dtype),
                 FormatShape(ids.GetHeader().shape));
    }
    if (ids.GetRowCount() != rows.GetRowCount()) {
      ThrowError("{} has {} IDs, but {} has {} rows", flags.ids_path, ids.GetRowCount(),
                 flags.rows_path, rows.GetRowCount());
    }
    if (rows.GetRowCount() == 0 && rows.GetHeader().shape.size() == 1) {
      ThrowError("--rows {} has the shape (0,), which gives no dimension; expected (0, dimension)",
                 flags.rows_path);
    }
  }

  void CheckUnchanged() const {
    if (GetVersion() == version) return;
    ThrowError("{} or {} changed during the import; repeat the command to import them anew",
               ids.GetFile().GetPath().string(), rows.GetFile().GetPath().string());
  }

  NpyReader ids;
  NpyReader rows;
  const std::string version = GetVersion();

 private:
  std::string GetVersion() const {
    return ids.GetFile().GetVersion() + "+" + rows.GetFile().GetVersion();
  }
};

// Makes the last row of a repeated ID win, which the client ensures only within one batch.
class DuplicateOrder {
 public:
  // Waits for each batch in flight that has one of `ids`, and records the batch of `ids`.
  void AdmitBatch(std::span<const uint64_t> ids, uint64_t end_row, WritePipeline& pipeline) {
    for (const uint64_t id : ids) {
      const auto [entry, is_new] = end_rows_.try_emplace(id, end_row);
      if (!is_new && entry->second != end_row) {
        pipeline.WaitUntilWritten(std::exchange(entry->second, end_row));
      }
    }
    if (end_rows_.size() < kPruningSize) return;
    absl::erase_if(end_rows_, [written_row = pipeline.GetWrittenPosition()](const auto& entry) {
      return entry.second <= written_row;
    });
  }

 private:
  static constexpr size_t kPruningSize = 50'000;

  absl::flat_hash_map<uint64_t, uint64_t> end_rows_;  // Of the last batch that had each ID.
};

// Imports of different files into one table can run at once, each with its checkpoint.
std::string GetTaskName(const ImportFlags& flags, const Table& table) {
  const std::string paths = std::filesystem::canonical(flags.ids_path).string() + '\0' +
                            std::filesystem::canonical(flags.rows_path).string();
  return fmt::format("import:{}:{:016x}", table.GetInfo().table_id, ComputeChecksum(paths));
}

uint64_t ChooseFirstRow(const ImportFlags& flags, const WriteCheckpoint& checkpoint) {
  if (flags.should_restart) return 0;
  if (checkpoint.GetLoadedState() == WriteCheckpoint::State::kOfOtherInput) {
    fmt::print(stderr,
               "Starting from the beginning: the files have changed since the interrupted "
               "import, whose rows remain in the table.\n");
  } else if (checkpoint.GetLoadedState() == WriteCheckpoint::State::kResumable) {
    fmt::print(stderr, "Resuming after {} rows.\n", checkpoint.GetLoadedPosition());
  }
  return checkpoint.GetLoadedPosition();
}

void RunImport(const ImportFlags& flags) {
  ImportInput input(flags);
  const uint64_t row_count = input.rows.GetRowCount();
  const TableSchema schema{flags.table, input.rows.GetHeader().dtype, input.rows.GetDimension()};
  Client client(flags.MakeClientOptions());
  const std::string import_name =
      fmt::format("--ids {:?} --rows {:?}", std::filesystem::canonical(flags.ids_path).string(),
                  std::filesystem::canonical(flags.rows_path).string());
  const Table table = client::BeginImport(client, schema, import_name);
  WriteCheckpoint checkpoint(client, GetTaskName(flags, table), input.version);
  uint64_t row = ChooseFirstRow(flags, checkpoint);
  {
    const auto get_fraction = [&] {
      return static_cast<double>(row) / static_cast<double>(std::max<uint64_t>(row_count, 1));
    };
    Progress progress("Imported", "rows", row, get_fraction());
    WritePipeline pipeline(client, flags.max_rate, row);
    DuplicateOrder duplicate_order;
    while (row < row_count) {
      if (checkpoint.IsSaveDue()) checkpoint.Save(pipeline.GetWrittenPosition());
      const size_t size = std::min(pipeline.PlanBatch(schema.GetRowBytes()), row_count - row);
      std::vector<uint64_t> ids(size);
      std::vector<char> rows(size * schema.GetRowBytes());
      input.ids.ReadIds(row, ids);
      input.rows.ReadRows(row, rows);
      input.CheckUnchanged();
      row += size;
      duplicate_order.AdmitBatch(ids, row, pipeline);
      pipeline.SubmitBatch(size, row,
                           [&table, ids = std::move(ids), rows = std::move(rows),
                            statuses = std::vector<Status>(size)](auto on_done) mutable {
                             table.PutRowsAsync(ids, rows, statuses, std::move(on_done));
                           });
      progress.Update(row, get_fraction());
    }
    pipeline.WaitUntilWritten();
  }
  const std::vector<std::string> unfinished_names =
      client::FinishImport(client, table, import_name);
  checkpoint.Remove();
  fmt::print("Imported {} rows into table {} ({}, dimension {}).\n", row_count, schema.name,
             GetDataTypeName(schema.dtype), schema.dimension);
  for (const std::string& name : unfinished_names) {
    fmt::print("The table stays hidden until the import with {} has finished.\n", name);
  }
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ImportFlags>();
  CLI::App* const command = app.add_subcommand("import", "Write the rows of .npy files to a table");
  command->add_option("--table", flags->table, "The table; created if absent")->required();
  command->add_option("--ids", flags->ids_path, ".npy file of n integer IDs")->required();
  command->add_option("--rows", flags->rows_path, ".npy file of shape (n, dimension)")->required();
  flags->AddResumeFlags(*command);
  command->callback([flags] { RunImport(*flags); });
}

}  // namespace slotkv::tools
