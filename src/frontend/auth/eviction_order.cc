#include "frontend/auth/eviction_order.h"

#include <algorithm>
#include <iterator>

namespace slotkv::frontend {
namespace {

// Bounds the time of one eviction. No node has more TLS handshakes in progress.
constexpr uint64_t kMaxSparedCount = 512;

}  // namespace

void EvictionOrder::AddConnection(uint64_t client_id, uint64_t source_id, bool is_source_known) {
  const Source source{is_source_known, source_id};
  if (!sources_.emplace(client_id, source).second) return;
  if (!is_source_known) ++unknown_connection_count_;
  std::set<Rank>& ranks = is_source_known ? known_ranks_ : unknown_ranks_;
  ClientIds& ids = client_ids_[source];
  if (!ids.empty()) ranks.erase(ComputeRank(ids));
  ids.insert(client_id);
  ranks.insert(ComputeRank(ids));
}

void EvictionOrder::RemoveConnection(uint64_t client_id) {
  const auto entry = sources_.extract(client_id);
  if (entry.empty()) return;
  const bool is_source_known = entry.mapped().first;
  if (!is_source_known) --unknown_connection_count_;
  std::set<Rank>& ranks = is_source_known ? known_ranks_ : unknown_ranks_;
  ClientIds& ids = client_ids_.at(entry.mapped());
  ranks.erase(ComputeRank(ids));
  ids.erase(client_id);
  if (ids.empty()) {
    client_ids_.erase(entry.mapped());
  } else {
    ranks.insert(ComputeRank(ids));
  }
}

uint64_t EvictionOrder::GetNextVictim() const {
  if (unknown_ranks_.empty()) return known_ranks_.begin()->second;
  const Rank unknown_rank{-unknown_connection_count_, unknown_ranks_.begin()->second};
  return known_ranks_.empty() ? unknown_rank.second
                              : std::min(unknown_rank, *known_ranks_.begin()).second;
}

uint64_t EvictionOrder::GetMedianVictim() const {
  const ClientIds& ids = client_ids_.at(sources_.at(GetNextVictim()));
  return *std::next(ids.begin(), static_cast<int>(std::min((ids.size() - 1) / 2, kMaxSparedCount)));
}

}  // namespace slotkv::frontend
