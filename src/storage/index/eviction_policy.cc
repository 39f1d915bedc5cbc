#include "storage/index/eviction_policy.h"

#include <utility>

namespace slotkv::storage {
namespace {

constexpr size_t kHistoryDivisor = 128;
constexpr size_t kProbationDivisor = 50;
// A period ends when the missed values amount to this many times the size of the cache. A lower
// multiple adapts faster and has a lower hit ratio on steady traffic: see journal/cache-policy.md.
constexpr double kPeriodMultiple = 8;
// Larger values count as this size. Otherwise no saturated count could make up for their size.
constexpr size_t kMaxWeightBytes = 2 * kKiB;
constexpr size_t kMaxAgedWordCount = 512;  // Per miss.

}  // namespace

size_t EvictionPolicy::GetHistoryBytes(size_t memory_bytes) {
  return RoundUp(memory_bytes / kHistoryDivisor, kCacheLineBytes);
}

EvictionPolicy::EvictionPolicy(PartitionMemory memory, std::span<char> history)
    : memory_(memory),
      sketch_({reinterpret_cast<uint64_t*>(history.data()), history.size() / sizeof(uint64_t)}) {}

uint8_t EvictionPolicy::RecordMiss(uint64_t hash, size_t value_size) {
  const auto word_count = static_cast<double>(sketch_.GetWordCount());
  const double period_fraction = static_cast<double>(sizeof(Block) + value_size) /
                                 (kPeriodMultiple * static_cast<double>(GetBytes() + 1));
  auto index = static_cast<size_t>(aging_position_);
  aging_position_ =
      std::min(aging_position_ + std::min<double>(period_fraction * word_count, kMaxAgedWordCount),
               word_count);
  for (; index < static_cast<size_t>(aging_position_); ++index) sketch_.HalveWord(index);
  if (index == sketch_.GetWordCount()) {
    aging_position_ = 0;
    ++period_;
  }
  const uint8_t count = std::min<uint8_t>(sketch_.Estimate(hash) + 1, Block::kMaxHitCount);
  sketch_.RaiseTo(hash, count);
  return count;
}

void EvictionPolicy::Insert(BlockRef block_ref, uint8_t hit_count) {
  // While nothing is evicted, values leave probation without a comparison.
  if (probation_.GetBytes() > 2 * GetBytes() / kProbationDivisor) {
    MoveToMainBack(probation_.GetFront());
  }
  Block& block = memory_.GetBlock(block_ref);
  block.state = BlockState::kProbation;
  block.hit_count.Store(hit_count);
  block.period = period_;
  probation_.PushBack(memory_, block_ref);
}

void EvictionPolicy::InsertReplacement(BlockRef block_ref, BlockRef previous_ref) {
  Block& block = memory_.GetBlock(block_ref);
  const Block& previous = memory_.GetBlock(previous_ref);
  block.state = previous.state;
  block.hit_count.Store(previous.hit_count.Load());
  block.period = previous.period;
  GetQueue(block).Insert(memory_, previous_ref, block_ref);
}

void EvictionPolicy::Remove(BlockRef block_ref) {
  GetQueue(memory_.GetBlock(block_ref)).Remove(memory_, block_ref);
}

BlockRef EvictionPolicy::SelectVictim() {
  if (main_.GetFront() == 0) return probation_.GetFront();
  if (const BlockRef sample = memory_.GetBlock(main_.GetFront()).next; sample != 0) {
    MoveToMainBack(IsMoreValuable(main_.GetFront(), sample) ? main_.GetFront() : sample);
  }
  const BlockRef lowest = main_.GetFront();
  if (probation_.GetBytes() <= GetBytes() / kProbationDivisor) return lowest;
  const BlockRef candidate = probation_.GetFront();
  if (!IsMoreValuable(candidate, lowest)) return candidate;
  MoveToMainBack(candidate);
  return lowest;
}

void EvictionPolicy::RecordEviction(BlockRef block_ref, uint64_t hash) {
  sketch_.RaiseTo(hash, UpdateHitCount(memory_.GetBlock(block_ref)));
}

void EvictionPolicy::MoveToMainBack(BlockRef block_ref) {
  Remove(block_ref);
  memory_.GetBlock(block_ref).state = BlockState::kMain;
  main_.PushBack(memory_, block_ref);
}

uint8_t EvictionPolicy::UpdateHitCount(Block& block) const {
  if (block.period != period_) {
    const uint8_t halving_count = period_ - std::exchange(block.period, period_);
    block.hit_count.Store(block.hit_count.Load() >> std::min<uint8_t>(halving_count, 4));
  }
  return block.hit_count.Load();
}

bool EvictionPolicy::IsMoreValuable(BlockRef block_ref, BlockRef other_ref) const {
  Block& block = memory_.GetBlock(block_ref);
  Block& other = memory_.GetBlock(other_ref);
  return UpdateHitCount(block) * std::min(other.GetBytes(), kMaxWeightBytes) >
         UpdateHitCount(other) * std::min(block.GetBytes(), kMaxWeightBytes);
}

}  // namespace slotkv::storage
