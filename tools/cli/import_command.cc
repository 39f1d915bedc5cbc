#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/checksum.h"
#include "client/table/table_catalog.h"
#include "slotkv/table.h"
#include "tools/bulk/npy_reader.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/resumable_writer.h"
#include "tools/bulk/row_deletion.h"
#include "tools/cli/bulk_flags.h"
#include "tools/cli/commands.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace slotkv::tools {
namespace {

// The input version of a checkpoint whose files were replaced by those of another import.
constexpr std::string_view kSupersededVersion = "superseded";

struct ImportFlags : BulkFlags {
  std::string table;
  std::string ids_path;
  std::string rows_path;
};

// Returns the checksum of an input that continues with `ids` and `rows`. It does not depend on how
// the input is divided into batches.
uint64_t ExtendChecksum(uint64_t checksum, std::span<const uint64_t> ids,
                        std::span<const char> rows) {
  for (size_t index = 0; index < ids.size(); ++index) {
    const size_t row_bytes = rows.size() / ids.size();
    checksum = ComputeChecksum(std::string_view(&rows[index * row_bytes], row_bytes),
                               ComputeChecksum(AsBytes(ids[index]), checksum));
  }
  return checksum;
}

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

  // Returns a text without spaces that identifies the contents. Call it once, before any row is
  // read. It can take as long as writing the files.
  std::string CaptureVersion() {
    checksums_ = TrackMappedWrites();
    CheckUnchanged();  // Otherwise this run could supersede the import of the new contents.
    return fmt::format("{}+{}", attributes_, checksums_);
  }

  // Returns whether the files begin with the rows that the runs of `state` may have sent.
  bool HasSentRows(const WriteCheckpoint::State& state, size_t row_bytes) {
    const uint64_t sent_count = state.GetReservedPosition();
    return sent_count <= rows.GetRowCount() &&
           ComputePrefixChecksum(sent_count, row_bytes) == state.input_checksum;
  }

  uint64_t ComputePrefixChecksum(uint64_t row_count, size_t row_bytes) {
    Progress progress("Compared", "rows");
    uint64_t checksum = 0;
    for (uint64_t row = 0; row < row_count;) {
      std::vector<uint64_t> id_buffer(std::min<uint64_t>(kMiB / row_bytes + 1, row_count - row));
      std::vector<char> row_buffer(id_buffer.size() * row_bytes);
      ids.ReadIds(row, id_buffer);
      rows.ReadRows(row, row_buffer);
      checksum = ExtendChecksum(checksum, id_buffer, row_buffer);
      row += id_buffer.size();
      progress.Update(row, static_cast<double>(row) / static_cast<double>(row_count));
    }
    CheckUnchanged();
    return checksum;
  }

  void CheckUnchanged() const {
    if (ReadAttributes() != attributes_) ThrowChanged();
  }
  // Also finds a store through a memory mapping in tmpfs, by reading the files.
  void CheckContentsUnchanged() const {
    if (TrackMappedWrites() != checksums_) ThrowChanged();
    CheckUnchanged();
  }

  NpyReader ids;
  NpyReader rows;

 private:
  std::string ReadAttributes() const {
    return ids.GetFile().GetVersion() + "+" + rows.GetFile().GetVersion();
  }
  std::string TrackMappedWrites() const {
    return fmt::format("{:x}/{:x}", ids.GetFile().TrackMappedWrites(),
                       rows.GetFile().TrackMappedWrites());
  }
  [[noreturn]] void ThrowChanged() const {
    ThrowError("{} or {} changed during the import; repeat the command",
               ids.GetFile().GetPath().string(), rows.GetFile().GetPath().string());
  }

  // Read before TrackMappedWrites(), so that a store between the two is noticed.
  const std::string attributes_ = ReadAttributes();
  std::string checksums_;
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

uint64_t ComputeSampleChecksum(const File& file) {
  constexpr uint64_t kSampleCount = 64;
  const uint64_t size = file.GetSize();
  uint64_t checksum = size;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t offset = size * index / kSampleCount;
    checksum =
        ComputeChecksum(file.Read(offset, std::min<uint64_t>(4 * kKiB, size - offset)), checksum);
  }
  return checksum;
}

