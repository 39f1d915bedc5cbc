// Tells, during a rolling upgrade, what the process of each node understands.
//
// An older release refuses a slot map with any additional field. A node therefore states its level
// in its registration token:
// 28 bits of kFeatureMarker, 4 bits of FeatureLevel and 32 random bits.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/slot_map.h"

namespace slotkv::protocol {

// Each level includes the lower ones. Features of the same release share one.
enum class FeatureLevel : uint8_t {
  kFirstRelease = 0,
  kSecondRelease = 1,  // Mutations with an expiry time.
  kThirdRelease = 2,   // The messages and map fields that docs/formats marks with 0.3.0.
};

inline constexpr FeatureLevel kOwnFeatureLevel = FeatureLevel::kThirdRelease;
inline constexpr uint64_t kFeatureMarker = 0x534B56F;

constexpr uint64_t MakeRegistrationToken(FeatureLevel level, uint32_t random_bits) {
  return kFeatureMarker << 36 | uint64_t{static_cast<uint8_t>(level)} << 32 | random_bits;
}

inline FeatureLevel GetFeatureLevel(const NodeInfo& info) {
  if (info.registration_token >> 36 != kFeatureMarker) return FeatureLevel::kFirstRelease;
  return static_cast<FeatureLevel>(info.registration_token >> 32 & 0xF);
}

// Returns the lowest level of the nodes of `map`. One that is down counts, since it may return.
inline FeatureLevel GetClusterFeatureLevel(const SlotMap& map) {
  FeatureLevel level = kOwnFeatureLevel;
  for (const auto& [node, info] : map.nodes) level = std::min(level, GetFeatureLevel(info));
  return level;
}

}  // namespace slotkv::protocol
