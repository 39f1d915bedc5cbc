#include "frontend/monitoring/slow_log.h"

namespace slotkv::frontend {
namespace {

// The keys of this many requests may complete interleaved and still have one entry per request.
constexpr size_t kMaxMergeDistance = 8;

}  // namespace

SlowRequest* SlowLog::Add(const SlowRequest& request) {
  for (size_t distance = 1; distance <= std::min(added_count_, kMaxMergeDistance); ++distance) {
    SlowRequest& entry = entries_[(added_count_ - distance) % kCapacity];
    if (entry.arrival_time == request.arrival_time && entry.client_id == request.client_id &&
        entry.command == request.command && entry.cause == request.cause) {
      entry.duration = std::max(entry.duration, request.duration);
      entry.item_count += request.item_count;
      return nullptr;
    }
  }
  SlowRequest& entry = entries_[added_count_++ % kCapacity];
  entry = request;
  entry.id = next_id_.fetch_add(1, std::memory_order_relaxed);
  return &entry;
}

}  // namespace slotkv::frontend
