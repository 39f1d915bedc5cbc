// Writes any source of rows to a table: hidden if the table is new, paced, and resumable. See
// docs/bulk-data.md. Every function throws if the cluster or the source fails.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "bulk/write_checkpoint.h"
#include "protocol/catalog/catalog_records.h"
#include "slotkv/table.h"

namespace slotkv::bulk {

struct Rows {
  size_t GetRowCount() const { return ids.size() / id_word_count; }
  std::span<const uint64_t> GetIds(size_t first_row, size_t row_count = 1) const {
    return std::span(ids).subspan(first_row * id_word_count, row_count * id_word_count);
  }

  std::vector<uint64_t> ids;
  std::vector<char> bytes;
  size_t id_word_count = 1;
};

// Returns the checksum of an input that continues with `rows`. It does not depend on how
// the input is divided into batches.
uint64_t ExtendChecksum(uint64_t checksum, const Rows& rows);

// Determines whether a table has the last row of each ID of an input. Add the rows in input order.
class RowComparison {
 public:
  // Reads the IDs of `rows` from `table`.
  void CompareRows(const Table& table, const Rows& rows);
  void AddResult(std::span<const uint64_t> id, bool is_stored);

  // Returns false once AreRowsStored() is false regardless of later rows.
  bool CanMatch() const { return can_match_; }
  bool AreRowsStored() const { return can_match_ && differing_ids_.empty(); }

 private:
  static constexpr size_t kMaxDifferingIdCount = 200'000;  // Bounds the memory.

  // The IDs whose latest row differs. A later row of the input may still match.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> differing_ids_;
  bool can_match_ = true;
};

class RowSource {
 public:
  virtual ~RowSource() = default;

  // Returns whether the source begins with the rows that `state` has reserved. ReadRows() then
  // starts at `state.written_position`, and otherwise at 0.
  virtual bool PrepareResumption(const WriteCheckpoint::State& state) = 0;
  // Returns fewer than `max_count` rows only at the end. The calls are for consecutive rows.
  virtual Rows ReadRows(uint64_t first_row, size_t max_count) = 0;
  // Throws if the rows that were read are not those of one input.
  virtual void CheckContentsUnchanged() {}
  // Returns ImportReceipt::contents_id. Requires: all rows have been read.
  virtual uint64_t GetContentsId() const = 0;
};

struct ImportOptions {
  std::string table;  // NAME or NAME@VERSION.
  bool creates_version = false;
  std::string job_name;  // Empty: the source identifies the job.
  bool should_restart = false;
  bool should_resume = false;
  bool should_overwrite = false;
  double max_rate = std::numeric_limits<double>::infinity();  // In rows per second.
  // Whether the caller has passed that option of the schema, even as none.
  bool has_initializer = false;
  bool has_optimizer = false;
  bool has_time_to_live = false;
  // Of a query before the input was first read. A conflicting import that has begun since wins.
  std::optional<protocol::CatalogVersion> start_version;
  std::function<void(const std::string&)> on_notice;    // Required.
  std::function<void(uint64_t row_count)> on_progress;  // Optional. First called before any write.
};

struct ImportResult {
  TableInfo table;
  uint64_t row_count = 0;
  std::vector<protocol::JobRecord> unfinished_jobs;  // They keep the table hidden.
};

struct ImportPlan {
  protocol::BeginJob command;
  uint64_t contents_id = 0;  // The checksum of the IDs and rows, if that is known in advance.
  // The input whose checkpoint this run replaces. It may be that of `command`, and may have none.
  uint64_t earlier_input_id = 0;
  bool should_resume = false;     // From that checkpoint, if the input begins with its sent rows.
  bool needs_comparison = false;  // See WriteCheckpoint::State.
  // Set if the caller has chosen to write nothing, since an earlier run has written these rows.
  std::optional<ImportResult> finished_result;
  // Set to the visible table if an earlier run has written these rows, and the table has them all.
  // The run then writes each row only if it is unchanged, so it reverts no concurrent change.
  std::optional<TableInfo> rewritten_table;
  bool replaces_job = false;  // For `rewritten_table`: it has an unfinished job of the same name.
};

// `row_client` is a second client of the cluster. It is closed if it is interrupted.
ImportResult ExecuteImport(Client& client, Client& row_client, RowSource& source,
                           const ImportPlan& plan, const ImportOptions& options);

}  // namespace slotkv::bulk
