#include "server/frontend/core.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250us;
// The longest time for which a result waits for the other results of its request.
constexpr Duration kFlushDelay = 2ms;
constexpr size_t kMaxAdvancesPerTask = 8;  // Each may cost one send.
constexpr uint64_t kRecentRefusalTicks = 4;
// A reply may wait for its client for kMaxOutputTimeout divided by the number of connections that
// wait for memory, so that their delay does not grow with the number of clients that do not read.
constexpr Duration kMaxOutputTimeout = 600ms;
constexpr Duration kMinOutputTimeout = 100ms;
constexpr Duration kEvictionInterval = 20ms;
constexpr Duration kOverdraftReservation = 10ms;
// A core that works less than this per tick, about a tenth of its time, gives no connection away.
constexpr uint64_t kMinLoadToMove = 1000 * Connection::kSliceWork;
// A move shows in the load of both cores after this many ticks.
constexpr uint64_t kMoveIntervalTicks = 4;

uint64_t GetLoad(const std::unique_ptr<Core>& core) { return core->GetStats().load.Get(); }

}  // namespace

Core::Core(NodeState& node, io::EventLoop& loop)
    : node_(node),
      loop_(loop),
      account_(node.budget, node.limits.credit_bytes),
      access_control_(loop, node.access, node.idle_connection_bytes,
                      node.limits.unauthenticated_bytes),
      map_(node.map),
      read_path_(node, loop, stats_),
      write_path_(node, loop, stats_),
      advance_timer_(loop.CreateTimer([this] { AdvanceConnections(); })),
      poll_timer_(loop.CreateTimer([this] { PollConnections(); })),
      flush_timer_(loop.CreateTimer([this] { FlushConnections(); })),
      tick_timer_(loop.CreateTimer([this] { RunTick(); })) {}

void Core::SendConnection(io::EventLoop& sender, io::Socket socket, ClientState client) {
  GetConnectionCounter(client).fetch_add(1);
  sender.Post(loop_.GetIndex(),
              [this, socket = std::move(socket), client = std::move(client)]() mutable {
                AddConnection(std::move(socket), std::move(client));
              });
}

void Core::SetAccessPolicy(const server::ClientAccessPolicy& policy) {
  access_control_.SetPolicy(policy);
  for (const auto& connection : connections_) access_control_.ApplyPolicy(*connection);
}

void Core::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_ = std::move(map);
  topology_ = {};
}

const std::string* Core::FindTopology(TopologyFormat format, protocol::RespVersion version) {
  const size_t index = GetTopologyIndex(format, version);
  if (topology_[index] == nullptr && !std::exchange(is_topology_requested_, true)) {
    loop_.Post(kControlLoop, [this, format, version, index] {
      std::shared_ptr<const std::string>& reply = node_.topology[index];
      if (reply == nullptr) {
        reply = std::make_shared<const std::string>(
            EncodeTopology(*node_.map, node_.options.node, format, version));
      }
      // This follows the post of the reply's map, and precedes that of any later map.
      node_.context.control_loop.Post(loop_.GetIndex(), [this, index, reply] {
        topology_[index] = reply;
        is_topology_requested_ = false;
        PollConnections();
      });
    });
  }
  return topology_[index].get();
}

ControlOperation& Core::AcquireControlOperation(Connection& connection) {
  connection.AddOperation();
  return control_operations_.Acquire(OperationType::kControl, connection);
}

void Core::RecycleOperation(Operation& operation) {
  switch (operation.type) {
    case OperationType::kControl:
      return control_operations_.Release(static_cast<ControlOperation&>(operation));
    case OperationType::kScan:
      return scan_path_.Recycle(static_cast<PendingScan&>(operation));
    case OperationType::kPut:
    case OperationType::kDelete:
      return write_path_.Recycle(static_cast<PendingWrite&>(operation));
    default:
      return read_path_.Recycle(static_cast<PendingRead&>(operation));
  }
}

void Core::Schedule(Connection& connection) {
  if (std::exchange(connection.is_scheduled_, true)) return;
  scheduled_connections_.push_back(&connection);
  advance_timer_->StartIfInactive(0ns);
}

void Core::PollForResource(Connection& connection) {
  if (std::exchange(connection.is_polled_, true)) return;
  polled_connections_.push_back(&connection);
  poll_timer_->StartIfInactive(kPollInterval);
}

void Core::ScheduleFlush(Connection& connection) {
  if (std::exchange(connection.is_flush_scheduled_, true)) return;
  unflushed_connections_.push_back(&connection);
  flush_timer_->StartIfInactive(kFlushDelay);
}

