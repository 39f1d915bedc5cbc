#include "replication/follower_gate.h"

namespace slotkv::replication {
namespace {

// The least time between two requests for the grant of one slot.
constexpr Duration kGrantRequestInterval = std::chrono::milliseconds(250);

}  // namespace

FollowerGate::FollowerGate(bool is_enabled)
    : slots_(is_enabled ? kSlotCount : 0),
      waits_(slots_.size()),
      invalidation_counts_(is_enabled ? kBucketCount : 0) {}

void FollowerGate::RecordContention(SlotId slot) const {
  std::atomic<bool>& flag = waits_[slot].has_contention;
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

bool FollowerGate::ClaimGrantRequest(SlotId slot, Instant now) const {
  Instant request_time = waits_[slot].request_time.load();
  return now >= request_time + kGrantRequestInterval &&
         waits_[slot].request_time.compare_exchange_strong(request_time, now);
}

bool FollowerGate::MayAwaitGrant(SlotId slot, Instant now) const {
  const Instant request_time = waits_[slot].request_time.load();
  return now < request_time + kFollowerWaitTimeout || now >= request_time + kGrantRequestInterval;
}

void FollowerGate::BeginGrant(SlotId slot, Lease& lease) {
  slots_[slot].lease.store(&lease);
  slots_[slot].version.fetch_add(1);
}

void FollowerGate::EndGrant(SlotId slot) { slots_[slot].version.fetch_add(1); }

void FollowerGate::RecordRefusal(SlotId slot, Instant now) {
  // The readers' time can be that of their request's arrival, which is earlier than `now`.
  waits_[slot].request_time.store(now - 2 * kFollowerWaitTimeout);
}

bool FollowerGate::TakeContention(SlotId slot) {
  std::atomic<bool>& flag = waits_[slot].has_contention;
  return flag.load(std::memory_order_relaxed) && flag.exchange(false, std::memory_order_relaxed);
}

}  // namespace slotkv::replication
