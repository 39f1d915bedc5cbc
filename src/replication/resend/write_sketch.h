#pragma once

#include <array>
#include <vector>

#include "base/types.h"

namespace slotkv::replication {

// A Bloom filter of the fingerprints that were added in the last `min_age` at least. Its error rate
// grows with their number. A few fingerprints have blocks of their own, so that some of any series
// of new writes miss even if the other blocks are saturated. It takes memory only while not empty.
class WriteSketch {
 public:
  // A generation that is not crowded lasts for `max_age`.
  WriteSketch(size_t memory_bytes, Duration min_age, Duration max_age);

  void AddFingerprint(uint64_t fingerprint, Instant now);
  bool MayContain(uint64_t fingerprint) const;
  void DropOldFingerprints(Instant now);
  void Clear() { older_ = newer_ = {}; }

 private:
  using Block = std::array<uint64_t, 8>;

  struct Generation {
    std::vector<Block> blocks;
    size_t count = 0;
    Instant first_time;
    Instant last_time;
  };
  struct Location {
    size_t block_index = 0;
    Block bits{};
  };

  Location ComputeLocation(uint64_t fingerprint) const;
  Duration GetLifetime(const Generation& generation) const;

  size_t block_count_;  // Of a generation.
  Duration min_age_;
  Duration max_age_;
  Generation newer_;
  Generation older_;
};

}  // namespace slotkv::replication
