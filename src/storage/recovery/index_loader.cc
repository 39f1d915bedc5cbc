#include "storage/recovery/index_loader.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// The skipped keys use the memory that uncommitted entries have while the partition serves.
constexpr size_t kBytesPerSkippedKey = 64;

}  // namespace

void IndexLoader::Start() {
  generations_.assign(kSlotCount, 0);
  for (const SlotState& state : slots_.GetStates()) generations_[state.slot] = state.generation;
}

void IndexLoader::SetEntries(SegmentIndex segment, std::vector<FooterEntry>& entries) {
  segment_offset_ = context_.geometry.GetSegmentOffset(segment);
  entries_.swap(entries);
  next_index_ = 0;
  if (std::ranges::any_of(entries_, &FooterEntry::IsExpiryTime))
    context_.index.ExpectExpiringKeys();
}

IndexLoader::Result IndexLoader::Load() {
  if (!is_first_round_) {
    if (const Result result = InsertSkippedKeys(); result != Result::kDone) return result;
  }
  while (next_index_ < entries_.size()) {
    size_t group_size = std::min(kPrefetchGroupSize, entries_.size() - next_index_);
    if (!context_.index.CanInsert(group_size)) {
      group_size = 1;
      if (NeedsMemory(entries_[next_index_]) && !context_.index.CanInsert(1)) {
        if (ShouldWait()) return Result::kWaiting;
        if (end_rank_ - first_rank_ == 1) return Result::kOverflow;
        if (is_first_round_) {
          SkipEntry(entries_[next_index_++]);
        } else {
          EvictUpperHalf();
        }
        continue;
      }
    }
    ApplyEntries(std::span(entries_).subspan(next_index_, group_size));
    next_index_ += group_size;
  }
  return Result::kDone;
}

bool IndexLoader::NeedsMemory(const FooterEntry& entry) const {
  if (entry.IsTombstone() || !ShouldLoad(entry)) return false;
  return entry.IsExpiryTime() ? context_.index.FindExpiry({entry.slot}, entry.GetKey()) == 0
                              : !context_.index.Find({entry.slot}, entry.GetKey());
}

void IndexLoader::ApplyEntries(std::span<const FooterEntry> entries) {
  PartitionIndex& index = context_.index;
  absl::InlinedVector<const FooterEntry*, kPrefetchGroupSize> selected;
  for (const FooterEntry& entry : entries) {
    if (!ShouldLoad(entry)) continue;
    selected.push_back(&entry);
    index.Prefetch({entry.slot}, entry.GetKey(), Access::kWrite);
  }
  for (const FooterEntry* const entry : selected) {
    const TableId table{entry->slot};
    if (entry->IsExpiryTime()) {
      if (has_skipped_entries_ && !index.Find(table, entry->GetKey())) continue;
      index.SetExpiry(table, entry->GetKey(), entry->GetExpiryTime());
      continue;
    }
    if (has_skipped_entries_) {
      skipped_keys_.erase(SlotKey{entry->slot, entry->key_words, entry->key_size_code});
    }
    if (entry->IsTombstone()) {
      contents_.Erase(table, entry->GetKey());
    } else {
      contents_.Set(table, entry->GetKey(), entry->GetLocation(segment_offset_), std::nullopt);
    }
  }
}

void IndexLoader::SkipEntry(const FooterEntry& entry) {
  has_skipped_entries_ = true;
  if (entry.IsExpiryTime() ||
      skipped_keys_.size() * kBytesPerSkippedKey >= context_.budget.uncommitted_bytes) {
    return;
  }
  // The next round corrects the location, and sets any expiry time.
  const Location location = entry.GetLocation(segment_offset_);
  skipped_keys_[{entry.slot, entry.key_words, entry.key_size_code}] = {location.offset,
                                                                       location.size};
}

IndexLoader::Result IndexLoader::InsertSkippedKeys() {
  for (auto position = skipped_keys_.begin(); position != skipped_keys_.end();) {
    if (!context_.index.CanInsert(1)) return ShouldWait() ? Result::kWaiting : Result::kOverflow;
    const auto& [slot, key_words, key_size_code] = position->first;
    contents_.Set({slot}, {key_words, key_size_code}, position->second, std::nullopt);
    skipped_keys_.erase(position++);
  }
  return Result::kDone;
}

IndexLoader::Result IndexLoader::ReserveUncommittedKeys() {
  size_t absent_count = 0;
  for (const SlotState& state : slots_.GetStates()) {
    for (const auto& entry : state.GetUncommitted()) {
      if (CountMutations(entry->GetMutations()).has_expiry) context_.index.ExpectExpiringKeys();
      absent_count += contents_.CountAbsentKeys({state.slot}, entry->GetMutations());
    }
  }
  const size_t put_count = slots_.GetPool().GetPutCount();
  if (context_.index.CanInsert(put_count) || context_.index.CanInsert(absent_count)) {
    return Result::kDone;
  }
  if (ShouldWait()) return Result::kWaiting;
  // Commit marks lag, so these entries were never all reserved at once, and only their real size is
  // known to fit.
  if (!TryInsertUncommittedKeys()) return Result::kOverflow;
  context_.index.CanInsert(put_count);  // It fails, but the tables keep the memory of the trial.
  return Result::kDone;
}

bool IndexLoader::TryInsertUncommittedKeys() {
  SLOTKV_PROBE("recovery.uncommitted_keys_tried");
  PartitionIndex& index = context_.index;
  std::vector<std::tuple<SlotId, IndexKey, std::optional<Location>>> undo_log;
  bool has_room = true;
  for (const SlotState& state : slots_.GetStates()) {
    const auto insert_key = [&](const protocol::Mutation& mutation) {
      if (!has_room || mutation.type != protocol::MutationType::kPut) return;
      const IndexKey key = MakeIndexKey(mutation.key, context_.digest_secret);
      const std::optional<Location> location = index.Find({state.slot}, key);
      if (location && (location->has_expiry || !mutation.HasExpiry())) return;
      // Nothing is cached yet, so this never waits.
      has_room = index.CanInsert(CountFooterEntries(mutation));
      if (!has_room) return;
      undo_log.emplace_back(state.slot, key, location);
      index.Set({state.slot}, key, {.has_expiry = mutation.HasExpiry()}, std::nullopt, {});
      if (mutation.HasExpiry()) index.SetExpiry({state.slot}, key, mutation.expiry_time_ms);
    };
    for (const auto& entry : state.GetUncommitted())
      VisitMutations(entry->GetMutations(), insert_key);
  }
  for (; !undo_log.empty(); undo_log.pop_back()) {
    const auto& [slot, key, location] = undo_log.back();
    if (location) {
      index.Set({slot}, key, *location, std::nullopt, {});
    } else {
      index.Erase({slot}, key);
    }
  }
  return has_room;
}

bool IndexLoader::ShouldWait() {
  if (!contents_.IsCollecting() && context_.index.GetFill() == IndexFill::kFull) return false;
  contents_.ScheduleCollection();
  return true;
}

bool IndexLoader::StartNextRound() {
  is_first_round_ = false;
  if (std::exchange(has_skipped_entries_, false)) return true;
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
