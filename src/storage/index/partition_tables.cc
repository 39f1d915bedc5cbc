#include "storage/index/partition_tables.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kNearlyFullPercent = 90;
constexpr size_t kFullPercent = 95;
// Memory beyond the expected inserts, so that CanInsert() rarely has to wait for a grace period.
constexpr size_t kMaxHeadroomBytes = 256 * kKiB;
constexpr size_t kHeadroomDivisor = 32;
constexpr size_t kScanEntryCount = 128;
constexpr int kLimitStepCount = 4;  // Per call of CollectGarbage().

}  // namespace

// Keeps the version of a live table odd for its lifetime, unless an atomic update already does.
class PartitionTables::Update {
 public:
  Update(PartitionTables& tables, TableId table)
      : tables_(tables),
        slot_(table.slot),
        is_outermost_(table.kind == TableKind::kLive &&
                      tables.slots_[slot_].version.Load() % 2 == 0),
        key_count_(tables.GetKeyCount(slot_)) {
    if (is_outermost_) tables_.BeginAtomicUpdate(slot_);
  }
  Update(const Update&) = delete;
  Update& operator=(const Update&) = delete;

  ~Update() {
    if (is_outermost_) tables_.EndAtomicUpdate(slot_);
    tables_.stats_.key_count.Add(tables_.GetKeyCount(slot_) - key_count_);
    tables_.stats_.index_bytes.Set(tables_.allocator_.GetUsedBytes());
  }

 private:
  PartitionTables& tables_;
  SlotId slot_;
  bool is_outermost_;
  uint64_t key_count_;
};

PartitionTables::PartitionTables(std::span<char> bytes, std::span<SlotHeader> slots,
                                 std::span<Table> expiry_tables, size_t slot_count,
                                 const KeyHasher& hasher, EpochDomain& domain)
    : memory_(bytes.data()),
      slots_(slots),
      slot_count_(slot_count),
      hasher_(hasher),
      allocator_(memory_, 2 * slot_count),
      editor_(memory_, hasher, allocator_),
      expiries_(memory_, expiry_tables, editor_, stats_),
      cache_(bytes, allocator_.GetLimit(), hasher, domain, stats_),
      prefetcher_(memory_) {
  stats_.index_limit_bytes.Set(cache_.GetMaxTableLimit() * kNearlyFullPercent / 100);
  AdjustTableLimit();
}

void PartitionTables::Prefetch(TableId table, const IndexKey& key) const {
  prefetcher_.Add(GetTable(table), key, hasher_.ComputeHash(key));
}

std::optional<Location> PartitionTables::Find(TableId table, const IndexKey& key) const {
  const auto position = FindPosition(GetTable(table), key, hasher_.ComputeHash(key));
  if (!position) return std::nullopt;
  return memory_.GetLocation(position->word);
}

std::optional<Location> PartitionTables::Set(TableId table_id, const IndexKey& key,
                                             Location location,
                                             std::optional<std::string_view> value) {
  const uint64_t hash = hasher_.ComputeHash(key);
  Table& table = GetOrCreateTable(table_id);
  const auto position = FindPosition(table, key, hash);
  std::optional<Location> previous_location;
  if (position) previous_location = memory_.GetLocation(position->word);

  const bool should_cache =
      value && ((position && position->word.IsCached()) || cache_.HasRoom(value->size()));
  const BlockRef block = should_cache ? cache_.Allocate(*value, location) : 0;
  // The allocation may have evicted the previous value.
  const EntryWord previous_word =
      position ? memory_.GetEntry(position->entry).word.Load() : EntryWord{};
  EntryWord word = EntryWord::MakeUncached(key.size_code, location);
  if (block != 0) {
    word = EntryWord::MakeCached(key.size_code, block, value->size(), location.has_expiry);
    if (previous_word.IsCached()) {
      cache_.InsertReplacement(block, previous_word.GetBlock());
    } else {
      cache_.Insert(block, hash);
    }
  }

  if (const Update update(*this, table_id); position) {
    memory_.StoreWord(position->entry, word);
    if (previous_word.HasExpiry() && !location.has_expiry) expiries_.Erase(table_id, key, hash);
  } else {
    editor_.Insert(table, key, hash, word);
  }

  if (previous_word.IsCached()) cache_.Remove(previous_word.GetBlock());
  if (should_cache || previous_word.IsCached()) cache_.Maintain();
  CountSet(!position);
  return previous_location;
}

void PartitionTables::SetExpiry(TableId table, const IndexKey& key, uint64_t time_ms) {
  const uint64_t hash = hasher_.ComputeHash(key);
  const auto position = editor_.Find(GetTable(table), key, hash);
  if (!position || !position->word.HasExpiry()) return;
  {
    const Update update(*this, table);
    expiries_.Set(table, key, hash, time_ms);
  }
  CountSet(/*has_inserted=*/true);
}

void PartitionTables::ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor,
                                      std::vector<IndexEntry>& entries) {
  expiries_.ScanExpiredKeys(slot, time_ms, cursor, entries);
  for (IndexEntry& entry : entries) entry.location = Find({slot}, entry.key).value();
}

