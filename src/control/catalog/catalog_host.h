#pragma once

#include <absl/status/status.h>

#include <memory>

#include "control/catalog/catalog_messages.h"
#include "protocol/catalog/table_view.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// The node around a CatalogService. No method calls back before it returns.
// Threads: the control loop.
class CatalogHost {
 public:
  using StatusCallback = Callback<void(absl::Status)>;

  virtual ~CatalogHost() = default;

  // Best effort. `node` may be this node.
  virtual void SendMessage(NodeId node, const CatalogMessage& message) = 0;

  // See Agent.
  virtual void UpdateMap(Callback<absl::Status(protocol::SlotMap&)> change,
                         StatusCallback on_done) = 0;
  virtual void SynchronizeMap(StatusCallback on_done) = 0;

  // Hands `tables` to every core, ahead of any later map. Calls `on_done` once all of them use it.
  virtual void InstallTables(std::shared_ptr<const protocol::TableView> tables,
                             Callback<void()> on_done) = 0;
  virtual void AccessLegacyKey(const LegacyKeyRequest& request,
                               Callback<void(std::optional<std::string>)> on_done) = 0;
};

}  // namespace slotkv::control
