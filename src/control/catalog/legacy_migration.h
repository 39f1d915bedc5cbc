#pragma once

#include <deque>

#include "control/catalog/catalog_context.h"

namespace slotkv::control {

// One stage of the migration of a catalog of data formats 1 to 3, on the controller. It reads the
// shards in order. In kCopying it turns them into commands, and in kDeletingKeys it deletes their
// keys. Both are idempotent, so a new controller begins the stage again. No client can change the
// catalog before the last stage has ended, so nothing is migrated a second time.
// Threads: the control loop.
class LegacyMigration {
 public:
  // Calls `on_progress` when it has more commands or has finished.
  LegacyMigration(const CatalogContext& context, Callback<void()> on_progress);

  protocol::MigrationStage GetStage() const { return stage_; }
  bool IsFinished() const { return !request_ && commands_.empty(); }
  void HandleReply(const LegacyKeyReply& reply);

  // Returns the encoded LoggedCommands that are yet to be proposed.
  const std::deque<std::string>& GetCommands() const { return commands_; }
  // Removes the commands that `batch` has.
  void RemoveCommands(const protocol::CatalogBatch& batch);

 private:
  void StartRequest(LegacyKeyRequest request);
  void SendRequest();
  void HandleShard(std::string_view value);
  void HandleImportList(const std::string& key, const std::string& value);
  void FinishShard();

  const CatalogContext& context_;
  const protocol::MigrationStage stage_;
  Callback<void()> on_progress_;
  size_t shard_index_ = 0;
  protocol::MigrateTables tables_;               // Of that shard.
  std::vector<protocol::MigrateJob> jobs_;       // Of that shard.
  std::deque<LegacyKeyRequest> later_requests_;  // Of that shard.
  std::optional<LegacyKeyRequest> request_;      // nullopt after the last shard.
  std::deque<std::string> commands_;
  std::unique_ptr<io::Timer> retry_timer_;
};

}  // namespace slotkv::control
