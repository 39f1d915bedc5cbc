// The records of the table catalog, and the requests that read and change it. Each is encoded by
// base/field_codec.h. See docs/formats/tables.md.
#pragma once

#include "base/field_codec.h"
#include "base/types.h"
#include "protocol/catalog/row_key.h"
#include "protocol/row/training_options.h"

namespace slotkv::protocol {

inline constexpr size_t kMaxTableCount = 100'000;
inline constexpr size_t kMaxTableNameBytes = 128;
inline constexpr size_t kMaxPageTableCount = 512;  // Also the limit of one publication.
inline constexpr size_t kMaxCatalogRequestBytes = 16 * kKiB;

// In the order of slotkv::DataType.
enum class ElementType : uint8_t {
  kFloat16,
  kFloat32,
  kFloat64,
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kBfloat16,
  kMaxValue = kBfloat16,
};

struct TableDefinition {
  static auto GetFields(auto& self) {
    return std::tie(self.name, self.dtype, self.dimension, self.initializer.type,
                    self.initializer.scale, self.initializer.seed, self.optimizer.type,
                    self.optimizer.epsilon, self.optimizer.initial_accumulator,
                    self.time_to_live_ms, self.id_bytes);
  }
  bool operator==(const TableDefinition&) const = default;

  std::string name;
  ElementType dtype = ElementType::kFloat32;
  uint32_t dimension = 0;
  Initializer initializer;
  Optimizer optimizer;
  uint64_t time_to_live_ms = 0;  // Zero: rows do not expire by default.
  uint32_t id_bytes = sizeof(uint64_t);
};

// A table only moves to later states.
enum class TableState : uint8_t {
  kImporting,  // Nodes serve its rows, but clients do not open it.
  kLive,
  kDropping,  // Nodes refuse its requests, and delete its rows after a barrier.
  kDropped,   // No slot has a row of it. The record stays until ForgetTable.
  kMaxValue = kDropped,
};

// Each table is one version of its name. At most one served version of a name is kPublished.
enum class VersionRole : uint8_t {
  kPublished,
  kStaged,    // It has never been published.
  kReplaced,  // Nodes refuse its writes until it is published again.
  kMaxValue = kReplaced,
};

// Dumps have its encoding too, so a change of the fields needs a new version of their format.
struct TableRecord {
  static auto GetFields(auto& self) {
    return std::tie(self.id, self.definition, self.state, self.restore_id, self.drop_version,
                    self.max_delete_rate, self.deleted_row_count, self.role, self.switch_version,
                    self.creation_id, self.attributes);
  }
  bool operator==(const TableRecord&) const = default;
  bool IsServed() const { return state <= TableState::kLive; }
  bool IsPublished() const { return IsServed() && role == VersionRole::kPublished; }

  TableId id = 0;
  TableDefinition definition;
  TableState state = TableState::kLive;
  uint64_t restore_id = 0;  // In kImporting: the `input_id` of the restore that owns it, or zero.
  CatalogVersion drop_version = 0;  // At which it entered kDropping.
  uint64_t max_delete_rate = 0;     // In kDropping: rows per second, or zero for no limit.
  // In kDropped. It omits the deletes of a leader that failed before it had finished a slot.
  uint64_t deleted_row_count = 0;
  VersionRole role = VersionRole::kPublished;  // A drop leaves it unchanged.
  CatalogVersion switch_version = 0;           // Of the last publication that included it, or zero.
  uint64_t creation_id = 0;  // Of its CreateVersion, or the `dumped_id` of AddTables, or zero.
  // After a DropVersion: the last table ID at `drop_version`, in decimal. Otherwise empty, or
  // the kListedAttribute of job_names.h.
  std::string attributes;
};

// One of the processes that share a restore.
struct JobPart {
  static constexpr uint32_t kMaxCount = 512;

  static auto GetFields(auto& self) { return std::tie(self.index, self.count); }
  bool operator==(const JobPart&) const = default;
  bool IsValid() const { return index < count && count <= kMaxCount; }

