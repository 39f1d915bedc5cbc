#pragma once

#include <memory>
#include <span>

#include "control/agent.h"
#include "control/catalog/catalog_service.h"
#include "server/serving_core.h"

namespace slotkv::server {

// Connects the node's CatalogService to its agent, its peers and its serving cores.
// Threads: the control loop.
class NodeCatalog final : private control::CatalogHost {
 public:
  struct Context {
    NodeId node;
    size_t partition_count;
    io::EventLoop& control_loop;
    std::span<io::EventLoop* const> loops;
    std::span<const std::unique_ptr<ServingCore>> cores;
    io::FileSystem& file_system;
    io::PeerTransport& transport;
    control::Agent& agent;
  };

  explicit NodeCatalog(const Context& context)
      : context_(context),
        service_(context.node, context.control_loop, context.file_system, *this) {}

  control::CatalogService& GetService() { return service_; }
  std::string_view DescribeProblem() const { return service_.DescribeProblem(); }
  // See CatalogService::SetMap().
  void SetMap(std::shared_ptr<const protocol::SlotMap> map) {
    self_ = map->GetCurrentMember(context_.node);
    service_.SetMap(std::move(map));
  }

 private:
  void SendMessage(NodeId node, const control::CatalogMessage& message) override;
  void UpdateMap(Callback<absl::Status(protocol::SlotMap&)> change,
                 StatusCallback on_done) override {
    context_.agent.UpdateMap(std::move(change), std::move(on_done));
  }
  void SynchronizeMap(StatusCallback on_done) override {
    context_.agent.SynchronizeMap(std::move(on_done));
  }
  void InstallTables(std::shared_ptr<const protocol::TableView> tables,
                     Callback<void()> on_done) override;
  void AccessLegacyKey(const control::LegacyKeyRequest& request,
                       Callback<void(std::optional<std::string>)> on_done) override;

  // Threads: `core`.
  void PostProgress(LoopIndex core, const protocol::TaskProgress& progress);

  const Context context_;
  Member self_;
  control::CatalogService service_;
};

}  // namespace slotkv::server