// Differs between machines and between containers, also for equal paths.
uint64_t ComputeDirectoryChecksum(const std::filesystem::path& directory) {
  struct stat attributes {};
  if (stat(directory.c_str(), &attributes) != 0)
    ThrowSystemError("cannot stat {}", directory.string());
  return ComputeChecksum(fmt::format("{} {} {} {}", ReadFile("/proc/sys/kernel/random/boot_id"),
                                     ReadFile("/proc/sys/kernel/hostname"), attributes.st_dev,
                                     attributes.st_ino));
}

// Tells the imports of one table apart, which can run at once, also from equal paths on different
// machines. An import repeats an earlier one if it has its paths, and its IDs or its directory.
class ImportName {
 public:
  explicit ImportName(const ImportInput& input) {
    const std::filesystem::path ids_path =
        std::filesystem::canonical(input.ids.GetFile().GetPath());
    const std::filesystem::path rows_path =
        std::filesystem::canonical(input.rows.GetFile().GetPath());
    const uint64_t ids_checksum = ComputeSampleChecksum(input.ids.GetFile());
    paths_checksum_ = ComputeChecksum(ids_path.string() + '\0' + rows_path.string());
    samples_checksum_ =
        ComputeChecksum(AsBytes(ids_checksum), ComputeSampleChecksum(input.rows.GetFile()));
    paths_ = fmt::format("--ids {:?} --rows {:?}", ids_path.string(), rows_path.string());
    paths_and_ids_ = fmt::format("{} (IDs {:016x}, ", paths_, ids_checksum);
    directory_ =
        fmt::format("directory {:016x})", ComputeDirectoryChecksum(ids_path.parent_path()));
  }

  std::string GetText() const { return paths_and_ids_ + directory_; }
  std::string GetTaskName(const TableInfo& info) const {
    return fmt::format("import:{}:{:016x}", info.table_id, ComputeChecksum(paths_and_ids_));
  }
  std::string GetMarkerName(const TableSchema& schema) const {
    return fmt::format("import:{:016x}", ComputeChecksum(schema.name + paths_and_ids_));
  }
  // Returns the task name that release 0.2.0 uses.
  std::string GetLegacyTaskName(const TableInfo& info) const {
    return fmt::format("import:{}:{:016x}", info.table_id, paths_checksum_);
  }
  // A checkpoint's input version begins with each of these.
  std::string GetSamplesPrefix() const { return fmt::format("{:016x}:", samples_checksum_); }
  std::string GetSamplesAndPathsPrefix() const {
    return fmt::format("{}{:016x}:", GetSamplesPrefix(), paths_checksum_);
  }
  // Returns the key that has the task name of the latest import of files with these samples.
  std::string GetSamplesKey(const TableInfo& info) const {
    return fmt::format("{}samples:{}:{:016x}", kCheckpointKeyPrefix, info.table_id,
                       samples_checksum_);
  }
  // Returns the key that has the task name of the latest import from these paths and directory.
  std::string GetDirectoryKey(const TableInfo& info) const {
    return fmt::format("{}directory:{}:{:016x}", kCheckpointKeyPrefix, info.table_id,
                       ComputeChecksum(paths_ + directory_));
  }
  bool IsRepetitionOf(const std::string& text) const {
    return text.starts_with(paths_and_ids_) ||
           (text.starts_with(paths_) && text.ends_with(directory_));
  }

 private:
  std::string paths_;
  std::string paths_and_ids_;
  std::string directory_;
  uint64_t paths_checksum_ = 0;
  uint64_t samples_checksum_ = 0;
};

// Returns the key that has the task name of the table's latest import, until that has finished.
std::string GetLatestImportKey(const TableInfo& info) {
  return fmt::format("{}latest:{}", kCheckpointKeyPrefix, info.table_id);
}

// Returns the key that has the task name of the latest import with the first ID and row of `input`.
std::string ComputeFirstRowKey(ImportInput& input, const TableInfo& info) {
  return fmt::format("{}first-row:{}:{:016x}", kCheckpointKeyPrefix, info.table_id,
                     input.ComputePrefixChecksum(std::min<uint64_t>(input.rows.GetRowCount(), 1),
                                                 info.schema.GetRowBytes()));
}

