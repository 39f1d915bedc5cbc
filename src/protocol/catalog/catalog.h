// The table catalog: a deterministic state machine, of which every node has a replica.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/catalog/catalog_records.h"
#include "protocol/catalog/input_log.h"
#include "protocol/catalog/request_log.h"
#include "protocol/catalog/table_history.h"
#include "protocol/catalog/table_id_ranges.h"

namespace slotkv::protocol {

// A *revocation* is a change after which nodes refuse writes that they admitted before: the drop of
// a table, the end of a job, or a step of a publication. A *barrier* for a version has completed
// once every voter has a catalog of at least that version, and no write that an older catalog
// admitted can still commit.
//
// Any change of the tables invalidates the pointers and references to their records.
class Catalog {
 public:
  static constexpr size_t kMaxEndedJobCount = 1024;
  static constexpr std::string_view kAbortMessage =
      "nothing was published, because a slot or a voter is unavailable";

  // Returns nullopt if `snapshot` is malformed.
  static std::optional<Catalog> Decode(std::string_view snapshot);
  std::string Encode() const;

  // While a command executes, this is the version that results from it.
  CatalogVersion GetVersion() const { return state_.version; }
  void SetVersion(CatalogVersion version) { state_.version = version; }
  CatalogVersion GetRevocationVersion() const { return state_.revocation_version; }  // The latest.
  CatalogVersion GetBarrierVersion() const { return state_.barrier_version; }
  void RecordBarrier(CatalogVersion version);
  // Returns the version of the barrier that is in progress, if that exceeds GetBarrierVersion().
  CatalogVersion GetBarrierTarget() const;
  // Call it after each batch. Later revocations then wait for the next barrier, and do not restart
  // the one that is in progress.
  void PinBarrierTarget();

  const absl::btree_map<TableId, TableRecord>& GetTables() const { return tables_; }
  const TableRecord* FindTable(TableId table_id) const;
  // Returns the tables of `name` in order of ID.
  std::vector<const TableRecord*> ListTables(std::string_view name) const;
  std::vector<const TableRecord*> ListTablesByNameHash(uint64_t name_hash) const;
  bool HasNameHash(uint64_t name_hash) const;                          // Of a table in any state.
  const TableRecord* FindPublishedTable(std::string_view name) const;  // It may be importing.
  const absl::btree_set<TableId>& GetDroppingTableIds() const { return dropping_table_ids_; }
  // No table has had a higher ID.
  TableId GetLastTableId() const { return state_.last_table_id; }
  void RaiseLastTableId(TableId table_id);
  // No table whose record was removed had a higher ID.
  TableId GetLastForgottenTableId() const { return state_.last_forgotten_table_id; }
  // It lacks the tables that an earlier release has removed, and those of lost commands.
  const TableIdRanges& GetForgottenTableIds() const { return forgotten_table_ids_; }

  // Returns the refusal for `table_count` more tables with new IDs, if they exceed a limit.
  std::optional<CommandResult> CheckCapacity(size_t table_count) const;
  // Requires: `table.id` exceeds GetLastTableId(), unless the catalog is being migrated or decoded.
  const TableRecord& AddTable(TableRecord table);
  // Each requires that the table has the preceding state; a drop may also skip kLive.
  void MarkTableLive(TableId table_id);
  void MarkTableDropping(TableId table_id);  // Also ends the table's jobs.
  void MarkTableDropped(TableId table_id, uint64_t deleted_row_count);
  void RemoveTable(TableId table_id);
  void SetMaxDeleteRate(TableId table_id, uint64_t max_delete_rate);
  void SetAttributes(TableId table_id, std::string attributes);

  // In order of `freeze_version`.
  const std::vector<PendingPublication>& GetPendingPublications() const {
    return state_.publications;
  }
  void AddPublication(std::vector<VersionChange> changes);
  // Each requires a pending publication.
  void EndFirstPublication(
      const std::optional<CommandResult>& refusal);  // nullopt switches the names.
  void AbortFirstPublication();
  CatalogVersion GetSwitchVersion() const { return state_.switch_version; }  // The latest.
  CatalogVersion GetAbortVersion() const { return state_.abort_version; }    // The latest.

