#include "storage/index/eviction_policy.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMemoryBytesPerGhost = 512;
// A third of the usual length, which misses less on steady traffic: see
// journal/decisions/storage/cache-policy.md.
constexpr size_t kProbationDivisor = 30;

uint16_t GetFingerprint(uint64_t hash) { return std::max<uint16_t>(hash, 1); }

}  // namespace

size_t EvictionPolicy::GetHistoryBytes(size_t memory_bytes) {
  return RoundUp(memory_bytes / kMemoryBytesPerGhost * sizeof(Ghost), kCacheLineBytes);
}

EvictionPolicy::EvictionPolicy(PartitionMemory memory, std::span<char> history)
    : memory_(memory),
      ghosts_(reinterpret_cast<Ghost*>(history.data()), history.size() / sizeof(Ghost)),
      ghost_tick_bytes_(ghosts_.size()) {}

bool EvictionPolicy::IsGhost(uint64_t hash, size_t max_age_bytes) {
  const Ghost ghost = GetGhost(hash);
  const uint16_t age = GetGhostTime() - ghost.time;
  return ghost.fingerprint == GetFingerprint(hash) && age * ghost_tick_bytes_ <= max_age_bytes;
}

void EvictionPolicy::Insert(BlockRef block_ref, uint64_t hash, CachePriority priority) {
  Block& block = memory_.GetBlock(block_ref);
  if (priority == CachePriority::kStandby) {
    block.state = BlockState::kStandby;
  } else {
    block.state = IsGhost(hash, GetBytes()) ? BlockState::kMain : BlockState::kProbation;
  }
  block.hit_count.Store(0);
  GetQueue(block).PushBack(memory_, block_ref);
}

void EvictionPolicy::InsertReplacement(BlockRef block_ref, BlockRef previous_ref) {
  Block& block = memory_.GetBlock(block_ref);
  const Block& previous = memory_.GetBlock(previous_ref);
  block.state = previous.state;
  block.hit_count.Store(previous.hit_count.Load());
  GetQueue(block).Insert(memory_, previous_ref, block_ref);
}

void EvictionPolicy::Remove(BlockRef block_ref) {
  GetQueue(memory_.GetBlock(block_ref)).Remove(memory_, block_ref);
}

BlockRef EvictionPolicy::GetCandidate() const {
  if (standby_.GetFront() != 0) return standby_.GetFront();
  return probation_.GetBytes() > GetBytes() / kProbationDivisor ? probation_.GetFront()
                                                                : main_.GetFront();
}

bool EvictionPolicy::ConfirmEviction(BlockRef candidate, size_t weight) {
  Block& block = memory_.GetBlock(candidate);
  const uint8_t hit_count = std::min<size_t>(block.hit_count.Load() / weight, Block::kMaxHitCount);
  if (hit_count == 0) return true;
  Remove(candidate);
  block.hit_count.Store(block.state == BlockState::kMain ? hit_count - 1 : 0);
  block.state = BlockState::kMain;
  main_.PushBack(memory_, candidate);
  return false;
}

void EvictionPolicy::RecordEviction(BlockRef block_ref, uint64_t hash) {
  const Block& block = memory_.GetBlock(block_ref);
  if (block.state != BlockState::kProbation) return;
  ghost_bytes_ += block.GetBytes();
  AddGhost(hash);
}

void EvictionPolicy::AddGhost(uint64_t hash) {
  GetGhost(hash) = {GetFingerprint(hash), GetGhostTime()};
}

}  // namespace slotkv::storage
