#pragma once

#include <atomic>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/types.h"

namespace slotkv::replication {

// A read waits this long at a follower, for a grant or a commit, before it is redirected.
inline constexpr Duration kFollowerWaitTimeout = std::chrono::milliseconds(10);

// Asks the leader of a slot for a grant. Threads: the slot's owner core.
class GrantRequester {
 public:
  virtual ~GrantRequester() = default;

  virtual void RequestGrant(SlotId slot) = 0;
};

// Decides on any core whether a lookup in a follower's index is linearizable. See read_lease.h.
// A read calls GetVersion(), then IsInvalidated() for each key, looks the keys up, and calls
// Validate(). That sequence writes no shared memory, apart from one flag per lease renewal.
// Threads: the owner core of a slot calls the methods of the last group; every core the others.
class FollowerGate {
 public:
  // The follower's side of the lease from one core of a leader.
  struct alignas(kCacheLineBytes) Lease {
    std::atomic<Instant> expiry{Instant::min()};
    std::atomic<bool> is_used{false};  // Since the owner last cleared it.
  };

  // Identifies the keys that are invalidated together.
  using Bucket = uint32_t;

  explicit FollowerGate(bool is_enabled);

  // Every other method requires this.
  bool IsEnabled() const { return !slots_.empty(); }

  // The version changes whenever a grant begins or ends.
  uint16_t GetVersion(SlotId slot) const { return slots_[slot].version.load(); }
  static bool IsGranted(uint16_t version) { return version % 2 == 1; }

  static Bucket GetBucket(std::string_view key) { return ComputeChecksum(key) % kBucketCount; }
  // Returns whether the leader may have committed a write of `key` that is not in the index yet.
  bool IsInvalidated(std::string_view key) const {
    return invalidation_counts_[GetBucket(key)].load() != 0 &&
           !SLOTKV_PLANTED_BUG("read_invalidated_key");
  }

  // Returns whether the grant of `version` covers a read that was received before `arrival_time`.
  // Requires: IsGranted(version).
  bool Validate(SlotId slot, uint16_t version, Instant arrival_time) const {
    Lease& lease = *slots_[slot].lease.load();
    if (!lease.is_used.load(std::memory_order_relaxed)) {
      lease.is_used.store(true, std::memory_order_relaxed);
    }
    // A lease is reused only after its grants have ended, so the version is read last.
    return (arrival_time < lease.expiry.load() || SLOTKV_PLANTED_BUG("skip_read_lease_check")) &&
           GetVersion(slot) == version;
  }

  // For a read of an invalidated key. While the slot is granted, the leader has committed no entry
  // above the invalidated sequence. Once that is applied, the read may ignore later invalidations.
  Sequence GetInvalidatedSequence(SlotId slot) const { return waits_[slot].invalidated.load(); }
  Sequence GetAppliedSequence(SlotId slot) const { return waits_[slot].applied.load(); }
  // Makes the owner invalidate the slot's next entries as late as possible.
  void RecordContention(SlotId slot) const;

  // For a read without a grant. Returns whether the caller must call the slot's GrantRequester.
  bool ClaimGrantRequest(SlotId slot, Instant now) const;
  // Returns whether a grant has just been requested, or ClaimGrantRequest() would succeed.
  bool MayAwaitGrant(SlotId slot, Instant now) const;

  // `lease` must outlive every reader.
  void BeginGrant(SlotId slot, Lease& lease);
  void EndGrant(SlotId slot);
  // Redirects the reads that await a grant.
  void RecordRefusal(SlotId slot, Instant now);
  // The calls for one bucket nest.
  void Invalidate(Bucket bucket) { invalidation_counts_[bucket].fetch_add(1); }
  void Revalidate(Bucket bucket) { invalidation_counts_[bucket].fetch_sub(1); }
  void SetInvalidatedSequence(SlotId slot, Sequence sequence) {
    waits_[slot].invalidated.store(sequence);
  }
  void SetAppliedSequence(SlotId slot, Sequence sequence) {
    waits_[slot].applied.store(sequence, std::memory_order_release);
  }
  // Returns whether RecordContention() was called since the previous call.
  bool TakeContention(SlotId slot);

 private:
  static constexpr size_t kBucketCount = 32768;

  // What every read loads. Writes of keys do not change it.
  struct SlotState {
    std::atomic<Lease*> lease{nullptr};
    std::atomic<uint16_t> version{0};
  };

  struct WaitState {
    std::atomic<Sequence> invalidated{0};
    std::atomic<Sequence> applied{0};
    mutable std::atomic<Instant> request_time{Instant::min()};
    mutable std::atomic<bool> has_contention{false};
  };

  std::vector<SlotState> slots_;
  std::vector<WaitState> waits_;
  std::vector<std::atomic<uint32_t>> invalidation_counts_;  // By bucket.
};

}  // namespace slotkv::replication
