#pragma once

#include <absl/container/flat_hash_map.h>

#include "bulk/restore/record_source.h"
#include "bulk/restore/restore.h"

namespace slotkv::bulk {

// What one part of a restore writes. It passes over the records twice, for the keys that are not
// rows and then for the rows. A *position* counts the records of both passes, and a pass that has
// nothing to write has none.
class RestoreInput {
 public:
  // Results of ClassifyKey() that are not an index of GetTables().
  static constexpr size_t kOtherKey = SIZE_MAX;
  static constexpr size_t kSkippedKey = SIZE_MAX - 1;

  // Reads and verifies the files, or throws. `options` must outlive the object.
  // `poll_interrupt` is called regularly meanwhile, and may throw.
  explicit RestoreInput(
      const RestoreOptions& options, const std::function<void()>& poll_interrupt = [] {});

  RecordSource& GetSource() const { return *source_; }
  // Whether the restore only adds a version of each of GetTables() to a running cluster.
  bool HasSelection() const { return has_selection_; }
  const std::vector<protocol::AddTables::Table>& GetTables() const { return tables_; }
  bool HasTableName(std::string_view name) const;  // Of one of GetTables().
  size_t ClassifyKey(std::string_view key) const;

  bool HasOtherKeys() const { return has_other_keys_; }
  uint64_t GetRecordCount() const { return record_count_; }  // With the skipped ones.
  uint64_t GetRestoredCount() const { return restored_count_; }
  uint64_t GetFirstRowPosition() const { return has_other_keys_ ? record_count_ : 0; }
  uint64_t GetEndPosition() const {
    return GetFirstRowPosition() + (tables_.empty() ? 0 : record_count_);
  }

  // Both are of the job, and are equal for all parts.
  uint64_t GetInputId() const { return input_id_; }
  const std::string& GetJobName() const { return job_name_; }
  // Returns the element of `catalog_tables` that stands for each of GetTables(), or null. Of
  // several versions from restores of this input, that is the last.
  std::vector<const protocol::TableRecord*> MatchTables(
      std::span<const protocol::TableRecord> catalog_tables) const;
  // Returns WriteCheckpoint::State::contents_id for those tables.
  uint64_t ComputeContentsId(std::span<const protocol::TableRecord> catalog_tables) const;

 private:
  void SelectTables(std::span<const std::string> references);

  std::unique_ptr<RecordSource> source_;
  const bool has_selection_;
  uint64_t input_id_;
  std::string job_name_;
  std::vector<protocol::AddTables::Table> tables_;
  absl::flat_hash_map<protocol::TableId, size_t> key_classes_;  // By each table ID of the dump.
  bool has_other_keys_ = false;
  uint64_t record_count_ = 0;
  uint64_t restored_count_ = 0;
};

// Returns the input ID in the key of the checkpoint of `part`.
uint64_t ComputeCheckpointId(uint64_t input_id, const Part& part);

}  // namespace slotkv::bulk
