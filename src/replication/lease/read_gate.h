#pragma once

#include <array>
#include <atomic>

#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "base/types.h"
#include "replication/clock/slot_clock_table.h"
#include "replication/lease/append_times.h"
#include "replication/lease/follower_gate.h"
#include "replication/lease/lease_table.h"
#include "replication/lease/read_time.h"
#include "replication/quorum.h"
#include "replication/write/cut_gate.h"

namespace slotkv::replication {

// A request for a slot without a serving leader is held this long, then refused as retryable.
inline constexpr Duration kHoldTimeout = std::chrono::seconds(3);

// Which clock shows that a lease has not ended. A read that no lease covers needs a confirmation.
enum class ReadMode : uint8_t {
  kLease,        // The node's, which must keep running while the machine is paused.
  kClientClock,  // Also the client's, so no lease covers a request without a send time.
  kConfirm,      // None.
};

// What a node does with requests for one slot.
struct alignas(8) SlotRoute {
  enum class Kind : uint8_t { kHold, kRedirect, kServe };

  // For kServe.
  enum class Access : uint8_t {
    kReadWrite,
    kJointReadWrite,   // Only the support of both `nodes` counts. See provisional_activation.h.
    kReadOnly,         // The leader is changing its followers.
    kReadUntilExpiry,  // The leader is changing. The slot's own expiry replaces any support.
    kFollowerRead,     // Never from GetRoute(). `change_count` is the grant's version.
  };

  bool HoldsWrites() const { return kind == Kind::kHold || access > Access::kJointReadWrite; }
  // Returns whether `nodes` are voters whose support or confirmation validates a read.
  bool HasSupporters() const { return kind == Kind::kServe && access <= Access::kReadOnly; }
  Quorum GetQuorum() const { return Quorum(access != Access::kJointReadWrite); }
  // Returns whether `is_supporter(node)` holds for enough of `nodes`. Requires: HasSupporters().
  template <typename Predicate>
  bool IsSupported(Predicate is_supporter) const {
    return GetQuorum().IsReached(nodes, is_supporter);
  }
  bool IsLedElsewhere() const { return kind == Kind::kRedirect || access == Access::kFollowerRead; }
  // Requires: not kServe.
  SlotRoute ToFollowerRoute(uint16_t grant_version) const {
    return {Kind::kServe, Access::kFollowerRead, grant_version, nodes};
  }

  Kind kind = Kind::kHold;
  Access access = Access::kReadWrite;
  uint16_t change_count = 0;
  // kRedirect: the leader, twice. kServe: the voters whose support counts, possibly repeated.
  std::array<NodeId, 2> nodes{};

  bool operator==(const SlotRoute&) const = default;
};

// The state on which the ReadAuthority of each core decides.
// Threads: the owner core of a slot sets its route; every core reads.
class ReadGate {
 public:
  ReadGate(const LeaseTable& leases, ReadMode mode, bool allows_follower_reads = true)
      : leases_(leases), mode_(mode), follower_gate_(allows_follower_reads) {}

  ReadMode GetMode() const { return mode_; }
  // Returns the ReadTime of a request that has no send time.
  ReadTime GetReadTime(Instant arrival_time) const {
    return mode_ == ReadMode::kLease || SLOTKV_PLANTED_BUG("trust_frozen_clock")
               ? ReadTime::FromNodeClock(arrival_time)
               : ReadTime::WithoutClock(arrival_time);
  }
  // An older routing table may name a witness whose vote another node has taken.
  MapVersion GetMinClaimVersion() const { return min_claim_version_.load(); }
  void RaiseMinClaimVersion(MapVersion version) {
    MapVersion previous = min_claim_version_.load();
    while (previous < version && !min_claim_version_.compare_exchange_weak(previous, version)) {
    }
  }
  const LeaseTable& GetLeases() const { return leases_; }
  template <typename Loop>
  uint64_t GetUnixTimeMs(const Loop& loop) const {
    return leases_.GetUnixTimeEstimator().GetUnixTimeMs(loop);
  }
  SlotClockTable& GetSlotClocks() { return slot_clocks_; }
  const SlotClockTable& GetSlotClocks() const { return slot_clocks_; }
  ChangeSignal& GetSignal() { return signal_; }  // Of routes.
  FollowerGate& GetFollowerGate() { return follower_gate_; }
  const FollowerGate& GetFollowerGate() const { return follower_gate_; }
  AppendTimeTable& GetAppendTimes() { return append_times_; }
  const AppendTimeTable& GetAppendTimes() const { return append_times_; }
  CutGate& GetCutGate() { return cut_gate_; }

  void PrefetchRoute(SlotId slot) const { PrefetchLine(&routes_[slot]); }
  SlotRoute GetRoute(SlotId slot) const { return routes_[slot].load(); }

  // Returns whether this node leads `slot` under a lease that covers `time`, and `route` still
  // holds. Requires: `route` is from GetRoute(), and is kServe.
  bool Validate(SlotId slot, SlotRoute route, const ReadTime& time) const {
    const bool is_supported =
        route.access == SlotRoute::Access::kReadUntilExpiry
            ? time.IsCoveredBy(expiries_[slot].load(), kUsableLeaseDuration)
            : route.IsSupported([&](NodeId node) { return IsCoveredBySupport(node, time); });
    // Support is recorded after the route reflects its map version, so the route is read last.
    return (is_supported || SLOTKV_PLANTED_BUG("skip_lease_check")) && GetRoute(slot) == route;
  }
  bool Validate(SlotId slot, SlotRoute route, Instant arrival_time) const {
    return Validate(slot, route, GetReadTime(arrival_time));
  }

  void SetRoute(SlotId slot, SlotRoute::Kind kind, std::array<NodeId, 2> nodes,
                SlotRoute::Access access = SlotRoute::Access::kReadWrite) {
    const SlotRoute route = GetRoute(slot);
    if (route.kind == kind && route.nodes == nodes && route.access == access) return;
    routes_[slot].store({kind, access, static_cast<uint16_t>(route.change_count + 1), nodes});
    signal_.NotifyChange(slot);
  }

  // Serves the reads that arrive before `expiry`. Only reads of overdue entries use `followers`.
  // Requires: `expiry` is unchanged, or the route has been another one since the previous call.
  void SetExpiringRoute(SlotId slot, std::array<NodeId, 2> followers, Instant expiry) {
    expiries_[slot].store(expiry);
    SetRoute(slot, SlotRoute::Kind::kServe, followers, SlotRoute::Access::kReadUntilExpiry);
  }

 private:
  bool IsCoveredBySupport(NodeId node, const ReadTime& time) const {
    return leases_.GetReceivedSupportTime(node) >
               time.GetMinRequestTime(kUsableShortLeaseDuration) ||
           leases_.GetLongSupportTime(node) > time.GetMinRequestTime(kUsableLeaseDuration);
  }

  const LeaseTable& leases_;
  ReadMode mode_;
  std::atomic<MapVersion> min_claim_version_{0};
  FollowerGate follower_gate_;
  ChangeSignal signal_;
  std::array<std::atomic<SlotRoute>, kSlotCount> routes_{};
  std::array<std::atomic<Instant>, kSlotCount> expiries_{};
  AppendTimeTable append_times_;
  SlotClockTable slot_clocks_{leases_.GetPeerClocks()};
  CutGate cut_gate_;
};

}  // namespace slotkv::replication
