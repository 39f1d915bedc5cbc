// The wire form of a row update. See docs/formats/batch-protocol.md.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

namespace slotkv::protocol {

// WriteItemHeader::flags: a RowUpdate precedes the mutation, a put whose value is the *operand*.
inline constexpr uint64_t kUpdateFlag = 4;

enum class RowOperator : uint32_t { kNone, kAdd, kApplyGradient };

struct RowUpdate {
  static RowUpdate MakeGradientStep(float learning_rate) {
    return {RowOperator::kApplyGradient, std::bit_cast<uint32_t>(learning_rate)};
  }

  float GetLearningRate() const { return std::bit_cast<float>(learning_rate_bits); }
  bool IsSet() const { return row_operator != RowOperator::kNone; }
  bool IsValid() const {
    if (row_operator == RowOperator::kAdd) return learning_rate_bits == 0;
    return row_operator == RowOperator::kApplyGradient && std::isfinite(GetLearningRate()) &&
           GetLearningRate() >= 0;
  }

  RowOperator row_operator = RowOperator::kNone;
  uint32_t learning_rate_bits = 0;
};
static_assert(sizeof(RowUpdate) == 8);

}  // namespace slotkv::protocol
