#pragma once

#include <algorithm>
#include <atomic>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/clock_drift.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "base/types.h"
#include "replication/lease/change_signal.h"
#include "replication/lease/read_time.h"

namespace slotkv::replication {

// Writes wait this long for a grantee that has died, and at most one renewal interval more.
inline constexpr Duration kReadLeaseDuration = std::chrono::milliseconds(250);
// The part of it on which a follower relies.
inline constexpr Duration kUsableReadLeaseDuration = SubtractDriftMargin(kReadLeaseDuration);
// A read waits this long at a follower, for a grant or a commit, before it is redirected.
inline constexpr Duration kFollowerWaitTimeout = std::chrono::milliseconds(10);

// Asks the leader of a slot for a grant. Threads: the slot's owner core.
class GrantRequester {
 public:
  virtual ~GrantRequester() = default;

  // If the slot has a grant, this serves a claim of FollowerGate::ClaimRenewal().
  virtual void RequestGrant(SlotId slot) = 0;
  // A client may hedge its gets, so every slot that the core follows needs a grant.
  virtual void KeepLeases() = 0;
  // A client gets no response from the leader of `slot`. See leaderless_sessions.h.
  virtual void SuspectLeader(SlotId slot) = 0;
};

// A follower's grants and invalidated keys, as every core sees them. See read_lease.h.
// ReadAuthority calls GetVersion() and IsInvalidated() before a lookup, and afterwards
// Validate(). That sequence writes no shared memory, apart from Lease::read_count.
// Threads: the owner core of a slot calls the methods of the last group; every core the others.
class FollowerGate {
 public:
  // The follower's side of the lease from one core of a leader, or of a leaderless session.
  struct alignas(kCacheLineBytes) Lease {
    static constexpr uint32_t kMaxReadCount = 1024;

    // A leaderless session is a lease of no duration: each read needs a renewal after its arrival.
    const bool is_leaderless = false;
    std::atomic<Instant> expiry{Instant::min()};
    // Since the owner last cleared it, up to kMaxReadCount. Concurrent reads may count as one.
    std::atomic<uint32_t> read_count{0};
    // When the latest renewal was sent, or Instant::max() while a read waits for another.
    std::atomic<Instant> renewal_time{Instant::min()};
  };

  // A set of the keys of one slot, with one bit for all keys that hash to it.
  using KeyMask = uint64_t;
  static constexpr KeyMask kAllKeys = UINT64_MAX;

  explicit FollowerGate(bool is_enabled);

  // Every other method requires this.
  bool IsEnabled() const { return !slots_.empty(); }

  // The version changes whenever a grant begins or ends.
  uint16_t GetVersion(SlotId slot) const { return slots_[slot].version.load(); }
  static bool IsGranted(uint16_t version) { return version % 2 == 1; }
  // Returns whether `version` of `slot` is a grant from the other follower.
  bool IsLeaderless(SlotId slot, uint16_t version) const {
    return IsGranted(version) && slots_[slot].lease.load()->is_leaderless;
  }

  static KeyMask GetKeyMask(std::string_view key) {
    return KeyMask{1} << ComputeChecksum(key) % 64;
  }
  // Returns whether the leader may have committed a write of `key` that is not in the index yet.
  bool IsInvalidated(SlotId slot, std::string_view key) const {
    const KeyMask mask = slots_[slot].invalidated_keys.load();
    return mask != 0 && (mask & GetKeyMask(key)) != 0 &&
           !SLOTKV_PLANTED_BUG("read_invalidated_key");
  }

  // Returns whether the grant of `version` covers a read of `time`.
  // Requires: IsGranted(version).
  // It is not inline, which keeps the validation of a leader's read small enough to be.
  bool Validate(SlotId slot, uint16_t version, const ReadTime& time) const;

  // For a read of an invalidated key. While the slot is granted, the leader has committed no entry
  // above the invalidated sequence. Once that is applied, the read may ignore later invalidations.
  Sequence GetInvalidatedSequence(SlotId slot) const {
    return slots_[slot].invalidated_sequence.load();
  }
  Sequence GetAppliedSequence(SlotId slot) const { return slots_[slot].applied_sequence.load(); }

  // For a read that the lease of its grant does not cover. A renewal that is sent after
  // `arrival_time` confirms it. Returns whether the caller must call the slot's GrantRequester.
  bool ClaimRenewal(SlotId slot, Instant arrival_time) const;
  // For a read without a grant. Returns whether the caller must call the slot's GrantRequester.
  bool ClaimGrantRequest(SlotId slot, Instant now) const;
  // Returns whether a grant has just been requested, or ClaimGrantRequest() would succeed.
  bool MayAwaitGrant(SlotId slot, Instant now) const;

  // Returns whether no core has suspended its standing leases. See lease_demand.h.
  bool OffersStandingLeases() const { return suspension_count_.load() == 0; }

  // Of grants, refusals, renewals and applied sequences.
  ChangeSignal& GetSignal() { return signal_; }

  void SuspendStandingLeases() { ++suspension_count_; }
  void ResumeStandingLeases() { --suspension_count_; }
  // `lease` must outlive every reader.
  void BeginGrant(SlotId slot, Lease& lease);
  void EndGrant(SlotId slot);
  // Redirects the reads that await a grant.
  void RecordRefusal(SlotId slot, Instant now);
  // Requires: `slot` has a grant.
  Lease& GetLease(SlotId slot) const { return *slots_[slot].lease.load(); }
  void PrefetchSlot(SlotId slot) const { PrefetchObject<Access::kWrite>(&slots_[slot]); }
  // `keys` includes those of the entries after `applied_sequence` through `invalidated_sequence`.
  void SetInvalidatedEntries(SlotId slot, Sequence applied_sequence, Sequence invalidated_sequence,
                             KeyMask keys);

 private:
  struct SlotState {
    std::atomic<Lease*> lease{nullptr};
    std::atomic<uint16_t> version{0};
    std::atomic<KeyMask> invalidated_keys{0};
    std::atomic<Sequence> invalidated_sequence{0};
    std::atomic<Sequence> applied_sequence{0};
    mutable std::atomic<Instant> request_time{Instant::min()};
  };

  ChangeSignal signal_;
  std::vector<SlotState> slots_;
  std::atomic<int> suspension_count_{0};
};

}  // namespace slotkv::replication
