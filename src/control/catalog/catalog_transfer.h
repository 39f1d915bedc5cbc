// Copies the catalog to a node that has missed batches.
#pragma once

#include <map>

#include "control/catalog/catalog_context.h"

namespace slotkv::control {

// Threads: the control loop.
class SnapshotSender {
 public:
  explicit SnapshotSender(const CatalogContext& context);

  void HandleRequest(NodeId requester, const SnapshotRequest& request);

 private:
  const CatalogContext& context_;
  protocol::CatalogStamp stamp_;
  std::string snapshot_;  // Of `stamp_`. It is freed once no node asks for it.
  std::unique_ptr<io::Timer> release_timer_;
};

// While the replica is not current, it asks the nodes in turn.
//
// If every node answers that it lacks the catalog too, the tables stay unavailable, because a disk
// that has it may return. Only after an operator has forced a recovery does the node with the
// newest catalog make that the current one. Threads: the control loop.
class SnapshotFetcher {
 public:
  explicit SnapshotFetcher(const CatalogContext& context);

  // Call it after each change of the map or the replica.
  void Update();
  void HandlePage(Member sender, const SnapshotPage& page);
  // Returns whether every node has reported that it lacks the current catalog.
  bool IsCatalogLost() const { return has_reported_loss_ && !context_.replica.IsCurrent(); }

 private:
  void AskNextNode();
  void RequestPage();
  // Does nothing unless every node has reported an outdated catalog.
  void HandleLoss();
  void RecoverCatalog();

  const CatalogContext& context_;
  NodeId source_;
  protocol::CatalogStamp stamp_;
  std::string snapshot_;  // The pages of `stamp_` so far.
  // The outdated catalogs that the processes have reported under the current head.
  std::map<Member, protocol::CatalogVersion> outdated_versions_;
  MapVersion head_version_ = 0;
  bool has_reported_loss_ = false;
  bool is_recovering_ = false;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::control
