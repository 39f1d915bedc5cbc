#include "storage/index/expiry_tables.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

constexpr size_t kScanEntryCount = 128;

}  // namespace

uint64_t ExpiryTables::Find(TableId table_id, KeyCode code) const {
  const Table* const table = FindTable(table_id);
  return table == nullptr ? 0 : editor_.Find(*table, code).word.GetExpiryTime();
}

void ExpiryTables::Set(TableId table_id, KeyCode code, uint64_t time_ms) {
  Table& table = GetOrCreateTable(table_id);
  const TableEditor::Position position = editor_.Find(table, code);
  const Entry entry{code, EntryWord::MakeExpiryTime(time_ms)};
  if (position.is_found) {
    editor_.Replace(position, entry);
  } else {
    editor_.Insert(table, position, entry);
  }
  if (table_id.kind != TableKind::kLive) return;
  if (!position.is_found) stats_.expiring_key_count.Add();
  Bounds& bounds = GetOrCreateBounds(table_id.slot);
  bounds = {std::min(bounds.earliest_ms, time_ms), std::min(bounds.scanned_earliest_ms, time_ms)};
}

void ExpiryTables::Erase(TableId table_id, KeyCode code) {
  Table& table = GetOrCreateTable(table_id);
  const TableEditor::Position position = editor_.Find(table, code);
  if (!position.is_found) return;
  editor_.Erase(table, position, code.hash);
  if (table_id.kind != TableKind::kLive) return;
  stats_.expiring_key_count.Subtract();
  if (table.key_count.Load() == 0) GetOrCreateBounds(table_id.slot) = {};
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
  if (!bounds_.empty()) GetOrCreateBounds(table_id.slot) = {};
}

void ExpiryTables::PromoteStagingTable(SlotId slot) {
  DropTable({slot});
  const auto staging = staging_tables_.extract(slot);
  if (staging.empty()) return;
  live_tables_[slot].root.Store(staging.mapped().root.Load());
  live_tables_[slot].key_count.Store(staging.mapped().key_count.Load());
  stats_.expiring_key_count.Add(staging.mapped().key_count.Load());
  GetOrCreateBounds(slot) = {0, 0};
}

bool ExpiryTables::CollectGarbage() {
  editor_.FreeSubtrees(dropped_subtrees_, dropped_words_);
  return HasGarbage();
}

uint64_t ExpiryTables::GetEarliestExpiry(SlotId slot) const {
  return bounds_.empty() ? kNeverExpires : bounds_[slot / partition_count_].earliest_ms;
}

std::vector<Entry> ExpiryTables::ScanExpiredKeys(SlotId slot, uint64_t time_ms,
                                                 ScanCursor& cursor) {
  if (GetEarliestExpiry(slot) == kNeverExpires) {
    cursor.is_done = true;
    return {};
  }
  Bounds& bounds = GetOrCreateBounds(slot);
  if (cursor.next_hash == 0) bounds.scanned_earliest_ms = kNeverExpires;
  std::vector<Entry> entries = editor_.Scan(live_tables_[slot], cursor, kScanEntryCount);
  std::erase_if(entries, [&](const Entry& entry) {
    const uint64_t expiry_time_ms = entry.word.GetExpiryTime();
    bounds.scanned_earliest_ms = std::min(bounds.scanned_earliest_ms, expiry_time_ms);
    return expiry_time_ms > time_ms;
  });
  if (cursor.is_done) bounds.earliest_ms = bounds.scanned_earliest_ms;
  return entries;
}

ExpiryTables::Bounds& ExpiryTables::GetOrCreateBounds(SlotId slot) {
  if (bounds_.empty()) bounds_.resize(kSlotCount / partition_count_ + 1);
  return bounds_[slot / partition_count_];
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
