#pragma once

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
  // Throws if a publication has replaced the version of an unfinished import of `input_id`.
  void CheckReplacedImport(uint64_t input_id) const;
  // Returns ImportReceipt::contents_id of the last run of `input_id`, if that has finished and the
  // caller has not chosen to restart.
  std::optional<uint64_t> FindFinishedContentsId(uint64_t input_id) const;
  // Completes `plan` for a finished input whose rows the visible table has. Requires: GetTable().
  void PlanRewrite(ImportPlan& plan) const;
  // Also reports the unfinished versions that the import does not continue.
  protocol::BeginJob MakeCommand(std::string job_name, uint64_t input_id) const;

 private:
  void InheritOptions(const protocol::TableDefinition& published);
  // Returns an unfinished job of `input_id` in a version that the table has succeeded, or else its
  // last job in the table. Returns null if one is running, or if the caller has chosen to restart.
  const protocol::EndedJob* FindLastJob(uint64_t input_id) const;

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
