#include "control/catalog/catalog_replica.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "protocol/catalog/catalog_commands.h"

namespace slotkv::control {
namespace {

using protocol::CatalogBatch;
using protocol::CatalogStamp;

// Without these, a node needs a snapshot instead.
constexpr size_t kMaxRetainedBatchCount = 32;
constexpr Duration kSaveRetryDelay = std::chrono::milliseconds(500);

// Skipping a command would leave a wrong catalog with the right stamp, which nothing would repair.
bool CheckBatch(const CatalogBatch& batch) {
  if (protocol::IsBatchDecodable(batch)) return true;
  spdlog::error("version {} of the table catalog has a command that this release cannot decode",
                batch.result.version);
  return false;
}

}  // namespace

CatalogReplica::CatalogReplica(io::EventLoop& loop, io::FileSystem& file_system, Listener& listener)
    : listener_(listener),
      file_(loop, file_system),
      save_timer_(loop.CreateTimer([this] { SaveCatalog(); })) {
  loop.Post(loop.GetIndex(),
            [this] { file_.Load([this](auto contents) { FinishLoad(std::move(contents)); }); });
}

void CatalogReplica::FinishLoad(std::optional<CatalogFile::Contents> contents) {
  is_loaded_ = true;
  if (auto catalog =
          contents ? protocol::Catalog::Decode(contents->snapshot.bytes) : std::nullopt) {
    catalog_ = *std::move(catalog);
    stamp_ = contents->snapshot.stamp;
    for (const CatalogBatch& batch : contents->batches) {
      if (!CheckBatch(batch)) break;
      protocol::ExecuteBatch(batch, catalog_, [](uint64_t, const protocol::CommandResult&) {});
      stamp_ = batch.result;
    }
    file_stamp_ = stamp_;
    file_cluster_id_ = contents->cluster_id;
  }
  if (!cluster_id_.empty()) PrepareFile();
  AdvanceToHead();
  listener_.OnFileChanged();
}

void CatalogReplica::SetClusterId(std::string_view cluster_id) {
  if (cluster_id_ == cluster_id) return;
  cluster_id_ = cluster_id;
  if (is_loaded_) PrepareFile();
}

void CatalogReplica::PrepareFile() {
  file_.ReserveRegions();  // Only now, because the file of the slot map needs its space first.
  if (file_cluster_id_.empty() || file_cluster_id_ == cluster_id_) return;
  spdlog::error("ignoring {}: it belongs to cluster ID {}; expected {}", CatalogFile::kFileName,
                std::exchange(file_cluster_id_, {}), cluster_id_);
  catalog_ = {};
  stamp_ = file_stamp_ = {};
}

void CatalogReplica::SetHead(const protocol::CatalogHead& head) {
  head_stamp_ = head.GetStamp();
  if (!head.batch.commands.empty() &&
      (known_batches_.empty() || known_batches_.back().result != head.batch.result) &&
      CheckBatch(head.batch)) {
    if (known_batches_.size() == kMaxRetainedBatchCount) known_batches_.pop_front();
    known_batches_.push_back(head.batch);
  }
  AdvanceToHead();
}

bool CatalogReplica::InstallSnapshot(CatalogStamp stamp, std::string_view snapshot) {
  auto catalog = FindBatches(stamp) ? protocol::Catalog::Decode(snapshot) : std::nullopt;
  if (!catalog) return false;
  SLOTKV_PROBE("catalog.snapshot_installed");
  catalog_ = *std::move(catalog);
  stamp_ = stamp;
  unsaved_batches_.clear();
  AdvanceToHead();
  return true;
}

std::optional<std::vector<CatalogBatch>> CatalogReplica::FindBatches(CatalogStamp stamp) const {
  std::vector<CatalogBatch> batches;
  for (const CatalogBatch& batch : known_batches_) {
    if (stamp != head_stamp_ && batch.base == stamp) stamp = batches.emplace_back(batch).result;
  }
  if (stamp != head_stamp_) return std::nullopt;
  return batches;
}

void CatalogReplica::AdvanceToHead() {
  auto batches = is_loaded_ ? FindBatches(stamp_) : std::nullopt;
  if (!batches) return;
  for (CatalogBatch& batch : *batches) {
    protocol::ExecuteBatch(batch, catalog_, [&](uint64_t request_id, auto result) {
      listener_.OnCommandExecuted(request_id, std::move(result));
    });
    stamp_ = batch.result;
    if (unsaved_batches_.size() == kMaxRetainedBatchCount) unsaved_batches_.clear();
    unsaved_batches_.push_back(std::move(batch));
  }
  std::erase_if(known_batches_, [&](const CatalogBatch& batch) { return batch.base != stamp_; });
  if (file_stamp_ == stamp_) stored_version_ = stamp_.version;
  if (NeedsSave()) save_timer_->StartIfInactive(Duration::zero());
}

bool CatalogReplica::NeedsSave() const {
  return file_stamp_ != stamp_ || (stamp_.version != 0 && file_cluster_id_ != cluster_id_);
}

void CatalogReplica::SaveCatalog() {
  if (is_saving_ || !NeedsSave()) return;
  is_saving_ = true;
  if (SLOTKV_PLANTED_BUG("catalog_is_not_saved")) return FinishSave(stamp_, absl::OkStatus());
  file_.Save(
      cluster_id_, stamp_, std::exchange(unsaved_batches_, {}),
      [this] { return catalog_.Encode(); },
      [this, stamp = stamp_](const absl::Status& status) { FinishSave(stamp, status); });
}

void CatalogReplica::FinishSave(CatalogStamp stamp, const absl::Status& status) {
  is_saving_ = false;
  if (!std::exchange(has_save_failed_, !status.ok()) && !status.ok()) {
    spdlog::error("cannot write {}: {}", CatalogFile::kFileName, status.ToString());
  }
  save_timer_->Start(status.ok() ? Duration::zero() : kSaveRetryDelay);
  if (!status.ok()) return;
  file_stamp_ = stamp;
  file_cluster_id_ = cluster_id_;
  stored_version_ = stamp.version;
  listener_.OnFileChanged();
}

}  // namespace slotkv::control
