#pragma once

#include "bulk/dump/dump.h"
#include "bulk/format/manifest.h"

namespace slotkv::bulk {

struct CatalogCut {
  StreamCursor cut;
  std::vector<protocol::TableRecord> tables;  // The selected ones at the time of `cut`.
};

// What the options of a dump refer to: the previous dump, the tables and the output paths. Every
// method throws an error that names the cause.
class DumpPlan {
 public:
  // Refuses invalid options before any file is created.
  DumpPlan(Client& client, const DumpOptions& options);

  const StoredDump* GetPreviousDump() const { return previous_ ? &*previous_ : nullptr; }
  // Returns a checksum of what all parts and all runs of one dump must have in common.
  uint64_t GetSourceId() const;
  Manifest MakeManifest(std::vector<protocol::TableRecord> tables) const;  // Without the parts.

  bool HasSelection() const { return !table_references_.empty(); }
  // Returns the selected tables, or all without a selection, in order of ID. An unpublished version
  // that has a job is kImporting.
  protocol::CatalogReply ReadCatalog() const;
  CatalogCut TakeCatalogCut() const;

  std::filesystem::path GetStem(uint32_t part_index) const;  // Of a part's temporary files.
  // Returns whether the output path has a complete dump, one of whose parts has `file_id`.
  bool IsPartOfOutput(uint64_t file_id) const;
  // Returns the ID of this part's file, if its last run was interrupted after part 0 had accepted
  // that file, and the dump is complete.
  std::optional<uint64_t> FindAcceptedFileId() const;
  // Returns the output, if this is part 0 and resumes a run that was interrupted after publishing
  // it.
  std::optional<StoredDump> FindPublishedOutput() const;
  // Removes the other parts' files that an interrupted part 0 had accepted for a manifest which it
  // has not published. Their parts no longer know them.
  void RemoveUnpublishedParts() const;
  // Checks that the dump `dump_id` may take its path. Records those parts of the dump that has it
  // which are named after that path, unless a copy of its manifest in the same directory needs
  // them.
  void PrepareReplacement(uint64_t dump_id) const;
  // Removes the parts that this or an interrupted run has recorded, if its dump has taken the path.
  void RemoveReplacedParts() const;

 private:
  Client& client_;
  const DumpOptions& options_;
  std::optional<StoredDump> previous_;
  std::vector<std::string> table_references_;  // Sorted.
};

}  // namespace slotkv::bulk
