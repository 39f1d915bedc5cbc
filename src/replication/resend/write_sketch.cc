#include "replication/resend/write_sketch.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"

namespace slotkv::replication {
namespace {

constexpr size_t kBitsPerFingerprint = 4;
constexpr size_t kBitIndexWidth = 9;
// One fingerprint of kSampleDivisor goes to the first 1/kSampleBlockDivisor of the blocks.
constexpr uint64_t kSampleDivisor = 128;
constexpr size_t kSampleBlockDivisor = 8;
// With this many fingerprints per block, one of 5,000 others matches.
constexpr size_t kCrowdedCountPerBlock = 16;

}  // namespace

WriteSketch::WriteSketch(size_t memory_bytes, Duration min_age, Duration max_age)
    : block_count_(std::max(memory_bytes / 2 / sizeof(Block), kSampleBlockDivisor)),
      min_age_(min_age),
      max_age_(max_age) {}

void WriteSketch::AddFingerprint(uint64_t fingerprint, Instant now) {
  if (newer_.blocks.empty()) newer_ = {std::vector<Block>(block_count_), 0, now};
  const Location location = ComputeLocation(fingerprint);
  Block& block = newer_.blocks[location.block_index];
  std::ranges::transform(block, location.bits, block.begin(), std::bit_or());
  ++newer_.count;
  newer_.last_time = now;
}

bool WriteSketch::MayContain(uint64_t fingerprint) const {
  const Location location = ComputeLocation(fingerprint);
  const auto contains_bits = [&](const Generation& generation) {
    return !generation.blocks.empty() &&
           std::ranges::equal(generation.blocks[location.block_index], location.bits,
                              [](uint64_t word, uint64_t bits) { return (word & bits) == bits; });
  };
  return contains_bits(newer_) || contains_bits(older_);
}

void WriteSketch::DropOldFingerprints(Instant now) {
  if (now >= older_.last_time + GetLifetime(older_)) older_ = {};
  if (!newer_.blocks.empty() && now >= newer_.first_time + GetLifetime(newer_)) {
    older_ = std::exchange(newer_, {});
  }
}

WriteSketch::Location WriteSketch::ComputeLocation(uint64_t fingerprint) const {
  const uint64_t hash = ComputeChecksum(AsBytes(fingerprint));
  const size_t sample_block_count = block_count_ / kSampleBlockDivisor;
  const uint64_t index = hash / kSampleDivisor;
  Location location{hash % kSampleDivisor == 0
                        ? index % sample_block_count
                        : sample_block_count + index % (block_count_ - sample_block_count)};
  uint64_t bit_indexes = ComputeChecksum(AsBytes(hash));
  for (size_t count = 0; count < kBitsPerFingerprint; ++count, bit_indexes >>= kBitIndexWidth) {
    location.bits[bit_indexes / 64 % location.bits.size()] |= uint64_t{1} << bit_indexes % 64;
  }
  return location;
}

Duration WriteSketch::GetLifetime(const Generation& generation) const {
  return generation.count > kCrowdedCountPerBlock * block_count_ ? min_age_ : max_age_;
}

}  // namespace slotkv::replication