  uint32_t index = 0;
  uint32_t count = 1;
};

// One run of an import, or of one part of a restore.
struct JobRecord {
  static auto GetFields(auto& self) {
    return std::tie(self.token, self.table_id, self.name, self.input_id, self.run_id, self.part);
  }
  bool operator==(const JobRecord&) const = default;

  WriterToken token = 0;
  TableId table_id = 0;  // Zero for a restore.
  std::string name;
  uint64_t input_id = 0;  // Identifies the contents of the input.
  uint64_t run_id = 0;    // Random. A repeated BeginJob of the run gets the same token.
  JobPart part;
};

struct EndedJob {
  static auto GetFields(auto& self) {
    return std::tie(self.token, self.table_id, self.name_hash, self.input_id, self.end_version,
                    self.is_finished, self.table_name_hash, self.part);
  }
  bool operator==(const EndedJob&) const = default;

  WriterToken token = 0;
  TableId table_id = 0;
  uint64_t name_hash = 0;  // ComputeChecksum() of the job's name.
  uint64_t input_id = 0;
  CatalogVersion end_version = 0;
  bool is_finished = false;      // Otherwise it was superseded, or its table was dropped.
  uint64_t table_name_hash = 0;  // Zero for a restore.
  JobPart part;
};

// What a finished import has written. The catalog keeps it as long as the job's EndedJob.
struct ImportReceipt {
  static auto GetFields(auto& self) { return std::tie(self.token, self.contents_id); }
  bool operator==(const ImportReceipt&) const = default;

  WriterToken token = 0;
  uint64_t contents_id = 0;  // Equal for equal inputs of one `input_id`.
};

// Identifies the IDs and rows of an import, or the dump and the selection of a restore.
struct InputIdentity {
  static auto GetFields(auto& self) { return std::tie(self.contents_id, self.prefix_row_count); }
  bool operator==(const InputIdentity&) const = default;

  uint64_t contents_id = 0;
  // If not zero, the run has read no further, and `contents_id` is the checksum of these rows.
  uint64_t prefix_row_count = 0;
};

// States that a run may have written an input. It outlives the run's job and its table.
struct InputRecord {
  static auto GetFields(auto& self) {
    return std::tie(self.token, self.identity, self.is_finished, self.name_hash, self.table_id,
                    self.input_id, self.was_published);
  }
  bool operator==(const InputRecord&) const = default;
  bool HasSameInput(const InputRecord& other) const {
    return table_id == other.table_id && input_id == other.input_id && identity == other.identity;
  }

  WriterToken token = 0;
  InputIdentity identity;
  bool is_finished = false;  // The input has been written completely.
  // The catalog takes these from the job and its table. All are zero for a restore.
  uint64_t name_hash = 0;  // ComputeChecksum() of the table's name.
  TableId table_id = 0;
  uint64_t input_id = 0;
  bool was_published = false;
};

// One name of a publication.
struct VersionChange {
  static auto GetFields(auto& self) { return std::tie(self.table_id, self.replaced_id); }
  bool operator==(const VersionChange&) const = default;

  TableId table_id = 0;
  TableId replaced_id = 0;  // The version that must be published, or zero for none.
};

// A publication that awaits its barrier. All of its tables are served.
struct PendingPublication {
  static auto GetFields(auto& self) { return std::tie(self.changes, self.freeze_version); }
  bool operator==(const PendingPublication&) const = default;

  std::vector<VersionChange> changes;
  CatalogVersion freeze_version = 0;
};

// From the first reply of a query that has several pages.
struct FirstPage {
  static auto GetFields(auto& self) { return std::tie(self.version, self.last_table_id); }

  CatalogVersion version = 0;
  TableId last_table_id = 0;
};

// The body of FrameType::kReadCatalog. The read is linearizable, and needs neither etcd nor a slot.
struct CatalogQuery {
  static auto GetFields(auto& self) {
    return std::tie(self.name, self.first_table_id, self.includes_jobs, self.published_name_hashes,
                    self.first_page, self.inputs);
  }

