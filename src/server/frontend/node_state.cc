#include "server/frontend/node_state.h"

#include <openssl/crypto.h>

#include "server/frontend/core.h"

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
      max_connection_count(std::min(
          options.max_connection_count,
          (limits.budget_bytes / 2 + options.connection_reserve_bytes) / kConnectionBytes)),
      start_time(context.control_loop.GetTime()),
      budget(limits.budget_bytes + options.connection_reserve_bytes),
      confirmation(context.host),
      map(MakeEmptyMap()) {
  for (io::EventLoop* const loop : context.loops) {
    cores.push_back(std::make_unique<Core>(*this, *loop));
  }
}

NodeState::~NodeState() = default;

bool NodeState::IsPasswordCorrect(std::string_view password) const {
  if (options.password.empty()) return true;
  const bool is_size_equal = password.size() == options.password.size();
  const char* const expected = is_size_equal ? options.password.data() : password.data();
  return CRYPTO_memcmp(password.data(), expected, password.size()) == 0 && is_size_equal;
}

size_t NodeState::CountConnections() const {
  size_t count = 0;
  for (const auto& core : cores) count += core->GetConnectionCount();
  return count;
}

}  // namespace slotkv::frontend
