// Everything around a frontend: a store in a std::map, write sinks that apply to it, and a host.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "frontend/frontend.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::frontend {

inline constexpr NodeId kSelf = 0;
inline constexpr NodeId kPeer = 1;

class FakeNode final : private storage::Store,
                       private server::FrontendHost,
                       private replication::GrantRequester {
 public:
  struct Entry {
    std::string value;
    bool is_on_flash = false;
    int corrupt_read_count = 0;  // This many flash reads fail.
    uint64_t expiry_time_ms = 0;
    bool is_contended = false;  // On every core.
  };

  // Serves all slots. There is one partition per loop. `statistics_store` provides the partitions
  // and the index. If `options.node` is kPeer, the two nodes exchange their roles in the routes.
  FakeNode(io::EventLoop& control_loop, std::span<io::EventLoop* const> loops,
           server::FrontendOptions options, replication::ReadMode read_mode,
           storage::Store* statistics_store,
           std::vector<io::RequestChannel*> request_channels = {});
  ~FakeNode() override;

  void SetRoute(std::string_view key, replication::SlotRoute::Kind kind);
  replication::ReadGate& GetReadGate() { return gate_; }
  replication::FollowerGate& GetFollowerGate() { return gate_.GetFollowerGate(); }
  replication::SlotClockTable& GetSlotClocks() { return gate_.GetSlotClocks(); }
  replication::AppendTimeTable& GetAppendTimes() { return gate_.GetAppendTimes(); }
  // Publishes a map in which this node leads the slots below `peer_first_slot`.
  void PublishMap(MapVersion version, SlotId peer_first_slot);
  // Publishes the latest map with the changes of `change_map`.
  void ChangeMap(absl::FunctionRef<void(protocol::SlotMap&)> change_map);

  server::Frontend& GetFrontend() { return *frontend_; }

  std::map<std::string, Entry, std::less<>> entries;
  replication::LeaseTable leases;
  protocol::LoadReport load_report;
  protocol::TableView tables;
  std::vector<Callback<void(const protocol::CatalogReply&)>> catalog_callbacks;

  Duration flash_delay = std::chrono::microseconds(100);  // Each read takes up to twice as long.
  Duration write_delay = std::chrono::microseconds(300);
  bool is_flash_congested = false;
  bool is_contended = false;  // Lookups succeed only on the owner core.
  bool are_writes_paused = false;
  std::set<SlotId> paused_slots;  // Their writes do not commit, although their routes serve.
  bool is_peer_reachable = true;
  protocol::KeyStatus write_status = protocol::KeyStatus::kOk;

  size_t prefetched_key_count = 0;
  size_t lookup_call_count = 0;
  size_t flash_read_count = 0;
  size_t retention_count = 0;  // Of RetainLocations() calls that have not ended.
  size_t admin_request_count = 0;
  size_t confirmation_count = 0;
  size_t grant_request_count = 0;
  size_t suspicion_count = 0;
  size_t lease_demand_count = 0;
  size_t queued_write_bytes = 0;
  size_t returned_value_bytes = 0;
  std::set<std::string> expired_keys;                         // Their deletes have been requested.
  std::vector<replication::WriteOperation> submitted_writes;  // Without their mutations.

 private:
  class FakeCore;

  storage::Partition& GetPartition(size_t index) override { return store_->GetPartition(index); }
  storage::Reader& GetReader(LoopIndex core) override;
  storage::Index& GetIndex() override { return store_->GetIndex(); }
  storage::IoScheduler& GetScheduler(LoopIndex core) override { return store_->GetScheduler(core); }
  void RequestConfirmation() override;
  void RequestGrant(SlotId /*slot*/) override { ++grant_request_count; }
  void KeepLeases() override { ++lease_demand_count; }
  void SuspectLeader(SlotId /*slot*/) override { ++suspicion_count; }
  void ExecuteCatalogRequest(protocol::CatalogRequest /*request*/,
                             Callback<void(const protocol::CatalogReply&)> on_done) override {
    catalog_callbacks.push_back(std::move(on_done));
  }
  void ExecuteAdminRequest(const std::string& request,
                           Callback<void(absl::StatusOr<std::string>)> on_done) override;
  const protocol::LoadReport& GetLoadReport() const override { return load_report; }
  server::ReplicationStatistics GetReplicationStatistics() const override { return {}; }
  server::ClusterStatistics CollectClusterStatistics() const override { return {}; }
  uint64_t GetCertificateExpiryTime() const override { return 0; }

  io::EventLoop& control_loop_;
  storage::Store* store_;
  const NodeId other_node_;
  replication::ReadGate gate_;
  std::vector<std::unique_ptr<FakeCore>> cores_;
  std::vector<std::unique_ptr<io::Timer>> timers_;
  std::shared_ptr<const protocol::SlotMap> map_;
  std::unique_ptr<server::Frontend> frontend_;
};

}  // namespace slotkv::frontend