std::optional<Location> PartitionTables::Erase(TableId table, const IndexKey& key) {
  const uint64_t hash = hasher_.ComputeHash(key);
  const auto position = FindPosition(GetTable(table), key, hash);
  if (!position) return std::nullopt;
  const Location location = memory_.GetLocation(position->word);
  {
    const Update update(*this, table);
    editor_.Erase(GetOrCreateTable(table), hash, *position);
    if (location.has_expiry) expiries_.Erase(table, key, hash);
  }
  if (position->word.IsCached()) {
    cache_.Remove(position->word.GetBlock());
    cache_.Maintain();
  }
  return location;
}

bool PartitionTables::Relocate(TableId table, const IndexKey& key, Location from, Location to) {
  const auto position = FindPosition(GetTable(table), key, hasher_.ComputeHash(key));
  if (!position || memory_.GetLocation(position->word) != from) return false;
  to.has_expiry = from.has_expiry;
  if (position->word.IsCached()) {
    memory_.GetBlock(position->word.GetBlock()).packed_location = PackLocation(to);
  } else {
    memory_.StoreWord(position->entry, EntryWord::MakeUncached(key.size_code, to));
  }
  return true;
}

// Every later store to the table is a release store, so a reader that sees one sees this version.
void PartitionTables::BeginAtomicUpdate(SlotId slot) {
  const uint64_t version = slots_[slot].version.Load();
  SLOTKV_CHECK(version % 2 == 0, "slot {} already has an atomic update", slot);
  slots_[slot].version.Store(version + 1);
}

void PartitionTables::EndAtomicUpdate(SlotId slot) {
  const uint64_t version = slots_[slot].version.Load();
  SLOTKV_CHECK(version % 2 == 1, "slot {} has no atomic update", slot);
  slots_[slot].version.Store(version + 1);
}

void PartitionTables::FillCache(SlotId slot, const IndexKey& key, Location location,
                                std::string_view value) {
  const uint64_t hash = hasher_.ComputeHash(key);
  const auto position = FindPosition(slots_[slot].table, key, hash);
  if (!position || position->word.IsCached() || position->word.GetLocation() != location) return;
  if (const BlockRef block = cache_.Allocate(value, location); block != 0) {
    cache_.Insert(block, hash);
    memory_.StoreWord(position->entry, EntryWord::MakeCached(key.size_code, block, value.size(),
                                                             location.has_expiry));
  }
  cache_.Maintain();
}

void PartitionTables::Scan(TableId table, ScanCursor& cursor,
                           std::vector<IndexEntry>& entries) const {
  const size_t end_size = entries.size() + kScanEntryCount;
  while (!cursor.is_done && entries.size() < end_size) {
    editor_.ScanLeaf(GetTable(table), cursor, entries);
  }
}

std::optional<protocol::Mutation> PartitionTables::FindCachedPut(SlotId slot,
                                                                 const IndexKey& key) const {
  if (key.size_code == IndexKey::kDigestSizeCode) return std::nullopt;
  const auto position = editor_.Find(slots_[slot].table, key, hasher_.ComputeHash(key));
  if (!position || !position->word.IsCached()) return std::nullopt;
  return protocol::Mutation{
      .key = AsBytes(key.words).substr(0, key.size_code),
      .value = {memory_.GetBlock(position->word.GetBlock()).GetValue(),
                position->word.GetValueSize()},
      .expiry_time_ms = position->word.HasExpiry() ? FindExpiry({slot}, key) : 0};
}

void PartitionTables::ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                                         std::string& puts) const {
  std::vector<IndexEntry> entries;
  editor_.ScanLeaf(slots_[slot].table, cursor, entries);
  std::vector<std::pair<uint64_t, const IndexKey*>> keys_by_hash;
  keys_by_hash.reserve(entries.size());
  for (const IndexEntry& entry : entries) {
    keys_by_hash.emplace_back(hasher_.ComputeHash(entry.key), &entry.key);
  }
  std::ranges::sort(keys_by_hash);
  for (const auto& [hash, key] : keys_by_hash) {
    const std::optional<protocol::Mutation> put = FindCachedPut(slot, *key);
    if (!put) continue;
    if (!puts.empty() && puts.size() + put->GetEncodedSize() > max_bytes) {
      cursor = {.next_hash = hash};
      return;
    }
    protocol::AppendMutation(puts, *put);
  }
}

void PartitionTables::ImportCachedValues(SlotId slot, std::string_view puts) {
  for (ByteReader reader(puts); !reader.IsAtEnd();) {
    const protocol::Mutation put = protocol::ReadMutation(reader);
    if (put.key.size() >= IndexKey::kDigestSizeCode) continue;
    const IndexKey key = MakeIndexKey(put.key, {});
    const std::optional<Location> location = Find({slot}, key);
    if (!location) continue;
    FillCache(slot, key, *location, put.value);
    // Without a hit, the next imports would push the value out of probation.
    const EntryWord word = FindPosition(slots_[slot].table, key, hasher_.ComputeHash(key))->word;
    if (word.IsCached()) memory_.GetBlock(word.GetBlock()).RecordHit();
  }
}

