#pragma once

#include <absl/functional/function_ref.h>

#include "bulk/import.h"

namespace slotkv::bulk {

// What the catalog has about the table of an import, read before the import examines its input.
class ImportTarget {
 public:
  // Ignores `schema.name`. If `options` have no training option, a new version gets those of a
  // published version of its dtype. Throws if an existing table does not match `schema`.
  ImportTarget(Client& client, TableSchema schema, const ImportOptions& options);
  ImportTarget(const ImportTarget&) = delete;
  ImportTarget& operator=(const ImportTarget&) = delete;

  const protocol::CatalogReply& GetCatalog() const { return catalog_; }
  // Returns null if the import creates the table.
  const protocol::TableRecord* GetTable() const { return table_; }

  // For ImportOptions::creates_version: continues the newest version that an interrupted import of
  // `input_id` has created, if there is one.
  void SelectInterruptedVersion(uint64_t input_id);
  // Returns whether an import of another input may have written since the run of `state` began.
  bool MayFollowOtherImport(const WriteCheckpoint::State& state, uint64_t input_id) const;
  // Returns whether the table is hidden, and no import into it that began after `token` has
  // finished or has `input_id`. A run that writes its input again then reverts and replaces
  // nothing. Requires: GetTable().
  bool MayRestartSilently(protocol::WriterToken token, uint64_t input_id) const;

  // Decides on a command whose input an earlier run has begun to write. It resumes that run if
  // `checkpoint`, that of the command's input ID, proves how far the run has come. Otherwise it may
  // write only if that reverts nothing, or if the caller has chosen to restart, and else this
  // throws. Returns true if `plan` is complete, and false if the run resumes or writes a new input.
  // Requires: GetTable().
  bool PlanRepetition(RowSource& source, const WriteCheckpoint& checkpoint,
                      absl::FunctionRef<bool(const protocol::InputRecord&)> is_own_checkpoint,
                      ImportPlan& plan) const;
  // Also reports the unfinished versions that the import does not continue.
  protocol::BeginJob MakeCommand(std::string job_name, uint64_t input_id) const;

 private:
  void InheritOptions(const protocol::TableDefinition& published);
  bool IsRunning(const protocol::InputRecord& run) const;
  // Returns the records of `input_id` whose commands may have been equal to this one, in order of
  // token.
  std::vector<protocol::InputRecord> ListRecords(uint64_t input_id) const;
  // Returns the checkpoint of `input_id` in a table, unless the catalog has forgotten that table.
  std::optional<WriteCheckpoint::State> LoadState(protocol::TableId table_id,
                                                  uint64_t input_id) const;
  // Returns the last of ListRecords() that has the input of `source`, or else the last one of this
  // table if that has finished. Sets the records of `plan`.
  std::optional<protocol::InputRecord> FindLastRun(RowSource& source, ImportPlan& plan) const;
  // Returns whether the catalog may have had a record that FindLastRun() would return.
  bool MayBeForgottenInput(RowSource& source, uint64_t input_id) const;
  void PlanFinishedInput(const protocol::InputRecord& run, RowSource& source,
                         ImportPlan& plan) const;

  Client& client_;
  const ImportOptions& options_;
  protocol::TableDefinition definition_;
  protocol::CatalogReply catalog_;
  protocol::TableId table_id_ = 0;  // Zero for the published version, or for a new one.
  const protocol::TableRecord* table_ = nullptr;
};

// Returns an error if `actual` differs from `expected` in a training option that `options` have.
std::optional<std::string> CompareGivenOptions(const protocol::TableDefinition& actual,
                                               protocol::TableDefinition expected,
                                               const ImportOptions& options);

// Returns the name of the job in the catalog.
std::string MakeJobName(const ImportOptions& options, const std::string& default_name);

}  // namespace slotkv::bulk
