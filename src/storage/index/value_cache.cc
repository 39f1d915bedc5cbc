#include "storage/index/value_cache.h"

#include <utility>

#include "base/bytes.h"
#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// The part of the heap that eviction keeps free, apart from fragmentation, and at most.
constexpr size_t kMinReserveDivisor = 128;
constexpr size_t kMaxReserveDivisor = 8;
// The reserve settles where one allocation in this many needs a sweep.
constexpr size_t kAllocationsPerSweep = 512;
constexpr size_t kFragmentationStepBytes = 2 * kKiB;
constexpr size_t kMaxValueDivisor = 4;     // The part of the heap that one value may take.
constexpr size_t kRecyclerDivisor = 512;   // The part that recycled blocks may take.
constexpr size_t kBatchBytes = 64 * kKiB;  // Of retired blocks, per examination of the readers.
constexpr int kMaxStepCount = 16;          // Blocks per call. Each costs a few cache misses.
constexpr int kReclaimStepCount = 4;       // Above the mean number that a change retires.

// See journal/decisions/storage/cache-policy.md for both.
constexpr size_t kLargeMissCost = 4;  // Of a large value, in misses of small ones.
// Admission is stricter than retention, since a sweep evicts popular values along with the others.
constexpr size_t kAdmissionAgeDivisor = 8;

}  // namespace

ValueCache::ValueCache(const PartitionSpans& spans, size_t table_limit, EvictionHandler on_eviction,
                       EpochDomain& domain, IndexStats& stats)
    : memory_(spans.budget.data()),
      on_eviction_(std::move(on_eviction)),
      stats_(stats),
      heap_(memory_, table_limit / kGranuleBytes, spans.budget.size() / kGranuleBytes),
      policy_(memory_, spans.history),
      grace_periods_(domain),
      recycler_(memory_, grace_periods_, spans.budget.size() / kRecyclerDivisor),
      budget_bytes_(spans.budget.size()),
      table_limit_(table_limit),
      pending_table_limit_(table_limit) {}

BlockRef ValueCache::Allocate(SlotId slot, const IndexKey& key, std::string_view value,
                              Location location) {
  if (value.size() > GetCapacityBytes() / kMaxValueDivisor) return 0;
  const uint32_t granule_count = GetGranuleCount(value.size());
  BlockRef block_ref = heap_.Allocate(granule_count);
  if (block_ref == 0) {
    Reclaim(/*should_poll=*/true);
    block_ref = heap_.Allocate(granule_count);
  }
  if (block_ref == 0 && GrowHeap(loan_end_)) block_ref = heap_.Allocate(granule_count);
  if (block_ref == 0) {
    // The cause is fragmentation unless eviction lags or a stalled reader holds back the reserve.
    if (!IsOverfull() && retired_.GetBytes() <= GetReserveBytes() / 2) StartSweep(granule_count);
    Reclaim(/*should_poll=*/true);
    block_ref = heap_.Allocate(granule_count);
  }
  if (block_ref == 0) {
    SLOTKV_PROBE("cache.allocation_failed");
    return 0;
  }
  fragmentation_bytes_ -=
      std::min(fragmentation_bytes_, kFragmentationStepBytes / kAllocationsPerSweep);
  StoreValue(memory_.GetBlock(block_ref), slot, key, value, location);
  return block_ref;
}

void ValueCache::Insert(BlockRef block, uint64_t hash, CachePriority priority) {
  policy_.Insert(block, hash, priority);
}

void ValueCache::InsertReplacement(BlockRef block, BlockRef previous) {
  policy_.InsertReplacement(block, previous);
}

BlockRef ValueCache::ReuseBlock(BlockRef previous_ref, std::string_view value, Location location) {
  const Block& previous = memory_.GetBlock(previous_ref);
  const BlockRef block_ref = recycler_.Allocate({previous.state, GetGranuleCount(value.size())});
  if (block_ref == 0) return 0;
  SLOTKV_PROBE("cache.block_reused");
  Block& block = memory_.GetBlock(block_ref);
  block.hit_count.Store(previous.hit_count.Load());
  StoreValue(block, previous.slot, previous.GetKey(), value, location);
  return block_ref;
}

void ValueCache::Remove(BlockRef block) {
  CountRemoval(memory_.GetBlock(block));
  policy_.Remove(block);
  Retire(block);
}

void ValueCache::Recycle(BlockRef block) {
  if (!BlockRecycler::AcceptsSize(memory_.GetBlock(block).granule_count)) return Remove(block);
  CountRemoval(memory_.GetBlock(block));
  recycler_.Add(block);
  const size_t max_bytes = GetCapacityBytes() / kRecyclerDivisor;
  for (int step = 0;
       step < kReclaimStepCount && (recycler_.IsFull() || recycler_.GetBytes() > max_bytes);
       ++step) {
    if (const BlockRef oldest = recycler_.RemoveOldest(); oldest != 0) {
      policy_.Remove(oldest);
      Retire(oldest);
    }
  }
}

bool ValueCache::HasRoom(size_t value_size, CachePriority priority) const {
  return policy_.GetBytes(priority) + value_size + GetReserveBytes() * 3 / 2 < GetCapacityBytes();
}

