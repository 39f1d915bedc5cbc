#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "bulk/file.h"
#include "slotkv/scan.h"
#include "tools/bulk/superseded_records.h"

namespace slotkv::tools {

// The files that a scan of the whole cluster is written to, and the checkpoint from which it
// resumes. Each file is PATH.partial until Publish(); the checkpoint is the first PATH.checkpoint.
// Every method throws an error that names the cause.
class ScanOutput {
 public:
  struct Options {
    std::vector<std::filesystem::path> paths;
    std::string source;  // Identifies what is scanned. Another source's checkpoint is discarded.
    bool should_overwrite = false;
    bool should_resume = false;
    double max_rate = 0;  // In records per second.
  };

  // Returns whether `entry` has become a record of the output.
  using EntryWriter = std::function<bool(const ScanEntry& entry)>;

  // The caller begins each file with this, and replaces it only after RunScan().
  static constexpr std::string_view kPartialSignature = "slotkv unfinished export\n";

  // Locks the partial files, and completes an interrupted Publish(). Cuts the files to the
  // checkpoint if it resumes, and otherwise to nothing. Refuses any file that no scan has written.
  explicit ScanOutput(Options options);

  // Returns whether the constructor has published the resumed output, so that no work remains.
  bool IsPublished() const { return is_published_; }
  bulk::File& GetFile(size_t index) { return files_[index]; }
  // Both include the records that preceded an interruption.
  uint64_t GetRecordCount() const { return record_count_; }
  const SupersededRecords& GetSupersededRecords() const { return superseded_; }

  // Scans to the end. `flush` appends to the files whatever `write_entry` has buffered.
  void RunScan(Client& client, const ScanOptions& scan_options, std::string_view unit,
               const EntryWriter& write_entry, const std::function<void()>& flush);

  // Call it before modifying what the scan has written.
  void InvalidateCheckpoint();

  // Syncs the files and gives them their names. Old and new files never exist side by side.
  void Publish();

 private:
  void CheckTemporaryFiles() const;
  void LockPartialFiles();
  void RemoveCheckpoint();
  // Both apply to the files from `first_index` on.
  void CheckPathsAreFree(size_t first_index = 0) const;
  void RenameFiles(size_t first_index);

  // Each returns why the checkpoint cannot be used, or else applies it.
  std::optional<std::string> LoadCheckpoint();
  std::optional<std::string> ResumeScan(const nlohmann::json& checkpoint);
  std::optional<std::string> ResumeRenames(const nlohmann::json& checkpoint);
  void SaveCheckpoint(bool is_publishing = false);

  Options options_;
  const std::filesystem::path checkpoint_path_;
  std::vector<bulk::File> files_;
  std::string start_time_;  // Of the first run.
  bool is_published_ = false;
  bool is_resumable_ = true;
  ScanState state_;
  uint64_t record_count_ = 0;
  SupersededRecords superseded_;
};

}  // namespace slotkv::tools
