#pragma once

#include <cstddef>

#include "base/split_mix.h"

namespace slotkv::frontend {

// Selects one in `kMean` items of a stream. A random stride cannot resonate with batches that have
// a fixed order. An item outside the sample costs one subtraction per batch.
template <size_t kMean>
class RandomStride {
 public:
  // Calls `visit(index)` for the selected ones of the next `item_count` items.
  template <typename Visitor>
  void VisitSamples(size_t item_count, Visitor visit) {
    for (; skip_count_ < item_count;
         skip_count_ += 1 + DrawSplitMix(random_state_) % (2 * kMean - 1)) {
      visit(skip_count_);
    }
    skip_count_ -= item_count;
  }

 private:
  size_t skip_count_ = 0;  // The items before the next sample.
  uint64_t random_state_ = 0;
};

}  // namespace slotkv::frontend