std::optional<std::string> ReadTaskName(Client& client, const std::string& key) {
  std::string task_name;
  const Status status = client.Get(key, task_name);
  if (status == Status::kNotFound) return std::nullopt;
  if (status != Status::kOk) ThrowError("cannot read the checkpoint: {}", DescribeStatus(status));
  return task_name;
}

void WriteTaskName(Client& client, const std::string& key, const std::string& task_name) {
  const Status status = client.Put(key, task_name);
  if (status != Status::kOk) ThrowError("cannot write the checkpoint: {}", DescribeStatus(status));
}

// A key that remains after a failure has no effect without its checkpoint.
void RemoveTaskName(Client& client, const std::string& key, const std::string& task_name) {
  WriteItem removal{.key = key, .condition = Condition::kIfEqual, .expected_value = task_name};
  client.WriteBatch({&removal, 1});
}

// Returns a checkpoint whose next save marks it as superseded.
WriteCheckpoint LoadOtherCheckpoint(Client& client, const std::string& task_name,
                                    std::chrono::microseconds timeout) {
  return {client, task_name, std::string(kSupersededVersion), /*should_restart=*/true, timeout};
}

// Files that were moved, copied or changed after the sent rows keep the task name of their
// unfinished import.
std::string ChooseTaskName(Client& client, ImportInput& input, const ImportName& name,
                           const TableInfo& info, std::chrono::microseconds timeout) {
  const std::optional<std::string> earlier_name = ReadTaskName(client, name.GetSamplesKey(info));
  if (earlier_name && !info.is_importing) {
    const std::string version =
        LoadOtherCheckpoint(client, *earlier_name, timeout).GetLoadedInputVersion();
    if (version.starts_with(name.GetSamplesPrefix()) || version == kSupersededVersion) {
      return *earlier_name;
    }
  }
  std::string own_name = name.GetTaskName(info);
  const std::string other_name =
      ReadTaskName(client, ComputeFirstRowKey(input, info)).value_or(own_name);
  const auto is_continued = [&](const std::string& task_name) {
    const std::optional<WriteCheckpoint::State> state =
        LoadOtherCheckpoint(client, task_name, timeout).GetStateOfAnyInput();
    return state && state->GetReservedPosition() > 0 &&
           input.HasSentRows(*state, info.schema.GetRowBytes());
  };
  if (info.is_importing || other_name == own_name) return own_name;
  return is_continued(other_name) && !is_continued(own_name) ? other_name : own_name;
}

// An earlier import whose IDs have been regenerated has another checkpoint. This stops that run and
// its writes, and then records `task_name` for the next one. That checkpoint keeps its position,
// since its import may yet be repeated.
void SupersedeImportOfOtherIds(Client& client, const std::string& directory_key,
                               const std::string& task_name, std::chrono::microseconds timeout) {
  const std::optional<std::string> earlier_name = ReadTaskName(client, directory_key);
  if (earlier_name && earlier_name != task_name) {
    WriteCheckpoint checkpoint = LoadOtherCheckpoint(client, *earlier_name, timeout);
    checkpoint.Claim([&] {
      if (!checkpoint.GetStateOfAnyInput()) return;
      WriteCheckpoint::State state = *checkpoint.GetStateOfAnyInput();
      state.unlogged_position = state.GetReservedPosition();
      state.obsolete_ranges = checkpoint.GetRestartState().obsolete_ranges;
      checkpoint.TakeOver(std::move(state));
      fmt::print(
          stderr,
          "The rows of an interrupted import of other IDs from these paths remain in the table.\n");
    });
  }
  WriteTaskName(client, directory_key, task_name);
}