  std::string name;            // Selects the tables of this name, in any state. Empty: all tables.
  TableId first_table_id = 0;  // Selects the tables from this ID on.
  bool includes_jobs = false;
  // If not empty, selects only the published tables whose names have these ComputeChecksum()s.
  std::vector<uint64_t> published_name_hashes;
  // If set, the reply has the tables as they were for that page, or else kExpired.
  Trailing<FirstPage> first_page;
  // If set, the reply has no tables, and only tells whether the catalog may have forgotten a record
  // of `name` with the `input_id` and `identity` of one of these. `first_page` must be set.
  Trailing<std::vector<InputRecord>> inputs;
};

// Clients send the commands from here to RecordInput. Each is safe to execute again.

// Returns the published table of that name, whatever its definition and state, or else a new live
// one.
struct CreateTable {
  static auto GetFields(auto& self) { return std::tie(self.definition, self.last_table_id); }

  TableDefinition definition;
  // From a read that found no such table. The command gets kConflict if a table with a higher ID
  // may have had the name since, so a delayed copy of it cannot bring a dropped table back.
  TableId last_table_id = 0;
};

// Ends the table's jobs, and replies after a barrier. kNotFound if it has no record.
// kConflict unless it is published, and either importing or the only served version of its name.
struct DropTable {
  static auto GetFields(auto& self) { return std::tie(self.table_id, self.max_delete_rate); }

  TableId table_id = 0;
  uint64_t max_delete_rate = 0;  // Replaces that of an earlier command.
};

// Removes the record of a table in kDropped, if there is one. kConflict in any other state.
struct ForgetTable {
  static auto GetFields(auto& self) { return std::tie(self.table_id); }

  TableId table_id = 0;
};

// job_rules.h has the rules of these three.
struct BeginJob {
  static auto GetFields(auto& self) {
    return std::tie(self.definition, self.name, self.input_id, self.run_id, self.start_version,
                    self.replaced_token, self.table_id, self.creates_version, self.part);
  }

  std::optional<TableDefinition> definition;  // nullopt for a restore.
  std::string name;
  uint64_t input_id = 0;
  uint64_t run_id = 0;
  CatalogVersion start_version = 0;  // Of the first catalog read of the run.
  WriterToken replaced_token = 0;    // If not zero, the job of this token conflicts too.
  // An import writes the version `table_id`, or a new staged one, or by default the published one.
  TableId table_id = 0;
  bool creates_version = false;
  JobPart part;
};

struct AddTables {
  struct Table {
    static auto GetFields(auto& self) {
      return std::tie(self.definition, self.preferred_id, self.role, self.dumped_id);
    }

    TableDefinition definition;
    TableId preferred_id = 0;
    VersionRole role = VersionRole::kPublished;
    TableId dumped_id = 0;  // Distinguishes the unpublished versions of a name.
  };

  static auto GetFields(auto& self) {
    return std::tie(self.token, self.tables, self.min_last_table_id);
  }

  WriterToken token = 0;
  std::vector<Table> tables;
  TableId min_last_table_id = 0;
};

struct FinishJob {
  static auto GetFields(auto& self) { return std::tie(self.token, self.checked_version); }

  WriterToken token = 0;
  // For a restore of several parts: the job that each part had at this version has written all of
  // its records.
  CatalogVersion checked_version = 0;
};

// version_rules.h has the rules of these three.

// Returns the table of `creation_id`, or else a new staged one.
struct CreateVersion {
  static auto GetFields(auto& self) {
    return std::tie(self.definition, self.last_table_id, self.creation_id);
  }

  TableDefinition definition;
  TableId last_table_id = 0;  // From a query. kConflict if a table with a higher ID is forgotten.
  uint64_t creation_id = 0;   // Random.
};

struct Publish {
  static auto GetFields(auto& self) { return std::tie(self.changes, self.start_version); }

