#include "tools/bulk/scan_output.h"

#include <absl/time/clock.h>
#include <fcntl.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/checksum.h"
#include "base/json.h"
#include "base/rate_limiter.h"
#include "tools/bulk/progress.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace slotkv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanCursor, slot, order_id, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanState, started_slot_count, cursors)

namespace tools {
namespace {

namespace fs = std::filesystem;
using bulk::AppendSuffix;
using bulk::File;
using bulk::SyncParentDirectory;
using nlohmann::json;
using std::chrono::steady_clock;

constexpr int kCheckpointVersion = 2;
constexpr std::chrono::seconds kCheckpointInterval(1);
// A daily job that passes --resume must not mix yesterday's values into today's output.
constexpr std::chrono::hours kMaxCheckpointAge(12);
constexpr size_t kTailBytes = 4 * kKiB;
constexpr std::string_view kCheckpointSignature = R"({"checkpoint":{"files":[[)";

// Returns whether `path` is a regular file that no scan has written as a checkpoint.
bool IsForeignCheckpoint(const fs::path& path) {
  return fs::is_regular_file(path) &&
         !bulk::MatchesSignature(bulk::ReadFilePrefix(path, kCheckpointSignature.size()),
                                 kCheckpointSignature);
}

// Returns the checksum of the name of `path`, which need not be UTF-8.
uint64_t ComputeNameChecksum(const fs::path& path) {
  return ComputeChecksum(path.filename().string());
}

// Returns whether the run of the checkpoint has written `path`. Release 0.4.0 stored no names.
bool IsListedInCheckpoint(const fs::path& checkpoint_path, const fs::path& path) try {
  if (!fs::exists(checkpoint_path)) return false;
  const json checkpoint = ParseJson(ReadFile(checkpoint_path)).at("checkpoint");
  if (!checkpoint.contains("name_checksums")) return true;
  const auto checksums = checkpoint.at("name_checksums").get<std::vector<uint64_t>>();
  return std::ranges::count(checksums, ComputeNameChecksum(path)) > 0;
} catch (const json::exception&) {
  return false;
}

bool IsTooOld(const fs::path& checkpoint_path) {
  return fs::last_write_time(checkpoint_path) <
         fs::file_time_type::clock::now() - kMaxCheckpointAge;
}

// Tells the file that a checkpoint describes from one that has taken its name.
uint64_t ComputeTailChecksum(const File& file, uint64_t size) {
  const size_t tail_size = std::min<uint64_t>(size, kTailBytes);
  return ComputeChecksum(file.Read(size - tail_size, tail_size));
}

// Returns whether `file` begins with the bytes that `description` of a checkpoint describes.
bool MatchesDescription(const File& file, const json& description) {
  const auto [size, checksum] = description.get<std::array<uint64_t, 2>>();
  return file.GetSize() >= size && ComputeTailChecksum(file, size) == checksum;
}

double GetFinishedFraction(const Scanner& scanner) {
  return static_cast<double>(scanner.GetFinishedSlotCount()) / kSlotCount;
}

}  // namespace

ScanOutput::ScanOutput(Options options)
    : options_(std::move(options)),
      checkpoint_path_(AppendSuffix(options_.paths.front(), ".checkpoint")),
      start_time_(absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::Now(), absl::UTCTimeZone())) {
  // A refused command creates no partial file. With a checkpoint, a path may be its own output.
  if (!fs::exists(checkpoint_path_)) CheckPathsAreFree();
  CheckTemporaryFiles();
  LockPartialFiles();
  if (fs::exists(checkpoint_path_)) {
    const std::optional<std::string> problem = LoadCheckpoint();
    if (!problem) {
      fmt::print(stderr, "Resuming after {} records. Writes since {} may be missing.\n",
                 record_count_, start_time_);
      return;
    }
    fmt::print(stderr, "Starting from the beginning: {} {}.\n", checkpoint_path_.string(),
               *problem);
  }
  CheckPathsAreFree();
  // A finished partial file is recognized only by the checkpoint.
  for (File& file : files_) file.Truncate(0);
  RemoveCheckpoint();
}