// Returns whether `table` lacks the input's value for any of the first `row_count` rows.
bool AreRowsReplaced(ImportInput& input, const Table& table, uint64_t row_count) {
  constexpr uint64_t kMaxBatchSize = 2048;
  const size_t row_bytes = table.GetInfo().schema.GetRowBytes();
  Progress progress("Compared", "rows");
  for (uint64_t row = 0; row < row_count;) {
    std::vector<uint64_t> ids(std::min({kMaxBatchSize, kMiB / row_bytes + 1, row_count - row}));
    std::vector<char> input_rows(ids.size() * row_bytes);
    std::vector<char> stored_rows(input_rows.size());
    std::vector<Status> statuses(ids.size());
    input.ids.ReadIds(row, ids);
    input.rows.ReadRows(row, input_rows);
    table.GetRows(ids, stored_rows, statuses);
    for (const Status status : statuses) {
      if (status == Status::kNotFound || status == Status::kRowSizeMismatch) return true;
      if (status != Status::kOk) {
        ThrowError("a read failed: {} Repeat the command to resume.", DescribeStatus(status));
      }
    }
    if (stored_rows != input_rows) return true;
    row += ids.size();
    progress.Update(row, static_cast<double>(row) / static_cast<double>(row_count));
  }
  return false;
}

struct ImportRun {
  const ImportFlags& flags;
  ImportInput& input;
  const ImportName& name;
  const Table& table;
  bool follows_other_import;  // One of this table has begun since the interrupted run did.
};

// Returns why a command whose input begins with the rows that `checkpoint` has passed may be meant
// as a new import, or nullopt if it is a repetition.
std::optional<std::string_view> FindAmbiguity(const WriteCheckpoint& checkpoint,
                                              const ImportRun& run) {
  const ImportName& name = run.name;
  const std::string& version = checkpoint.GetLoadedInputVersion();
  if (version == kSupersededVersion) return "other files have been imported from its paths since";
  if (!version.starts_with(name.GetSamplesPrefix()))
    return "its files had other contents after that part";
  if (!version.starts_with(name.GetSamplesAndPathsPrefix())) return "its files had other paths";
  if (checkpoint.IsStale()) return kStaleCheckpointCause;
  if (run.follows_other_import &&
      (checkpoint.GetStateOfOtherInput() ||
       AreRowsReplaced(run.input, run.table, checkpoint.GetState()->written_position))) {
    return "another import may have replaced that part";
  }
  return std::nullopt;
}

// Throws if neither choice is safe. Requires: `checkpoint` has loaded a state.
bool ShouldResume(const WriteCheckpoint& checkpoint, const ImportRun& run) {
  const TableInfo& info = run.table.GetInfo();
  const WriteCheckpoint::State& state = *checkpoint.GetStateOfAnyInput();
  const uint64_t sent_count = state.GetReservedPosition();
  if (run.flags.should_restart || sent_count == 0) return false;
  if (checkpoint.GetStateOfOtherInput() &&
      !run.input.HasSentRows(state, info.schema.GetRowBytes())) {
    fmt::print(stderr,
               "Starting from the beginning: the files have changed since the interrupted "
               "import, whose rows remain in the table.\n");
    return false;
  }
  if (run.flags.should_resume) return true;
  const std::optional<std::string_view> ambiguity = FindAmbiguity(checkpoint, run);
  // No client can have written to a hidden table.
  if (ambiguity && !info.is_importing) ThrowAmbiguousRepetition(*ambiguity);
  return !ambiguity;
}

void ClaimCheckpoint(WriteCheckpoint& checkpoint, const ImportRun& run) {
  const std::optional<WriteCheckpoint::State>& state = checkpoint.GetStateOfAnyInput();
  if (!state || !ShouldResume(checkpoint, run)) {
    return checkpoint.TakeOver(checkpoint.GetRestartState());
  }
  fmt::print(stderr, "Resuming after {} rows.\n", state->written_position);
  checkpoint.TakeOver(*state);
}

