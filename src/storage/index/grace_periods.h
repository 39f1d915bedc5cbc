#pragma once

#include <cstdint>

#include "base/epoch_domain.h"

namespace slotkv::storage {

// Groups what one writer unlinks into numbered batches, so that it touches the shared state of an
// EpochDomain once per batch. Threads: the writer.
class GracePeriods {
 public:
  explicit GracePeriods(EpochDomain& domain) : domain_(domain) {}

  // Returns the batch of everything that the writer unlinks before its next Poll().
  uint64_t GetOpenBatch() const { return closed_batch_ + 1; }

  // Returns whether no reader can use `batch` any more, as of the last Poll().
  bool HasExpired(uint64_t batch) const { return batch <= expired_batch_; }

  // Like HasExpired(), but examines the readers, and closes `batch` if it is open.
  bool Poll(uint64_t batch) {
    while (!HasExpired(batch)) {
      if (expired_batch_ == closed_batch_) {
        token_ = domain_.Advance();
        ++closed_batch_;
      }
      if (!domain_.IsReclaimable(token_)) return false;
      expired_batch_ = closed_batch_;
    }
    return true;
  }

 private:
  EpochDomain& domain_;
  uint64_t closed_batch_ = 0;
  uint64_t expired_batch_ = 0;
  uint64_t token_ = 0;  // Of `closed_batch_`.
};

}  // namespace slotkv::storage
