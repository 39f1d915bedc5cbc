#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace slotkv::storage {

// Limits the size of group commits while their core serves lookups (journal/write-pacing.md).
//
// The entries of one commit become durable, are acknowledged and are applied together, and lookups
// wait behind that work. Smaller commits shorten the wait and slow a bulk writer down.
class WritePacer {
 public:
  // Returns how many entries a commit that starts at `now` may hold, or SIZE_MAX for any number.
  // `lookup_count` is the core's total so far.
  size_t ComputeEntryLimit(Instant now, uint64_t lookup_count);
  void RecordCommit(Instant start_time) { commit_time_ = start_time; }

 private:
  Instant commit_time_;
  Instant sample_time_;
  uint64_t sampled_lookup_count_ = 0;
  double lookup_rate_ = 0;  // Per second, between the last two samples.
};

}  // namespace slotkv::storage
