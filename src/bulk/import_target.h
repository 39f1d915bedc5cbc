#pragma once

#include "bulk/import.h"

namespace slotkv::bulk {

// What the catalog has about the table of an import, read before the import examines its input.
class ImportTarget {
 public:
  // Ignores `schema.name`. If `schema` has no training options, a new version gets those of a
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
  // Returns whether an import of another input may have begun since `state` was saved.
  bool MayFollowOtherImport(const WriteCheckpoint::State& state, uint64_t input_id) const;
  // Also reports the unfinished versions that the import does not continue.
  protocol::BeginJob MakeCommand(std::string job_name, uint64_t input_id) const;

 private:
  const ImportOptions& options_;
  protocol::TableDefinition definition_;
  protocol::CatalogReply catalog_;
  protocol::TableId table_id_ = 0;  // Zero for the published version, or for a new one.
  const protocol::TableRecord* table_ = nullptr;
};

// Returns the name of the job in the catalog.
std::string MakeJobName(const ImportOptions& options, const std::string& default_name);

}  // namespace slotkv::bulk
