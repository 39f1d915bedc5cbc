#pragma once

#include <span>

#include "storage/index/block_list.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// S3-FIFO. A new value waits in a short probation queue and moves to the main queue if it is hit
// there, or if a ghost filter shows that it was evicted from probation recently. The main queue
// reinserts values that were hit. Standby values are in a third queue, which is emptied before any
// other value is evicted; one that was hit moves to the main queue. Threads: the owner core.
class EvictionPolicy {
 public:
  // Returns the size of the history for a partition of `memory_bytes`.
  static size_t GetHistoryBytes(size_t memory_bytes);

  // `history` is zero-filled.
  EvictionPolicy(PartitionMemory memory, std::span<char> history);

  // `hash` is that of the value's key.
  void Insert(BlockRef block_ref, uint64_t hash, CachePriority priority);
  // Gives `block_ref` the queue position and the hits of `previous_ref`, which stays queued.
  void InsertReplacement(BlockRef block_ref, BlockRef previous_ref);
  void Remove(BlockRef block_ref);

  // Returns the value that is next in line for eviction, or null if there is none.
  BlockRef GetCandidate() const;
  // Returns false if the candidate should be kept, after moving it to the back of a queue.
  // `weight` of its hits count as one.
  bool ConfirmEviction(BlockRef candidate, size_t weight);
  // Call it before Remove() if the key remains in the index.
  void RecordEviction(BlockRef block_ref, uint64_t hash);

  void AddGhost(uint64_t hash);
  // A ghost's age is the size of the values that have been evicted from probation since.
  bool IsGhost(uint64_t hash, size_t max_age_bytes);

  // Returns the size of the values of `min_priority` or above.
  size_t GetBytes(CachePriority min_priority = CachePriority::kStandby) const {
    return probation_.GetBytes() + main_.GetBytes() +
           (min_priority == CachePriority::kStandby ? standby_.GetBytes() : 0);
  }

 private:
  struct Ghost {
    uint16_t fingerprint;
    uint16_t time;
  };

  BlockList& GetQueue(const Block& block) {
    if (block.state == BlockState::kStandby) return standby_;
    return block.state == BlockState::kMain ? main_ : probation_;
  }
  Ghost& GetGhost(uint64_t hash) { return ghosts_[(hash >> 32) * ghosts_.size() >> 32]; }
  uint16_t GetGhostTime() const { return ghost_bytes_ / ghost_tick_bytes_; }

  PartitionMemory memory_;
  BlockList standby_;
  BlockList probation_;
  BlockList main_;
  std::span<Ghost> ghosts_;  // Direct-mapped.
  size_t ghost_tick_bytes_;
  uint64_t ghost_bytes_ = 0;  // The total size of the values that were evicted from probation.
};

}  // namespace slotkv::storage
