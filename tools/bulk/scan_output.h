#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "slotkv/scan.h"
#include "tools/bulk/file.h"
#include "tools/bulk/superseded_records.h"

namespace slotkv::tools {

double GetFinishedFraction(const Scanner& scanner);
// Calls Scanner::ReadPages(), and throws if it fails.
void ReadPagesOrThrow(Scanner& scanner);

// The files that a scan of the whole cluster is written to, and the checkpoint from which it
// resumes. Each file is PATH.partial until Publish(); the checkpoint is the first PATH.checkpoint.
// Every method throws an error that names the cause.
class ScanOutput {
 public:
  struct Options {
    std::vector<std::filesystem::path> paths;
    std::string source;  // Identifies what is scanned. Another source's checkpoint is discarded.
    bool should_overwrite = false;
    bool should_restart = false;
    double max_rate = 0;  // In records per second.
  };

  // Returns whether `entry` has become a record of the output.
  using EntryWriter = std::function<bool(const ScanEntry& entry)>;

  // Locks the partial files, and cuts them to the checkpoint, or to nothing if there is none.
  explicit ScanOutput(Options options);

  File& GetFile(size_t index) { return files_[index]; }
  // Both include the records that preceded an interruption.
  uint64_t GetRecordCount() const { return record_count_; }
  const SupersededRecords& GetSupersededRecords() const { return superseded_; }

  // Scans to the end. `flush` appends to the files whatever `write_entry` has buffered. Afterwards
  // there is no checkpoint, so the caller may rewrite the files.
  void RunScan(Client& client, const ScanOptions& scan_options, std::string_view unit,
               const EntryWriter& write_entry, const std::function<void()>& flush);

  // Gives the files their names. Old and new files never exist side by side.
  void Publish();

 private:
  void CheckPathsAreFree() const;
  // Returns why the checkpoint cannot be used, or else applies it.
  std::optional<std::string> LoadCheckpoint();
  void SaveCheckpoint();
  void RemoveCheckpoint();

  const Options options_;
  const std::filesystem::path checkpoint_path_;
  std::vector<File> files_;
  ScanState state_;
  uint64_t record_count_ = 0;
  SupersededRecords superseded_;
};

}  // namespace slotkv::tools
