#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <optional>
#include <string>

#include "bulk/job.h"
#include "bulk/resumable_writer.h"
#include "client/table/table_format.h"
#include "tools/bulk/dump_format.h"

namespace slotkv::tools {

// Writes a dump to a cluster. It creates the tables as hidden ones, writes the other keys in one
// pass over the file and the rows in a second, and then makes the tables live. The checkpoint's
// position counts the records of both passes. Every method throws an error that names the cause.
class DumpRestorer {
 public:
  struct Options {
    double max_rate = 0;  // In records per second.
    bool should_merge = false;
    bool should_restart = false;
    bool should_resume = false;     // Even if bulk::WriteCheckpoint::IsStale().
    bool should_overwrite = false;  // See bulk::ResumableWriter::Options::may_write_twice.
  };

  // Reads and checks the whole file.
  explicit DumpRestorer(const std::filesystem::path& path);

  uint64_t GetRecordCount() const { return reader_->GetRecordCount(); }

  // Only the keys and rows are written with `record_client`. `start_version` is the catalog's
  // from before the file was checked.
  void Restore(Client& client, Client& record_client, protocol::CatalogVersion start_version,
               const Options& options);

 private:
  // Returns whether the keys that `checkpoint` has passed may be gone, because an operator has
  // dropped the restore's tables or, if it has none, has emptied the cluster. Throws if that is
  // unclear.
  bool IsAbandoned(Client& client, const protocol::CatalogReply& catalog,
                   const bulk::WriteCheckpoint& checkpoint, bool should_restart);
  // Throws if `checkpoint` has passed keys that were live at its save, and the cluster has none of
  // them.
  void CheckPassedKeyExists(Client& client, const bulk::WriteCheckpoint& checkpoint);
  // Returns whether this run continues an earlier one. Throws if it may neither do that nor start
  // anew. Changes nothing, so that a refused run does not stop another.
  bool CheckTarget(Client& client, const protocol::CatalogReply& catalog,
                   const bulk::WriteCheckpoint& checkpoint, const Options& options);
  // Returns the tables of the cluster for `live_tables_`, after creating those that are absent.
  std::vector<protocol::TableRecord> AddTables(Client& client,
                                               const bulk::WriteCheckpoint::State& state,
                                               bool should_merge) const;
  // Finds or creates the tables. Resets `checkpoint` to their first row if one of them is new.
  void PrepareTables(Client& client, bulk::WriteCheckpoint& checkpoint, const Options& options);
  // Continues from `checkpoint` to the end.
  void WriteRecords(Client& record_client, bulk::WriteCheckpoint& checkpoint,
                    const Options& options);
  // `start_time` is the present time of the cluster.
  void WritePass(bulk::ResumableWriter& writer, bool is_row_pass, ExpiryTime start_time);

  // Returns bulk::WriteCheckpoint::State::contents_id for the served tables that have the dump's
  // names.
  uint64_t ComputeContentsId(std::span<const protocol::TableRecord> tables) const;
  uint64_t GetInputId() const { return std::max<uint64_t>(reader_->GetDumpId(), 1); }
  // A pass that has nothing to write has no positions.
  uint64_t GetFirstRowPosition() const { return has_other_keys_ ? GetRecordCount() : 0; }
  uint64_t GetEndPosition() const {
    return GetFirstRowPosition() + (live_tables_.empty() ? 0 : GetRecordCount());
  }

  std::optional<DumpReader> reader_;
  std::vector<protocol::TableRecord> live_tables_;  // Of the dump, in order of ID.
  uint64_t last_row_table_id_ = 0;                  // The highest in any row key of the dump.
  bool has_other_keys_ = false;
  // By each table ID of the dump: its key prefix in the cluster, or "" if its rows are skipped.
  absl::flat_hash_map<uint64_t, std::string> key_prefixes_;
  uint64_t expired_count_ = 0;
};

}  // namespace slotkv::tools
