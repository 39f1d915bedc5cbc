// The catalog's forms of slotkv::Initializer and slotkv::Optimizer, whose enumerators they share.
#pragma once

#include <cstdint>

namespace slotkv::protocol {

struct Initializer {
  enum class Type : uint8_t { kZeros, kUniform, kNormal, kMaxValue = kNormal };

  bool operator==(const Initializer&) const = default;

  Type type = Type::kZeros;
  double scale = 0;
  uint64_t seed = 0;
};

struct Optimizer {
  enum class Type : uint8_t { kNone, kSgd, kAdagrad, kRowwiseAdagrad, kMaxValue = kRowwiseAdagrad };

  // Returns the count of float32 accumulators that are stored after a row of `dimension` elements.
  uint64_t CountAccumulators(uint64_t dimension) const {
    if (type == Type::kAdagrad) return dimension;
    return type == Type::kRowwiseAdagrad ? 1 : 0;
  }
  bool operator==(const Optimizer&) const = default;

  Type type = Type::kNone;
  double epsilon = 0;
  double initial_accumulator = 0;
};

}  // namespace slotkv::protocol