void ScanOutput::RunScan(Client& client, const ScanOptions& scan_options, std::string_view unit,
                         const EntryWriter& write_entry, const std::function<void()>& flush) {
  Scanner scanner(client, scan_options, state_);
  Progress progress("Wrote", std::string(unit), record_count_, GetFinishedFraction(scanner));
  RateLimiter limiter;
  auto checkpoint_time = steady_clock::now() + kCheckpointInterval;
  while (!scanner.IsDone()) {
    if (const Status status = scanner.ReadPages(); status != Status::kOk) {
      ThrowError("a scan failed: {} To continue, repeat the command with --resume.",
                 DescribeStatus(status));
    }
    const uint64_t previous_count = record_count_;
    for (const ScanItem& page : scanner.GetPages()) {
      if (page.has_restarted) superseded_.restart_indexes[page.cursor.slot] = record_count_;
      for (const ScanEntry& entry : page.entries) record_count_ += write_entry(entry) ? 1 : 0;
    }
    flush();
    progress.Update(record_count_, GetFinishedFraction(scanner));
    if (steady_clock::now() >= checkpoint_time || scanner.IsDone()) {
      state_ = scanner.GetState();
      SaveCheckpoint();
      checkpoint_time = steady_clock::now() + kCheckpointInterval;
    }
    limiter.WaitForTurn(record_count_ - previous_count, options_.max_rate);
  }
}

void ScanOutput::Publish() {
  CheckPathsAreFree();
  if (files_.size() == 1) {
    files_.front().Sync();
  } else {
    SaveCheckpoint(/*is_publishing=*/true);
    File(checkpoint_path_, O_RDONLY).Sync();
    for (const File& file : files_) SyncParentDirectory(file.GetPath());
  }
  RenameFiles(0);
}

void ScanOutput::InvalidateCheckpoint() {
  is_resumable_ = false;
  SaveCheckpoint();
  File(checkpoint_path_, O_RDONLY).Sync();
  SyncParentDirectory(checkpoint_path_);
}

void ScanOutput::CheckTemporaryFiles() const {
  const fs::path new_checkpoint_path = AppendSuffix(checkpoint_path_, ".tmp");
  std::set<fs::path> temporary_paths;
  for (const fs::path& path : {checkpoint_path_, new_checkpoint_path}) {
    if (IsForeignCheckpoint(path)) bulk::ThrowForeignFile(path);
    temporary_paths.insert(fs::weakly_canonical(fs::absolute(path)));
  }
  for (const fs::path& path : options_.paths) {
    const fs::path partial_path = AppendSuffix(path, ".partial");
    const std::string prefix = bulk::ReadFilePrefix(partial_path, kPartialSignature.size());
    if (!bulk::MatchesSignature(prefix, kPartialSignature) &&
        !IsListedInCheckpoint(checkpoint_path_, path)) {
      bulk::ThrowForeignFile(partial_path);
    }
    temporary_paths.insert(fs::weakly_canonical(fs::absolute(partial_path)));
  }
  for (const fs::path& path : options_.paths) {
    if (!temporary_paths.contains(fs::weakly_canonical(fs::absolute(path)))) continue;
    ThrowError("the output {} is a temporary file of the other output; choose another name",
               path.string());
  }
}

void ScanOutput::LockPartialFiles() {
  files_.clear();
  for (const fs::path& path : options_.paths) {
    files_.push_back(File::OpenLocked(AppendSuffix(path, ".partial")));
  }
}

void ScanOutput::RenameFiles(size_t first_index) {
  for (const fs::path& path : std::span(options_.paths).subspan(first_index + 1)) {
    if (fs::remove(path)) SyncParentDirectory(path);
  }
  for (size_t index = first_index; index < files_.size(); ++index) {
    files_[index].Rename(options_.paths[index]);
  }
  RemoveCheckpoint();
}

void ScanOutput::CheckPathsAreFree(size_t first_index) const {
  for (const fs::path& path : std::span(options_.paths).subspan(first_index)) {
    bulk::CheckOutputPath(path, options_.should_overwrite);
  }
}

