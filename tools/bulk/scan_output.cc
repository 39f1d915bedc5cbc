#include "tools/bulk/scan_output.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/rate_limiter.h"
#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace slotkv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanCursor, slot, order_id, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanState, started_slot_count, cursors)

namespace tools {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using std::chrono::steady_clock;

constexpr int kCheckpointVersion = 1;
constexpr std::chrono::seconds kCheckpointInterval(1);
// A job that runs daily must not mix yesterday's values into today's output.
constexpr std::chrono::hours kMaxCheckpointAge(12);
constexpr size_t kTailBytes = 4 * kKiB;

fs::path AppendSuffix(fs::path path, std::string_view suffix) { return path += suffix; }

// Tells the file that a checkpoint describes from one that has taken its name.
uint64_t ComputeTailChecksum(const File& file, uint64_t size) {
  const size_t tail_size = std::min<uint64_t>(size, kTailBytes);
  return ComputeChecksum(file.Read(size - tail_size, tail_size));
}

}  // namespace

double GetFinishedFraction(const Scanner& scanner) {
  return static_cast<double>(scanner.GetFinishedSlotCount()) / kSlotCount;
}

void ReadPagesOrThrow(Scanner& scanner) {
  const Status status = scanner.ReadPages();
  if (status == Status::kOk) return;
  ThrowError("a scan failed: {} Repeat the command to resume.", DescribeStatus(status));
}

ScanOutput::ScanOutput(Options options)
    : options_(std::move(options)),
      checkpoint_path_(AppendSuffix(options_.paths.front(), ".checkpoint")) {
  CheckPathsAreFree();
  for (const fs::path& path : options_.paths) {
    files_.emplace_back(AppendSuffix(path, ".partial"), O_RDWR | O_CREAT).Lock();
  }
  if (!options_.should_restart && fs::exists(checkpoint_path_)) {
    const std::optional<std::string> problem = LoadCheckpoint();
    if (!problem) {
      fmt::print(stderr, "Resuming after {} records.\n", record_count_);
      return;
    }
    fmt::print(stderr, "Starting from the beginning: {} {}.\n", checkpoint_path_.string(),
               *problem);
  }
  RemoveCheckpoint();
  for (File& file : files_) file.Truncate(0);
}

void ScanOutput::RunScan(Client& client, const ScanOptions& scan_options, std::string_view unit,
                         const EntryWriter& write_entry, const std::function<void()>& flush) {
  Scanner scanner(client, scan_options, state_);
  Progress progress("Wrote", std::string(unit), record_count_, GetFinishedFraction(scanner));
  RateLimiter limiter;
  auto checkpoint_time = steady_clock::now() + kCheckpointInterval;
  while (!scanner.IsDone()) {
    ReadPagesOrThrow(scanner);
    const uint64_t previous_count = record_count_;
    for (const ScanItem& page : scanner.GetPages()) {
      if (page.has_restarted) superseded_.restart_indexes[page.cursor.slot] = record_count_;
      for (const ScanEntry& entry : page.entries) record_count_ += write_entry(entry) ? 1 : 0;
    }
    flush();
    progress.Update(record_count_, GetFinishedFraction(scanner));
    if (steady_clock::now() >= checkpoint_time) {
      state_ = scanner.GetState();
      SaveCheckpoint();
      checkpoint_time = steady_clock::now() + kCheckpointInterval;
    }
    limiter.WaitForTurn(record_count_ - previous_count, options_.max_rate);
  }
  // An interruption during the longest remaining step can still be resumed.
  for (File& file : files_) file.Sync();
  RemoveCheckpoint();
}

void ScanOutput::Publish() {
  CheckPathsAreFree();
  for (const fs::path& path : std::span(options_.paths).subspan(1)) {
    if (fs::remove(path)) SyncParentDirectory(path);
  }
  for (size_t index = 0; index < files_.size(); ++index)
    files_[index].Rename(options_.paths[index]);
}

void ScanOutput::CheckPathsAreFree() const {
  for (const fs::path& path : options_.paths) {
    const fs::file_status status = fs::symlink_status(path);
    if (path.filename().empty() || path == "-" ||
        (fs::exists(status) && !fs::is_regular_file(status))) {
      ThrowError("the output {:?} is a directory, link, pipe or device; expected a regular file",
                 path.string());
    }
    if (fs::exists(status) && !options_.should_overwrite) {
      ThrowError("{} exists; pass --overwrite to replace it", path.string());
    }
  }
}

std::optional<std::string> ScanOutput::LoadCheckpoint() {
  if (fs::last_write_time(checkpoint_path_) <
      fs::file_time_type::clock::now() - kMaxCheckpointAge) {
    return fmt::format("is older than {} hours", kMaxCheckpointAge.count());
  }
  try {
    const json document = json::parse(ReadFile(checkpoint_path_));
    const json& checkpoint = document.at("checkpoint");
    if (document.at("version") != kCheckpointVersion ||
        document.at("checksum") != ComputeChecksum(checkpoint.dump())) {
      return "is damaged or has another format version";
    }
    if (checkpoint.at("source") != options_.source) return "is of another cluster or table";
    for (size_t index = 0; index < files_.size(); ++index) {
      const auto [size, checksum] = checkpoint.at("files").at(index).get<std::array<uint64_t, 2>>();
      File& file = files_[index];
      if (file.GetSize() < size || ComputeTailChecksum(file, size) != checksum) {
        return fmt::format("does not describe {}", file.GetPath().string());
      }
      file.Truncate(size);
    }
    checkpoint.at("scan").get_to(state_);
    checkpoint.at("record_count").get_to(record_count_);
    checkpoint.at("restart_indexes").get_to(superseded_.restart_indexes);
  } catch (const json::exception&) {
    return "is damaged";
  }
  return std::nullopt;
}

// After a power loss, the checkpoint may be an earlier one or damaged, and both are safe.
void ScanOutput::SaveCheckpoint() {
  json checkpoint = {{"source", options_.source},
                     {"scan", state_},
                     {"record_count", record_count_},
                     {"restart_indexes", superseded_.restart_indexes}};
  for (File& file : files_) {
    file.Sync();
    checkpoint["files"].push_back({file.GetSize(), ComputeTailChecksum(file, file.GetSize())});
  }
  const json document = {{"version", kCheckpointVersion},
                         {"checkpoint", checkpoint},
                         {"checksum", ComputeChecksum(checkpoint.dump())}};
  WriteFile(checkpoint_path_, document.dump());
}

void ScanOutput::RemoveCheckpoint() {
  if (fs::remove(checkpoint_path_)) SyncParentDirectory(checkpoint_path_);
}

}  // namespace tools
}  // namespace slotkv
