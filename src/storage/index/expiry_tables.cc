#include "storage/index/expiry_tables.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

constexpr size_t kScanEntryCount = 128;

}  // namespace

uint64_t ExpiryTables::Find(TableId table_id, const IndexKey& key, uint64_t hash) const {
  const Table* const table = FindTable(table_id);
  const auto position = table == nullptr ? std::nullopt : editor_.Find(*table, key, hash);
  return position ? position->word.GetExpiryTime() : 0;
}

void ExpiryTables::Set(TableId table_id, const IndexKey& key, uint64_t hash, uint64_t time_ms) {
  Table& table = GetOrCreateTable(table_id);
  const EntryWord word = EntryWord::MakeExpiryTime(key.size_code, time_ms);
  const auto position = editor_.Find(table, key, hash);
  if (position) {
    memory_.StoreWord(position->entry, word);
  } else {
    editor_.Insert(table, key, hash, word);
  }
  if (table_id.kind != TableKind::kLive) return;
  if (!position) stats_.expiring_key_count.Add();
  Bounds& bounds = bounds_[table_id.slot];
  bounds = {std::min(bounds.earliest_ms, time_ms), std::min(bounds.scanned_earliest_ms, time_ms)};
}

void ExpiryTables::Erase(TableId table_id, const IndexKey& key, uint64_t hash) {
  Table& table = GetOrCreateTable(table_id);
  const auto position = editor_.Find(table, key, hash);
  if (!position) return;
  editor_.Erase(table, hash, *position);
  if (table_id.kind != TableKind::kLive) return;
  stats_.expiring_key_count.Subtract();
  if (table.key_count.Load() == 0) bounds_.erase(table_id.slot);
}

void ExpiryTables::DropTable(TableId table_id) {
  if (FindTable(table_id) == nullptr) return;
  Table& table = GetOrCreateTable(table_id);
  if (table.root.Load() != 0) dropped_subtrees_.push_back(table.root.Load());
  if (table_id.kind == TableKind::kStaging) {
    staging_tables_.erase(table_id.slot);
    return;
  }
  stats_.expiring_key_count.Subtract(table.key_count.Load());
  table.root.Store(0);
  table.key_count.Store(0);
  bounds_.erase(table_id.slot);
}

void ExpiryTables::PromoteStagingTable(SlotId slot) {
  DropTable({slot});
  const auto staging = staging_tables_.extract(slot);
  if (staging.empty()) return;
  live_tables_[slot].root.Store(staging.mapped().root.Load());
  live_tables_[slot].key_count.Store(staging.mapped().key_count.Load());
  stats_.expiring_key_count.Add(staging.mapped().key_count.Load());
  bounds_[slot] = {0, 0};
}

bool ExpiryTables::CollectGarbage() {
  dropped_words_.clear();
  while (!dropped_subtrees_.empty() && dropped_words_.size() < Leaf::kCapacity / 2) {
    editor_.FreeSubtreeRoot(dropped_subtrees_, dropped_words_);
  }
  return !dropped_subtrees_.empty();
}

uint64_t ExpiryTables::GetEarliestExpiry(SlotId slot) const {
  const auto bounds = bounds_.find(slot);
  return bounds == bounds_.end() ? kNeverExpires : bounds->second.earliest_ms;
}

void ExpiryTables::ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor,
                                   std::vector<IndexEntry>& entries) {
  const auto found = bounds_.find(slot);
  if (found == bounds_.end()) {
    cursor.is_done = true;
    return;
  }
  Bounds& bounds = found->second;
  if (cursor.next_hash == 0) bounds.scanned_earliest_ms = kNeverExpires;
  entries.clear();
  while (!cursor.is_done && entries.size() < kScanEntryCount) {
    editor_.ScanLeaf(live_tables_[slot], cursor, entries);
  }
  std::erase_if(entries, [&](const IndexEntry& entry) {
    const uint64_t expiry_time_ms = PackLocation(entry.location);  // The word's payload.
    bounds.scanned_earliest_ms = std::min(bounds.scanned_earliest_ms, expiry_time_ms);
    return expiry_time_ms > time_ms;
  });
  if (cursor.is_done) bounds.earliest_ms = bounds.scanned_earliest_ms;
}

const Table* ExpiryTables::FindTable(TableId table) const {
  if (table.kind == TableKind::kLive) return &live_tables_[table.slot];
  const auto found = staging_tables_.find(table.slot);
  return found == staging_tables_.end() ? nullptr : &found->second;
}

Table& ExpiryTables::GetOrCreateTable(TableId table) {
  return table.kind == TableKind::kLive ? live_tables_[table.slot] : staging_tables_[table.slot];
}

}  // namespace slotkv::storage
