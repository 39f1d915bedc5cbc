#pragma once

#include <deque>

#include "control/catalog/catalog_file.h"
#include "protocol/catalog/catalog.h"

namespace slotkv::control {

// One node's copy of the catalog. It follows the heads of the published maps, and keeps its file up
// to date. The head's stamp decides whether the copy is current, so an old, damaged or foreign file
// is never used.
// Threads: the control loop.
class CatalogReplica {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void OnCommandExecuted(uint64_t request_id, protocol::CommandResult result) = 0;
    // The file has been loaded, or GetStoredVersion() has advanced.
    virtual void OnFileChanged() = 0;
  };

  // Starts to load the file.
  CatalogReplica(io::EventLoop& loop, io::FileSystem& file_system, Listener& listener);

  // Discards a catalog whose file names another cluster. Call it before SetHead().
  void SetClusterId(std::string_view cluster_id);
  void SetHead(const protocol::CatalogHead& head);
  // Replaces the catalog, unless `snapshot` is malformed or the known batches do not lead from
  // `stamp` to the head. Returns whether it did. Requires: IsLoaded().
  bool InstallSnapshot(protocol::CatalogStamp stamp, std::string_view snapshot);

  bool IsLoaded() const { return is_loaded_; }
  // Returns whether the catalog is that of the head.
  bool IsCurrent() const { return is_loaded_ && head_stamp_ == stamp_; }
  // Returns false for an outdated file of release 0.4.0, which names no cluster.
  bool IsOfKnownCluster() const { return IsCurrent() || !file_cluster_id_.empty(); }
  bool HasSaveFailed() const { return has_save_failed_; }  // The last one.
  const protocol::Catalog& GetCatalog() const { return catalog_; }
  protocol::CatalogStamp GetStamp() const { return stamp_; }
  // Returns the latest version that was current and is durable.
  protocol::CatalogVersion GetStoredVersion() const { return stored_version_; }

 private:
  void FinishLoad(std::optional<CatalogFile::Contents> contents);
  // Returns the known batches that lead from `stamp` to the head, or nullopt if some are missing.
  std::optional<std::vector<protocol::CatalogBatch>> FindBatches(
      protocol::CatalogStamp stamp) const;
  // Reserves the file's space, and discards a foreign catalog. Requires: the cluster ID is known.
  void PrepareFile();
  void AdvanceToHead();
  bool NeedsSave() const;
  void SaveCatalog();
  void FinishSave(protocol::CatalogStamp stamp, const absl::Status& status);

  Listener& listener_;
  CatalogFile file_;
  bool is_loaded_ = false;
  std::string cluster_id_;
  protocol::Catalog catalog_;
  protocol::CatalogStamp stamp_;
  std::optional<protocol::CatalogStamp> head_stamp_;
  std::deque<protocol::CatalogBatch> known_batches_;  // Of recent heads, and not executed yet.

  std::vector<protocol::CatalogBatch> unsaved_batches_;  // Consecutive, and ending at `stamp_`.
  protocol::CatalogStamp file_stamp_;
  std::string file_cluster_id_;
  protocol::CatalogVersion stored_version_ = 0;
  bool is_saving_ = false;
  bool has_save_failed_ = false;
  std::unique_ptr<io::Timer> save_timer_;
};

}  // namespace slotkv::control
