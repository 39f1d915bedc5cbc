#include "replication/lease/follower_gate.h"

namespace slotkv::replication {
namespace {

// The least time between two requests for the grant of one slot.
constexpr Duration kGrantRequestInterval = std::chrono::milliseconds(250);

}  // namespace

FollowerGate::FollowerGate(bool is_enabled)
    : slots_(is_enabled ? kSlotCount : 0),
      waits_(slots_.size()),
      invalidation_counts_(is_enabled ? kBucketCount : 0) {}

bool FollowerGate::Validate(SlotId slot, uint16_t version, const ReadTime& time) const {
  Lease& lease = *slots_[slot].lease.load();
  if (!lease.is_used.load(std::memory_order_relaxed)) {
    lease.is_used.store(true, std::memory_order_relaxed);
  }
  const bool is_covered =
      lease.is_leaderless
          ? IsInLeaderlessWindow(slot, time) && (lease.expiry.load() > time.arrival_time ||
                                                 SLOTKV_PLANTED_BUG("skip_partner_confirmation"))
          : time.IsCoveredBy(lease.expiry.load(), kUsableReadLeaseDuration);
  if (lease.is_leaderless && is_covered) SLOTKV_PROBE("replication.leaderless_read");
  // A lease is reused only after its grants have ended, so the version is read last.
  return (is_covered || SLOTKV_PLANTED_BUG("skip_read_lease_check")) && GetVersion(slot) == version;
}

void FollowerGate::RecordContention(SlotId slot) const {
  std::atomic<bool>& flag = waits_[slot].has_contention;
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

bool FollowerGate::ClaimRenewal(SlotId slot, Instant arrival_time) const {
  std::atomic<Instant>& renewal_time = slots_[slot].lease.load()->renewal_time;
  Instant time = renewal_time.load();
  return time <= arrival_time && renewal_time.compare_exchange_strong(time, Instant::max());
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
  signal_.NotifyChange(slot);
}

void FollowerGate::EndGrant(SlotId slot) {
  slots_[slot].version.fetch_add(1);
  signal_.NotifyChange(slot);
}

void FollowerGate::RecordRefusal(SlotId slot, Instant now) {
  // The readers' time can be that of their request's arrival, which is earlier than `now`.
  waits_[slot].request_time.store(now - 2 * kFollowerWaitTimeout);
  signal_.NotifyChange(slot);
}

bool FollowerGate::TakeContention(SlotId slot) {
  std::atomic<bool>& flag = waits_[slot].has_contention;
  return flag.load(std::memory_order_relaxed) && flag.exchange(false, std::memory_order_relaxed);
}

}  // namespace slotkv::replication
