#include "frontend/node_state.h"

#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

std::shared_ptr<protocol::SlotMap> MakeEmptyMap() {
  auto map = std::make_shared<protocol::SlotMap>();
  map->ranges.emplace_back().last = kSlotCount - 1;
  return map;
}

}  // namespace

NodeState::NodeState(const server::FrontendOptions& options, const server::FrontendContext& context)
    : options(options),
      context(context),
      limits(options.memory_bytes, context.loops.size()),
      peer_limits(GetForwardedMemoryBytes(options.memory_bytes), context.loops.size()),
      idle_connection_bytes(GetIdleConnectionBytes(options.access.tls)),
      max_connection_count(std::min(
          options.max_connection_count,
          (limits.budget_bytes / 2 + options.connection_reserve_bytes) / idle_connection_bytes)),
      start_time(context.control_loop.GetTime()),
      client_memory(limits.budget_bytes + options.connection_reserve_bytes, limits.headroom_bytes),
      peer_memory(peer_limits.budget_bytes, peer_limits.headroom_bytes),
      confirmation(context.host),
      access(options.access),
      map(MakeEmptyMap()),
      redirect_map(map) {
  for (io::EventLoop* const loop : context.loops) {
    cores.push_back(std::make_unique<Core>(*this, *loop));
  }
  ReadWaiters::ConnectSignals(*this);
}

NodeState::~NodeState() = default;

size_t NodeState::CountConnections() const {
  size_t count = tunnel_count.load();
  for (const auto& core : cores) count += core->GetConnectionCount();
  return count;
}

}  // namespace slotkv::frontend
