#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/auth/access_control.h"
#include "frontend/connection/connection.h"
#include "frontend/connection/delivery_tracker.h"
#include "frontend/connection/progress_monitor.h"
#include "frontend/execution/catalog_path.h"
#include "frontend/execution/expiry_clock.h"
#include "frontend/execution/read_path.h"
#include "frontend/execution/scan_path.h"
#include "frontend/execution/write_path.h"
#include "frontend/forwarding/fetch_link.h"
#include "frontend/forwarding/forwarding_link.h"
#include "frontend/monitoring/request_monitor.h"
#include "frontend/node_state.h"
#include "frontend/resp/led_slots.h"
#include "frontend/stream/stream_path.h"
#include "io/loop/deferred_call.h"
#include "protocol/resp_request.h"

namespace slotkv::frontend {

// The part of the frontend that runs on one serving loop. Threads: that loop, unless noted.
class alignas(kCacheLineBytes) Core {
 public:
  Core(NodeState& node, io::EventLoop& loop);

  NodeState& GetNode() const { return node_; }
  io::EventLoop& GetLoop() const { return loop_; }
  ExpiryClock GetExpiryClock() const { return {node_.context.read_gate, loop_}; }
  // See replication::UnixTimeEstimator.
  uint64_t GetUnixTimeMs() const { return node_.context.read_gate.GetUnixTimeMs(loop_); }
  // Returns the timestamp for a new request ID. A retry is recognized only if its timestamp exceeds
  // those that its slot has forgotten, which may come from a clock that was ahead.
  uint64_t GetRequestTimeMs() const;
  // Returns whether this node serves `slot`, with a lease that its own clock finds valid at `time`.
  bool HasLease(SlotId slot, Instant time) const;
  const MemoryLimits& GetLimits() const { return node_.limits; }
  const protocol::SlotMap& GetMap() const { return *map_; }
  ReadPath& GetReadPath() { return read_path_; }
  WritePath& GetWritePath() { return write_path_; }
  ScanPath& GetScanPath() { return scan_path_; }
  StreamPath& GetStreamPath() { return stream_path_; }
  CatalogPath& GetCatalogPath() { return catalog_path_; }
  const protocol::TableView& GetTables() const {
    return node_.context.write_sinks[loop_.GetIndex()]->GetTables();
  }
  // Returns the version of a map whose catalog has every change that this core has seen.
  MapVersion GetCatalogMapVersion() const;
  AccessControl& GetAccessControl() { return access_control_; }
  RequestMonitor& GetRequestMonitor() { return request_monitor_; }
  MemorySemaphore& GetSemaphore() { return semaphore_; }
  MemorySemaphore& GetPeerSemaphore() { return peer_semaphore_; }
  ForwardingLinks& GetForwardingLinks() { return forwarding_links_; }
  FetchLinks& GetFetchLinks() { return fetch_links_; }
  ProgressMonitor& GetProgressMonitor() { return progress_monitor_; }
  DeliveryTracker& GetDeliveryTracker() { return delivery_tracker_; }
  ConnectionBalancer& GetBalancer() { return balancer_; }
  CoreStats& GetStats() { return stats_; }  // Any thread may read them.

  // Scratch space, valid during one call of a session.
  protocol::RespCommand& GetCommand() { return command_; }
  void ShrinkCommand();  // Frees the scratch space of a large command.
  std::string& GetReplyBuffer() { return reply_buffer_; }

  // Hands a connection to this core. Threads: that of `sender`.
  void SendConnection(io::EventLoop& sender, io::Socket socket, ClientState client);
  size_t GetConnectionCount() const { return connection_count_.load(); }  // Threads: all.

  void SetAccessPolicy(const server::ClientAccessPolicy& policy);
  void SetMap(std::shared_ptr<const protocol::SlotMap> map);
  const std::shared_ptr<const SlotSet>& GetLedSlots();  // Of the current map.
  // Counts the changes of GetLedSlots(), equally on all cores. Requires: RespTopology::kLeaders.
  uint64_t GetLedSlotsVersion() const { return led_slots_version_; }
  // Returns a superset of the slots that this process, or an earlier one at its address, has ceased
  // to lead after `min_time`, or nothing if there are none or the node forwards commands.
  std::optional<SlotSet> FindFormerSlots(Instant min_time) const;
  // Returns whether the node leads slots by its map, but has had neither support nor a new map for
  // kHoldTimeout. It has then probably been replaced, and its map would mislead clients.
  bool IsIsolated();
  // Returns the reply for the current map, or null if the control loop has yet to build it.
  const std::string* FindTopology(TopologyFormat format, protocol::RespVersion version);
  void ClearTopology() { topology_ = {}; }

