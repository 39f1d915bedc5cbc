#include "frontend/frontend.h"

#include <fmt/core.h>

#include "base/check.h"
#include "frontend/connection/connection_placer.h"
#include "frontend/core.h"
#include "frontend/monitoring/prometheus_format.h"
#include "io/loop/scheduler.h"
#include "io/net/source_id.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {
namespace {

constexpr size_t kMinMemoryBytes = 64 * kKiB;
// Beyond this many, a connection above the limit is closed without an error.
constexpr size_t kMaxRejectedConnectionCount = 128;
// Per second. Health checks and the bulk commands' own lookups stay below it.
constexpr uint64_t kMinServingLookupRate = 1000;
constexpr Duration kStopPollInterval = std::chrono::milliseconds(2);
// A stop that has waited this long for pipelines lets the other RESP clients go to another node.
constexpr Duration kPortCloseDelay = std::chrono::seconds(1);
// Every write ends within it, unless its core is stuck.
constexpr Duration kStopTimeout = replication::kHoldTimeout + std::chrono::milliseconds(500);
// After this long without a new map, a pending leader serves provisionally, and the old one does
// not.
constexpr Duration kHandoverTimeout = std::chrono::seconds(1);
// node-redis uses up its 16 redirects in tens of milliseconds.
constexpr Duration kRedirectPollInterval = std::chrono::milliseconds(5);

class ClientPort final : public server::Frontend {
 public:
  ClientPort(const server::FrontendOptions& options, const server::FrontendContext& context)
      : node_(options, context), loop_(context.control_loop) {
    node_.accept_tunnel = [this](io::Socket socket) {
      AcceptConnection(std::move(socket), Transport::kTunnel);
    };
  }

  absl::Status Listen() {
    return loop_.Listen(node_.options.listen_address,
                        [this](io::Socket socket) { AcceptConnection(std::move(socket)); });
  }

  void PublishMap(std::shared_ptr<const protocol::SlotMap> map) override {
    node_.topology = {};
    for (const auto& core : node_.cores) {
      loop_.Post(core->GetLoop().GetIndex(), [&core = *core, map] { core.SetMap(map); });
    }
    node_.map = node_.redirect_map = std::move(map);
    node_.primary_pins.ApplyMap(*node_.map);
    if (protocol::HasPendingHandover(*node_.map)) {
      handover_timer_->Start(kHandoverTimeout);
      redirect_timer_->StartIfInactive(kRedirectPollInterval);
    } else {
      handover_timer_->Cancel();
    }
  }

  void ApplyLoadReport(const protocol::LoadReport& report, uint64_t min_read_rate) override {
    node_.hot_slots.store(node_.hot_slots.load().Update(report, min_read_rate));
    // Follower reads raise the load, so a node that has withdrawn returns only at half the limit.
    const bool is_busy = report.busy_percent >= (node_.result_flags != 0 ? 50 : 25);
    node_.result_flags = !is_busy && IsFullyCached() ? protocol::kFollowerReadyFlag : 0;
    placer_.UpdateLoads(SampleCores(), loop_.GetTime());
    uint64_t read_key_count = 0;
    for (const auto& core : node_.cores) read_key_count += core->GetStats().read_key_count.Get();
    node_.is_serving_lookups =
        read_key_count - std::exchange(reported_read_key_count_, read_key_count) >=
        kMinServingLookupRate;
  }

  const frontend::RequestSamplers& GetSamplers(LoopIndex core) const override {
    return node_.cores[core]->GetStats().samplers;
  }

  std::string FormatMetrics() override { return FormatPrometheusMetrics(node_); }

  void SetAccessPolicy(const server::ClientAccessPolicy& policy) override {
    node_.access = policy;
    for (const auto& core : node_.cores) {
      loop_.Post(core->GetLoop().GetIndex(),
                 [&core = *core, policy] { core.SetAccessPolicy(policy); });
    }
  }

  void StopWrites(Callback<void()> on_done) override {
    on_writes_stopped_ = std::move(on_done);
    port_close_time_ = loop_.GetTime() + kPortCloseDelay;
    stop_timer_ = loop_.CreateTimer([this] { PollStop(); });
    for (const auto& core : node_.cores) {
      loop_.Post(core->GetLoop().GetIndex(), [&core = *core] { core.DrainPipelines(); });
    }
    stop_timer_->Start(kStopPollInterval);
  }

 private:
  // node-redis ignores the address of a redirect, and reloads the topology from the node that has
  // sent it. So that topology must not wait for the activation in etcd.
  void UpdateRedirectMap() {
    const protocol::SlotMap& map = *node_.redirect_map;
    std::shared_ptr<protocol::SlotMap> new_map;
    for (size_t index = 0; index < map.ranges.size(); ++index) {
      if (!IsRedirectedToSuccessor(map, map.ranges[index])) continue;
      if (new_map == nullptr) new_map = std::make_shared<protocol::SlotMap>(map);
      protocol::SlotAssignment& assignment = new_map->ranges[index].assignment;
      assignment.active = assignment.GetLatestConfiguration();
    }
    if (new_map != nullptr) {
      node_.redirect_map = std::move(new_map);
      node_.topology = {};
      for (const auto& core : node_.cores) {
        loop_.Post(core->GetLoop().GetIndex(), [&core = *core] { core.ClearTopology(); });
      }
    }
    if (protocol::HasPendingHandover(*node_.redirect_map))
      redirect_timer_->Start(kRedirectPollInterval);
  }