void Core::OnConnectionClosed(Connection& connection) {
  GetConnectionCounter(connection.GetClient()).fetch_sub(1);
  access_control_.RemoveConnection(connection);
  if (connection.is_polled_) std::erase(polled_connections_, &connection);
  if (connection.is_flush_scheduled_) std::erase(unflushed_connections_, &connection);
  write_path_.RemoveWaiter(connection);
  Schedule(connection);
}

void Core::RecordRefusal() {
  stats_.overload_refusal_count.Add();
  refusal_expiry_tick_ = tick_ + kRecentRefusalTicks;
  ReportShortage();
}

void Core::PauseIdleConnections() {
  const int64_t excess_bytes = -account_.GetAvailableBytes();
  const bool is_severe = excess_bytes > static_cast<int64_t>(GetLimits().budget_bytes / 4);
  const Exhaustion exhaustion = is_severe ? Exhaustion::kSevere : Exhaustion::kMild;
  if (exhaustion <= exhaustion_) return;
  exhaustion_ = exhaustion;
  SLOTKV_PROBE("frontend.budget_exhausted");
  for (const auto& connection : connections_) connection->PauseIfIdle();
  poll_timer_->StartIfInactive(kPollInterval);
}

bool Core::ClaimResume(Instant pause_time) {
  if (resume_count_ == 0 || pause_time > latest_resumable_pause_time_) return false;
  --resume_count_;
  return true;
}

Core* Core::ClaimMove(uint64_t load) {
  // A move narrows the gap by twice the connection's load. It must lower the higher load clearly.
  if (load == 0 || load > load_gap_ * 3 / 4) return nullptr;
  load_gap_ -= std::min(load_gap_, 2 * load);
  next_move_tick_ = tick_ + kMoveIntervalTicks;
  stats_.moved_connection_count.Add();
  return move_target_;
}

void Core::AddConnection(io::Socket socket, ClientState client) {
  if (std::exchange(client.must_evict, false) && !access_control_.EvictOldestConnection()) {
    connection_count_.fetch_sub(1);  // They have all authenticated meanwhile.
    return;
  }
  connections_.push_back(std::make_unique<Connection>(*this, std::move(socket), std::move(client)));
  connections_.back()->index_ = connections_.size() - 1;
  access_control_.AddConnection(*connections_.back());
  connections_.back()->PauseIfIdle();
  tick_timer_->StartIfInactive(kTickInterval);
}

void Core::AdvanceConnections() {
  const size_t count = std::min(scheduled_connections_.size(), kMaxAdvancesPerTask);
  for (size_t index = 0; index < count; ++index) {
    Connection& connection = *scheduled_connections_[index];
    connection.Advance();
    connection.is_scheduled_ = false;
    if (connection.IsClosed() && !connection.HasOperations()) {
      connections_.back()->index_ = connection.index_;
      std::swap(connections_[connection.index_], connections_.back());
      connections_.pop_back();
    }
  }
  scheduled_connections_.erase(scheduled_connections_.begin(),
                               scheduled_connections_.begin() + count);
  if (!scheduled_connections_.empty()) advance_timer_->Start(0ns);
}

void Core::PollConnections() {
  // A core without writes in flight resumes first, so that another cannot take all freed memory.
  const bool is_writing = stats_.write_bytes_in_flight.Get() > 0;
  const bool has_recovered = HasAvailableBytes(is_writing ? GetLimits().budget_bytes / 8 : 0);
  can_force_resume_ = !is_writing;
  // The oldest and the newest waiter are polled first in turn. The former prevents starvation. The
  // latter keeps a new request from waiting for the eviction of each earlier, blocked client.
  is_poll_reversed_ = !is_poll_reversed_;
  // Paused connections resume in FIFO order, as many as have memory for one receive each.
  resume_count_ =
      has_recovered && !is_poll_reversed_
          ? 1 + std::max<int64_t>(account_.GetAvailableBytes(), 0) / io::Stream::kMaxReceiveBytes
          : 0;
  // Across cores the order is approximate, so that no core waits for the polls of another: a
  // connection resumes once it has waited half as long as the node's oldest paused connection.
  const Instant now = loop_.GetTime();
  latest_resumable_pause_time_ = now - (now - std::min(now, FindOldestPauseTime())) / 2;
  if (is_poll_reversed_) std::ranges::reverse(polled_connections_);
  std::erase_if(polled_connections_, [](Connection* connection) {
    connection->is_polled_ = connection->PollResource();
    return !connection->is_polled_;
  });
  if (is_poll_reversed_) std::ranges::reverse(polled_connections_);
  PublishOldestPauseTime();
  RequestEvictions(now);
  if (has_recovered && exhaustion_ != Exhaustion::kNone) {
    // While memory is still scarce, writers keep yielding to the connections that remain paused.
    const bool must_take_turns =
        !HasAvailableBytes(GetLimits().budget_bytes / 2) && FindOldestPauseTime() != Instant::max();
    exhaustion_ = must_take_turns ? Exhaustion::kMild : Exhaustion::kNone;
  }
  const bool is_exhausted = exhaustion_ != Exhaustion::kNone;
  if (is_exhausted) ReportShortage();
  if (is_exhausted || !polled_connections_.empty()) poll_timer_->Start(kPollInterval);
}