  // Returns null if the connection has stalled. An administration request can take seconds, so
  // those have a limit of their own.
  ControlOperation* AcquireControlOperation(Connection& connection, bool is_administrative);
  void RecycleOperation(Operation& operation);

  // Calls Connection::Advance() after the current events.
  void Schedule(Connection& connection);
  // Resumes `connection` when its stall, kFlashQueue or kTopology, has ended.
  void AddWaiter(Connection& connection);
  // Calls Session::FlushResults() soon.
  void ScheduleFlush(Connection& connection);
  // Counts the connection of `client` in NodeState::primary_pins until it closes.
  void RecordKeyUse(ClientState& client);
  void OnConnectionClosed(Connection& connection);

  // The node is stopping. Polls Connection::DrainPipeline() from now on.
  void DrainPipelines();
  bool IsStopping() const { return drain_timer_ != nullptr; }
  bool HasDrainedPipelines() const { return has_drained_pipelines_.load(); }  // Threads: all.

 private:
  std::atomic<size_t>& GetConnectionCounter(const ClientState& client) {
    if (client.is_peer) return peer_connection_count_;
    return client.is_rejected ? node_.open_rejected_count : connection_count_;
  }
  void AddConnection(io::Socket socket, ClientState client);
  void AdvanceConnections(io::WorkClass work_class);
  void ResumeWaiters();
  // Returns whether any connection still waits.
  bool ResumeControlWaiters();
  void FlushConnections();

  NodeState& node_;
  io::EventLoop& loop_;
  MemorySemaphore semaphore_;
  MemorySemaphore peer_semaphore_{loop_, node_.peer_memory, node_.peer_limits.credit_bytes};
  ProgressMonitor progress_monitor_{*this, loop_};
  ConnectionBalancer balancer_{*this, loop_};
  DeliveryTracker delivery_tracker_{*this};
  AccessControl access_control_;
  CoreStats stats_;
  std::atomic<size_t> connection_count_{0};       // Includes those in transit to this core.
  std::atomic<size_t> peer_connection_count_{0};  // These do not count as clients.
  std::shared_ptr<const protocol::SlotMap> map_;
  Instant map_time_;
  Instant first_map_time_;
  std::shared_ptr<const SlotSet> led_slots_;  // Built on demand.
  uint64_t led_slots_version_ = 0;
  SlotSet former_slots_;
  Instant slot_loss_time_ = Instant::min();
  TopologyReplies topology_;
  bool is_topology_requested_ = false;

  ReadPath read_path_;
  WritePath write_path_;
  ScanPath scan_path_{*this};
  StreamPath stream_path_{*this};
  CatalogPath catalog_path_{*this};
  ForwardingLinks forwarding_links_{*this};
  FetchLinks fetch_links_{*this};
  OperationPool<ControlOperation> control_operations_{0};
  std::array<size_t, 2> control_operation_counts_{};  // By `is_administrative`.
  protocol::RespCommand command_;
  std::string reply_buffer_;

  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> scheduled_connections_;
  std::vector<Connection*> waiting_connections_;
  std::array<std::deque<Connection*>, 2> control_waiters_;  // By `is_administrative`.
  std::vector<Connection*> unflushed_connections_;
  io::DeferredCall advance_call_;
  std::unique_ptr<io::Timer> poll_timer_;
  std::unique_ptr<io::Timer> flush_timer_;
  std::unique_ptr<io::Timer> drain_timer_;
  std::atomic<bool> has_drained_pipelines_{false};

  RequestMonitor request_monitor_{loop_, node_.options.slow_request_threshold,
                                  node_.next_slow_request_id};
};

}  // namespace slotkv::frontend
