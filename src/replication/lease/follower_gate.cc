#include "replication/lease/follower_gate.h"

namespace slotkv::replication {
namespace {

// The least time between two requests for the grant of one slot.
constexpr Duration kGrantRequestInterval = std::chrono::milliseconds(250);

}  // namespace

FollowerGate::FollowerGate(bool is_enabled) : slots_(is_enabled ? kSlotCount : 0) {}

bool FollowerGate::Validate(SlotId slot, uint16_t version, const ReadTime& time) const {
  Lease& lease = *slots_[slot].lease.load();
  const uint32_t read_count = lease.read_count.load(std::memory_order_relaxed);
  if (read_count < Lease::kMaxReadCount) {
    lease.read_count.store(read_count + 1, std::memory_order_relaxed);
  }
  const bool is_covered = lease.is_leaderless
                              ? lease.expiry.load() > time.arrival_time ||
                                    SLOTKV_PLANTED_BUG("skip_partner_confirmation")
                              : time.IsCoveredBy(lease.expiry.load(), kUsableReadLeaseDuration);
  if (lease.is_leaderless && is_covered) SLOTKV_PROBE("replication.leaderless_read");
  // A lease is reused only after its grants have ended, so the version is read last.
  return (is_covered || SLOTKV_PLANTED_BUG("skip_read_lease_check")) && GetVersion(slot) == version;
}

bool FollowerGate::ClaimRenewal(SlotId slot, Instant arrival_time) const {
  std::atomic<Instant>& renewal_time = slots_[slot].lease.load()->renewal_time;
  Instant time = renewal_time.load();
  return time <= arrival_time && renewal_time.compare_exchange_strong(time, Instant::max());
}

bool FollowerGate::ClaimGrantRequest(SlotId slot, Instant now) const {
  Instant request_time = slots_[slot].request_time.load();
  return now >= request_time + kGrantRequestInterval &&
         slots_[slot].request_time.compare_exchange_strong(request_time, now);
}

bool FollowerGate::MayAwaitGrant(SlotId slot, Instant now) const {
  const Instant request_time = slots_[slot].request_time.load();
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
  slots_[slot].request_time.store(now - 2 * kFollowerWaitTimeout);
  signal_.NotifyChange(slot);
}

void FollowerGate::SetInvalidatedEntries(SlotId slot, Sequence applied_sequence,
                                         Sequence invalidated_sequence, KeyMask keys) {
  SlotState& state = slots_[slot];
  state.invalidated_sequence.store(invalidated_sequence, std::memory_order_release);
  state.applied_sequence.store(applied_sequence, std::memory_order_release);
  // Readers load `invalidated_keys` first, so this store also publishes the two sequences.
  state.invalidated_keys.store(keys);
  signal_.NotifyChange(slot);
}

}  // namespace slotkv::replication
