#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace slotkv {

// Counts values in logarithmic buckets with a relative error below 1/128. Does not allocate.
// Threads: one at a time.
class Histogram {
 public:
  void Record(uint64_t value);
  void Merge(const Histogram& other);

  uint64_t GetCount() const { return count_; }
  uint64_t GetMaximum() const { return maximum_; }

  // Returns an upper bound of the smallest recorded value that at least `quantile` of the values do
  // not exceed, or 0 if there are none. Requires: 0 < `quantile` <= 1.
  uint64_t GetQuantile(double quantile) const;

 private:
  static constexpr size_t kPrecisionBits = 7;

  std::array<uint64_t, (65 - kPrecisionBits) << kPrecisionBits> buckets_{};
  uint64_t count_ = 0;
  uint64_t maximum_ = 0;
};

}  // namespace slotkv
