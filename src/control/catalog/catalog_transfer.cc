#include "control/catalog/catalog_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "control/catalog/catalog_recovery.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPageBytes = 32 * kKiB;
constexpr Duration kPageTimeout = 500ms;
constexpr Duration kNextNodeDelay = 10ms;
constexpr Duration kSnapshotLifetime = 4 * kPageTimeout;

}  // namespace

SnapshotSender::SnapshotSender(const CatalogContext& context)
    : context_(context),
      release_timer_(context.loop.CreateTimer([this] { std::string().swap(snapshot_); })) {}

void SnapshotSender::HandleRequest(NodeId requester, const SnapshotRequest& request) {
  const CatalogReplica& replica = context_.replica;
  if (!replica.IsLoaded()) return;
  SnapshotPage page{.head_version = context_.GetHead().map_version, .stamp = replica.GetStamp()};
  if (!replica.IsCurrent()) return context_.host.SendMessage(requester, page);
  if (request.stamp == stamp_ && request.offset < snapshot_.size()) page.offset = request.offset;
  if (page.offset == 0 && (snapshot_.empty() || stamp_ != replica.GetStamp())) {
    stamp_ = replica.GetStamp();
    snapshot_ = replica.GetCatalog().Encode();
  }
  page.stamp = stamp_;
  page.total_size = snapshot_.size();
  page.bytes = snapshot_.substr(page.offset, kPageBytes);
  release_timer_->Start(kSnapshotLifetime);
  context_.host.SendMessage(requester, page);
}

SnapshotFetcher::SnapshotFetcher(const CatalogContext& context)
    : context_(context),
      source_(context.node),
      timer_(context.loop.CreateTimer([this] { AskNextNode(); })) {}

void SnapshotFetcher::Update() {
  if (const MapVersion version = context_.GetHead().map_version;
      std::exchange(head_version_, version) != version) {
    outdated_versions_.clear();
    has_reported_loss_ = false;
  }
  if (context_.replica.IsLoaded() && !context_.replica.IsCurrent()) {
    return timer_->StartIfInactive(0s);
  }
  timer_->Cancel();
  std::string().swap(snapshot_);
}

void SnapshotFetcher::AskNextNode() {
  const protocol::SlotMap& map = *context_.map;
  for (size_t count = 0; count < map.nodes.size(); ++count) {
    const auto next = map.nodes.upper_bound(source_);
    source_ = (next == map.nodes.end() ? map.nodes.begin() : next)->first;
    // A node that is marked down may be running, but is not worth a timeout in the first round.
    if (!map.HasState(source_, protocol::NodeState::kDown) || !outdated_versions_.empty()) break;
  }
  snapshot_.clear();
  RequestPage();
}

void SnapshotFetcher::RequestPage() {
  timer_->Start(kPageTimeout);
  context_.host.SendMessage(source_, SnapshotRequest{stamp_, snapshot_.size()});
}

void SnapshotFetcher::HandlePage(Member sender, const SnapshotPage& page) {
  if (!timer_->IsActive()) return;
  if (page.total_size == 0) {
    if (page.head_version == head_version_) outdated_versions_[sender] = page.stamp.version;
    if (sender.node == source_) timer_->Start(has_reported_loss_ ? kPageTimeout : kNextNodeDelay);
    return HandleLoss();
  }
  // A first page that arrives after its timeout still counts, so a slow network makes progress.
  if (page.offset == 0 && (snapshot_.empty() || sender.node == source_)) {
    source_ = sender.node;
    stamp_ = page.stamp;
    snapshot_.clear();
  }
  if (sender.node != source_ || page.stamp != stamp_ || page.offset != snapshot_.size()) return;
  snapshot_ += page.bytes;
  if (snapshot_.size() < page.total_size) return RequestPage();
  if (!context_.replica.InstallSnapshot(stamp_, snapshot_)) timer_->Start(kNextNodeDelay);
}

void SnapshotFetcher::HandleLoss() {
  const protocol::SlotMap& map = *context_.map;
  protocol::CatalogVersion newest_version = 0;
  for (const auto& [node, info] : map.nodes) {
    const auto entry = outdated_versions_.find({node, info.incarnation});
    if (entry == outdated_versions_.end()) return;
    newest_version = std::max(newest_version, entry->second);
  }
  const bool is_newest = context_.replica.GetStamp().version == newest_version;
  const bool may_be_foreign = is_newest && !context_.replica.IsOfKnownCluster() &&
                              newest_version > map.catalog.batch.result.version;
  if (!std::exchange(has_reported_loss_, true)) {
    spdlog::error("no node has version {} of the table catalog; the newest {} has version {}",
                  map.catalog.GetStamp().version, CatalogFile::kFileName, newest_version);
    if (may_be_foreign) {
      spdlog::error(
          "this node's {} has a later version and names no cluster; remove it and restart",
          CatalogFile::kFileName);
    }
  }
  const bool is_forced = map.catalog.recovery != protocol::CatalogRecovery::kNone;
  if (is_forced && is_newest && !may_be_foreign) RecoverCatalog();
}

void SnapshotFetcher::RecoverCatalog() {
  if (std::exchange(is_recovering_, true)) return;
  SLOTKV_PROBE("catalog.recovery_forced");
  context_.ReplaceHead(MakeHeadAfterLostCatalog(context_),
                       [this](const absl::Status& /*status*/) { is_recovering_ = false; });
}

}  // namespace slotkv::control