  const std::vector<JobRecord>& GetJobs() const { return state_.jobs; }  // In order of token.
  const JobRecord* FindJob(WriterToken token) const;
  // Gives `job` the token GetVersion(). Requires: the command has added no other job.
  const JobRecord& AddJob(JobRecord job);
  // Revokes `token`. Requires: FindJob(`token`) is not null.
  void EndJob(WriterToken token, bool is_finished);
  // The last kMaxEndedJobCount, in the order in which they ended.
  const std::vector<EndedJob>& GetEndedJobs() const { return state_.ended_jobs; }
  const std::vector<ImportReceipt>& GetReceipts() const { return extension_.receipts; }
  // Requires: GetEndedJobs() has the job of `receipt`.
  void AddReceipt(ImportReceipt receipt) { extension_.receipts.push_back(receipt); }
  // Returns whether `job` is a restore whose end publishes `table`, and which ends with its drop.
  bool IsRestoreOf(const JobRecord& job, const TableRecord& table) const;
  // No job that GetEndedJobs() omits has ended after this version.
  CatalogVersion GetForgottenJobVersion() const { return state_.forgotten_job_version; }

  // Accounts for lost commands, which may have assigned any token below GetVersion() and any ID up
  // to `last_table_id`: ends every job, and treats the unknown tables and jobs as forgotten.
  void RecordLostCommands(TableId last_table_id);

  const RequestLog& GetRequests() const { return extension_.requests; }
  RequestLog& GetRequests() { return extension_.requests; }
  const InputLog& GetInputs() const { return inputs_; }
  InputLog& GetInputs() { return inputs_; }
  const TableHistory& GetHistory() const { return history_; }

  // Compares the replicated state, which excludes GetHistory().
  bool operator==(const Catalog& other) const {
    return state_ == other.state_ && extension_ == other.extension_ && inputs_ == other.inputs_ &&
           forgotten_table_ids_ == other.forgotten_table_ids_ && tables_ == other.tables_;
  }

 private:
  struct State {
    static auto GetFields(auto& self) {
      return std::tie(self.version, self.revocation_version, self.barrier_version,
                      self.last_table_id, self.last_forgotten_table_id, self.forgotten_job_version,
                      self.jobs, self.ended_jobs, self.publications, self.switch_version,
                      self.abort_version);
    }
    bool operator==(const State&) const = default;

    CatalogVersion version = 0;
    CatalogVersion revocation_version = 0;
    CatalogVersion barrier_version = 0;
    TableId last_table_id = 0;
    TableId last_forgotten_table_id = 0;
    CatalogVersion forgotten_job_version = 0;
    std::vector<JobRecord> jobs;
    std::vector<EndedJob> ended_jobs;
    std::vector<PendingPublication> publications;
    CatalogVersion switch_version = 0;
    CatalogVersion abort_version = 0;
  };

  // Follows the tables and a zero byte. Snapshots of 0.4.0 lack it, so the commands of that release
  // must leave it at its default.
  struct Extension {
    static auto GetFields(auto& self) {
      return std::tie(self.requests, self.barrier_target, self.receipts);
    }
    bool operator==(const Extension&) const = default;

    RequestLog requests;
    CatalogVersion barrier_target = 0;
    std::vector<ImportReceipt> receipts;
  };

  // Returns the record for a change, after it has been saved in the history.
  TableRecord& EditTable(TableId table_id);

  State state_;
  Extension extension_;
  // These two follow the extension, unless the snapshot ends there. Replays of an earlier release's
  // batches can differ in them, so no command's result may depend on them.
  InputLog inputs_;
  TableIdRanges forgotten_table_ids_;
  TableHistory history_;
  absl::btree_map<TableId, TableRecord> tables_;
  absl::btree_set<std::pair<uint64_t, TableId>> name_index_;  // By the checksum of the name.
  absl::btree_set<TableId> dropping_table_ids_;
};

}  // namespace slotkv::protocol
