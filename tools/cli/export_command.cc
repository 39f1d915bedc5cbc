#include <algorithm>
#include <array>
#include <memory>

#include "protocol/catalog/row_key.h"
#include "slotkv/table.h"
#include "tools/bulk/npy_header.h"
#include "tools/bulk/scan_output.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr size_t kFlushBytes = kMiB;
constexpr size_t kIdChunkSize = 64 * kKiB;

struct ExportFlags : BulkFlags {
  std::string table;
  std::string ids_path;
  std::string rows_path;
  std::string id_dtype = "int64";
};

// The rows of an output array. It has no header until Finish(), so NumPy refuses a partial file.
class OutputArray {
 public:
  OutputArray(bulk::File& file, size_t row_bytes) : file_(file), row_bytes_(row_bytes) {
    if (file.GetSize() != 0) return;
    file.Write(0, ScanOutput::kPartialSignature);
    file.Truncate(kEncodedNpyHeaderBytes);
  }

  void AppendRow(std::string_view row) {
    if (buffer_.append(row).size() >= kFlushBytes) Flush();
  }
  void Flush() {
    file_.Write(file_.GetSize(), buffer_);
    buffer_.clear();
  }

  std::string ReadRows(uint64_t first_row, size_t row_count) const {
    return file_.Read(GetOffset(first_row), row_count * row_bytes_);
  }
  void CopyRow(uint64_t source_row, uint64_t destination_row) {
    file_.Write(GetOffset(destination_row), ReadRows(source_row, 1));
  }

  void Finish(std::optional<DataType> dtype, std::span<const uint64_t> shape) {
    file_.Truncate(GetOffset(shape.front()));
    file_.Sync();
    file_.Write(0, EncodeNpyHeader(dtype, shape));
  }

 private:
  uint64_t GetOffset(uint64_t row) const { return kEncodedNpyHeaderBytes + row * row_bytes_; }

  bulk::File& file_;
  const size_t row_bytes_;
  std::string buffer_;
};

// Replaces each superseded row by one from the end. Returns how many rows remain.
uint64_t RemoveSupersededRows(ScanOutput& output, const TableInfo& info, OutputArray& ids,
                              OutputArray& rows) {
  const SupersededRecords& superseded = output.GetSupersededRecords();
  uint64_t row_count = output.GetRecordCount();
  if (superseded.restart_indexes.empty()) return row_count;
  output.InvalidateCheckpoint();
  const auto is_superseded = [&](const char* id, uint64_t row) {
    std::array<uint64_t, protocol::kMaxIdWordCount> words{};
    std::memcpy(words.data(), id, info.schema.id_bytes);
    return superseded.Contains(info.EncodeKey({words.data(), info.schema.GetIdWordCount()}), row);
  };
  std::string id_chunk;
  for (uint64_t row = 0; row < row_count; ++row) {
    if (row % kIdChunkSize == 0) {
      id_chunk = ids.ReadRows(row, std::min<uint64_t>(kIdChunkSize, row_count - row));
    }
    if (!is_superseded(&id_chunk[row % kIdChunkSize * info.schema.id_bytes], row)) continue;
    do {
      --row_count;
    } while (row_count > row && is_superseded(ids.ReadRows(row_count, 1).data(), row_count));
    ids.CopyRow(row_count, row);
    rows.CopyRow(row_count, row);
  }
  return row_count;
}

void RunExport(const ExportFlags& flags) {
  if (std::filesystem::weakly_canonical(std::filesystem::absolute(flags.ids_path)) ==
      std::filesystem::weakly_canonical(std::filesystem::absolute(flags.rows_path))) {
    ThrowError("--ids and --rows are both {}; expected two files", flags.rows_path);
  }
  Client client(flags.MakeClientOptions());
  const std::string cluster_id = flags.FetchClusterId();
  const TableInfo info = OpenTable(client, flags.table).GetInfo();
  ScanOutput output({.paths = {flags.rows_path, flags.ids_path},
                     .source = fmt::format("{} table_id:{}", cluster_id, info.table_id),
                     .should_overwrite = flags.should_overwrite,
                     .should_resume = flags.should_resume,
                     .max_rate = flags.max_rate});
  if (output.IsPublished()) {
    fmt::print("Published the files of the interrupted export of table {}.\n", flags.table);
    return;
  }
  const size_t row_bytes = info.schema.GetRowBytes();
  OutputArray rows(output.GetFile(0), row_bytes);
  OutputArray ids(output.GetFile(1), info.schema.id_bytes);
  std::vector<uint64_t> id;
  const auto write_row = [&](const ScanEntry& entry) {
    id.clear();
    if (!info.DecodeKey(entry.key, id)) return false;
    const std::optional<std::string_view> row = info.schema.ExtractRow(entry.value);
    if (!row) {
      ThrowError("row {} has {} bytes, but the rows of table {} have {}; rewrite or delete it",
                 protocol::FormatRowId(id), entry.value.size(), flags.table, row_bytes);
    }
    ids.AppendRow({reinterpret_cast<const char*>(id.data()), info.schema.id_bytes});
    rows.AppendRow(*row);
    return true;
  };
  output.RunScan(client,
                 {.key_prefix = info.GetKeyPrefix(),
                  .max_key_size = info.GetKeyBytes(),
                  .is_table_scan = true,
                  .table_checksum = info.ComputeChecksum()},
                 "rows", write_row, [&] {
                   ids.Flush();
                   rows.Flush();
                 });
  const uint64_t row_count = RemoveSupersededRows(output, info, ids, rows);
  rows.Finish(info.schema.dtype, std::array<uint64_t, 2>{row_count, info.schema.dimension});
  ids.Finish(info.schema.id_bytes == kWideIdBytes ? std::nullopt
                                                  : std::optional(ParseDataType(flags.id_dtype)),
             {&row_count, 1});
  output.Publish();
  fmt::print("Exported {} rows of table {} ({}, dimension {}).\n", row_count, flags.table,
             GetDataTypeName(info.schema.dtype), info.schema.dimension);
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  CLI::App* const command = app.add_subcommand("export", "Write the rows of a table to .npy files");
  command->add_option("--table", flags->table, "The table")->required();
  command->add_option("--ids", flags->ids_path, ".npy file for the IDs")->required();
  command->add_option("--rows", flags->rows_path, ".npy file for the rows")->required();
  command->add_option("--id-dtype", flags->id_dtype, "How NumPy reads a 64-bit ID")
      ->check(CLI::IsMember({"int64", "uint64"}))
      ->capture_default_str();
  flags->AddOutputFlags(*command);
  command->callback([flags] { RunExport(*flags); });
}

}  // namespace slotkv::tools
