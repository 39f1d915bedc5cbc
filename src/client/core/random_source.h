#pragma once

#include <algorithm>
#include <cstdint>

#include "base/split_mix.h"
#include "base/types.h"

namespace slotkv::client {

// Request nonces and jitter, from SplitMix64: no value repeats within 2^64 draws.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : state_(seed) {}

  uint64_t DrawNonZero() {
    const uint64_t value = DrawSplitMix(state_);
    return value != 0 ? value : DrawSplitMix(state_);
  }

  // Returns a number of at least 0 and below 1.
  float DrawFraction() { return static_cast<float>(DrawSplitMix(state_) >> 40) / (1 << 24); }

  // Returns a duration between half of `maximum` and `maximum`. Requires: `maximum` >= 2 ns.
  Duration DrawJitter(Duration maximum) {
    const auto half = static_cast<uint64_t>(maximum.count() / 2);
    return maximum - Duration(DrawNonZero() % half);
  }

  // Returns zero after no earlier failure, then a jittered delay that doubles up to `maximum`.
  Duration DrawBackoff(uint32_t earlier_failure_count, Duration maximum) {
    if (earlier_failure_count == 0) return {};
    const Duration delay =
        std::chrono::microseconds(500) * (1 << std::min(earlier_failure_count, 20U));
    return DrawJitter(std::min(delay, maximum));
  }

 private:
  uint64_t state_;
};

}  // namespace slotkv::client
