#include "storage/damage_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/cleaner/victim_selector.h"

namespace slotkv::storage {
namespace {

// Bounds the memory for a device that fails every read. A scan finds the other records of a slot
// once these have been repaired.
constexpr size_t kMaxRecordsPerSlot = 16;

// The key of a record that a scan has reported may be opaque.
auto MakeKeyMatcher(const KeyHasher& hasher, const IndexKey& key) {
  return [&hasher, code = hasher.ComputeCode(key)](const CorruptRecord& record) {
    return hasher.ComputeCode(record.key) == code;
  };
}

}  // namespace

void DamageTable::Start() {
  for (SlotState& state : slots_.GetStates()) {
    if (!state.has_corrupt_records) continue;
    damages_[{state.slot, state.generation}].needs_scan = true;
    Prune(state);
  }
}

void DamageTable::Poll() {
  if (scanned_generation_ == 0 && std::exchange(may_need_scan_, false)) StartNextScan();
  if (corrupt_replay_ordinal_ != 0 && corrupt_replay_ordinal_ < segments_.header.replay_ordinal) {
    corrupt_replay_ordinal_ = 0;
    segments_.Commit([] {});
  }
}

bool DamageTable::IsDamaged(SlotId slot) const {
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr) return false;
  return state->has_corrupt_records ||
         std::ranges::any_of(segments_.damaged_segments, [&](SegmentIndex index) {
           return state->HasGenerationBelow(segments_[index].damage_generation);
         });
}

std::span<const CorruptRecord> DamageTable::ListCorruptRecords(SlotId slot) const {
  const auto found = damages_.find({slot, slots_.GetGeneration(slot)});
  if (found == damages_.end()) return {};
  return found->second.records;
}

const CorruptRecord* DamageTable::FindCorruptRecord(SlotId slot, std::string_view key) const {
  const std::span<const CorruptRecord> records = ListCorruptRecords(slot);
  const auto record = std::ranges::find_if(
      records, MakeKeyMatcher(hasher_, MakeIndexKey(key, context_.digest_secret)));
  return record == records.end() ? nullptr : &*record;
}

void DamageTable::AddCorruptRecord(TableId table, const IndexKey& key) {
  SlotState& state = slots_.GetOrCreate(table.slot);
  const bool is_live = table.kind == TableKind::kLive;
  Damage& damage = damages_[{table.slot, is_live ? state.generation : state.copy_generation}];
  const auto record = std::ranges::find_if(damage.records, MakeKeyMatcher(hasher_, key));
  if (record != damage.records.end()) {
    if (key.IsInline()) record->key = key;
  } else {
    // The keys of a copy change without a commit, so its records are listed after its installation.
    if (is_live && damage.records.size() < kMaxRecordsPerSlot) {
      damage.records.push_back({key, state.committed.sequence});
    } else {
      damage.needs_scan = true;
    }
  }
  if (!state.has_corrupt_records) writer_.QueueMark(state);
  state.has_corrupt_records = true;
  context_.listener->OnDamage(table.slot);
}

void DamageTable::AddCorruptBytes(uint64_t offset) {
  const SegmentIndex segment = context_.geometry.GetSegmentIndex(offset);
  // A survivor segment is listed as free until the cleaner's pass ends.
  if (segments_[segment].entry.kind == SegmentKind::kFree ||
      IsOutsideReplayWindow(segments_, segment) ||
      segments_.GetOrdinal(segment) <= corrupt_replay_ordinal_) {
    return;
  }
  spdlog::warn("the log of partition {} is corrupt near offset {}; recovery will skip that segment",
               context_.partition_index, offset);
  corrupt_replay_ordinal_ = segments_.GetOrdinal(segment);
  context_.SchedulePoll();
}

void DamageTable::RemoveOverwrittenRecords(SlotState& state, std::string_view mutations) {
  const auto found = damages_.find({state.slot, state.generation});
  if (found == damages_.end() || found->second.records.empty()) return;
  std::vector<CorruptRecord>& records = found->second.records;
  VisitMutations(mutations, [&](const protocol::Mutation& mutation) {
    const IndexKey key = MakeIndexKey(mutation.key, context_.digest_secret);
    std::erase_if(records, MakeKeyMatcher(hasher_, key));
  });
  if (records.empty()) Prune(state);
}

void DamageTable::RemoveEndedGenerations(SlotState& state) {
  if (state.has_corrupt_records) Prune(state);
}

void DamageTable::StartNextScan() {
  for (auto& [replica, damage] : damages_) {
    const auto [slot, generation] = replica;
    if (damage.needs_scan && damage.records.empty() && generation == slots_.GetGeneration(slot)) {
      damage.needs_scan = false;
      scanned_generation_ = generation;
      return ContinueScan(slot, {});
    }
  }
}

// The scan reports each corrupt record through AddCorruptRecord().
void DamageTable::ContinueScan(SlotId slot, ScanCursor cursor) {
  reader_.QuerySlot(slot, cursor, {.source = ScanSource::kIntactFlash},
                    [this, slot](const ScanResult& result) {
                      const auto found = damages_.find({slot, scanned_generation_});
                      if (result.status.ok() && !result.next_cursor.is_done &&
                          found != damages_.end() && !found->second.needs_scan) {
                        return ContinueScan(slot, result.next_cursor);
                      }
                      scanned_generation_ = 0;
                      Prune(slots_.GetOrCreate(slot));
                    });
}

void DamageTable::Prune(SlotState& state) {
  state.has_corrupt_records = false;
  for (auto entry = damages_.lower_bound({state.slot, 0});
       entry != damages_.end() && entry->first.first == state.slot;) {
    const ReplicaGeneration generation = entry->first.second;
    const Damage& damage = entry->second;
    const bool is_current =
        generation != 0 && (generation == state.generation || generation == state.copy_generation);
    if (is_current &&
        (!damage.records.empty() || damage.needs_scan || generation == scanned_generation_)) {
      state.has_corrupt_records = true;
      ++entry;
    } else {
      entry = damages_.erase(entry);
    }
  }
  // Also if the flag is unchanged: a kInstall frame replaces the slot's mark and has no such flag.
  writer_.QueueMark(state);
  may_need_scan_ = true;
  context_.SchedulePoll();
}

}  // namespace slotkv::storage
