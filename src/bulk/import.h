// Writes any source of rows to a table: hidden if the table is new, paced, and resumable. See
// docs/bulk-data.md. Every function throws if the cluster or the source fails.
#pragma once

#include <functional>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "bulk/write_checkpoint.h"
#include "protocol/catalog/catalog_records.h"
#include "slotkv/table.h"

namespace slotkv::bulk {

// The identity of an input that can be read only once covers this much of it, which is buffered.
inline constexpr size_t kIdentifyingBytes = 16 * kMiB;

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
  // It may be that of a prefix, until all rows have been read.
  virtual protocol::InputIdentity GetIdentity() const = 0;

  // The plan calls the following before any ReadRows().
  virtual bool HasIdentity(const protocol::InputIdentity& identity) = 0;
  // Returns the count of all rows, or nullopt if the identity covers only the first ones.
  virtual std::optional<uint64_t> CountRows() = 0;
  // See row_comparison.h. If CountRows() is nullopt, the first requires an empty table or an input
  // that can be read again, and the second consumes the input. Otherwise the second may also follow
  // ReadRows().
  virtual bool IsInputAbsent(const Table& table) = 0;
  virtual bool IsInputStored(const Table& table) = 0;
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
  // The input whose checkpoint this run replaces. It may be that of `command`, and may have none.
  uint64_t earlier_input_id = 0;
  bool should_resume = false;     // From that checkpoint, if the input begins with its sent rows.
  bool needs_comparison = false;  // See WriteCheckpoint::State.
  // Set if the caller has chosen to write nothing, since an earlier run has written these rows.
  std::optional<ImportResult> finished_result;
  // Set if an earlier run has written these rows, and the table has them all. The run then writes
  // each row only if it is unchanged, so it reverts no concurrent change.
  bool should_rewrite = false;
  // With `finished_result`: such a run was interrupted, and this one finishes its job.
  bool replaces_job = false;
  std::vector<protocol::WriterToken> replaced_record_tokens;  // See protocol::RecordInput.
  // Of the record of a prefix of this input, which is replaced too if its run has sent no row.
  std::optional<protocol::WriterToken> kept_record_token;
  // Of earlier, unfinished runs, from checkpoints that this run may replace.
  std::vector<protocol::InputRecord> added_records;
  bool continues_record = false;  // The checkpoint is that of a recorded run of this input.
};

// `row_client` is a second client of the cluster. It is closed if it is interrupted. Throws
// OutdatedPlan only before it has read a row.
ImportResult ExecuteImport(Client& client, Client& row_client, RowSource& source,
                           const ImportPlan& plan, const ImportOptions& options);

}  // namespace slotkv::bulk