// Writes the rows from the position of `writer` to `end_row`. `checksum` is of the rows that
// earlier runs may have sent.
void WriteRows(ImportInput& input, const TableInfo& info, ResumableWriter& writer, uint64_t end_row,
               uint64_t checksum) {
  struct Storage {
    std::vector<RowKey> keys;
    std::vector<char> rows;
  };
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
    std::vector<uint64_t> ids(size);
    const auto storage = std::make_shared<Storage>(
        Storage{std::vector<RowKey>(size), std::vector<char>(size * row_bytes)});
    input.ids.ReadIds(row, ids);
    input.rows.ReadRows(row, storage->rows);
    input.CheckUnchanged();
    if (!is_repeated) checksum = ExtendChecksum(checksum, ids, storage->rows);
    ResumableWriter::Batch batch{.input_checksum = checksum};
    for (size_t index = 0; index < size; ++index) {
      storage->keys[index] = info.EncodeKey(ids[index]);
      batch.items.push_back(
          {.key = AsBytes(storage->keys[index]),
           .value = std::string_view(&storage->rows[index * row_bytes], row_bytes)});
      batch.positions.push_back(row++);
    }
    duplicate_order.AdmitBatch(ids, row, writer);
    writer.SubmitBatch(std::move(batch), row, storage);
    // Otherwise each interruption would enlarge the next run's first batch.
    if (is_repeated) writer.WaitUntilWritten(row);
    progress.Update(row, get_fraction());
  }
}

void RunImport(const ImportFlags& flags) {
  ImportInput input(flags);
  const uint64_t row_count = input.rows.GetRowCount();
  const TableSchema schema{flags.table, input.rows.GetHeader().dtype, input.rows.GetDimension()};
  Client client(flags.MakeClientOptions());
  const ImportName import_name(input);
  RunMarker marker(client, import_name.GetMarkerName(schema));
  Client row_client(flags.MakeWriterOptions(client.GetClusterId()));
  const Table table =
      client::BeginImport(client, schema, import_name.GetText(),
                          std::bind_front(&ImportName::IsRepetitionOf, &import_name));
  const TableInfo& info = table.GetInfo();
  const std::chrono::microseconds timeout = flags.GetTimeout();
  // Without --restart, this throws if an import of release 0.2.0 is unfinished.
  WriteCheckpoint(client, import_name.GetLegacyTaskName(info), {}, flags.should_restart, timeout)
      .Remove();
  const std::string input_version = import_name.GetSamplesAndPathsPrefix() + input.CaptureVersion();
  const std::string task_name = ChooseTaskName(client, input, import_name, info, timeout);
  const std::string directory_key = import_name.GetDirectoryKey(info);
  const std::string samples_key = import_name.GetSamplesKey(info);
  WriteCheckpoint checkpoint(client, task_name, input_version, flags.should_restart, timeout);
  const std::string latest_key = GetLatestImportKey(info);
  const ImportRun run{flags, input, import_name, table,
                      ReadTaskName(client, latest_key) != task_name};
  checkpoint.Claim([&] { ClaimCheckpoint(checkpoint, run); }, &marker);
  SupersedeImportOfOtherIds(client, directory_key, task_name, timeout);
  WriteTaskName(client, samples_key, task_name);
  WriteTaskName(client, latest_key, task_name);
  const std::string first_row_key = ComputeFirstRowKey(input, info);
  WriteTaskName(client, first_row_key, task_name);
  WriteToTables(row_client, {&table, 1}, flags.max_rate, [&] {
    ResumableWriter writer(row_client, checkpoint,
                           {.max_rate = flags.max_rate,
                            .may_write_twice = info.is_importing || flags.should_overwrite,
                            .check_target = [&] { CheckTableExists(table); }});
    WriteRows(input, info, writer, row_count, checkpoint.GetState()->input_checksum);
    writer.Finish(row_count);
  });
  input.CheckContentsUnchanged();
  const std::vector<std::string> unfinished_names =
      client::FinishImport(client, table, import_name.GetText());
  RemoveTaskName(client, directory_key, task_name);
  checkpoint.Remove();
  fmt::print("Imported {} rows into table {} ({}, dimension {}).\n", row_count, schema.name,
             GetDataTypeName(schema.dtype), schema.dimension);
  for (const std::string& name : unfinished_names) {
    fmt::print("The table stays hidden until the import with {} has finished.\n", name);
  }
  std::fflush(stdout);  // The removal can take as long as the timeout.
  RemoveTaskName(client, samples_key, task_name);
  RemoveTaskName(client, latest_key, task_name);
  RemoveTaskName(client, first_row_key, task_name);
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
