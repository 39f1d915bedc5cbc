#include "frontend/auth/eviction_order.h"

#include <algorithm>
#include <iterator>

namespace slotkv::frontend {
namespace {

// Bounds the time of one eviction. No node has more TLS handshakes in progress.
constexpr uint64_t kMaxSparedCount = 512;

}  // namespace

void EvictionOrder::AddConnection(uint64_t client_id, uint64_t source_id) {
  if (!source_ids_.emplace(client_id, source_id).second) return;
  ClientIds& ids = client_ids_[source_id];
  if (!ids.empty()) ranks_.erase(ComputeRank(ids));
  ids.insert(client_id);
  ranks_.insert(ComputeRank(ids));
}

void EvictionOrder::RemoveConnection(uint64_t client_id) {
  const auto entry = source_ids_.extract(client_id);
  if (entry.empty()) return;
  ClientIds& ids = client_ids_.at(entry.mapped());
  ranks_.erase(ComputeRank(ids));
  ids.erase(client_id);
  if (ids.empty()) {
    client_ids_.erase(entry.mapped());
  } else {
    ranks_.insert(ComputeRank(ids));
  }
}

uint64_t EvictionOrder::GetMedianVictim() const {
  const ClientIds& ids = client_ids_.at(source_ids_.at(GetNextVictim()));
  return *std::next(ids.begin(), static_cast<int>(std::min((ids.size() - 1) / 2, kMaxSparedCount)));
}

}  // namespace slotkv::frontend
