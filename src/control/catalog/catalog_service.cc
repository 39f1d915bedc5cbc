#include "control/catalog/catalog_service.h"

#include <fmt/core.h>

#include "base/instrumentation.h"
#include "protocol/catalog/legacy_catalog.h"

namespace slotkv::control {

void CatalogService::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  if (context_.map == nullptr || map->version > context_.map->version + 1 ||
      map->HasState(context_.node, protocol::NodeState::kDown)) {
    context_.freeze_release.AssumePromise();
  }
  if (context_.map == nullptr || map->catalog.map_version != context_.GetHead().map_version) {
    head_time_ = context_.loop.GetTime();
  }
  context_.map = std::move(map);
  replica_.SetClusterId(context_.map->cluster_id);
  replica_.SetHead(context_.GetHead());
  Update();
}

std::string CatalogService::DescribeStall() const {
  // Longer than a failover, which a barrier may await.
  constexpr Duration kMaxStepDuration = std::chrono::seconds(5);
  if (context_.map == nullptr || !replica_.IsLoaded()) return "";
  if (snapshot_fetcher_.IsCatalogLost()) {
    return "no node has the current table catalog; restore a `table_catalog` file, or run `slotkv "
           "cluster force-recover`";
  }
  const Instant now = context_.loop.GetTime();
  const bool is_head_old = now >= head_time_ + kMaxStepDuration;
  if (!context_.IsCatalogUsable()) {
    return is_head_old
               ? fmt::format("node {} serves no table: {}", context_.node, DescribeProblem())
               : "";
  }
  if (replica_.HasSaveFailed()) {
    return fmt::format("node {} cannot write its file `table_catalog`", context_.node);
  }
  if (barrier_target_ != 0 && now >= barrier_time_ + kMaxStepDuration) {
    return "drops, publications and takeovers of imports cannot finish, because they await every "
           "slot, its voters and etcd";
  }
  if (is_head_old && !context_.GetHead().batch.commands.empty()) {
    return "the table catalog cannot change until etcd runs and most nodes have stored its last "
           "change";
  }
  return "";
}

void CatalogService::OnFileChanged() {
  if (context_.map == nullptr) return;
  Update();
  if (replica_.GetStoredVersion() != 0) SendProgress(context_.map->controller.node);
}

void CatalogService::Update() {
  if (context_.IsCatalogUsable()) context_.freeze_release.Update(replica_.GetCatalog());
  const protocol::Catalog& catalog = replica_.GetCatalog();
  const protocol::CatalogVersion target =
      catalog.GetBarrierTarget() > catalog.GetBarrierVersion() ? catalog.GetBarrierTarget() : 0;
  if (std::exchange(barrier_target_, target) != target) barrier_time_ = context_.loop.GetTime();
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