void PartitionTables::DropTable(TableId table_id) {
  const Update update(*this, table_id);
  Table& table = GetOrCreateTable(table_id);
  if (table.root.Load() != 0) dropped_subtrees_.push_back(table.root.Load());
  table.root.Store(0);
  table.key_count.Store(0);
  expiries_.DropTable(table_id);
  if (table_id.kind == TableKind::kStaging) EraseStagingTable(table_id.slot);
}

void PartitionTables::PromoteStagingTable(SlotId slot) {
  const Update update(*this, {slot});
  Table& live = slots_[slot].table;
  const Table& staging = GetTable({slot, TableKind::kStaging});
  if (live.root.Load() != 0) dropped_subtrees_.push_back(live.root.Load());
  live.root.Store(staging.root.Load());
  live.key_count.Store(staging.key_count.Load());
  expiries_.PromoteStagingTable(slot);
  EraseStagingTable(slot);
}

bool PartitionTables::CollectGarbage(std::vector<Location>& dropped_locations) {
  is_request_too_large_ = false;
  dropped_words_.clear();
  while (!dropped_subtrees_.empty() && dropped_words_.size() < Leaf::kCapacity / 2) {
    editor_.FreeSubtreeRoot(dropped_subtrees_, dropped_words_);
  }
  for (const EntryWord word : dropped_words_) {
    dropped_locations.push_back(memory_.GetLocation(word));
    if (word.IsCached()) cache_.Remove(word.GetBlock());
  }
  const bool has_expiry_work = expiries_.CollectGarbage();
  stats_.index_bytes.Set(allocator_.GetUsedBytes());
  bool is_table_limit_short = true;
  for (int step = 0; step < kLimitStepCount && is_table_limit_short; ++step) {
    is_table_limit_short = AdjustTableLimit();
  }
  const bool has_cache_work = cache_.CollectGarbage();
  return is_table_limit_short || has_cache_work || has_expiry_work || !dropped_subtrees_.empty();
}

bool PartitionTables::CanInsert(size_t key_count) {
  const size_t required_limit = allocator_.GetRequiredLimit(key_count);
  max_insert_count_ = std::max(max_insert_count_, key_count);
  is_request_too_large_ = key_count > 0 && required_limit > cache_.GetMaxTableLimit();
  if (is_request_too_large_) return false;
  expected_insert_count_ = std::max(expected_insert_count_, key_count);
  AdjustTableLimit();
  if (key_count == 0 || required_limit <= allocator_.GetLimit()) return true;
  SLOTKV_PROBE("index.insert_waits_for_cache");
  return false;
}

IndexFill PartitionTables::GetFill() const {
  const size_t percent = allocator_.GetUsedBytes() * 100 / cache_.GetMaxTableLimit();
  if (percent >= kFullPercent || is_request_too_large_) return IndexFill::kFull;
  return percent >= kNearlyFullPercent ? IndexFill::kNearlyFull : IndexFill::kNormal;
}

std::optional<TableEditor::Position> PartitionTables::FindPosition(const Table& table,
                                                                   const IndexKey& key,
                                                                   uint64_t hash) const {
  prefetcher_.Prepare(hash);
  return editor_.Find(table, key, hash);
}

void PartitionTables::EraseStagingTable(SlotId slot) {
  prefetcher_.Clear();
  staging_tables_.erase(slot);
}

const Table& PartitionTables::GetTable(TableId table) const {
  if (table.kind == TableKind::kLive) return slots_[table.slot].table;
  const auto found = staging_tables_.find(table.slot);
  return found == staging_tables_.end() ? empty_table_ : found->second;
}

Table& PartitionTables::GetOrCreateTable(TableId table) {
  return table.kind == TableKind::kLive ? slots_[table.slot].table : staging_tables_[table.slot];
}

void PartitionTables::CountSet(bool has_inserted) {
  if (expected_insert_count_ > 0) --expected_insert_count_;
  if (max_insert_count_ > 0) --max_insert_count_;
  if (has_inserted) AdjustTableLimit();
}

bool PartitionTables::AdjustTableLimit() {
  const size_t max_limit = cache_.GetMaxTableLimit();
  const size_t headroom = std::min(kMaxHeadroomBytes, max_limit / kHeadroomDivisor);
  const size_t required_limit = allocator_.GetRequiredLimit(expected_insert_count_);
  const size_t low_limit = std::min(required_limit + headroom / 2, max_limit);
  const size_t target_limit = std::min(required_limit + headroom, max_limit);
  if (cache_.GetTableLimit() < low_limit || cache_.IsRaisingTableLimit()) {
    cache_.RaiseTableLimit(target_limit);
  } else if (cache_.GetTableLimit() > target_limit + 4 * headroom &&
             max_insert_count_ == expected_insert_count_) {
    cache_.LowerTableLimit(target_limit);
  }
  allocator_.SetLimit(cache_.GetTableLimit());
  return cache_.GetTableLimit() < low_limit || cache_.IsRaisingTableLimit();
}

}  // namespace slotkv::storage