Instant Core::FindOldestPauseTime() const {
  Instant time = Instant::max();
  for (const auto& core : node_.cores) time = std::min(time, core->oldest_pause_time_.load());
  return time;
}

void Core::PublishOldestPauseTime() {
  const auto oldest =
      std::ranges::find(polled_connections_, Stall::kExhaustion, &Connection::GetStall);
  const Instant time =
      oldest == polled_connections_.end() ? Instant::max() : (*oldest)->pause_time_;
  if (time != oldest_pause_time_.load()) oldest_pause_time_.store(time);
}

void Core::FlushConnections() {
  for (Connection* const connection : unflushed_connections_) {
    connection->is_flush_scheduled_ = false;
    connection->session_->FlushResults();
    Schedule(*connection);
  }
  unflushed_connections_.clear();
}

void Core::RunTick() {
  ++tick_;
  stats_.load.Set(connections_.empty() ? 0 : load_);
  load_ = 0;
  PlanMoves();
  if (std::exchange(has_shortage_, false)) node_.budget.shortage_count.fetch_add(1);
  const uint64_t shortage_count = node_.budget.shortage_count.load();
  if (std::exchange(seen_shortage_count_, shortage_count) != shortage_count) {
    EvictBlockedConnections();
  }
  if (!connections_.empty()) tick_timer_->Start(kTickInterval);
}

void Core::EvictBlockedConnections() {
  std::vector<Connection*> candidates;
  for (const auto& connection : connections_) {
    // A client that does not read is recognized only after it has had memory for a reply. If many
    // waited for their turn without a limit, their input would keep every other connection paused.
    if (connection->IsBlockedByClient() || connection->IsStarved()) {
      candidates.push_back(connection.get());
    }
  }
  std::ranges::stable_sort(candidates, std::greater{}, &Connection::GetChargedBytes);
  for (Connection* const connection : candidates) {
    if (connection->HasOverdraft() || connection->IsStarved() ||
        !HasAvailableBytes(GetLimits().budget_bytes / 2)) {
      EvictConnection(*connection);
    }
  }
}

void Core::RequestEvictions(Instant now) {
  const size_t waiter_count =
      std::ranges::count_if(polled_connections_, [](const Connection* connection) {
        return connection->GetStall() == Stall::kReplyMemory ||
               connection->GetStall() == Stall::kRequestMemory;
      });
  if (waiter_count != memory_waiter_count_.load()) memory_waiter_count_.store(waiter_count);
  if (waiter_count == 0) return;
  std::atomic<Instant>& next_time = node_.budget.next_eviction_time;
  Instant time = next_time.load();
  if (now < time || !next_time.compare_exchange_strong(time, now + kEvictionInterval)) return;
  int64_t total_count = 0;
  for (const auto& core : node_.cores) total_count += core->memory_waiter_count_.load();
  const Duration timeout = std::max(kMaxOutputTimeout / total_count, kMinOutputTimeout);
  for (const auto& core : node_.cores) {
    loop_.Post(core->loop_.GetIndex(),
               [&core = *core, timeout] { core.EvictBlockedOutput(timeout); });
  }
}

void Core::EvictBlockedOutput(Duration timeout) {
  const Instant now = loop_.GetTime();
  for (const auto& connection : connections_) {
    if (connection->MeasureBlockedOutput(now) >= timeout &&
        (connection->HasOverdraft() || !HasAvailableBytes(GetLimits().budget_bytes / 4 * 3))) {
      EvictConnection(*connection);
    }
  }
}

void Core::EvictConnection(Connection& connection) {
  SLOTKV_PROBE("frontend.connection_evicted");
  stats_.evicted_connection_count.Add();
  if (connection.HasOverdraft()) {
    node_.budget.reservation_end_time.store(loop_.GetTime() + kOverdraftReservation);
  }
  connection.Close();
}

// Only the busiest core gives connections away, so that cores do not all pick the same target.
void Core::PlanMoves() {
  load_gap_ = 0;
  const uint64_t load = stats_.load.Get();
  if (load < kMinLoadToMove || tick_ < next_move_tick_) return;
  const auto [idlest, busiest] = std::ranges::minmax_element(node_.cores, {}, GetLoad);
  const uint64_t gap = load - std::min(load, GetLoad(*idlest));
  if (busiest->get() != this || gap < load / 5) return;
  load_gap_ = gap;
  move_target_ = idlest->get();
}

}  // namespace slotkv::frontend
