#include "frontend/core.h"

#include <algorithm>

#include "io/loop/scheduler.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250us;  // For room in the flash and control queues.
// Bounds the memory of their replies, which is not known in advance.
constexpr size_t kMaxControlOperationCount = 8;
// The longest time for which a result waits for the other results of its request.
constexpr Duration kFlushDelay = 2ms;
constexpr size_t kMaxRetainedArgumentCount = 1024;

bool HasActivatedSlot(const protocol::SlotMap& map) {
  return std::ranges::any_of(map.ranges, [](const protocol::SlotRange& range) {
    return range.assignment.active.epoch != 0;
  });
}

}  // namespace

Core::Core(NodeState& node, io::EventLoop& loop)
    : node_(node),
      loop_(loop),
      semaphore_(loop, node.client_memory, node.limits.credit_bytes),
      access_control_(loop, node.access, node.idle_connection_bytes,
                      node.limits.unauthenticated_bytes),
      map_(node.map),
      read_path_(node, loop, stats_),
      write_path_(node, loop, stats_),
      advance_call_(loop, [this](io::WorkClass work_class) { AdvanceConnections(work_class); }),
      poll_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { ResumeWaiters(); })),
      flush_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { FlushConnections(); })) {
  if (node.context.request_channels.empty()) return;
  node.context.request_channels[loop.GetIndex()]->SetAcceptHandler([this](io::Socket socket) {
    peer_connection_count_.fetch_add(1);
    AddConnection(std::move(socket), {.is_peer = true, .is_authenticated = true});
  });
}

uint64_t Core::GetRequestTimeMs() const {
  const replication::WriteSink& sink = *node_.context.write_sinks[loop_.GetIndex()];
  return std::max(GetUnixTimeMs(), sink.GetMaxRequestTimestampMs() + 1);
}

bool Core::HasLease(SlotId slot, Instant time) const {
  const replication::ReadGate& gate = node_.context.read_gate;
  const replication::SlotRoute route = gate.GetRoute(slot);
  return route.kind == replication::SlotRoute::Kind::kServe &&
         gate.Validate(slot, route, replication::ReadTime::FromNodeClock(time));
}

MapVersion Core::GetCatalogMapVersion() const {
  return GetTables().GetMapVersion() == 0 ? map_->version : GetTables().GetMapVersion();
}

void Core::ShrinkCommand() {
  if (command_.arguments.capacity() > kMaxRetainedArgumentCount) command_ = protocol::RespCommand();
}

void Core::SendConnection(io::EventLoop& sender, io::Socket socket, ClientState client) {
  GetConnectionCounter(client).fetch_add(1);
  sender.Post(loop_.GetIndex(),
              [this, socket = std::move(socket), client = std::move(client)]() mutable {
                AddConnection(std::move(socket), std::move(client));
              });
}

void Core::SetAccessPolicy(const server::ClientAccessPolicy& policy) {
  access_control_.SetPolicy(policy);
  for (const auto& connection : connections_) {
    access_control_.ApplyPolicy(*connection);
    // The peers' security is reloaded with the policy, so each link authenticates again.
    if (connection->GetClient().is_peer && connection->IsOpen()) connection->CloseAfterReplies();
  }
}

void Core::SetMap(std::shared_ptr<const protocol::SlotMap> map) {
  const std::shared_ptr<const SlotSet> old_slots =
      node_.ForwardsCommands() ? nullptr : GetLedSlots();
  map_time_ = loop_.GetTime();
  if (map_->version == 0) {
    first_map_time_ = map_time_;
    if (HasActivatedSlot(*map)) slot_loss_time_ = map_time_;  // An earlier process may have led it.
  }
  map_ = std::move(map);
  led_slots_ = nullptr;
  if (old_slots != nullptr && *old_slots != *GetLedSlots()) {
    ++led_slots_version_;
    const SlotSet lost_slots = *old_slots & ~*GetLedSlots();
    former_slots_ |= lost_slots;
    if (lost_slots.any()) slot_loss_time_ = map_time_;
  }
  ClearTopology();
  forwarding_links_.CheckNodeStates();
  fetch_links_.CheckNodeStates();
}

