#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "storage/index/block_heap.h"
#include "storage/index/block_recycler.h"
#include "storage/index/eviction_policy.h"
#include "storage/index/grace_periods.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// The cached values of one partition. A value never moves. An overwritten or evicted one is
// retired, and its block is freed after a grace period, so overwrites need no compaction. Eviction
// keeps a small part of the heap free, from which new values are allocated without waiting for
// readers. Threads: the owner core.
class ValueCache {
 public:
  // Makes the entry of a block's key refer to the record instead, and returns the key's hash.
  using EvictionHandler = std::function<uint64_t(const Block&)>;

  // Manages the memory of the partition from offset `table_limit` on.
  ValueCache(const PartitionSpans& spans, size_t table_limit, EvictionHandler on_eviction,
             EpochDomain& domain, IndexStats& stats);

  // Copies `value` and returns its block, or null if there is no room. Making room may evict any
  // value. The caller queues the block and stores it in an entry before it calls anything else.
  BlockRef Allocate(SlotId slot, const IndexKey& key, std::string_view value, Location location);
  // Queues an allocated block, either as a new value or in the position of a cached one.
  void Insert(BlockRef block, uint64_t hash, CachePriority priority);
  void InsertReplacement(BlockRef block, BlockRef previous);
  // Like Allocate() and InsertReplacement(), but only from a recycled block, so it evicts nothing.
  BlockRef ReuseBlock(BlockRef previous_ref, std::string_view value, Location location);
  BlockRecycler& GetRecycler() { return recycler_; }
  // Removes a value that no entry refers to any more.
  void Remove(BlockRef block);
  // Like Remove(), for an overwritten value. A later one of its size is likely to take the block.
  void Recycle(BlockRef block);

  // Returns whether a value of `value_size` bytes can be added without evicting one of `priority`
  // or above.
  bool HasRoom(size_t value_size, CachePriority priority) const;

  // Returns whether a value that was read from flash should be cached. One that would displace many
  // others must have been missed before, and the more recently the larger it is.
  bool AdmitMiss(uint64_t hash, size_t value_size);

  // Does the bounded amount of eviction and reclamation that one change pays for.
  void Maintain();
  // Like Maintain(), but reclaims even a small batch. Returns whether work remains.
  bool CollectGarbage();

  // Returns the offset below which the memory belongs to the tables.
  size_t GetTableLimit() const { return table_limit_; }
  // After a loan, the heap can end short of the budget by less than the size of a Block.
  size_t GetMaxTableLimit() const { return budget_bytes_ - kCacheLineBytes; }
  // Takes a bounded step toward a table limit of at least `limit`. Memory that held values is
  // handed over after a grace period. Requires: `limit` <= GetMaxTableLimit().
  void RaiseTableLimit(size_t limit);
  bool IsRaisingTableLimit() const { return table_limit_ != heap_.GetBegin() * kGranuleBytes; }
  // Takes back the memory from `limit` on, which the tables must never have used.
  // Requires: !IsRaisingTableLimit(), and room for a block between `limit` and GetTableLimit().
  void LowerTableLimit(size_t limit);

  // See PartitionIndex::ResizeLoan().
  LoanStatus ResizeLoan(size_t bytes);

 private:
  bool CanGrowHeap(BlockRef end) const;
  // Extends the heap up to `end` and returns true, if a block fits in between.
  bool GrowHeap(BlockRef end);
  // Returns the size of the heap, with the part of the loan that it has not yet taken.
  size_t GetCapacityBytes() const;
  void StoreValue(Block& block, SlotId slot, const IndexKey& key, std::string_view value,
                  Location location);
  // Returns how many hits on a block count as one, given the number of values that it displaces.
  size_t ComputeWeight(size_t block_bytes) const;
  size_t GetReserveBytes() const;
  bool IsOverfull() const;
  void EvictByPolicy();
  // Removes `block` from its queue. Any entry of its value then refers to the record instead.
  void Evict(BlockRef block);
  void CountRemoval(const Block& block);
  void Retire(BlockRef block);
  // Frees a bounded number of retired blocks. Examines the readers only if `should_poll`.
  void Reclaim(bool should_poll);
  // Takes `block` out of whatever use it has. Of a free block it takes `granule_count` at most.
  void ClaimBlock(BlockRef block, uint32_t granule_count);
  void StartSweep(uint32_t granule_count);
  void ContinueSweep();

  PartitionMemory memory_;
  EvictionHandler on_eviction_;
  IndexStats& stats_;
  BlockHeap heap_;
  EvictionPolicy policy_;
  GracePeriods grace_periods_;
  BlockRecycler recycler_;
  size_t fragmentation_bytes_ = 0;  // An estimate of the free memory in blocks that are too small.
  BlockList retired_;               // In batch order.

  // If no free block fits a value, a sweep creates one by growing a block over its successors. Each
  // sweep starts where the last one ended, so that large values end up adjacent.
  BlockRef sweep_block_ = 0;
  uint32_t sweep_granule_count_ = 0;

  const size_t budget_bytes_;
  // The heap grows up to this offset only when it has no free block, since a recall evicts whatever
  // the loan holds.
  BlockRef loan_end_ = 0;
  uint64_t loan_batch_ = 0;  // In which the heap last gave up memory at its end.
  size_t table_limit_;
  // The heap has given up the memory below this offset, which readers may use until the batch
  // expires.
  size_t pending_table_limit_;
  uint64_t pending_table_limit_batch_ = 0;
};

}  // namespace slotkv::storage
