#pragma once

#include <cstdint>

#include "base/split_mix.h"
#include "base/types.h"

namespace slotkv::simulation {

struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

// SplitMix64, with distributions that give the same values under every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() { return DrawSplitMix(state_); }

  // Returns a value in [0, limit). Requires: `limit` > 0.
  uint64_t DrawBelow(uint64_t limit) { return DrawBits() % limit; }
  // Returns a value in [minimum, maximum].
  uint64_t DrawBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + DrawBelow(maximum - minimum + 1);
  }
  // Returns true with `probability`.
  bool DrawBool(double probability) {
    return probability > 0 && static_cast<double>(DrawBits() >> 11) * 0x1p-53 < probability;
  }
  Duration DrawDuration(DurationRange range) {
    return Duration(DrawBetween(range.minimum.count(), range.maximum.count()));
  }

 private:
  uint64_t state_;
};

}  // namespace slotkv::simulation