const std::shared_ptr<const SlotSet>& Core::GetLedSlots() {
  if (led_slots_ == nullptr) led_slots_ = ListLedSlots(*map_, node_.options.node);
  return led_slots_;
}

std::optional<SlotSet> Core::FindFormerSlots(Instant min_time) const {
  if (node_.ForwardsCommands() || slot_loss_time_ <= min_time) return std::nullopt;
  // The former slots of earlier processes are unknown.
  return first_map_time_ > min_time ? ~SlotSet() : former_slots_;
}

bool Core::IsIsolated() {
  const Instant min_time = loop_.GetTime() - replication::kHoldTimeout;
  const replication::LeaseTable& leases = node_.context.read_gate.GetLeases();
  const auto has_supported = [&](const auto& entry) {
    return leases.GetReceivedSupportTime(entry.first) > min_time;
  };
  return map_time_ <= min_time && std::ranges::none_of(map_->nodes, has_supported) &&
         GetLedSlots()->any();
}

const std::string* Core::FindTopology(TopologyFormat format, protocol::RespVersion version) {
  const size_t index = GetTopologyIndex(format, version);
  if (topology_[index] == nullptr && !std::exchange(is_topology_requested_, true)) {
    loop_.Post(kControlLoop, [this, format, version, index] {
      std::shared_ptr<const std::string>& reply = node_.topology[index];
      if (reply == nullptr) {
        const bool is_native = format >= TopologyFormat::kRoutingTable;
        reply = std::make_shared<const std::string>(
            EncodeTopology(is_native ? *node_.map : *node_.redirect_map, node_.options.node, format,
                           version, node_.ForwardsCommands()));
      }
      // This follows the post of the reply's map, and precedes that of any later map.
      node_.context.control_loop.Post(loop_.GetIndex(), [this, index, reply] {
        topology_[index] = reply;
        is_topology_requested_ = false;
        ResumeWaiters();
      });
    });
  }
  return topology_[index].get();
}

ControlOperation* Core::AcquireControlOperation(Connection& connection, bool is_administrative) {
  if (control_operation_counts_[is_administrative] == kMaxControlOperationCount) {
    connection.SetStall(Stall::kControlQueue);
    control_waiters_[is_administrative].push_back(&connection);
    poll_timer_->StartIfInactive(kPollInterval);
    return nullptr;
  }
  ++control_operation_counts_[is_administrative];
  connection.AddOperation();
  ControlOperation& operation = control_operations_.Acquire(OperationType::kControl, connection);
  operation.is_administrative = is_administrative;
  return &operation;
}

void Core::RecycleOperation(Operation& operation) {
  switch (operation.type) {
    case OperationType::kControl:
      --control_operation_counts_[static_cast<ControlOperation&>(operation).is_administrative];
      return control_operations_.Release(static_cast<ControlOperation&>(operation));
    case OperationType::kCatalog:
      return catalog_path_.Recycle(static_cast<CatalogOperation&>(operation));
    case OperationType::kScan:
      return scan_path_.Recycle(static_cast<PendingScan&>(operation));
    case OperationType::kStream:
      return stream_path_.Recycle(static_cast<StreamOperation&>(operation));
    case OperationType::kPut:
    case OperationType::kDelete:
      return write_path_.Recycle(static_cast<PendingWrite&>(operation));
    default:
      return read_path_.Recycle(static_cast<PendingRead&>(operation));
  }
}

void Core::Schedule(Connection& connection) {
  if (std::exchange(connection.GetListMembership().is_scheduled, true)) return;
  scheduled_connections_.push_back(&connection);
  advance_call_.Schedule(connection.GetFlowControl().HasWrittenInLastSlice()
                             ? io::WorkClass::kCommit
                             : io::WorkClass::kRead);
}

void Core::AddWaiter(Connection& connection) {
  waiting_connections_.push_back(&connection);
  poll_timer_->StartIfInactive(kPollInterval);
}

void Core::ScheduleFlush(Connection& connection) {
  if (std::exchange(connection.GetListMembership().is_flush_scheduled, true)) return;
  unflushed_connections_.push_back(&connection);
  flush_timer_->StartIfInactive(kFlushDelay);
}

