#pragma once

#include <deque>

#include "control/catalog/catalog_context.h"
#include "control/catalog/cluster_progress.h"
#include "control/catalog/legacy_migration.h"

namespace slotkv::control {

// Changes the catalog while this node is the controller: it proposes and confirms batches, and
// completes barriers, drops and the migration. Each step is a compare-and-swap of the head, and all
// durable state is in the head and the catalog, so two controllers at once are harmless and a new
// one continues any work.
// Threads: the control loop.
class CatalogCoordinator {
 public:
  explicit CatalogCoordinator(const CatalogContext& context);

  // Call it after each change of the map or the replica.
  void Update();
  void HandleRequest(const CommandRequest& request);
  void HandleProgress(Member sender, NodeProgress progress);
  void HandleLegacyKey(const LegacyKeyReply& reply);

 private:
  struct QueuedCommand {
    std::string bytes;
    Instant expiry;            // Its node no longer waits for it then.
    bool assigns_ids = false;  // It may create a table or a job.
  };

  bool IsController() const;
  void TakeStep();
  void DrawGaps();
  bool HasWork() const;
  // Returns the head that should replace the current one now, if any.
  std::optional<protocol::CatalogHead> PlanHead() const;
  bool MayReplaceBatch() const;
  // Returns the command that ends the pending publications, once they have taken too long.
  std::optional<std::string> FindDueAbort() const;
  std::vector<std::string> CollectCommands() const;
  void RequestProgress();
  ProgressRequest MakeProgressRequest() const;

  const CatalogContext& context_;
  ClusterProgress progress_;
  std::deque<QueuedCommand> commands_;
  std::optional<LegacyMigration> migration_;
  MapVersion head_version_ = 0;
  Instant head_time_;  // At which this node got the head `head_version_`.
  Instant next_progress_request_time_ = Instant::min();
  // If a publication up to this version is pending at `freeze_deadline_`, all are aborted.
  protocol::CatalogVersion timed_freeze_version_ = 0;
  Instant freeze_deadline_;
  // The cluster may have started from a cold copy, whose discarded future has assigned the next
  // table IDs and tokens. So the first ones that this process assigns exceed these random values.
  protocol::TableId min_last_table_id_ = 0;
  protocol::CatalogVersion min_version_ = 0;
  bool is_committing_ = false;
  Instant retry_time_ = Instant::min();  // Of another attempt to replace that head.
  std::unique_ptr<io::Timer> step_timer_;
};

}  // namespace slotkv::control
