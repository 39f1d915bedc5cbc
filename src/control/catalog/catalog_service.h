// The table catalog of one node. See docs/formats/tables.md for the protocol.
// Threads: the control loop.
#pragma once

#include <map>
#include <optional>

#include "control/catalog/catalog_coordinator.h"
#include "control/catalog/catalog_requests.h"
#include "control/catalog/catalog_transfer.h"

namespace slotkv::control {

class CatalogService final : private CatalogReplica::Listener {
 public:
  CatalogService(NodeId node, io::EventLoop& loop, io::FileSystem& file_system, CatalogHost& host)
      : replica_(loop, file_system, *this), context_{node, loop, host, replica_} {}

  // Call it for each published map, before the cores get that. A core therefore never acts under a
  // map with an older catalog than the map names.
  void SetMap(std::shared_ptr<const protocol::SlotMap> map);
  // Returns why the node serves no table, or "" if it does. Requires: a map.
  std::string_view DescribeProblem() const { return context_.DescribeProblem(); }
  // Returns why the catalog is missing, unwritable or stuck, or "". Ordinary delays do not count.
  std::string DescribeStall() const;

  // Calls `on_done` within about CatalogRequests::kTimeout, possibly before it returns.
  void ExecuteRequest(protocol::CatalogRequest request, CatalogRequests::ReplyCallback on_done) {
    requests_.StartRequest(std::move(request), std::move(on_done));
  }
  // Drops `bytes` unless they are an encoded CatalogMessage.
  void HandleMessage(Member sender, std::string_view bytes);
  // `progress` has all slots that `core` has finished for its task.
  void RecordTaskProgress(LoopIndex core, const protocol::TaskProgress& progress);

 private:
  void OnCommandExecuted(uint64_t request_id, protocol::CommandResult result) override {
    requests_.RecordResult(request_id, result);
  }
  void OnFileChanged() override;

  void Update();
  void InstallTables();
  void SendProgress(NodeId node) const;

  void Handle(Member sender, const CommandRequest& request);
  void Handle(Member sender, const ProgressRequest& request);
  void Handle(Member sender, NodeProgress progress);
  void Handle(Member sender, const SnapshotRequest& request);
  void Handle(Member sender, const SnapshotPage& page);
  void Handle(Member sender, const LegacyKeyRequest& request) const;
  void Handle(Member sender, const LegacyKeyReply& reply);

  CatalogReplica replica_;
  CatalogContext context_;
  SnapshotSender snapshot_sender_{context_};
  SnapshotFetcher snapshot_fetcher_{context_};
  CatalogRequests requests_{context_};
  CatalogCoordinator coordinator_{context_};

  std::optional<protocol::CatalogStamp> view_stamp_;  // Of the latest TableView's catalog, if any.
  bool is_view_released_ = false;                     // See FreezeRelease.
  protocol::CatalogVersion installed_version_ = 0;
  Instant head_time_;                            // At which this node got the current head.
  protocol::CatalogVersion barrier_target_ = 0;  // Of the barrier in progress, or zero.
  Instant barrier_time_;                         // At which this node saw it begin.
  // For the tasks of the latest TableView.
  std::map<protocol::SlotTaskId, std::map<LoopIndex, protocol::TaskProgress>> core_progress_;
};

}  // namespace slotkv::control
