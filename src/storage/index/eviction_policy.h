#pragma once

#include <span>

#include "storage/index/block_list.h"
#include "storage/index/frequency_sketch.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// Frequency-based admission, after W-TinyLFU. A new value waits in a short probation queue. It then
// enters the main queue only if it has more accesses per byte than the main queue's front, which is
// the lowest of the values that were sampled since the last admission.
//
// Readers count the hits of a cached value in its Block, and the owner counts the misses of other
// keys in a sketch. All counts are halved once per period. Threads: the owner core.
class EvictionPolicy {
 public:
  // Returns the size of the history for a partition of `memory_bytes`.
  static size_t GetHistoryBytes(size_t memory_bytes);

  // `history` is zero-filled.
  EvictionPolicy(PartitionMemory memory, std::span<char> history);

  // Starts loading the history of the key with `hash`.
  void Prefetch(uint64_t hash) const { sketch_.Prefetch(hash); }
  // Counts a miss of the key with `hash`, and returns the `hit_count` for its value.
  uint8_t RecordMiss(uint64_t hash, size_t value_size);

  void Insert(BlockRef block_ref, uint8_t hit_count);
  // Gives `block_ref` the queue position and the hits of `previous_ref`, which stays queued.
  void InsertReplacement(BlockRef block_ref, BlockRef previous_ref);
  void Remove(BlockRef block_ref);

  // Returns the value to evict next. Requires: GetBytes() > 0.
  BlockRef SelectVictim();
  // Call it before Remove() if the key, which has `hash`, remains in the index.
  void RecordEviction(BlockRef block_ref, uint64_t hash);

  size_t GetBytes() const { return probation_.GetBytes() + main_.GetBytes(); }

 private:
  BlockList& GetQueue(const Block& block) {
    return block.state == BlockState::kMain ? main_ : probation_;
  }
  void MoveToMainBack(BlockRef block_ref);
  // Applies the halvings that `block` has missed, and returns its count.
  uint8_t UpdateHitCount(Block& block) const;
  bool IsMoreValuable(BlockRef block_ref, BlockRef other_ref) const;

  PartitionMemory memory_;
  BlockList probation_;
  BlockList main_;
  FrequencySketch sketch_;
  double aging_position_ = 0;  // In the sketch, whose words are halved in turn during a period.
  uint8_t period_ = 0;
};

}  // namespace slotkv::storage
