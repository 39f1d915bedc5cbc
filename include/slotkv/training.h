// How a table's rows start and learn. See docs/training.md.
#pragma once

#include <cstdint>

namespace slotkv {

// The value of an absent row. It depends only on these fields and the row's ID.
struct Initializer {
  enum class Type : uint8_t { kZeros, kUniform, kNormal };

  // From -`limit` to `limit`.
  static Initializer MakeUniform(double limit, uint64_t seed = 0) {
    return {Type::kUniform, limit, seed};
  }
  static Initializer MakeNormal(double standard_deviation, uint64_t seed = 0) {
    return {Type::kNormal, standard_deviation, seed};
  }
  bool operator==(const Initializer&) const = default;

  Type type = Type::kZeros;
  double scale = 0;
  uint64_t seed = 0;
};

// The rule by which Table::ApplyGradients() changes a row.
struct Optimizer {
  enum class Type : uint8_t { kNone, kSgd, kAdagrad, kRowwiseAdagrad };

  static Optimizer MakeSgd() { return {Type::kSgd}; }
  static Optimizer MakeAdagrad(double epsilon = 1e-10, double initial_accumulator = 0) {
    return {Type::kAdagrad, epsilon, initial_accumulator};
  }
  static Optimizer MakeRowwiseAdagrad(double epsilon = 1e-10, double initial_accumulator = 0) {
    return {Type::kRowwiseAdagrad, epsilon, initial_accumulator};
  }
  bool operator==(const Optimizer&) const = default;

  Type type = Type::kNone;
  double epsilon = 0;
  double initial_accumulator = 0;
};

}  // namespace slotkv