std::optional<std::string> ScanOutput::LoadCheckpoint() try {
  const json document = ParseJson(ReadFile(checkpoint_path_));
  const json& checkpoint = document.at("checkpoint");
  if (document.at("version") != kCheckpointVersion ||
      document.at("checksum") != ComputeChecksum(checkpoint.dump())) {
    return "is damaged or has another format version";
  }
  if (checkpoint.at("source") != options_.source) return "is of another cluster or table";
  std::optional<std::string> problem =
      checkpoint.at("is_publishing") ? ResumeRenames(checkpoint) : ResumeScan(checkpoint);
  if (problem) return problem;
  checkpoint.at("start_time").get_to(start_time_);
  checkpoint.at("scan").get_to(state_);
  checkpoint.at("record_count").get_to(record_count_);
  checkpoint.at("restart_indexes").get_to(superseded_.restart_indexes);
  return std::nullopt;
} catch (const json::exception&) {
  return "is damaged";
}

std::optional<std::string> ScanOutput::ResumeScan(const json& checkpoint) {
  if (!options_.should_resume) return "is of an interrupted run, and --resume was not passed";
  if (!checkpoint.value("is_resumable", true)) return "precedes a change of the partial files";
  if (IsTooOld(checkpoint_path_)) {
    return fmt::format("is older than {} hours", kMaxCheckpointAge.count());
  }
  CheckPathsAreFree();
  for (size_t index = 0; index < files_.size(); ++index) {
    const json& description = checkpoint.at("files").at(index);
    if (!MatchesDescription(files_[index], description)) {
      return fmt::format("does not describe {}", files_[index].GetPath().string());
    }
    files_[index].Truncate(description.at(0));
  }
  return std::nullopt;
}

std::optional<std::string> ScanOutput::ResumeRenames(const json& checkpoint) {
  size_t renamed_count = 0;
  for (size_t index = 0; index < files_.size(); ++index) {
    const json& description = checkpoint.at("files").at(index);
    if (MatchesDescription(files_[index], description)) continue;
    const fs::path& path = options_.paths[index];
    if (index != renamed_count++ || renamed_count == files_.size() || !fs::exists(path) ||
        !MatchesDescription(File(path, O_RDONLY), description)) {
      return fmt::format("does not describe {}", files_[index].GetPath().string());
    }
  }
  CheckPathsAreFree(renamed_count);
  is_published_ = options_.should_resume && !IsTooOld(checkpoint_path_);
  RenameFiles(renamed_count);
  for (const File& file : std::span(files_).first(renamed_count)) fs::remove(file.GetPath());
  if (is_published_) return std::nullopt;
  // The paths now hold this command's own earlier output.
  options_.should_overwrite = true;
  LockPartialFiles();
  return "is of an interrupted run, whose files were published first";
}

// After a power loss, the checkpoint of a scan may be an earlier one or damaged, and both are safe.
void ScanOutput::SaveCheckpoint(bool is_publishing) {
  json checkpoint = {
      {"source", options_.source},      {"start_time", start_time_},
      {"is_publishing", is_publishing}, {"scan", state_},
      {"record_count", record_count_},  {"restart_indexes", superseded_.restart_indexes}};
  checkpoint["is_resumable"] = is_resumable_;
  for (const fs::path& path : options_.paths) {
    checkpoint["name_checksums"].push_back(ComputeNameChecksum(path));
  }
  for (File& file : files_) {
    file.Sync();
    checkpoint["files"].push_back({file.GetSize(), ComputeTailChecksum(file, file.GetSize())});
  }
  const json document = {{"version", kCheckpointVersion},
                         {"checkpoint", checkpoint},
                         {"checksum", ComputeChecksum(checkpoint.dump())}};
  for (const fs::path& path : {checkpoint_path_, AppendSuffix(checkpoint_path_, ".tmp")}) {
    if (IsForeignCheckpoint(path)) bulk::ThrowForeignFile(path);
  }
  WriteFile(checkpoint_path_, document.dump());
}

void ScanOutput::RemoveCheckpoint() {
  if (IsForeignCheckpoint(checkpoint_path_)) return;
  if (fs::remove(checkpoint_path_)) SyncParentDirectory(checkpoint_path_);
}

}  // namespace tools
}  // namespace slotkv
