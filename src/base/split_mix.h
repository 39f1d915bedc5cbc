// The SplitMix64 generator. It is not cryptographic.
#pragma once

#include <cstdint>

namespace slotkv {

// A bijection that scatters consecutive inputs. It maps zero to zero.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

// Advances `state` and returns the next value. No value repeats within 2^64 draws.
constexpr uint64_t DrawSplitMix(uint64_t& state) { return MixBits(state += 0x9E3779B97F4A7C15); }

}  // namespace slotkv
