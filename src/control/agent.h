// The control plane of one node: registration, the slot map, heartbeats and leases, failure
// detection, the controller role and administration.
// Threads: the control loop only.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "control/metadata/metadata_store.h"
#include "io/disk/file_system.h"
#include "io/loop/event_loop.h"
#include "io/peer/peer_transport.h"
#include "protocol/load_report.h"
#include "protocol/slot_map.h"
#include "protocol/slot_report.h"
#include "replication/lease/lease_table.h"

namespace slotkv::control {

// A node stops answering heartbeats if a disk operation that requests may wait for takes longer.
inline constexpr Duration kDiskTimeout = std::chrono::seconds(2);

// The node around an agent.
class AgentHost {
 public:
  virtual ~AgentHost() = default;

  // Fails if the node's data may come from another cluster than `cluster_id`, which etcd has.
  virtual absl::Status CheckCluster(const std::string& /*cluster_id*/) const {
    return absl::OkStatus();
  }
  // Fails if the node's logs are from another history than etcd's `map`.
  virtual absl::Status CheckHistory(const protocol::SlotMap& /*map*/) const {
    return absl::OkStatus();
  }
  // This process is registered as `incarnation`. Precedes the first PublishMap().
  virtual void OnRegistered(const std::string& cluster_id, Incarnation incarnation) = 0;
  // Hands `map` to every core. Versions increase, may skip, and all name this incarnation.
  // Each map is confirmed, so the maps that any nodes publish form one history.
  virtual void PublishMap(std::shared_ptr<const protocol::SlotMap> map) = 0;
  // Returns false while a core or the disk is stuck.
  virtual bool IsHealthy() const = 0;
  virtual Duration GetDiskTimeout() const { return kDiskTimeout; }
  virtual protocol::HealthReport BuildHealthReport() const = 0;
  virtual void OnCatalogMessage(Member /*sender*/, std::string_view /*bytes*/) {}
  // The process must exit, for example because a newer incarnation has registered.
  virtual void OnFatalError(const absl::Status& status) = 0;
};

struct AgentOptions {
  NodeId node = kNoNode;
  protocol::NodeInfo info;              // The addresses, the rack and the counts to register.
  std::string cluster_name = "slotkv";  // The prefix of the cluster's keys in etcd.
  // How long a node is down before its replicas are rebuilt on other nodes.
  Duration repair_delay = std::chrono::minutes(5);
  // Whether this node, as the controller, moves leaders off overloaded nodes.
  bool should_balance_leaders = true;
};

struct AgentContext {
  io::EventLoop& loop;
  io::FileSystem& file_system;
  io::PeerTransport& transport;
  MetadataStore& metadata_store;
  replication::LeaseTable& leases;
  AgentHost& host;
};

class Agent {
 public:
  static std::unique_ptr<Agent> Create(const AgentOptions& options, const AgentContext& context);
  virtual ~Agent() = default;

  // Registers a new incarnation, retrying until etcd answers and the cluster is initialized.
  // Requires: storage has recovered.
  virtual void Start() = 0;

  // Every core has applied map `version`.
  virtual void OnMapApplied(MapVersion version) = 0;
  // A core has received a message that needs map `version`, which node `source` has.
  virtual void RequestMap(MapVersion version, NodeId source) = 0;
  // Calls `on_done` later, once the published map includes every map that any node had published
  // before this call. It needs no etcd. The error is kUnavailable if no quorum answers.
  virtual void SynchronizeMap(Callback<void(absl::Status)> on_done) = 0;
  // Sends heartbeats as soon as possible, for reads in ReadMode::kConfirm.
  virtual void RequestConfirmation() = 0;

  // Commits what `change` does to a copy of the latest map that has the next version.
  virtual void UpdateMap(Callback<absl::Status(protocol::SlotMap&)> change,
                         Callback<void(absl::Status)> on_done) = 0;

  virtual void SubmitReports(std::vector<protocol::SlotReport> reports) = 0;
  // Sends `report` to the controller, unless the node is idle and its disk needs no attention.
  virtual void SubmitLoad(const protocol::LoadReport& report) = 0;

  // Hands over this node's leaderships and the controller role. Calls `on_done` when the node can
  // exit without failing a request, or after a timeout.
  virtual void PrepareShutdown(Callback<void()> on_done) = 0;

  // Returns the cluster's status as this node knows it now. See admin.h.
  virtual nlohmann::json GetStatus() const = 0;
  // Executes an administration request. The request and the reply are JSON objects.
  virtual void ExecuteAdminRequest(const std::string& request,
                                   Callback<void(absl::StatusOr<std::string>)> on_done) = 0;
};

}  // namespace slotkv::control