  std::vector<VersionChange> changes;
  // From a query. The command gets kConflict if one of its names has been published since, so a
  // delayed copy of it cannot undo a rollback.
  CatalogVersion start_version = 0;
};

// Like DropTable, for a version that is not published.
struct DropVersion {
  static auto GetFields(auto& self) { return std::tie(self.drop, self.switch_version); }

  DropTable drop;
  // From the table's record. kConflict if it differs, so a delayed copy of the command cannot drop
  // a version that was published since.
  CatalogVersion switch_version = 0;
};

// Like FinishJob, and stores `receipt`.
struct FinishImport {
  static auto GetFields(auto& self) { return std::tie(self.receipt); }

  ImportReceipt receipt;
};

// job_rules.h has its rules.
struct RecordInput {
  static auto GetFields(auto& self) {
    return std::tie(self.token, self.record, self.replaced_tokens);
  }

  WriterToken token = 0;  // Of a running job.
  InputRecord record;     // Of that job, or of an earlier run of its table and `input_id`.
  std::vector<WriterToken> replaced_tokens;  // Of records of prefixes of this input.
};

using ClientCommand =
    std::variant<CreateTable, DropTable, ForgetTable, BeginJob, AddTables, FinishJob, CreateVersion,
                 Publish, DropVersion, FinishImport, RecordInput>;

// The catalog executes only the first attempt of a request, and answers the others with its result.
struct RequestIdentity {
  static auto GetFields(auto& self) {
    return std::tie(self.request_id, self.start_version, self.drop_checksum);
  }

  uint64_t request_id = 0;           // Random.
  CatalogVersion start_version = 0;  // Of a query that preceded the first attempt.
  // For a drop: ComputeDropChecksum() of the tables that its caller saw, or zero for no check.
  uint64_t drop_checksum = 0;
};

// The body of FrameType::kChangeCatalog. Without an identity, each frame is a request of its own.
struct ChangeRequest {
  static auto GetFields(auto& self) { return std::tie(self.command, self.identity); }

  ClientCommand command;
  Trailing<RequestIdentity> identity;
};

enum class CatalogStatus : uint8_t {
  kOk,
  kUnavailable,  // The command may or may not take effect. Send it again, to any node.
  kInvalidArgument,
  kNotFound,
  kConflict,
  kSchemaMismatch,
  kSuperseded,  // The job's token is revoked, or another run has overtaken it.
  kLimitExceeded,
  kAborted,  // The barrier of the publication has timed out, and no name has changed.
  // The catalog no longer has the history back to the request's version. An earlier attempt of a
  // command may have taken effect, but no further one can.
  kExpired,
  kOutdated,  // The tables no longer have the request's `drop_checksum`. Nothing was dropped.
  kMaxValue = kOutdated,
};

// The body of FrameType::kCatalogReply.
struct CatalogReply {
  static auto GetFields(auto& self) {
    return std::tie(self.status, self.message, self.version, self.last_table_id, self.token,
                    self.tables, self.next_table_id, self.jobs, self.ended_jobs,
                    self.switch_version, self.receipts, self.inputs, self.has_forgotten_input);
  }

  CatalogStatus status = CatalogStatus::kOk;
  std::string message;  // In English, unless the status is kOk.
  CatalogVersion version = 0;
  TableId last_table_id = 0;
  WriterToken token = 0;            // Of BeginJob.
  std::vector<TableRecord> tables;  // Of a query: in order of ID.
  TableId next_table_id = 0;        // The `first_table_id` of a query's next page, or zero.
  std::vector<JobRecord> jobs;
  std::vector<EndedJob> ended_jobs;
  CatalogVersion switch_version = 0;  // Of a query: that of the latest publication.
  // These two are of a query that includes the jobs and starts at the first table. Without a name,
  // it gets no receipt, and the inputs of the restores.
  Trailing<std::vector<ImportReceipt>> receipts;
  Trailing<std::vector<InputRecord>> inputs;
  // Set if the catalog may have forgotten one of the query's `inputs`, or else any of its name.
  Trailing<bool> has_forgotten_input;
};

}  // namespace slotkv::protocol
