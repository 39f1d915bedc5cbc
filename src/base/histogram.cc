#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace slotkv {

void Histogram::Record(uint64_t value) {
  const size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  ++buckets_[(shift << kPrecisionBits) + (value >> shift)];
  ++count_;
  maximum_ = std::max(maximum_, value);
}

void Histogram::Merge(const Histogram& other) {
  for (size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

uint64_t Histogram::GetQuantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count < rank) continue;
    const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
    const uint64_t mantissa = index - (shift << kPrecisionBits);
    return std::min(maximum_, ((mantissa + 1) << shift) - 1);
  }
  return maximum_;
}

}  // namespace slotkv
