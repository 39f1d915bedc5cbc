#include "storage/recovery/index_loader.h"

#include <tuple>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// The skipped keys use the memory that uncommitted entries have while the partition serves.
constexpr size_t kBytesPerSkippedKey = 16;
constexpr size_t kScanCountPerStep = 1024;

}  // namespace

void IndexLoader::Start() {
  generations_.assign(kSlotCount, 0);
  for (const SlotState& state : slots_.GetStates()) generations_[state.slot] = state.generation;
}

void IndexLoader::SetEntries(SegmentIndex segment, std::vector<FooterEntry>& entries) {
  segment_offset_ = context_.geometry.GetSegmentOffset(segment);
  first_entry_number_ += entries_.size();
  entries_.swap(entries);
  next_index_ = 0;
  if (std::ranges::any_of(entries_, &FooterEntry::IsExpiryTime))
    context_.index.ExpectExpiringKeys();
}

IndexLoader::Result IndexLoader::Load() {
  if (should_clear_) {
    if (const Result result = ClearIndex(); result != Result::kDone) return result;
  }
  while (next_index_ < entries_.size()) {
    size_t group_size = std::min(kPrefetchGroupSize, entries_.size() - next_index_);
    if (!context_.index.CanInsert(group_size)) {
      group_size = 1;
      if (NeedsMemory() && !context_.index.CanInsert(1)) {
        if (ShouldWait()) return Result::kWaiting;
        if (!SkipEntry()) return Result::kOverflow;
        continue;
      }
    }
    ApplyEntries(group_size);
  }
  return Result::kDone;
}

IndexLoader::Result IndexLoader::ClearIndex() {
  PartitionIndex& index = context_.index;
  if (is_selected_.empty()) {  // The index has the keys of the first round.
    if (index.GetStats().key_count.Get() + skipped_keys_.size() > index.GetMaxKeyCount()) {
      return Result::kOverflow;
    }
    skipped_keys_ = {};
    is_selected_.resize(first_entry_number_ + entries_.size() + 1);
    for (const SlotState& state : slots_.GetStates()) contents_.DropTable({state.slot});
  }
  if (contents_.IsCollecting()) return Result::kWaiting;
  std::vector<IndexEntry> entries;
  for (size_t scan_count = 0; unrecorded_state_count_ > 0; ++scan_count) {
    if (scan_count == kScanCountPerStep) return Result::kWaiting;
    entries.clear();
    index.Scan({slots_.GetStates()[unrecorded_state_count_ - 1].slot}, cursor_, entries);
    for (const IndexEntry& entry : entries) {
      is_selected_[entry.location.offset / kRecordAlignment] = true;
    }
    if (!cursor_.is_done) continue;
    cursor_ = {};
    --unrecorded_state_count_;
  }
  index.Clear();
  should_clear_ = false;
  first_entry_number_ = next_index_ = 0;
  entries_.clear();
  return Result::kDone;
}

bool IndexLoader::NeedsMemory() const {
  const FooterEntry& entry = entries_[next_index_];
  if (entry.IsTombstone() || !ShouldLoad(next_index_)) return false;
  const std::optional<Location> location = context_.index.Find({entry.slot}, entry.GetKey());
  if (!entry.IsExpiryTime()) return !location;
  return location && location->has_expiry &&
         context_.index.FindExpiry({entry.slot}, entry.GetKey()) == 0;
}

void IndexLoader::ApplyEntries(size_t count) {
  PartitionIndex& index = context_.index;
  absl::InlinedVector<size_t, kPrefetchGroupSize> selected;
  for (const size_t end_index = next_index_ + count; next_index_ < end_index; ++next_index_) {
    if (!ShouldLoad(next_index_)) continue;
    selected.push_back(next_index_);
    index.Prefetch({entries_[next_index_].slot}, entries_[next_index_].GetKey(), Access::kWrite);
  }
  for (const size_t entry_index : selected) {
    const FooterEntry& entry = entries_[entry_index];
    const TableId table{entry.slot};
    if (entry.IsExpiryTime()) {
      index.SetExpiry(table, entry.GetKey(), entry.GetExpiryTime());
      continue;
    }
    if (!skipped_keys_.empty()) skipped_keys_.erase(HashSlotKey(entry));
    if (round_ == Round::kSelection && entry.IsTombstone()) {
      index.Erase(table, entry.GetKey());
    } else if (round_ == Round::kSelection) {
      const Location number{(first_entry_number_ + entry_index) * kRecordAlignment,
                            kRecordAlignment};
      index.Set(table, entry.GetKey(), number, std::nullopt, {});
    } else if (entry.IsTombstone()) {
      contents_.Erase(table, entry.GetKey());
    } else {
      contents_.Set(table, entry.GetKey(), entry.GetLocation(segment_offset_), std::nullopt);
    }
  }
}

bool IndexLoader::SkipEntry() {
  const FooterEntry& entry = entries_[next_index_++];
  has_overflowed_ = true;
  if (round_ == Round::kFirst && !entry.IsExpiryTime() &&
      skipped_keys_.size() * kBytesPerSkippedKey < context_.budget.uncommitted_bytes) {
    skipped_keys_.insert(HashSlotKey(entry));
  }
  return round_ != Round::kFinal && rank_count_ > 1;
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
  context_.index.CanInsert(0);          // The failure would otherwise count as a full index.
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
  const bool has_overflowed = std::exchange(has_overflowed_, false);
  if (round_ != Round::kSelection) {
    return (has_overflowed || context_.index.GetFill() == IndexFill::kFull) && StartSelection();
  }
  if (has_overflowed) {
    rank_count_ /= 2;
  } else {
    unrecorded_state_count_ = slots_.GetStates().size();
    first_rank_ += rank_count_;
    if (first_rank_ == kRankCount) round_ = Round::kFinal;
  }
  should_clear_ = true;
  return true;
}

bool IndexLoader::StartSelection() {
  if (round_ != Round::kFirst) return false;
  SLOTKV_PROBE("recovery.index_overflow");
  round_ = Round::kSelection;
  should_clear_ = true;
  return true;
}

uint64_t IndexLoader::HashSlotKey(const FooterEntry& entry) const {
  return hasher_.ComputeHash(entry.GetKey()) + entry.slot;
}

bool IndexLoader::ShouldLoad(size_t index) const {
  const FooterEntry& entry = entries_[index];
  const ReplicaGeneration generation = generations_[entry.slot];
  if (generation == 0 || (entry.generation != generation && !SLOTKV_PLANTED_BUG("merge_copy"))) {
    return false;
  }
  if (round_ == Round::kFirst) return true;
  if (round_ == Round::kFinal) {
    // The time of an earlier put finds no key.
    return entry.IsExpiryTime() || is_selected_.at(first_entry_number_ + index);
  }
  return !has_overflowed_ && !entry.IsExpiryTime() &&
         HashSlotKey(entry) % kRankCount - first_rank_ < rank_count_;
}

}  // namespace slotkv::storage
