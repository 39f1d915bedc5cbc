#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "protocol/resp_request.h"
#include "server/frontend/access_control.h"
#include "server/frontend/connection.h"
#include "server/frontend/node_state.h"
#include "server/frontend/read_path.h"
#include "server/frontend/request_monitor.h"
#include "server/frontend/scan_path.h"
#include "server/frontend/write_path.h"

namespace slotkv::frontend {

// The part of the frontend that runs on one serving loop. Threads: that loop, unless noted.
class alignas(kCacheLineBytes) Core {
 public:
  // The period of load balancing and of the eviction of blocked connections.
  static constexpr Duration kTickInterval = std::chrono::milliseconds(500);

  Core(NodeState& node, io::EventLoop& loop);

  NodeState& GetNode() const { return node_; }
  io::EventLoop& GetLoop() const { return loop_; }
  const MemoryLimits& GetLimits() const { return node_.limits; }
  const protocol::SlotMap& GetMap() const { return *map_; }
  ReadPath& GetReadPath() { return read_path_; }
  WritePath& GetWritePath() { return write_path_; }
  ScanPath& GetScanPath() { return scan_path_; }
  AccessControl& GetAccessControl() { return access_control_; }
  RequestMonitor& GetRequestMonitor() { return request_monitor_; }
  MemoryAccount& GetAccount() { return account_; }
  CoreStats& GetStats() { return stats_; }  // Any thread may read them.
  uint64_t GetTick() const { return tick_; }

  // Scratch space, valid during one call of a session.
  protocol::RespCommand& GetCommand() { return command_; }
  std::string& GetReplyBuffer() { return reply_buffer_; }

  // Hands a connection to this core. Threads: that of `sender`.
  void SendConnection(io::EventLoop& sender, io::Socket socket, ClientState client);
  size_t GetConnectionCount() const { return connection_count_.load(); }  // Threads: all.

  void SetAccessPolicy(const server::ClientAccessPolicy& policy);
  void SetMap(std::shared_ptr<const protocol::SlotMap> map);
  // Returns the reply for the current map, or null if the control loop has yet to build it.
  const std::string* FindTopology(TopologyFormat format, protocol::RespVersion version);
  bool IsTopologyRequested() const { return is_topology_requested_; }

  ControlOperation& AcquireControlOperation(Connection& connection);
  void RecycleOperation(Operation& operation);

  // Calls Connection::Advance() after the current events.
  void Schedule(Connection& connection);
  // Calls Connection::PollResource() periodically until it returns false.
  void PollForResource(Connection& connection);
  // Calls Session::FlushResults() soon.
  void ScheduleFlush(Connection& connection);
  void OnConnectionClosed(Connection& connection);

  bool HasAvailableBytes(size_t bytes) const {
    return account_.GetAvailableBytes() >= static_cast<int64_t>(bytes);
  }
  void ReportShortage() { has_shortage_ = true; }
  // Records that a request was refused for lack of memory.
  void RecordRefusal();
  bool HasRecentRefusal() const { return tick_ < refusal_expiry_tick_; }
  Exhaustion GetExhaustion() const { return exhaustion_; }
  // Returns whether this poll may resume a connection that exhaustion paused at `pause_time`.
  bool ClaimResume(Instant pause_time);
  // Returns whether one connection may resume despite exhaustion: once per poll, and only if no
  // write in flight is about to free memory.
  bool ClaimForcedResume() { return std::exchange(can_force_resume_, false); }
  // Stops new input while the budget is exhausted.
  void PauseIdleConnections();

  void AddLoad(uint64_t work) { load_ += work; }
  // Returns the core to which a connection with `load` in the last tick should move, or null.
  Core* ClaimMove(uint64_t load);

 private:
  std::atomic<size_t>& GetConnectionCounter(const ClientState& client) {
    return client.is_rejected ? node_.open_rejected_count : connection_count_;
  }
  void AddConnection(io::Socket socket, ClientState client);
  void AdvanceConnections();
  void PollConnections();
  // Returns the earliest `oldest_pause_time_` of all cores.
  Instant FindOldestPauseTime() const;
  void PublishOldestPauseTime();
  void FlushConnections();
  void RunTick();
  void EvictBlockedConnections();
  // While connections wait for memory, makes every core call EvictBlockedOutput() periodically.
  void RequestEvictions(Instant now);
  void EvictBlockedOutput(Duration timeout);
  void EvictConnection(Connection& connection);
  void PlanMoves();

  NodeState& node_;
  io::EventLoop& loop_;
  MemoryAccount account_;
  AccessControl access_control_;
  CoreStats stats_;
  std::atomic<size_t> connection_count_{0};  // Includes those in transit to this core.
  // Of the connections that exhaustion has paused, as of the last poll. Threads: all.
  std::atomic<Instant> oldest_pause_time_{Instant::max()};
  std::atomic<size_t> memory_waiter_count_{0};  // As of the last poll. Threads: all.
  std::shared_ptr<const protocol::SlotMap> map_;
  TopologyReplies topology_;
  bool is_topology_requested_ = false;
  bool has_shortage_ = false;  // Since the last tick.
  size_t resume_count_ = 0;
  Instant latest_resumable_pause_time_;
  bool can_force_resume_ = false;
  bool is_poll_reversed_ = false;
  Exhaustion exhaustion_ = Exhaustion::kNone;

  ReadPath read_path_;
  WritePath write_path_;
  ScanPath scan_path_{*this};
  OperationPool<ControlOperation> control_operations_{0};
  protocol::RespCommand command_;
  std::string reply_buffer_;

  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> scheduled_connections_;
  std::vector<Connection*> polled_connections_;
  std::vector<Connection*> unflushed_connections_;
  std::unique_ptr<io::Timer> advance_timer_;
  std::unique_ptr<io::Timer> poll_timer_;
  std::unique_ptr<io::Timer> flush_timer_;
  std::unique_ptr<io::Timer> tick_timer_;

  uint64_t tick_ = 0;
  uint64_t refusal_expiry_tick_ = 0;
  uint64_t seen_shortage_count_ = 0;
  uint64_t load_ = 0;      // Since the last tick.
  uint64_t load_gap_ = 0;  // By which this core should still come closer to `move_target_`.
  uint64_t next_move_tick_ = 0;
  Core* move_target_ = nullptr;

  RequestMonitor request_monitor_{loop_, node_.options.slow_request_threshold,
                                  node_.next_slow_request_id};
};

}  // namespace slotkv::frontend
