#pragma once

#include <array>
#include <atomic>

#include "base/instrumentation.h"
#include "base/types.h"
#include "replication/follower_gate.h"
#include "replication/lease_table.h"

namespace slotkv::replication {

// A request for a slot without a serving leader is held this long, then refused as retryable.
inline constexpr Duration kHoldTimeout = std::chrono::seconds(3);

enum class ReadMode : uint8_t {
  kLease,    // Requires a clock that keeps running while the machine is paused.
  kConfirm,  // Waits for a heartbeat that was sent after the request arrived.
};

// What a node does with requests for one slot.
struct alignas(8) SlotRoute {
  enum class Kind : uint8_t { kHold, kRedirect, kServe };

  // For kServe.
  enum class Access : uint8_t {
    kReadWrite,
    kReadOnly,         // The leader is changing its followers.
    kReadUntilExpiry,  // The leader is changing. The slot's own expiry replaces any support.
    kFollowerRead,     // Only from GetFollowerRoute(). `change_count` is the grant's version.
  };

  bool HoldsWrites() const { return kind == Kind::kHold || access != Access::kReadWrite; }
  // Requires: kRedirect.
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

// Decides on any core whether a lookup in the local index is linearizable. A read calls GetRoute(),
// looks up its keys if the route is kServe, then calls Validate().
// Threads: the owner core of a slot sets its route; every core reads.
class ReadGate {
 public:
  // Reads from followers rely on clocks, so they also need ReadMode::kLease.
  ReadGate(const LeaseTable& leases, ReadMode mode, bool allows_follower_reads = true)
      : leases_(leases),
        mode_(mode),
        follower_gate_(allows_follower_reads && mode == ReadMode::kLease) {}

  ReadMode GetMode() const { return mode_; }
  FollowerGate& GetFollowerGate() { return follower_gate_; }
  const FollowerGate& GetFollowerGate() const { return follower_gate_; }

  SlotRoute GetRoute(SlotId slot) const { return routes_[slot].load(std::memory_order_acquire); }

  // Returns the route for a read of `key` that a follower may answer: kServe, kHold if it should
  // wait for a commit or a grant, or else `redirect`, which is the result of GetRoute().
  SlotRoute GetFollowerRoute(SlotId slot, std::string_view key, SlotRoute redirect,
                             Instant arrival_time) const {
    if (!follower_gate_.IsEnabled()) return redirect;
    const uint16_t version = follower_gate_.GetVersion(slot);
    if (!FollowerGate::IsGranted(version)) {
      return follower_gate_.MayAwaitGrant(slot, arrival_time) ? SlotRoute{} : redirect;
    }
    if (!follower_gate_.IsInvalidated(key)) return redirect.ToFollowerRoute(version);
    follower_gate_.RecordContention(slot);
    return {};
  }

  // Returns whether a lookup that followed GetRoute() may be answered. `arrival_time` is any time
  // that was read after the request was received. If not, the caller holds the read and repeats it.
  bool Validate(SlotId slot, SlotRoute route, Instant arrival_time) const {
    if (route.access == SlotRoute::Access::kFollowerRead) {
      return follower_gate_.Validate(slot, route.change_count, arrival_time);
    }
    const Instant required_time =
        mode_ == ReadMode::kLease ? arrival_time - kUsableLeaseDuration : arrival_time;
    const bool is_supported = leases_.GetReceivedSupportTime(route.nodes[0]) > required_time ||
                              leases_.GetReceivedSupportTime(route.nodes[1]) > required_time ||
                              (route.access == SlotRoute::Access::kReadUntilExpiry &&
                               arrival_time < expiries_[slot].load()) ||
                              SLOTKV_PLANTED_BUG("skip_lease_check");
    // Support is recorded after the route reflects its map version, so the route is read last.
    return is_supported && GetRoute(slot) == route;
  }

  void SetRoute(SlotId slot, SlotRoute::Kind kind, std::array<NodeId, 2> nodes,
                SlotRoute::Access access = SlotRoute::Access::kReadWrite) {
    const SlotRoute route = GetRoute(slot);
    if (route.kind == kind && route.nodes == nodes && route.access == access) return;
    routes_[slot].store({kind, access, static_cast<uint16_t>(route.change_count + 1), nodes},
                        std::memory_order_release);
  }

  // Serves the reads that arrive before `expiry`. `self` is this node, which never supports itself.
  // Requires: ReadMode::kLease, and the route has been another one since the previous call.
  void SetExpiringRoute(SlotId slot, NodeId self, Instant expiry) {
    expiries_[slot].store(expiry);
    SetRoute(slot, SlotRoute::Kind::kServe, {self, self}, SlotRoute::Access::kReadUntilExpiry);
  }

 private:
  const LeaseTable& leases_;
  ReadMode mode_;
  FollowerGate follower_gate_;
  std::array<std::atomic<SlotRoute>, kSlotCount> routes_{};
  std::array<std::atomic<Instant>, kSlotCount> expiries_{};
};

}  // namespace slotkv::replication
