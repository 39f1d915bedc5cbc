// Ends the freeze of a publication while the catalog cannot change, as without etcd.
//
// The switch may be committed in etcd although no node has it, so the nodes cannot abort. Instead,
// each promises that it will let no client open the switched tables before the barrier of that
// switch. Once every node that is not down has promised, the outgoing versions accept writes again.
// Threads: the control loop.
#pragma once

#include <optional>

#include "control/catalog/catalog_messages.h"

namespace slotkv::control {

class FreezeRelease {
 public:
  // Call it for each map in which this node is down, or before which it may have missed such a one.
  // The controller has not awaited its promise then.
  void AssumePromise() { is_promise_assumed_ = true; }
  // Call it after each change of a usable catalog, and before a client sees that.
  void Update(const protocol::Catalog& catalog);
  // `catalog` is usable and has `stamp`.
  void HandleRequest(const ProgressRequest& request, const protocol::Catalog& catalog,
                     protocol::CatalogStamp stamp);

  // Returns the last catalog for whose pending publications this process has promised.
  protocol::CatalogStamp GetPromisedStamp() const { return promised_stamp_; }
  bool IsReleased(protocol::CatalogStamp stamp) const { return released_stamp_ == stamp; }
  // Returns whether `table` is published, but its predecessor may still accept a write.
  bool MustHideTable(const protocol::TableRecord& table, const protocol::Catalog& catalog) const;

 private:
  protocol::CatalogStamp promised_stamp_;
  std::optional<protocol::CatalogStamp> released_stamp_;
  bool is_promise_assumed_ = true;  // An earlier process of this node may have promised.
  protocol::CatalogVersion catalog_version_ = 0;  // Of the last Update().
  // No freeze after this version can have been released.
  protocol::CatalogVersion promised_version_ = 0;
  bool has_promised_publication_ = false;  // One of those freezes is pending.
  // No switch after this version follows such a freeze.
  protocol::CatalogVersion hidden_version_ = 0;
  protocol::CatalogVersion barrier_version_ = 0;  // Completed, but possibly not in the catalog.
};

}  // namespace slotkv::control