  bool IsRedirectedToSuccessor(const protocol::SlotMap& map,
                               const protocol::SlotRange& range) const {
    if (!range.assignment.pending) return false;
    const NodeId successor = range.assignment.pending->GetLeader().node;
    if (successor == protocol::GetRoutedLeader(map, range.assignment)) return false;
    for (size_t slot = range.first; slot <= range.last; ++slot) {
      const replication::SlotRoute route = node_.context.read_gate.GetRoute(slot);
      if (route.kind != replication::SlotRoute::Kind::kRedirect || route.nodes[0] != successor)
        return false;
    }
    return true;
  }

  void PollStop() {
    const auto is_drained = [](const auto& core) { return core->GetWritePath().IsDrained(); };
    if (stop_deadline_) {
      if (std::ranges::all_of(node_.cores, is_drained) || loop_.GetTime() >= *stop_deadline_) {
        return on_writes_stopped_();
      }
    } else if (std::ranges::all_of(node_.cores, &Core::HasDrainedPipelines)) {
      stop_deadline_ = loop_.GetTime() + kStopTimeout;
      for (const auto& core : node_.cores) {
        loop_.Post(core->GetLoop().GetIndex(),
                   [&core = *core] { core.GetWritePath().StopWrites(); });
      }
    } else if (loop_.GetTime() >= port_close_time_ && !node_.is_port_closed) {
      loop_.StopListening(node_.options.listen_address);
      node_.is_port_closed = true;
    }
    stop_timer_->Start(kStopPollInterval);
  }

  bool IsFullyCached() const {
    // With this share of misses, 1% of the batches of 100 keys wait for flash.
    constexpr uint64_t kKeysPerUncachedKey = 10'000;
    uint64_t key_count = 0;
    uint64_t cached_count = 0;
    for (size_t index = 0; index < node_.options.partition_count; ++index) {
      const storage::IndexStats& stats =
          node_.context.store.GetIndex().GetPartition(index).GetStats();
      key_count += stats.key_count.Get();
      cached_count += stats.cached_value_count.Get();
    }
    return cached_count >= key_count - key_count / kKeysPerUncachedKey;
  }

  std::vector<ConnectionPlacer::CoreSample> SampleCores() const {
    std::vector<ConnectionPlacer::CoreSample> samples;
    samples.reserve(node_.cores.size());
    for (const auto& core : node_.cores) {
      samples.push_back(
          {core->GetLoop().GetScheduler().GetForegroundDuration(), core->GetConnectionCount()});
    }
    return samples;
  }

  void AcceptConnection(io::Socket socket, Transport transport = Transport::kUnknown) {
    const size_t rejected_count = node_.open_rejected_count.load();
    const bool is_full = node_.CountConnections() >= node_.max_connection_count;
    // A connection that has not authenticated yields to a new one, which may be a real client's.
    Core* const evicting_core = is_full ? FindCoreWithUnauthenticatedConnection() : nullptr;
    const bool is_rejected = is_full && evicting_core == nullptr;
    ++(is_rejected ? node_.rejected_connection_count : node_.accepted_connection_count);
    if (is_rejected && rejected_count >= kMaxRejectedConnectionCount) return;
    Core& core = evicting_core != nullptr
                     ? *evicting_core
                     : *node_.cores[placer_.SelectCore(SampleCores(), loop_.GetTime())];
    const uint64_t source_id = io::ComputeSourceId(*socket);
    core.SendConnection(
        loop_, std::move(socket),
        {.id = node_.accepted_connection_count + node_.rejected_connection_count,
         .source_id = source_id,
         .connect_time = loop_.GetTime(),
         .is_rejected = is_rejected,
         .must_evict = evicting_core != nullptr,
         .is_source_known = node_.known_sources.ContainsSource(source_id),
         .is_authenticated = !node_.access.RequiresPassword() &&
                             (!node_.access.is_tls_required || transport == Transport::kTunnel),
         .transport = transport});
  }

  // Returns the core that has the most, or null. Ties rotate, so that cores evict in turn.
  Core* FindCoreWithUnauthenticatedConnection() const {
    Core* result = nullptr;
    uint64_t max_count = 0;
    for (size_t offset = 0; offset < node_.cores.size(); ++offset) {
      Core& core = *node_.cores[(node_.accepted_connection_count + offset) % node_.cores.size()];
      const uint64_t count =
          core.GetAccessControl().GetStats().unauthenticated_connection_count.Get();
      if (count <= max_count) continue;
      max_count = count;
      result = &core;
    }
    return result;
  }

  NodeState node_;
  io::EventLoop& loop_;
  ConnectionPlacer placer_{node_.cores.size()};
  uint64_t reported_read_key_count_ = 0;  // As of the last ApplyLoadReport().
  Callback<void()> on_writes_stopped_;
  Instant port_close_time_;
  std::optional<Instant> stop_deadline_;  // Set once the pipelines have drained.
  std::unique_ptr<io::Timer> stop_timer_;
  std::unique_ptr<io::Timer> redirect_timer_ = loop_.CreateTimer([this] { UpdateRedirectMap(); });
  std::unique_ptr<io::Timer> handover_timer_ = loop_.CreateTimer([this] {
    PublishMap(std::make_shared<protocol::SlotMap>(protocol::AnticipateActivations(*node_.map)));
  });
};

}  // namespace
}  // namespace slotkv::frontend

namespace slotkv::server {

absl::StatusOr<std::unique_ptr<Frontend>> Frontend::Create(const FrontendOptions& options,
                                                           const FrontendContext& context) {
  if (options.memory_bytes < frontend::kMinMemoryBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the frontend's memory_bytes is {}; the minimum is {}", options.memory_bytes,
                    frontend::kMinMemoryBytes));
  }
  auto port = std::make_unique<frontend::ClientPort>(options, context);
  SLOTKV_RETURN_IF_ERROR(port->Listen());
  return port;
}

}  // namespace slotkv::server