bool ValueCache::AdmitMiss(uint64_t hash, size_t value_size) {
  const size_t weight = ComputeWeight(GetGranuleCount(value_size) * kGranuleBytes);
  if (weight == 1 || HasRoom(value_size, CachePriority::kServing)) return true;
  const bool is_admitted =
      policy_.IsGhost(hash, policy_.GetBytes() / kAdmissionAgeDivisor / weight);
  policy_.AddGhost(hash);
  return is_admitted;
}

size_t ValueCache::ComputeWeight(size_t block_bytes) const {
  if (block_bytes < Block::kMinLargeBytes) return 1;
  const size_t displaced_count =
      block_bytes * stats_.cached_value_count.Get() / (stats_.cache_bytes.Get() + 1);
  return std::clamp<size_t>(displaced_count / kLargeMissCost, 1, Block::kMaxLargeHitCount);
}

void ValueCache::Maintain() {
  EvictByPolicy();
  ContinueSweep();
  Reclaim(retired_.GetBytes() >=
          std::min(kBatchBytes, GetCapacityBytes() / kMinReserveDivisor / 4));
}

bool ValueCache::CollectGarbage() {
  EvictByPolicy();
  ContinueSweep();
  for (int step = 0; step < kMaxStepCount; step += kReclaimStepCount) Reclaim(step == 0);
  return retired_.GetFront() != 0 || sweep_block_ != 0 || IsOverfull();
}

void ValueCache::RaiseTableLimit(size_t limit) {
  limit = std::min(limit, heap_.GetEnd() * kGranuleBytes);  // ResizeLoan() can overshoot briefly.
  for (int step = 0; step < kMaxStepCount && heap_.GetBegin() * kGranuleBytes < limit; ++step) {
    const BlockRef first = heap_.GetBegin();
    const bool is_available_now =
        memory_.GetBlock(first).state == BlockState::kFree && !IsRaisingTableLimit();
    ClaimBlock(first, RoundUp(limit, kGranuleBytes) / kGranuleBytes - first);
    heap_.RemoveFirstBlock();
    if (is_available_now) pending_table_limit_ = table_limit_ = heap_.GetBegin() * kGranuleBytes;
  }
  stats_.cache_capacity_bytes.Set(GetCapacityBytes());
  if (table_limit_ == pending_table_limit_) {
    pending_table_limit_ = heap_.GetBegin() * kGranuleBytes;
    pending_table_limit_batch_ = grace_periods_.GetOpenBatch();
  }
  if (table_limit_ != pending_table_limit_ && grace_periods_.Poll(pending_table_limit_batch_)) {
    SLOTKV_PROBE("cache.memory_given_to_tables");
    table_limit_ = pending_table_limit_;
  }
}

void ValueCache::LowerTableLimit(size_t limit) {
  limit = RoundUp(limit, kGranuleBytes);
  SLOTKV_PROBE("cache.memory_taken_from_tables");
  heap_.ExtendTo(limit / kGranuleBytes);
  pending_table_limit_ = table_limit_ = limit;
  stats_.cache_capacity_bytes.Set(GetCapacityBytes());
}

// Shrinking removes whole blocks. After a grace period, the heap grows back to the exact size.
LoanStatus ValueCache::ResizeLoan(size_t bytes) {
  const BlockRef end = (budget_bytes_ + bytes) / kGranuleBytes;
  loan_end_ = 0;  // Readers may still use the blocks that the heap gives up.
  for (int step = 0; heap_.GetEnd() > std::max(end, heap_.GetBegin()); ++step) {
    if (step == kMaxStepCount) return LoanStatus::kEvicting;
    const BlockRef last = heap_.GetLastBlock();
    const bool is_free = memory_.GetBlock(last).state == BlockState::kFree;
    ClaimBlock(last, UINT32_MAX);
    heap_.RemoveLastBlock();
    if (is_free) GrowHeap(end);  // The block may be most of the heap.
    loan_batch_ = grace_periods_.GetOpenBatch();
  }
  if (heap_.GetEnd() > end) {
    // RaiseTableLimit() has taken a block that reached into the loan, where no table can be.
    SLOTKV_PROBE("cache.loan_taken_from_tables");
    heap_.MoveEmptyHeap(end);
    table_limit_ = std::min(table_limit_, end * kGranuleBytes);
    pending_table_limit_ = std::min(pending_table_limit_, end * kGranuleBytes);
    loan_batch_ = grace_periods_.GetOpenBatch();
  }
  if (!grace_periods_.Poll(loan_batch_)) return LoanStatus::kAwaitingReaders;
  GrowHeap(budget_bytes_ / kGranuleBytes);
  loan_end_ = end;
  stats_.cache_capacity_bytes.Set(GetCapacityBytes());
  stats_.loan_bytes.Set(bytes);
  return LoanStatus::kResized;
}

bool ValueCache::CanGrowHeap(BlockRef end) const {
  return size_t{heap_.GetEnd()} + BlockHeap::kMinGranuleCount <= end;
}

bool ValueCache::GrowHeap(BlockRef end) {
  if (!CanGrowHeap(end)) return false;
  heap_.ExtendEnd(end);
  return true;
}

