// The client port of a node: connections, RESP commands, native batches and cross-core routing.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "frontend/auth/access_policy.h"
#include "frontend/monitoring/host_statistics.h"
#include "frontend/monitoring/slot_sampler.h"
#include "frontend/resp/resp_topology.h"
#include "io/loop/event_loop.h"
#include "io/peer/request_channel.h"
#include "protocol/catalog/catalog_request.h"
#include "protocol/load_report.h"
#include "protocol/slot_map.h"
#include "replication/lease/confirmation.h"
#include "replication/lease/read_gate.h"
#include "replication/write/write_operation.h"
#include "storage/store.h"

namespace slotkv::server {

// The node around a frontend. Threads: the control loop.
class FrontendHost {
 public:
  virtual ~FrontendHost() = default;

  // See control::Agent.
  virtual void RequestConfirmation() = 0;
  virtual void ExecuteAdminRequest(const std::string& request,
                                   Callback<void(absl::StatusOr<std::string>)> on_done) = 0;

  // See control::CatalogService.
  virtual void ExecuteCatalogRequest(protocol::CatalogRequest request,
                                     Callback<void(const protocol::CatalogReply&)> on_done) = 0;

  virtual const protocol::LoadReport& GetLoadReport() const = 0;
  virtual ReplicationStatistics GetReplicationStatistics() const = 0;
  virtual ClusterStatistics CollectClusterStatistics() const = 0;
  // Returns a Unix time in seconds, or 0 without TLS.
  virtual uint64_t GetCertificateExpiryTime() const = 0;
};

struct FrontendOptions {
  NodeId node = kNoNode;
  std::string listen_address;
  ClientAccessPolicy access;  // The first one.
  RespTopology resp_topology = RespTopology::kSingle;
  size_t partition_count = 1;
  size_t max_connection_count = 10000;
  size_t memory_bytes = 0;  // For all connections, requests and replies.
  // In addition, since idle connections may take only half of the budget within `memory_bytes`.
  size_t connection_reserve_bytes = 0;
  Duration slow_request_threshold = Duration::max();
  // These two are only reported.
  size_t node_memory_bytes = 0;  // The limit of the whole process.
  Duration scrub_period{};
};

struct FrontendContext {
  io::EventLoop& control_loop;
  std::vector<io::EventLoop*> loops;                 // By core.
  std::vector<replication::WriteSink*> write_sinks;  // By core.
  storage::Store& store;
  replication::ReadGate& read_gate;
  FrontendHost& host;
  // By core. Needed only if `read_gate` allows reads from followers.
  std::vector<replication::GrantRequester*> grant_requesters;
  std::vector<replication::ConfirmationChannel*> confirmation_channels;  // By core.
  std::string stored_cluster_id;  // Of the data directory at the start; empty for a new one.
  // By core. Without them, the node neither forwards nor accepts forwarded requests.
  std::vector<io::RequestChannel*> request_channels;
};

// Threads: the control loop, which accepts connections and hands them to the cores.
class Frontend {
 public:
  // Listens at once. Until the first map, requests for slots are held.
  static absl::StatusOr<std::unique_ptr<Frontend>> Create(const FrontendOptions& options,
                                                          const FrontendContext& context);
  virtual ~Frontend() = default;

  // Call it before the map is handed to the replicators, so that each core knows the address of any
  // leader that it redirects to.
  virtual void PublishMap(std::shared_ptr<const protocol::SlotMap> map) = 0;
  // Also closes the connections that `policy` would refuse. It must not enable or disable TLS.
  virtual void SetAccessPolicy(const ClientAccessPolicy& policy) = 0;
  // Answers the RESP pipelines that have started a write, refuses all other writes, and calls
  // `on_done` once the earlier ones have their replies. A client whose connection closes then
  // resends no write that has taken effect.
  virtual void StopWrites(Callback<void()> on_done) = 0;

  virtual const frontend::RequestSamplers& GetSamplers(LoopIndex core) const = 0;
  // Returns the statistics of the whole node in the Prometheus text format.
  virtual std::string FormatMetrics() = 0;
  // Updates what depends on the load: protocol::kFollowerReadyFlag, which slots are hot by `report`
  // and `min_read_rate`, and whether low-priority writes are throttled. Call it once per second.
  virtual void ApplyLoadReport(const protocol::LoadReport& report, uint64_t min_read_rate) = 0;
};

}  // namespace slotkv::server
