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
constexpr size_t kBatchBytes = 64 * kKiB;  // Of retired blocks, per examination of the readers.
constexpr int kMaxStepCount = 16;          // Blocks per call. Each costs a few cache misses.
constexpr int kReclaimStepCount = 4;       // Above the mean number that a change retires.

uint32_t GetGranuleCount(size_t value_size) {
  return RoundUp(sizeof(Block) + value_size, kGranuleBytes) / kGranuleBytes;
}

}  // namespace

ValueCache::ValueCache(std::span<char> bytes, size_t table_limit, const KeyHasher& hasher,
                       EpochDomain& domain, IndexStats& stats)
    : memory_(bytes.data()),
      hasher_(hasher),
      stats_(stats),
      heap_(memory_, table_limit / kGranuleBytes,
            (bytes.size() - EvictionPolicy::GetHistoryBytes(bytes.size())) / kGranuleBytes),
      policy_(memory_, bytes.subspan(GetMaxTableLimit())),
      grace_periods_(domain),
      table_limit_(table_limit),
      pending_table_limit_(table_limit) {}

BlockRef ValueCache::Allocate(std::string_view value, Location location) {
  if (value.size() > heap_.GetBytes() / kMaxValueDivisor) return 0;
  const uint32_t granule_count = GetGranuleCount(value.size());
  BlockRef block_ref = heap_.Allocate(granule_count);
  if (block_ref == 0) {
    Reclaim(/*should_poll=*/true);
    block_ref = heap_.Allocate(granule_count);
  }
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
  Block& block = memory_.GetBlock(block_ref);
  block.packed_location = PackLocation(location);
  StoreBytes(block.GetValue(), value);
  stats_.cache_bytes.Add(block.GetBytes());
  stats_.cached_value_count.Add();
  return block_ref;
}

void ValueCache::Insert(BlockRef block, uint64_t hash) { policy_.Insert(block, hash); }

void ValueCache::InsertReplacement(BlockRef block, BlockRef previous) {
  policy_.InsertReplacement(block, previous);
}

void ValueCache::Remove(BlockRef block) {
  Dequeue(block);
  Retire(block);
}

bool ValueCache::HasRoom(size_t value_size) const {
  return policy_.GetBytes() + value_size + GetReserveBytes() * 3 / 2 < heap_.GetBytes();
}

void ValueCache::Maintain() {
  EvictByPolicy();
  ContinueSweep();
  Reclaim(retired_.GetBytes() >= std::min(kBatchBytes, heap_.GetBytes() / kMinReserveDivisor / 4));
}

bool ValueCache::CollectGarbage() {
  EvictByPolicy();
  ContinueSweep();
  for (int step = 0; step < kMaxStepCount; step += kReclaimStepCount) Reclaim(step == 0);
  return retired_.GetFront() != 0 || sweep_block_ != 0 || IsOverfull();
}

void ValueCache::RaiseTableLimit(size_t limit) {
  for (int step = 0; step < kMaxStepCount && heap_.GetBegin() * kGranuleBytes < limit; ++step) {
    const BlockRef first = heap_.GetBegin();
    const bool is_available_now =
        memory_.GetBlock(first).state == BlockState::kFree && !IsRaisingTableLimit();
    ClaimBlock(first, RoundUp(limit, kGranuleBytes) / kGranuleBytes - first);
    heap_.RemoveFirstBlock();
    if (is_available_now) pending_table_limit_ = table_limit_ = heap_.GetBegin() * kGranuleBytes;
  }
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
}

size_t ValueCache::GetReserveBytes() const {
  return std::min(heap_.GetBytes() / kMinReserveDivisor + fragmentation_bytes_,
                  heap_.GetBytes() / kMaxReserveDivisor);
}

bool ValueCache::IsOverfull() const {
  return policy_.GetBytes() + GetReserveBytes() > heap_.GetBytes();
}

void ValueCache::EvictByPolicy() {
  for (int step = 0; step < kMaxStepCount && IsOverfull(); ++step) {
    const BlockRef candidate = policy_.GetCandidate();
    if (policy_.ConfirmEviction(candidate)) {
      Evict(candidate);
      Retire(candidate);
    }
  }
}

void ValueCache::Evict(BlockRef block_ref) {
  const Block& block = memory_.GetBlock(block_ref);
  Entry& entry = memory_.GetEntry({block.entry_page, block.entry_index});
  const IndexKey key = entry.LoadKey();
  entry.word.Store(EntryWord::MakeUncached(key.size_code, UnpackLocation(block.packed_location)));
  policy_.RecordEviction(block_ref, hasher_.ComputeHash(key));
  Dequeue(block_ref);
  stats_.eviction_count.Add();
}

void ValueCache::Dequeue(BlockRef block) {
  policy_.Remove(block);
  stats_.cache_bytes.Subtract(memory_.GetBlock(block).GetBytes());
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
                                    heap_.GetBytes() / kMaxReserveDivisor);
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
