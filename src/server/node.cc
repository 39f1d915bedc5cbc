#include "server/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/json.h"
#include "control/agent.h"
#include "frontend/frontend.h"
#include "io/peer/peer_transport.h"
#include "server/digest_service.h"
#include "server/directory_migration.h"
#include "server/health_monitor.h"
#include "server/history_check.h"
#include "server/load_monitor.h"
#include "server/memory_budget.h"
#include "server/node_catalog.h"
#include "server/node_conditions.h"
#include "server/node_identity.h"
#include "server/replication_monitor.h"
#include "server/serving_core.h"
#include "server/store_limits.h"
#include "storage/store.h"
#include "tls/context.h"

namespace slotkv::server {
namespace {

// After its handover, a stopping node redirects clients until they have refreshed their tables.
constexpr Duration kRedirectDuration = std::chrono::milliseconds(200);

// Moves the value of `result` to `destination`, or returns its error.
template <typename T>
absl::Status Assign(T& destination, absl::StatusOr<T> result) {
  if (!result.ok()) return result.status();
  destination = *std::move(result);
  return absl::OkStatus();
}

// Both ports have the same certificate, but only the peers' context is sure to know its CA.
uint64_t FindCertificateExpiryTime(const SecurityOptions& security) {
  const io::TlsEndpoint& endpoint =
      security.peers.acceptor_tls.IsEnabled() ? security.peers.acceptor_tls : security.clients.tls;
  return endpoint.IsEnabled() ? endpoint.context->GetExpiryTime() : 0;
}

class WiredNode final : public Node,
                        private control::AgentHost,
                        private FrontendHost,
                        private CoreListener {
 public:
  WiredNode(NodeOptions options, NodeEnvironment environment)
      : options_(std::move(options)),
        environment_(std::move(environment)),
        leases_(environment_.control_loop.GetTime()),
        read_gate_(leases_, options_.read_mode, options_.allows_follower_reads),
        applied_map_versions_(environment_.loops.size()) {}

  absl::Status Initialize() {
    SLOTKV_RETURN_IF_ERROR(Assign(budget_, DivideMemory(options_, environment_.loops.size())));
    SLOTKV_RETURN_IF_ERROR(OpenStore());
    SLOTKV_RETURN_IF_ERROR(CreateCores());
    SLOTKV_RETURN_IF_ERROR(CreateFrontend());
    CreateAgent();
    CreateCatalog();
    CreateCoreMonitors();
    CreateLoadMonitor();
    digest_service_ = std::make_unique<DigestService>(environment_.control_loop, environment_.loops,
                                                      *store_, identity_.partition_count);
    RecoverPartitions();
    return absl::OkStatus();
  }

  void SetSecurity(const SecurityOptions& security) override {
    frontend_->SetAccessPolicy(security.clients);
    network_->SetSecurity(security.peers);
    certificate_expiry_time_ = FindCertificateExpiryTime(security);
  }

  std::string DescribeProblem(NodeCondition condition) const override {
    if (!IsHealthy()) return "a serving core or the disk has stalled";
    if (condition == NodeCondition::kLive) return "";
    if (condition != NodeCondition::kReady && certificate_expiry_time_ != 0 &&
        environment_.control_loop.GetUnixTimeMs() / 1000 > certificate_expiry_time_) {
      return "the node's TLS certificate or one of its issuers has expired";
    }
    if (condition == NodeCondition::kHealthy) {
      const nlohmann::json status = agent_->GetStatus();
      if (map_ != nullptr)
        return DescribeServiceProblem(*map_, options_.node, BuildHealthReport(), status);
      const std::string problem = DescribeMetadataProblem(status);
      return problem.empty() ? "the node has no slot map yet" : problem;
    }
    if (is_shutting_down_) return "the node is shutting down";
    if (!join_tracker_.GetProblem().empty()) return join_tracker_.GetProblem();
    if (!catalog_->DescribeProblem().empty()) return std::string(catalog_->DescribeProblem());
    if (!AreCachesWarm()) return "the node is reading its rows into the cache";
    const nlohmann::json status = agent_->GetStatus();
    std::string problem = DescribeReadinessProblem(*map_, options_.node, status);
    if (!problem.empty() || condition == NodeCondition::kReady) return problem;
    return DescribeRestartProblem(status);
  }

  std::string FormatMetrics() override { return frontend_->FormatMetrics(); }

  storage::Index& GetIndex() override { return store_->GetIndex(); }

  void Shutdown() override {
    if (std::exchange(is_shutting_down_, true)) return;
    exit_timer_ = environment_.control_loop.CreateTimer([this] { Exit(absl::OkStatus()); });
    agent_->PrepareShutdown(
        [this] { frontend_->StopWrites([this] { exit_timer_->Start(kRedirectDuration); }); });
  }

 private:
  void RecoverPartitions() {
    for (size_t index = 0; index < cores_.size(); ++index) {
      environment_.control_loop.Post(index, [&core = *cores_[index]] { core.Recover(); });
    }
  }

  absl::Status OpenStore() {
    io::EventLoop& loop = environment_.control_loop;
    const IdentityOptions identity_options{.node = options_.node,
                                           .partition_count = options_.partition_count,
                                           .core_count = environment_.loops.size(),
                                           .store_bytes = budget_.store_bytes,
                                           .digest_secret = {loop.GetRandom(), loop.GetRandom()}};
    SLOTKV_RETURN_IF_ERROR(MigrateDirectory(environment_.file_system, identity_options));
    SLOTKV_RETURN_IF_ERROR(
        Assign(identity_, LoadOrCreateIdentity(environment_.file_system, identity_options)));
    storage::StoreOptions store_options =
        BuildStoreOptions(options_, budget_, identity_.partition_count);
    store_options.digest_secret = identity_.digest_secret;
    store_options.hash_secret = {loop.GetRandom(), loop.GetRandom()};
    return Assign(
        store_, storage::Store::Open(store_options, environment_.file_system, environment_.loops));
  }

  absl::Status CreateCores() {
    // A copy's batch may add a scan and four windows of recent entries to one window of backlog.
    const io::PeerNetworkOptions network_options{
        .node = options_.node,
        .listen_address = options_.peer_listen_address,
        .security = options_.security.peers,
        .max_backlog_bytes = 6 * budget_.link_window_bytes + 2 * options_.max_entry_bytes,
        .max_handshake_count = options_.max_peer_handshake_count};
    SLOTKV_RETURN_IF_ERROR(
        Assign(network_, environment_.create_peer_network(
                             network_options, environment_.control_loop, environment_.loops)));
    const size_t core_count = environment_.loops.size();
    const auto replica_memory = std::make_shared<Arena>(
        replication::ReplicaTable::kMemoryBytes,
        budget_.should_prefault_replicas ? Arena::Pages::kHuge : Arena::Pages::kOnDemand);
    for (io::EventLoop* const loop : environment_.loops) {
      replication::ReplicatorOptions options{.node = options_.node,
                                             .core = loop->GetIndex(),
                                             .core_count = core_count,
                                             .index = &store_->GetIndex(),
                                             .reader = &store_->GetReader(loop->GetIndex()),
                                             .request_table_bytes = budget_.request_table_bytes,
                                             .resend_guard_bytes = budget_.resend_guard_bytes,
                                             .link_window_bytes = budget_.link_window_bytes,
                                             .replica_memory = replica_memory,
                                             .boot_id = environment_.boot_id};
      options.partitions.resize(identity_.partition_count);
      for (size_t index = options.core; index < identity_.partition_count; index += core_count) {
        options.partitions[index] = &store_->GetPartition(index);
      }
      CoreListener& listener = *this;
      cores_.push_back(std::make_unique<ServingCore>(options, *loop,
                                                     network_->GetTransport(options.core), leases_,
                                                     read_gate_, published_map_version_, listener));
    }
    return absl::OkStatus();
  }

  absl::Status CreateFrontend() {
    const FrontendOptions options{.node = options_.node,
                                  .listen_address = options_.client_listen_address,
                                  .access = options_.security.clients,
                                  .resp_topology = options_.resp_topology,
                                  .partition_count = identity_.partition_count,
                                  .max_connection_count = options_.max_connection_count,
                                  .memory_bytes = budget_.frontend_bytes,
                                  .connection_reserve_bytes = budget_.connection_reserve_bytes,
                                  .slow_request_threshold = options_.slow_request_threshold,
                                  .node_memory_bytes = options_.memory_bytes,
                                  .scrub_period = options_.scrub_period};
    FrontendContext context{.control_loop = environment_.control_loop,
                            .loops = environment_.loops,
                            .store = *store_,
                            .read_gate = read_gate_,
                            .host = *this};
    for (const auto& core : cores_) {
      context.write_sinks.push_back(&core->GetWriteSink());
      context.grant_requesters.push_back(&core->GetGrantRequester());
      context.confirmation_channels.push_back(&core->GetConfirmationExchange());
    }
    context.stored_cluster_id = identity_.cluster_id;
    for (const io::EventLoop* const loop : environment_.loops) {
      context.request_channels.push_back(&network_->GetRequestChannel(loop->GetIndex()));
    }
    return Assign(frontend_, Frontend::Create(options, context));
  }

  void CreateAgent() {
    const control::AgentOptions options{
        .node = options_.node,
        .info = {.client_address = options_.client_advertised_address,
                 .peer_address = options_.peer_advertised_address,
                 .rack = options_.rack,
                 .core_count = static_cast<uint16_t>(cores_.size()),
                 .partition_count = static_cast<uint16_t>(identity_.partition_count)},
        .cluster_name = options_.cluster_name,
        .repair_delay = options_.repair_delay,
        .should_balance_leaders = options_.should_balance_leaders};
    agent_ = control::Agent::Create(options, {.loop = environment_.control_loop,
                                              .file_system = environment_.file_system,
                                              .transport = network_->GetTransport(kControlLoop),
                                              .metadata_store = environment_.metadata_store,
                                              .leases = leases_,
                                              .host = *this});
  }

  void CreateCatalog() {
    catalog_.emplace(NodeCatalog::Context{.node = options_.node,
                                          .partition_count = identity_.partition_count,
                                          .control_loop = environment_.control_loop,
                                          .loops = environment_.loops,
                                          .cores = cores_,
                                          .file_system = environment_.file_system,
                                          .transport = network_->GetTransport(kControlLoop),
                                          .agent = *agent_});
  }

  void CreateCoreMonitors() {
    std::vector<const replication::Replicator*> replicators;
    replicators.reserve(cores_.size());
    for (const auto& core : cores_) replicators.push_back(&core->GetReplicator());
    replication_monitor_.emplace(environment_.control_loop, environment_.loops, replicators,
                                 leases_.GetUnixTimeEstimator());
    health_monitor_.emplace(environment_.control_loop, environment_.loops, cores_, *store_);
  }

  // Followers fall behind only through a write or a new map.
  void UpdateReplicationMonitor() {
    if (map_ == nullptr) return;
    uint64_t change_count = map_->version;
    for (size_t index = 0; index < identity_.partition_count; ++index) {
      change_count += store_->GetPartition(index).GetStats().group_commit_count.Get();
    }
    replication_monitor_->Update(change_count);
  }

  void CreateLoadMonitor() {
    std::vector<LoadMonitor::CoreSource> sources;
    sources.reserve(cores_.size());
    for (const io::EventLoop* const loop : environment_.loops) {
      sources.push_back({&loop->GetStatistics(), &frontend_->GetSamplers(loop->GetIndex())});
    }
    std::vector<const storage::PartitionStats*> partitions(identity_.partition_count);
    for (size_t index = 0; index < partitions.size(); ++index) {
      partitions[index] = &store_->GetPartition(index).GetStats();
    }
    load_monitor_.emplace(environment_.control_loop, std::move(sources), std::move(partitions),
                          [this](const protocol::LoadReport& report) {
                            agent_->SubmitLoad(report);
                            UpdateReplicationMonitor();
                            frontend_->ApplyLoadReport(report, options_.min_hot_slot_read_rate);
                          });
  }

  // A full file system must not stop the node. The next start repeats the write.
  void HandleDirectoryWrite(const absl::Status& status) {
    if (!status.ok() && !absl::IsResourceExhausted(status)) Exit(status);
  }

  absl::Status CheckCluster(const std::string& cluster_id) const override {
    return CheckClusterId(identity_, cluster_id);
  }

  absl::Status CheckHistory(const protocol::SlotMap& map) const override {
    for (const auto& [index, ends] : log_ends_) {
      for (const LogEnd end : ends) SLOTKV_RETURN_IF_ERROR(CheckLogEnd(end, index, map));
    }
    return absl::OkStatus();
  }

  void OnRegistered(const std::string& cluster_id, Incarnation incarnation) override {
    HandleDirectoryWrite(StoreClusterId(environment_.file_system, identity_, cluster_id));
    if (const absl::Status status = store_->FinishMigration(); !status.ok()) return Exit(status);
    network_->Start(cluster_id, incarnation);
    is_registered_ = true;
    log_ends_.clear();
  }

  void PublishMap(std::shared_ptr<const protocol::SlotMap> map) override {
    if (map_ == nullptr) WarmCaches(*map);
    map_ = map;
    published_map_version_.store(map->version);
    join_tracker_.ApplyMap(*map);
    catalog_->SetMap(map);
    frontend_->PublishMap(map);
    for (size_t index = 0; index < cores_.size(); ++index) {
      environment_.control_loop.Post(index, [&core = *cores_[index], map] { core.ApplyMap(map); });
    }
  }

  void WarmCaches(const protocol::SlotMap& map) {
    const auto slots = std::make_shared<std::bitset<kSlotCount>>();
    for (const auto& [first, last, assignment] : map.ranges) {
      if (assignment.target.empty() || assignment.target.front() != options_.node) continue;
      for (size_t slot = first; slot <= last; ++slot) slots->set(slot);
    }
    for (size_t index = 0; index < identity_.partition_count; ++index) {
      environment_.control_loop.Post(
          index % cores_.size(),
          [&partition = store_->GetPartition(index), slots] { partition.WarmCache(*slots); });
    }
  }

  bool AreCachesWarm() const {
    for (size_t index = 0; index < identity_.partition_count; ++index) {
      if (store_->GetPartition(index).GetStats().is_cache_warm.Get() == 0) return false;
    }
    return true;
  }

  bool IsHealthy() const override { return health_monitor_ && health_monitor_->IsHealthy(); }
  protocol::HealthReport BuildHealthReport() const override {
    return health_monitor_->BuildReport();
  }
  Duration GetDiskTimeout() const override { return health_monitor_->GetDiskTimeout(); }
  void OnFatalError(const absl::Status& status) override { Exit(status); }

  void RequestConfirmation() override { agent_->RequestConfirmation(); }

  void ExecuteAdminRequest(const std::string& request,
                           Callback<void(absl::StatusOr<std::string>)> on_done) override {
    nlohmann::json document;
    try {
      document = ParseJson(request);
    } catch (const nlohmann::json::exception&) {
      return agent_->ExecuteAdminRequest(request, std::move(on_done));  // It names the error.
    }
    const bool is_digest = document.contains("command") && document.at("command") == "digest";
    // A forced recovery needs the positions, and may be what confirms this node's first map.
    if (is_digest && is_registered_ && document.value("positions", nlohmann::json()) == true) {
      digest_service_->ListPositions(options_.node, std::move(on_done));
    } else if (is_digest && map_ != nullptr) {
      digest_service_->Execute(document, *map_, map_->GetCurrentMember(options_.node),
                               std::move(on_done));
    } else if (document.contains("command") && document.at("command") == "status") {
      agent_->ExecuteAdminRequest(
          request, [this, on_done = std::move(on_done)](absl::StatusOr<std::string> reply) mutable {
            if (reply.ok()) AddCatalogProblem(*reply);
            on_done(std::move(reply));
          });
    } else {
      agent_->ExecuteAdminRequest(request, std::move(on_done));
    }
  }

  void AddCatalogProblem(std::string& encoded_status) {
    const std::string problem = catalog_->GetService().DescribeStall();
    if (problem.empty()) return;
    nlohmann::json status = ParseJson(encoded_status);
    status["healthy"] = false;
    status["catalog_problem"] = problem;
    status["problems"].push_back(problem);
    encoded_status = status.dump();
  }

  void ExecuteCatalogRequest(protocol::CatalogRequest request,
                             Callback<void(const protocol::CatalogReply&)> on_done) override {
    catalog_->GetService().ExecuteRequest(std::move(request), std::move(on_done));
  }

  void OnCatalogMessage(Member sender, std::string_view bytes) override {
    catalog_->GetService().HandleMessage(sender, bytes);
  }

  const protocol::LoadReport& GetLoadReport() const override { return load_monitor_->GetReport(); }

  ReplicationStatistics GetReplicationStatistics() const override {
    return replication_monitor_->GetStatistics();
  }

  ClusterStatistics CollectClusterStatistics() const override {
    ClusterStatistics statistics = SummarizeStatus(agent_->GetStatus(), options_.node);
    statistics.is_healthy = IsHealthy() ? 1 : 0;
    statistics.is_ready = DescribeProblem(NodeCondition::kReady).empty() ? 1 : 0;
    return statistics;
  }

  uint64_t GetCertificateExpiryTime() const override { return certificate_expiry_time_; }

  void OnPartitionRecovered() override {
    if (++recovered_partition_count_ < identity_.partition_count) return;
    HandleDirectoryWrite(store_->StoreDiskLimit());
    uint64_t key_count = 0;
    for (size_t index = 0; index < identity_.partition_count; ++index) {
      storage::PartitionIndex& tables = store_->GetIndex().GetPartition(index);
      key_count += tables.GetStats().key_count.Get();
      environment_.control_loop.Post(index % cores_.size(), [this, index, &tables] {
        ShrinkIndex(budget_, identity_.partition_count, tables);
        std::vector<LogEnd> ends =
            ListLogEnds(store_->GetPartition(index), index, identity_.partition_count);
        environment_.loops[index % cores_.size()]->Post(
            kControlLoop, [this, index, ends = std::move(ends)]() mutable {
              RecordLogEnds(index, std::move(ends));
            });
      });
    }
    spdlog::info("node {} recovered {} keys in {} partitions", options_.node, key_count,
                 identity_.partition_count);
  }

  void RecordLogEnds(size_t partition_index, std::vector<LogEnd> ends) {
    log_ends_[partition_index] = std::move(ends);
    if (log_ends_.size() == identity_.partition_count) agent_->Start();
  }

  void OnCoreAppliedMap(LoopIndex core, MapVersion version) override {
    const MapVersion previous_minimum = std::ranges::min(applied_map_versions_);
    applied_map_versions_[core] = version;
    const MapVersion minimum = std::ranges::min(applied_map_versions_);
    if (minimum <= previous_minimum) return;
    agent_->OnMapApplied(minimum);
    for (size_t index = 0; index < cores_.size(); ++index) {
      environment_.control_loop.Post(index, [&target = *cores_[index], minimum] {
        target.GetConfirmationExchange().SetAppliedVersion(minimum);
      });
    }
  }

  void RequestMap(MapVersion version, NodeId source) override {
    agent_->RequestMap(version, source);
  }

  void SubmitReports(std::vector<protocol::SlotReport> reports) override {
    agent_->SubmitReports(std::move(reports));
  }

  void Exit(const absl::Status& status) override {
    if (!std::exchange(has_exited_, true)) environment_.on_exit(status);
  }

  const NodeOptions options_;
  NodeEnvironment environment_;
  MemoryBudget budget_;
  NodeIdentity identity_;
  replication::LeaseTable leases_;
  replication::ReadGate read_gate_;
  std::atomic<MapVersion> published_map_version_{0};
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<io::PeerNetwork> network_;
  std::vector<std::unique_ptr<ServingCore>> cores_;
  std::unique_ptr<Frontend> frontend_;
  std::unique_ptr<control::Agent> agent_;
  std::unique_ptr<DigestService> digest_service_;
  std::optional<NodeCatalog> catalog_;
  std::optional<HealthMonitor> health_monitor_;
  std::optional<LoadMonitor> load_monitor_;
  std::optional<ReplicationMonitor> replication_monitor_;
  JoinTracker join_tracker_{options_.node};
  uint64_t certificate_expiry_time_ = FindCertificateExpiryTime(options_.security);

  bool is_registered_ = false;
  std::shared_ptr<const protocol::SlotMap> map_;  // Null until the registration is confirmed.
  size_t recovered_partition_count_ = 0;
  std::map<size_t, std::vector<LogEnd>> log_ends_;  // By partition, until the registration.
  std::vector<MapVersion> applied_map_versions_;    // By core.
  std::unique_ptr<io::Timer> exit_timer_;
  bool is_shutting_down_ = false;
  bool has_exited_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> Node::Create(const NodeOptions& options,
                                                   NodeEnvironment environment) {
  auto node = std::make_unique<WiredNode>(options, std::move(environment));
  SLOTKV_RETURN_IF_ERROR(node->Initialize());
  return node;
}

}  // namespace slotkv::server
