#pragma once

#include <deque>
#include <list>

#include "control/catalog/catalog_context.h"

namespace slotkv::control {

// One stage of the migration of a catalog of data formats 1 to 3, on the controller. It reads the
// shards. In kCopying it turns them into commands, and in kDeletingKeys it deletes their
// keys. Both are idempotent, so a new controller begins the stage again. No client can change the
// catalog before the last stage has ended, so nothing is migrated a second time.
// Threads: the control loop.
class LegacyMigration {
 public:
  // Calls `on_progress` when it has more commands or has finished.
  LegacyMigration(const CatalogContext& context, Callback<void()> on_progress);

  protocol::MigrationStage GetStage() const { return stage_; }
  bool IsFinished() const;
  void HandleReply(const LegacyKeyReply& reply);

  // Returns the encoded LoggedCommands that are yet to be proposed.
  const std::deque<std::string>& GetCommands() const { return commands_; }
  // Removes the commands that `batch` has.
  void RemoveCommands(const protocol::CatalogBatch& batch);

 private:
  struct Shard {
    size_t index = 0;
    std::deque<LegacyKeyRequest> requests;  // Not empty. The first one is in progress.
    Instant next_send_time = Instant::min();
    protocol::MigrateTables tables;
    std::vector<protocol::MigrateJob> jobs;
  };

  // Starts further shards, and sends the requests that are due.
  void SendRequests();
  void HandleShardValue(Shard& shard, std::string_view value) const;
  static void HandleImportList(Shard& shard, const std::string& key, const std::string& value);
  void QueueCommands(Shard& shard);

  const CatalogContext& context_;
  const protocol::MigrationStage stage_;
  Callback<void()> on_progress_;
  size_t next_shard_index_ = 0;
  std::list<Shard> shards_;  // In progress.
  std::deque<std::string> commands_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::control