size_t ValueCache::GetCapacityBytes() const {
  return CanGrowHeap(loan_end_) ? (loan_end_ - heap_.GetBegin()) * kGranuleBytes : heap_.GetBytes();
}

void ValueCache::StoreValue(Block& block, SlotId slot, const IndexKey& key, std::string_view value,
                            Location location) {
  stats_.cache_bytes.Add(block.GetBytes());
  stats_.cached_value_count.Add();
  block.packed_location = PackLocation(location);
  block.key_words = key.words;
  block.slot = slot;
  block.key_size_code = key.size_code;
  StoreBytes(block.GetValue(), value);
}

size_t ValueCache::GetReserveBytes() const {
  return std::min(GetCapacityBytes() / kMinReserveDivisor + fragmentation_bytes_,
                  GetCapacityBytes() / kMaxReserveDivisor);
}

bool ValueCache::IsOverfull() const {
  return policy_.GetBytes() + GetReserveBytes() > GetCapacityBytes();
}

void ValueCache::EvictByPolicy() {
  for (int step = 0; step < kMaxStepCount && IsOverfull(); ++step) {
    const BlockRef candidate = policy_.GetCandidate();
    const Block& block = memory_.GetBlock(candidate);
    if (block.IsRecycled() || policy_.ConfirmEviction(candidate, ComputeWeight(block.GetBytes()))) {
      Evict(candidate);
      Retire(candidate);
    }
  }
}

void ValueCache::Evict(BlockRef block_ref) {
  if (const Block& block = memory_.GetBlock(block_ref); block.IsRecycled()) {
    recycler_.Remove(block_ref);
  } else {
    policy_.RecordEviction(block_ref, on_eviction_(block));
    CountRemoval(block);
    stats_.eviction_count.Add();
  }
  policy_.Remove(block_ref);
}

void ValueCache::CountRemoval(const Block& block) {
  stats_.cache_bytes.Subtract(block.GetBytes());
  stats_.cached_value_count.Subtract();
}

void ValueCache::Retire(BlockRef block_ref) {
  Block& block = memory_.GetBlock(block_ref);
  block.state = BlockState::kRetired;
  block.retirement_batch = grace_periods_.GetOpenBatch();
  retired_.PushBack(memory_, block_ref);
  // Freeing the block will need the headers of its neighbors.
  __builtin_prefetch(&memory_.GetBlock(block_ref - block.preceding_granule_count));
  __builtin_prefetch(&memory_.GetBlock(block_ref + block.granule_count));
}

void ValueCache::Reclaim(bool should_poll) {
  for (int step = 0; step < kReclaimStepCount && retired_.GetFront() != 0; ++step) {
    const BlockRef block = retired_.GetFront();
    const uint64_t batch = memory_.GetBlock(block).retirement_batch;
    if (!(should_poll ? grace_periods_.Poll(batch) : grace_periods_.HasExpired(batch))) return;
    retired_.Remove(memory_, block);
    heap_.Free(block);
  }
}

void ValueCache::ClaimBlock(BlockRef block, uint32_t granule_count) {
  switch (memory_.GetBlock(block).state) {
    case BlockState::kFree:
      heap_.AllocateAt(block, granule_count);
      break;
    case BlockState::kStandby:
    case BlockState::kProbation:
    case BlockState::kMain:
      Evict(block);
      break;
    case BlockState::kRetired:
      retired_.Remove(memory_, block);
      break;
    case BlockState::kSweeping:
      sweep_block_ = 0;
      break;
  }
}

void ValueCache::StartSweep(uint32_t granule_count) {
  if (sweep_block_ == 0) {
    SLOTKV_PROBE("cache.sweep_started");
    BlockRef first = policy_.GetCandidate();
    if (first == 0) return;
    fragmentation_bytes_ = std::min(fragmentation_bytes_ + kFragmentationStepBytes,
                                    GetCapacityBytes() / kMaxReserveDivisor);
    if (memory_.GetBlock(first).granule_count >= granule_count) {
      Evict(first);
      Retire(first);
      return;
    }
    first = heap_.GetCursor();
    if (size_t{first} + granule_count > heap_.GetEnd()) first = heap_.GetBegin();
    ClaimBlock(first, granule_count);
    memory_.GetBlock(first).state = BlockState::kSweeping;
    sweep_block_ = first;
    sweep_granule_count_ = granule_count;
  }
  ContinueSweep();
}

void ValueCache::ContinueSweep() {
  for (int step = 0; step < kMaxStepCount && sweep_block_ != 0; ++step) {
    const uint32_t granule_count = memory_.GetBlock(sweep_block_).granule_count;
    const BlockRef successor = sweep_block_ + granule_count;
    if (granule_count >= sweep_granule_count_ || successor == heap_.GetEnd()) {
      heap_.SetCursor(successor);
      Retire(std::exchange(sweep_block_, 0));
    } else {
      ClaimBlock(successor, sweep_granule_count_ - granule_count);
      heap_.AbsorbSuccessor(sweep_block_);
    }
  }
}

}  // namespace slotkv::storage
