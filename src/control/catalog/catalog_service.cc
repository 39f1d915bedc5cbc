#include "control/catalog/catalog_service.h"

#include "base/instrumentation.h"
#include "protocol/catalog/legacy_catalog.h"

namespace slotkv::control {

void CatalogService::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  context_.map = std::move(map);
  replica_.SetClusterId(context_.map->cluster_id);
  replica_.SetHead(context_.GetHead());
  Update();
}

void CatalogService::OnFileChanged() {
  if (context_.map == nullptr) return;
  Update();
  if (replica_.GetStoredVersion() != 0) SendProgress(context_.map->controller.node);
}

void CatalogService::Update() {
  if (context_.IsCatalogUsable()) context_.freeze_release.Update(replica_.GetCatalog());
  InstallTables();
  snapshot_fetcher_.Update();
  requests_.Update();
  coordinator_.Update();
}

void CatalogService::InstallTables() {
  const bool is_usable = context_.IsCatalogUsable() || SLOTKV_PLANTED_BUG("use_outdated_catalog");
  const auto stamp = is_usable ? std::optional(replica_.GetStamp()) : std::nullopt;
  const bool is_released = stamp && context_.freeze_release.IsReleased(*stamp);
  if (stamp == view_stamp_ && is_released == is_view_released_) return;
  view_stamp_ = stamp;
  is_view_released_ = is_released;
  auto tables = is_usable ? std::make_shared<const protocol::TableView>(
                                replica_.GetCatalog(), context_.GetHead().map_version, is_released)
                          : std::make_shared<const protocol::TableView>();
  auto previous_progress = std::exchange(core_progress_, {});
  for (const protocol::SlotTask& task : tables->GetTasks()) {
    core_progress_[task.id] = std::move(previous_progress[task.id]);
  }
  context_.host.InstallTables(std::move(tables), [this, version = stamp ? stamp->version : 0] {
    installed_version_ = std::max(installed_version_, version);
    SendProgress(context_.map->controller.node);
  });
}

void CatalogService::RecordTaskProgress(LoopIndex core, const protocol::TaskProgress& progress) {
  const auto entry = core_progress_.find(progress.task_id);
  if (entry == core_progress_.end()) return;
  entry->second[core] = progress;
  SendProgress(context_.map->controller.node);
}

void CatalogService::SendProgress(NodeId node) const {
  if (node == kNoNode) return;
  NodeProgress message{installed_version_, replica_.GetStoredVersion()};
  message.promised_stamp = context_.freeze_release.GetPromisedStamp();
  for (const auto& [task_id, cores] : core_progress_) {
    protocol::TaskProgress& total = message.tasks.emplace_back();
    total.task_id = task_id;
    for (const auto& [core, progress] : cores) total.Merge(progress);
  }
  context_.host.SendMessage(node, message);
}

void CatalogService::HandleMessage(Member sender, std::string_view bytes) {
  std::optional<CatalogMessage> message = DecodeRecord<CatalogMessage>(bytes);
  if (!message || context_.map == nullptr) return;
  std::visit([&](auto& body) { Handle(sender, std::move(body)); }, *message);
}

void CatalogService::Handle(Member /*sender*/, const CommandRequest& request) {
  coordinator_.HandleRequest(request);
}

void CatalogService::Handle(Member sender, const ProgressRequest& request) {
  if (context_.IsCatalogUsable()) {
    context_.freeze_release.HandleRequest(request, replica_.GetCatalog(), replica_.GetStamp());
    InstallTables();
  }
  SendProgress(sender.node);
}

void CatalogService::Handle(Member sender, NodeProgress progress) {
  coordinator_.HandleProgress(sender, std::move(progress));
}

void CatalogService::Handle(Member sender, const SnapshotRequest& request) {
  snapshot_sender_.HandleRequest(sender.node, request);
}

void CatalogService::Handle(Member sender, const SnapshotPage& page) {
  snapshot_fetcher_.HandlePage(sender, page);
  Update();
}

void CatalogService::Handle(Member sender, const LegacyKeyRequest& request) const {
  // After the migration, a delayed request must not delete a key that a client has written since.
  if (context_.GetHead().migration_stage == protocol::MigrationStage::kDone ||
      !request.key.starts_with(protocol::kLegacyShardKeyPrefix) ||
      request.key.size() > protocol::kMaxKeyBytes) {
    return;
  }
  context_.host.AccessLegacyKey(request, [this, sender, request](std::optional<std::string> value) {
    context_.host.SendMessage(sender.node, LegacyKeyReply{request, std::move(value)});
  });
}

void CatalogService::Handle(Member /*sender*/, const LegacyKeyReply& reply) {
  coordinator_.HandleLegacyKey(reply);
}

}  // namespace slotkv::control
