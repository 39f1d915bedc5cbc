// Identifiers, time types and the callback type that every component shares.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace slotkv {

using SlotId = uint16_t;
using NodeId = uint16_t;
using LoopIndex = uint16_t;  // Serving core `i` runs event loop `i`.
using MapVersion = uint64_t;
using Incarnation = MapVersion;  // The map version that registered one process of a node.
using Epoch = MapVersion;        // The map version that published a configuration.
using Sequence = uint64_t;       // Position in one slot's log. The first entry has sequence 1.

inline constexpr size_t kSlotCount = 16384;
inline constexpr size_t kMaxNodeCount = 4096;
inline constexpr NodeId kNoNode = 0xFFFF;
// The event loop of a node that runs heartbeats, the etcd client and the controller.
inline constexpr LoopIndex kControlLoop = 0xFFFF;

inline constexpr size_t kCacheLineBytes = 64;
inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Does not allocate if the captures fit in two pointers.
template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;

// Identifies one log entry of a slot. The log with the greater last position is more up to date.
struct LogPosition {
  Epoch epoch = 0;
  Sequence sequence = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// One process of a node.
struct Member {
  NodeId node = kNoNode;
  Incarnation incarnation = 0;

  auto operator<=>(const Member&) const = default;
};

// Returns the smallest multiple of `alignment` that is at least `value`.
constexpr uint64_t RoundUp(uint64_t value, uint64_t alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

}  // namespace slotkv