void Core::RecordKeyUse(ClientState& client) {
  if (std::exchange(client.has_used_keys, true)) return;
  loop_.Post(kControlLoop, [&node = node_, source_id = client.source_id] {
    node.primary_pins.AddConnection(source_id, *node.map);
  });
}

void Core::OnConnectionClosed(Connection& connection) {
  if (const ClientState& client = connection.GetClient(); client.has_used_keys) {
    loop_.Post(kControlLoop, [&node = node_, source_id = client.source_id] {
      node.primary_pins.RemoveConnection(source_id);
    });
  }
  GetConnectionCounter(connection.GetClient()).fetch_sub(1);
  access_control_.RemoveConnection(connection);
  std::erase(waiting_connections_, &connection);
  for (auto& waiters : control_waiters_) std::erase(waiters, &connection);
  if (connection.GetListMembership().is_flush_scheduled)
    std::erase(unflushed_connections_, &connection);
  write_path_.RemoveWaiter(connection);
  Schedule(connection);
}

void Core::DrainPipelines() {
  drain_timer_ = loop_.CreateTimer([this, start_time = loop_.GetTime()] {
    const Duration drain_time = loop_.GetTime() - start_time;
    bool is_drained = true;
    for (const auto& connection : connections_) {
      is_drained &= connection->DrainPipeline(drain_time);
    }
    if (is_drained) has_drained_pipelines_ = true;
    drain_timer_->Start(Connection::kDrainPollInterval);
  });
  drain_timer_->Start(Duration::zero());
}

void Core::AddConnection(io::Socket socket, ClientState client) {
  if (std::exchange(client.must_evict, false) &&
      !access_control_.EvictUnauthenticatedConnection()) {
    connection_count_.fetch_sub(1);  // They have all authenticated meanwhile.
    return;
  }
  connections_.push_back(std::make_unique<Connection>(*this, std::move(socket), std::move(client)));
  connections_.back()->GetListMembership().index = connections_.size() - 1;
  delivery_tracker_.RecordArrival(*connections_.back());
  access_control_.AddConnection(*connections_.back());
}

void Core::AdvanceConnections(io::WorkClass work_class) {
  const size_t max_count = scheduled_connections_.size();
  size_t count = 0;
  while (count < max_count && (count == 0 || !loop_.GetScheduler().ShouldYield())) {
    Connection& connection = *scheduled_connections_[count++];
    ListMembership& membership = connection.GetListMembership();
    membership.is_scheduled = false;
    connection.Advance();
    if (connection.IsClosed() && !connection.HasOperations() && !membership.is_scheduled) {
      connections_.back()->GetListMembership().index = membership.index;
      std::swap(connections_[membership.index], connections_.back());
      connections_.pop_back();
    }
  }
  scheduled_connections_.erase(scheduled_connections_.begin(),
                               scheduled_connections_.begin() + count);
  if (!scheduled_connections_.empty()) advance_call_.Schedule(work_class);
}

void Core::ResumeWaiters() {
  std::erase_if(waiting_connections_, [this](Connection* connection) {
    const bool must_wait = connection->GetStall() == Stall::kTopology
                               ? is_topology_requested_
                               : read_path_.IsFlashCongested();
    if (!must_wait) connection->Resume();
    return !must_wait;
  });
  if (ResumeControlWaiters() || !waiting_connections_.empty()) poll_timer_->Start(kPollInterval);
}

bool Core::ResumeControlWaiters() {
  bool has_waiters = false;
  for (size_t index = 0; index < control_waiters_.size(); ++index) {
    std::deque<Connection*>& waiters = control_waiters_[index];
    for (size_t count = control_operation_counts_[index];
         count < kMaxControlOperationCount && !waiters.empty(); ++count) {
      waiters.front()->Resume();
      waiters.pop_front();
    }
    has_waiters |= !waiters.empty();
  }
  return has_waiters;
}

void Core::FlushConnections() {
  for (Connection* const connection : unflushed_connections_) {
    connection->GetListMembership().is_flush_scheduled = false;
    connection->FlushResults();
    Schedule(*connection);
  }
  unflushed_connections_.clear();
}

}  // namespace slotkv::frontend
