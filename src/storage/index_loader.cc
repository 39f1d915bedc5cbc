#include "storage/index_loader.h"

#include "base/instrumentation.h"

namespace slotkv::storage {

void IndexLoader::Start() {
  generations_.assign(kSlotCount, 0);
  for (const SlotState& state : slots_.GetStates()) generations_[state.slot] = state.generation;
}

void IndexLoader::SetEntries(SegmentIndex segment, std::vector<FooterEntry>& entries) {
  segment_offset_ = context_.geometry.GetSegmentOffset(segment);
  entries_.swap(entries);
  next_index_ = 0;
}

IndexLoader::Result IndexLoader::Load() {
  PartitionIndex& index = context_.index;
  while (next_index_ < entries_.size()) {
    size_t group_size = std::min(kPrefetchGroupSize, entries_.size() - next_index_);
    if (!index.CanInsert(group_size)) {
      group_size = 1;
      const FooterEntry& entry = entries_[next_index_];
      const bool is_in_index = entry.IsExpiryTime()
                                   ? index.FindExpiry({entry.slot}, entry.GetKey()) != 0
                                   : index.Find({entry.slot}, entry.GetKey()).has_value();
      if (!entry.IsTombstone() && ShouldLoad(entry) && !is_in_index && !index.CanInsert(1)) {
        if (ShouldWait()) return Result::kWaiting;
        if (end_rank_ - first_rank_ == 1) return Result::kOverflow;
        EvictUpperHalf();
        continue;
      }
    }
    const auto group = std::span(entries_).subspan(next_index_, group_size);
    next_index_ += group_size;
    absl::InlinedVector<const FooterEntry*, kPrefetchGroupSize> selected;
    for (const FooterEntry& entry : group) {
      if (!ShouldLoad(entry)) continue;
      selected.push_back(&entry);
      index.Prefetch({entry.slot}, entry.GetKey());
    }
    for (const FooterEntry* const entry : selected) {
      if (entry->IsTombstone()) {
        contents_.Erase({entry->slot}, entry->GetKey());
      } else if (entry->IsExpiryTime()) {
        index.SetExpiry({entry->slot}, entry->GetKey(), entry->GetExpiryTime());
      } else {
        contents_.Set({entry->slot}, entry->GetKey(), entry->GetLocation(segment_offset_),
                      std::nullopt);
      }
    }
  }
  return Result::kDone;
}

IndexLoader::Result IndexLoader::ReserveUncommittedKeys() {
  size_t absent_count = 0;
  for (const SlotState& state : slots_.GetStates()) {
    for (const auto& entry : state.GetUncommitted()) {
      absent_count += contents_.CountAbsentKeys({state.slot}, entry->GetMutations());
    }
  }
  if (context_.index.CanInsert(slots_.GetPool().GetPutCount()) ||
      context_.index.CanInsert(absent_count)) {
    return Result::kDone;
  }
  return ShouldWait() ? Result::kWaiting : Result::kOverflow;
}

bool IndexLoader::ShouldWait() {
  if (!contents_.IsCollecting() && context_.index.GetFill() == IndexFill::kFull) return false;
  contents_.ScheduleCollection();
  return true;
}

bool IndexLoader::StartNextRound() {
  first_rank_ = std::exchange(end_rank_, kRankCount);
  return first_rank_ < kRankCount;
}

uint64_t IndexLoader::GetRank(SlotId slot, const IndexKey& key) const {
  return uint64_t{slot} << kHashBits | hasher_.ComputeHash(key) >> (64 - kHashBits);
}

bool IndexLoader::ShouldLoad(const FooterEntry& entry) const {
  const ReplicaGeneration generation = generations_[entry.slot];
  if (generation == 0 || (entry.generation != generation && !SLOTKV_PLANTED_BUG("merge_copy"))) {
    return false;
  }
  if (end_rank_ - first_rank_ == kRankCount) return true;
  const uint64_t rank = GetRank(entry.slot, entry.GetKey());
  return rank >= first_rank_ && rank < end_rank_;
}

void IndexLoader::EvictUpperHalf() {
  SLOTKV_PROBE("recovery.index_overflow");
  end_rank_ = (first_rank_ + end_rank_) / 2;
  for (const SlotState& state : slots_.GetStates()) {
    const uint64_t slot_rank = uint64_t{state.slot} << kHashBits;
    if (context_.index.GetKeyCount(state.slot) == 0) continue;
    if (slot_rank >= end_rank_) {
      contents_.DropTable({state.slot});
    } else if (state.slot == end_rank_ >> kHashBits) {
      std::vector<IndexEntry> entries;
      for (ScanCursor cursor{(end_rank_ - slot_rank) << (64 - kHashBits)}; !cursor.is_done;) {
        entries.clear();
        context_.index.Scan({state.slot}, cursor, entries);
        for (const IndexEntry& entry : entries) contents_.Erase({state.slot}, entry.key);
      }
    }
  }
}

}  // namespace slotkv::storage
