#pragma once

#include <array>
#include <atomic>

#include "base/instrumentation.h"
#include "base/types.h"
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
  };

  bool HoldsWrites() const { return kind == Kind::kHold || access != Access::kReadWrite; }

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
  ReadGate(const LeaseTable& leases, ReadMode mode) : leases_(leases), mode_(mode) {}

  ReadMode GetMode() const { return mode_; }

  SlotRoute GetRoute(SlotId slot) const { return routes_[slot].load(std::memory_order_acquire); }

  // Returns whether a lookup that followed GetRoute() may be answered. `arrival_time` is any time
  // that was read after the request was received. If not, the caller holds the read and repeats it.
  bool Validate(SlotId slot, SlotRoute route, Instant arrival_time) const {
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
  std::array<std::atomic<SlotRoute>, kSlotCount> routes_{};
  std::array<std::atomic<Instant>, kSlotCount> expiries_{};
};

}  // namespace slotkv::replication
