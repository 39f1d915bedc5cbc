#include "server/node_catalog.h"

#include "control/messages.h"
#include "protocol/slot_hash.h"

namespace slotkv::server {

void NodeCatalog::SendMessage(NodeId node, const control::CatalogMessage& message) {
  std::string bytes = EncodeRecord(message);
  if (node != context_.node) {
    return control::SendMessage(context_.transport, node,
                                control::CatalogEnvelope{std::move(bytes)});
  }
  context_.control_loop.Post(
      kControlLoop, [this, bytes = std::move(bytes)] { service_.HandleMessage(self_, bytes); });
}

void NodeCatalog::InstallTables(std::shared_ptr<const protocol::TableView> tables,
                                Callback<void()> on_done) {
  struct Installation {
    size_t remaining_core_count;
    Callback<void()> on_done;
  };
  const auto installation =
      std::make_shared<Installation>(Installation{context_.cores.size(), std::move(on_done)});
  for (size_t core = 0; core < context_.cores.size(); ++core) {
    context_.control_loop.Post(core, [this, core, tables, installation] {
      context_.cores[core]->GetReplicator().SetTables(
          tables, [this, core](const auto& progress) { PostProgress(core, progress); });
      context_.loops[core]->Post(kControlLoop, [installation] {
        if (--installation->remaining_core_count == 0) installation->on_done();
      });
    });
  }
}

void NodeCatalog::PostProgress(LoopIndex core, const protocol::TaskProgress& progress) {
  context_.loops[core]->Post(kControlLoop,
                             [=, this] { service_.RecordTaskProgress(core, progress); });
}

void NodeCatalog::AccessLegacyKey(const control::LegacyKeyRequest& request,
                                  Callback<void(std::optional<std::string>)> on_done) {
  const LoopIndex core = protocol::GetOwnerCore(protocol::ComputeSlot(request.key),
                                                context_.partition_count, context_.cores.size());
  auto post_value = [this, core,
                     on_done = std::move(on_done)](std::optional<std::string> value) mutable {
    context_.loops[core]->Post(kControlLoop, std::bind_front(std::move(on_done), std::move(value)));
  };
  context_.control_loop.Post(core, [=, this, post_value = std::move(post_value)]() mutable {
    context_.cores[core]->GetReplicator().AccessLegacyKey(request.key, request.should_delete,
                                                          std::move(post_value));
  });
}

}  // namespace slotkv::server
