// Writes a dump and its increments to a cluster. See docs/bulk-data.md. Every function throws an
// error that names the cause.
#pragma once

#include <filesystem>
#include <limits>

#include "bulk/format/part.h"
#include "bulk/reporter.h"
#include "slotkv/client.h"

namespace slotkv::bulk {

struct RestoreOptions {
  std::vector<std::filesystem::path> paths;  // A dump and its increments, oldest first.
  // Each is NAME or NAME@VERSION of the dump, and becomes the live version of its name. Empty: the
  // tables that the dump was limited to, or else the whole cluster.
  std::vector<std::string> tables;
  Part part;
  bool should_merge = false;
  bool should_restart = false;
  bool should_resume = false;     // Even if WriteCheckpoint::IsStale().
  bool should_overwrite = false;  // See ResumableWriter::Options::may_write_twice.
  double max_rate = std::numeric_limits<double>::infinity();  // In records per second.
  Reporter reporter;
};

struct RestoreResult {
  uint64_t record_count = 0;  // Of this part, without those that this run has found expired.
  bool is_complete = false;   // Otherwise the part that finishes last completes the restore.
};

// Reads and verifies the files, and returns the count of the records that they would restore.
uint64_t CheckDump(const RestoreOptions& options);

// `record_client` is a second client of the cluster, which writes only the keys and rows.
RestoreResult ExecuteRestore(Client& client, Client& record_client, const RestoreOptions& options);

}  // namespace slotkv::bulk
