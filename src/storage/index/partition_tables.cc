#include "storage/index/partition_tables.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// Memory beyond the expected inserts, so that CanInsert() rarely has to wait for a grace period.
constexpr size_t kMaxHeadroomBytes = 256 * kKiB;
constexpr size_t kHeadroomDivisor = 32;
// The part of the memory that a compaction must free, and the least.
constexpr size_t kCompactionDivisor = 32;
constexpr size_t kMinCompactionBytes = 64 * kKiB;
// Of a fragmented reserve, this much stands for one key that followers must still accept.
constexpr size_t kReserveBytesPerKey = 256;
constexpr size_t kScanEntryCount = 128;
constexpr size_t kExportEntryCount = 32;
constexpr int kLimitStepCount = 4;  // Per call of CollectGarbage().

// Returns the part of `capacity` that leaders leave for writes in flight. Followers use half of it.
size_t GetReserveBytes(size_t capacity) {
  return std::min(capacity / 10, 4 * kMiB + capacity / 32);
}

}  // namespace

// Keeps the version of a live table odd for its lifetime, unless an atomic update already does.
class PartitionTables::Update {
 public:
  enum Kind : uint8_t {
    kLayout,
    kWord,  // It only replaces the word of an entry in the table of keys, or changes expiry times.
  };

  Update(PartitionTables& tables, TableId table, Kind kind = kLayout)
      : tables_(tables),
        kind_(kind),
        slot_(table.slot),
        is_outermost_(table.kind == TableKind::kLive &&
                      tables.slots_[slot_].version.Load() % 2 == 0),
        key_count_(tables.GetKeyCount(slot_)) {
    if (is_outermost_) tables_.BeginAtomicUpdate(slot_);
  }
  Update(const Update&) = delete;
  Update& operator=(const Update&) = delete;

  ~Update() {
    if (kind_ == kLayout) tables_.prefetcher_->RecordLayoutChange(slot_);
    if (is_outermost_) tables_.EndAtomicUpdate(slot_);
    tables_.stats_.key_count.Add(tables_.GetKeyCount(slot_) - key_count_);
    tables_.stats_.index_bytes.Set(tables_.GetUsedBytes());
  }

 private:
  PartitionTables& tables_;
  Kind kind_;
  SlotId slot_;
  bool is_outermost_;
  uint64_t key_count_;
};

PartitionTables::PartitionTables(const NodeState& node, size_t partition_index,
                                 const PartitionSpans& spans)
    : memory_(spans.budget.data()),
      slots_(node.slots),
      loan_region_(spans.loan),
      partition_index_(partition_index),
      partition_count_(node.partition_count),
      slot_count_(RoundUp(kSlotCount - partition_index, partition_count_) / partition_count_),
      hasher_(node.hasher),
      region_(spans.budget),
      allocator_(memory_, region_, node.page_format, 0),
      expiry_allocator_(memory_, region_, node.page_format.MakeExpiryFormat(),
                        TableAllocator::kTypeCount),
      editor_(memory_, allocator_),
      expiries_(memory_, node.expiry_tables, expiry_allocator_, node.partition_count, stats_),
      cache_(spans, region_.GetLimit(), std::bind_front(&PartitionTables::HandleEviction, this),
             node.domain, stats_),
      compactor_(region_, {&allocator_, &expiry_allocator_}, 2 * slot_count_,
                 std::bind_front(&PartitionTables::MoveLeaf, this), node.domain,
                 std::max(spans.budget.size() / kCompactionDivisor, kMinCompactionBytes),
                 spans.budget.size() / 8 * 7),
      prefetcher_(std::make_unique<WritePrefetcher>(memory_, node.page_format, slots_,
                                                    node.expiry_tables, cache_.GetRecycler())) {
  stats_.index_limit_bytes.Set(GetCapacity() - GetReserveBytes(GetCapacity()));
  AdjustTableLimit();
}

void PartitionTables::Prefetch(TableId table, const IndexKey& key, Access access) const {
  prefetcher_->Add(table.slot, GetTable(table), key, hasher_.ComputeCode(key), access);
}

void PartitionTables::PrefetchPut(TableId table, const IndexKey& key, std::string_view value,
                                  bool has_expiry) const {
  prefetcher_->Add(table.slot, GetTable(table), key, hasher_.ComputeCode(key), Access::kWrite,
                   value, has_expiry);
  if (has_expiry) expiries_.PrefetchSlot(table.slot);
}

std::optional<Location> PartitionTables::Find(TableId table, const IndexKey& key) const {
  const auto position = FindKey(table, key).position;
  if (!position.is_found) return std::nullopt;
  return memory_.GetLocation(position.word);
}

std::optional<Location> PartitionTables::Set(TableId table_id, const IndexKey& key,
                                             Location location,
                                             const std::optional<std::string_view>& value,
                                             CachePriority priority) {
  const auto [code, position] = FindKey(table_id, key);
  std::optional<Location> previous_location;
  if (position.is_found) previous_location = memory_.GetLocation(position.word);

  const bool should_cache =
      value && (position.word.IsCached() || cache_.HasRoom(value->size(), priority));
  const BlockRef reused_block = value && position.word.IsCached()
                                    ? cache_.ReuseBlock(position.word.GetBlock(), *value, location)
                                    : 0;
  const BlockRef block = should_cache && reused_block == 0
                             ? cache_.Allocate(table_id.slot, key, *value, location)
                             : reused_block;
  // The allocation may have evicted the previous value.
  const EntryWord previous_word = position.is_found ? editor_.LoadWord(position) : EntryWord{};
  const EntryWord word = block == 0
                             ? EntryWord::MakeUncached(location)
                             : EntryWord::MakeCached(block, value->size(), location.has_expiry);
  if (block != reused_block) {
    if (previous_word.IsCached()) {
      cache_.InsertReplacement(block, previous_word.GetBlock());
    } else {
      cache_.Insert(block, code.hash, priority);
    }
  }

  const size_t previous_used_bytes = GetUsedBytes();
  if (const Update update(*this, table_id, position.is_found ? Update::kWord : Update::kLayout);
      position.is_found) {
    editor_.Replace(position, {code, word});
    if (previous_word.HasExpiry() && !location.has_expiry) expiries_.Erase(table_id, code);
  } else {
    editor_.Insert(GetOrCreateTable(table_id), position, {code, word});
  }

  if (previous_word.IsCached()) cache_.Recycle(previous_word.GetBlock());
  if (should_cache || previous_word.IsCached()) cache_.Maintain();
  CountSet(GetUsedBytes() > previous_used_bytes);
  return previous_location;
}

void PartitionTables::SetExpiry(TableId table, const IndexKey& key, uint64_t time_ms) {
  ExpectExpiringKeys();
  const auto [code, position] = FindKey(table, key);
  if (!position.word.HasExpiry()) return;
  const size_t previous_used_bytes = GetUsedBytes();
  {
    const Update update(*this, table, Update::kWord);
    expiries_.Set(table, code, time_ms);
  }
  CountSet(GetUsedBytes() > previous_used_bytes);
}

void PartitionTables::ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor,
                                      std::vector<IndexEntry>& entries) {
  entries.clear();
  for (const Entry& entry : expiries_.ScanExpiredKeys(slot, time_ms, cursor)) {
    entries.push_back(
        MakeIndexEntry({entry.code, editor_.Find(slots_[slot].table, entry.code).word}));
  }
}

std::optional<Location> PartitionTables::Erase(TableId table, const IndexKey& key) {
  const auto [code, position] = FindKey(table, key);
  if (!position.is_found) return std::nullopt;
  const Location location = memory_.GetLocation(position.word);
  {
    const Update update(*this, table);
    editor_.Erase(GetOrCreateTable(table), position, code.hash);
    if (location.has_expiry) expiries_.Erase(table, code);
  }
  if (position.word.IsCached()) {
    cache_.Remove(position.word.GetBlock());
    cache_.Maintain();
  }
  return location;
}

bool PartitionTables::Relocate(TableId table, const IndexKey& key, Location from, Location to) {
  const auto [code, position] = FindKey(table, key);
  if (!position.is_found || memory_.GetLocation(position.word) != from) return false;
  to.has_expiry = from.has_expiry;
  if (position.word.IsCached()) {
    memory_.GetBlock(position.word.GetBlock()).packed_location = PackLocation(to);
  } else {
    const Update update(*this, table, Update::kWord);
    editor_.Replace(position, {code, EntryWord::MakeUncached(to)});
  }
  return true;
}

// A reader that sees any later store to the table sees this version.
void PartitionTables::BeginAtomicUpdate(SlotId slot) {
  const uint64_t version = slots_[slot].version.Load();
  SLOTKV_CHECK(version % 2 == 0, "slot {} already has an atomic update", slot);
  slots_[slot].version.Store(version + 1);
  FenceRacyStores();
}

void PartitionTables::EndAtomicUpdate(SlotId slot) {
  const uint64_t version = slots_[slot].version.Load();
  SLOTKV_CHECK(version % 2 == 1, "slot {} has no atomic update", slot);
  slots_[slot].version.Store(version + 1);
}

void PartitionTables::FillCache(SlotId slot, const IndexKey& key, Location location,
                                std::string_view value, CachePriority priority) {
  const auto [code, position] = FindKey({slot}, key);
  if (!position.is_found || position.word.IsCached() || position.word.GetLocation() != location)
    return;
  if (!cache_.AdmitMiss(code.hash, value.size())) return;
  if (const BlockRef block = cache_.Allocate(slot, key, value, location); block != 0) {
    cache_.Insert(block, code.hash, priority);
    const Update update(*this, {slot});
    editor_.Replace(position,
                    {code, EntryWord::MakeCached(block, value.size(), location.has_expiry)});
  }
  cache_.Maintain();
}

bool PartitionTables::IsCached(SlotId slot, const IndexKey& key) const {
  return FindKey({slot}, key).position.word.IsCached();
}

void PartitionTables::Scan(TableId table, ScanCursor& cursor,
                           std::vector<IndexEntry>& entries) const {
  const std::vector<Entry> table_entries = editor_.Scan(GetTable(table), cursor, kScanEntryCount);
  memory_.PrefetchBlocks(table_entries);
  for (const Entry& entry : table_entries) entries.push_back(MakeIndexEntry(entry));
}

std::optional<protocol::Mutation> PartitionTables::FindCachedPut(SlotId slot,
                                                                 const IndexKey& key) const {
  if (!key.IsInline()) return std::nullopt;
  const auto [code, position] = FindKey({slot}, key);
  if (!position.word.IsCached()) return std::nullopt;
  return MakePut(slot, {code, position.word});
}

bool PartitionTables::RelocateValue(const ValueHandle& handle, Location to) {
  if (handle.block == nullptr || (handle.slot_header->version.Load() != handle.slot_version &&
                                  !SLOTKV_PLANTED_BUG("relocate_stale_handle"))) {
    return false;
  }
  handle.block->packed_location = PackLocation(to);
  return true;
}

void PartitionTables::ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                                         std::string& puts) const {
  const std::vector<Entry> entries = editor_.Scan(slots_[slot].table, cursor, kExportEntryCount);
  memory_.PrefetchBlocks(entries);
  std::optional<uint64_t> previous_hash;  // A cursor cannot point between equal hashes.
  for (const Entry& entry : entries) {
    if (!entry.word.IsCached() || !MakeIndexEntry(entry).key.IsInline()) continue;
    const protocol::Mutation put = MakePut(slot, entry);
    if (std::exchange(previous_hash, entry.code.hash) != entry.code.hash && !puts.empty() &&
        puts.size() + put.GetEncodedSize() > max_bytes) {
      cursor = {.next_hash = entry.code.hash};
      return;
    }
    protocol::AppendMutation(puts, put);
  }
}

void PartitionTables::ImportCachedValues(SlotId slot, std::string_view puts) {
  for (ByteReader reader(puts); !reader.IsAtEnd();) {
    const protocol::Mutation put = protocol::ReadMutation(reader);
    if (put.key.size() >= IndexKey::kDigestSizeCode) continue;
    const IndexKey key = MakeIndexKey(put.key, {});
    const std::optional<Location> location = Find({slot}, key);
    if (!location) continue;
    FillCache(slot, key, *location, put.value, CachePriority::kServing);
    // Without a hit, the next imports would push the value out of probation.
    const EntryWord word = FindKey({slot}, key).position.word;
    if (word.IsCached()) memory_.GetBlock(word.GetBlock()).RecordHit(put.value.size());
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

void PartitionTables::Clear() {
  for (size_t slot = partition_index_; slot < kSlotCount; slot += partition_count_) {
    DropTable({static_cast<SlotId>(slot)});
  }
  dropped_subtrees_.clear();
  prefetcher_->Clear();
  compactor_.Cancel();
  allocator_.Clear();
  expiry_allocator_.Clear();
  region_.Clear();
  stats_.index_bytes.Set(0);
  is_request_too_large_ = false;
  AdjustTableLimit();
}

bool PartitionTables::CollectGarbage(std::vector<Location>& dropped_locations) {
  is_request_too_large_ = false;
  editor_.FreeSubtrees(dropped_subtrees_, dropped_words_);
  for (const EntryWord word : dropped_words_) {
    dropped_locations.push_back(memory_.GetLocation(word));
    if (word.IsCached()) cache_.Remove(word.GetBlock());
  }
  const bool has_expiry_work = expiries_.CollectGarbage();
  stats_.index_bytes.Set(GetUsedBytes());
  bool is_table_limit_short = true;
  for (int step = 0; step < kLimitStepCount && is_table_limit_short; ++step) {
    is_table_limit_short = AdjustTableLimit();
  }
  const bool has_cache_work = cache_.CollectGarbage();
  return is_table_limit_short || has_cache_work || has_expiry_work || !dropped_subtrees_.empty();
}

bool PartitionTables::NeedsCompaction() const {
  return staging_tables_.empty() && dropped_subtrees_.empty() && !expiries_.HasGarbage() &&
         compactor_.HasWork();
}

void PartitionTables::CompactTables() {
  if (NeedsCompaction()) compactor_.RunStep();
  AdjustTableLimit();
}

bool PartitionTables::CanInsert(size_t key_count, size_t table_count) {
  max_insert_count_ = std::max(max_insert_count_, key_count);
  if (key_count > 0 && key_count <= covered_insert_count_ && table_count <= covered_table_count_) {
    is_request_too_large_ = false;
    expected_insert_count_ = std::max(expected_insert_count_, key_count);
    return true;
  }
  const size_t required_limit = GetRequiredLimit(key_count, table_count);
  is_request_too_large_ = key_count > 0 && required_limit > cache_.GetMaxTableLimit();
  if (is_request_too_large_) return false;
  expected_insert_count_ = std::max(expected_insert_count_, key_count);
  AdjustTableLimit();
  if (key_count == 0 || required_limit <= region_.GetLimit()) {
    covered_insert_count_ = key_count;
    covered_table_count_ = table_count;
    return true;
  }
  SLOTKV_PROBE("index.insert_waits_for_cache");
  return false;
}

size_t PartitionTables::ShrinkCapacity(size_t bytes) {
  const size_t capacity = GetCapacity();
  const size_t min_capacity = std::clamp(
      GetRequiredLimit(expected_insert_count_) + GetReserveBytes(capacity), capacity / 2, capacity);
  removed_capacity_bytes_ = unreleased_bytes_ =
      std::min(bytes, capacity - min_capacity) / kCacheLineBytes * kCacheLineBytes;
  // The limit is that of an empty index, which must be able to take over these keys.
  const size_t empty_capacity = capacity - std::min(bytes, capacity / 2);
  stats_.index_limit_bytes.Set(empty_capacity - GetReserveBytes(empty_capacity));
  AdjustTableLimit();
  return removed_capacity_bytes_;
}

IndexFill PartitionTables::GetFill() const {
  if (GetFollowerRoom() == 0 || is_request_too_large_) return IndexFill::kFull;
  return GetUsedBytes() >= stats_.index_limit_bytes.Get() || IsReserveFragmented()
             ? IndexFill::kNearlyFull
             : IndexFill::kNormal;
}

size_t PartitionTables::GetFollowerRoom() const {
  const size_t limit = GetCapacity() - GetReserveBytes(GetCapacity()) / 2;
  return limit - std::min(limit, GetUsedBytes());
}

bool PartitionTables::IsReserveFragmented() const {
  const size_t reserve_bytes = GetReserveBytes(GetCapacity());
  // After a mass deletion, every type has enough free objects until the compaction.
  return region_.GetEnd() + reserve_bytes / 2 > cache_.GetMaxTableLimit() &&
         GetUsedBytes() > GetCapacity() / 3 &&
         GetRequiredLimit(reserve_bytes / kReserveBytesPerKey, 1) > cache_.GetMaxTableLimit();
}

[[gnu::always_inline]] inline PartitionTables::KeyPosition PartitionTables::FindKey(
    TableId table, const IndexKey& key) const {
  const WritePrefetcher::Search* const search = prefetcher_->FindSearch(key);
  if (search != nullptr && prefetcher_->IsCurrent(*search, table)) {
    return {search->code,
            editor_.MakePosition(search->leaf, search->index, search->entry, search->is_found)};
  }
  const KeyCode code = search != nullptr ? search->code : hasher_.ComputeCode(key);
  return {code, editor_.Find(GetTable(table), code)};
}

IndexEntry PartitionTables::MakeIndexEntry(const Entry& entry) const {
  return {entry.word.IsCached() ? memory_.GetBlock(entry.word.GetBlock()).GetKey()
                                : hasher_.DecodeKey(entry.code),
          memory_.GetLocation(entry.word)};
}

protocol::Mutation PartitionTables::MakePut(SlotId slot, const Entry& entry) const {
  Block& block = memory_.GetBlock(entry.word.GetBlock());
  return {.key = AsBytes(block.key_words).substr(0, block.key_size_code),
          .value = {block.GetValue(), entry.word.GetValueSize()},
          .expiry_time_ms = entry.word.HasExpiry() ? expiries_.Find({slot}, entry.code) : 0};
}

// The leaf may belong to a staging or a dropped table, for which the new version does no harm.
uint64_t PartitionTables::HandleEviction(const Block& block) {
  const KeyCode code = hasher_.ComputeCode(block.GetKey());
  const auto position = editor_.FindInLeaf(block.leaf, code);
  SLOTKV_CHECK(position.word.IsCached(), "a cached value of slot {} has no entry", block.slot);
  const Update update(*this, {block.slot}, Update::kWord);
  editor_.Replace(position, {code, EntryWord::MakeUncached(UnpackLocation(block.packed_location))});
  return code.hash;
}

void PartitionTables::MoveLeaf(size_t table_index, ScanCursor& cursor) {
  const SlotId slot = table_index / 2 * partition_count_ + partition_index_;
  const Update update(*this, {slot});
  if (table_index % 2 == 0) {
    editor_.MoveBelowBoundary(slots_[slot].table, cursor);
  } else {
    expiries_.MoveBelowBoundary(slot, cursor);
  }
}

void PartitionTables::EraseStagingTable(SlotId slot) {
  prefetcher_->Clear();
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

size_t PartitionTables::GetCapacity() const {
  return cache_.GetMaxTableLimit() - kSlabOverheadBytes - removed_capacity_bytes_;
}

size_t PartitionTables::GetRequiredLimit(size_t key_count, size_t table_count) const {
  table_count = std::min(table_count, slot_count_ + staging_tables_.size());
  return region_.GetEndAfterAllocation(
      allocator_.GetRequiredBytes(key_count, table_count) +
      (expects_expiring_keys_ ? expiry_allocator_.GetRequiredBytes(key_count, table_count) : 0));
}

void PartitionTables::CountSet(bool may_have_allocated) {
  if (expected_insert_count_ > 0) --expected_insert_count_;
  if (max_insert_count_ > 0) --max_insert_count_;
  if (may_have_allocated) AdjustTableLimit();
}

bool PartitionTables::AdjustTableLimit() {
  covered_insert_count_ = 0;
  const size_t max_limit = cache_.GetMaxTableLimit();
  const size_t headroom = std::min(kMaxHeadroomBytes, max_limit / kHeadroomDivisor);
  const size_t required_limit = GetRequiredLimit(expected_insert_count_) + unreleased_bytes_;
  const size_t low_limit = std::min(required_limit + headroom / 2, max_limit);
  const size_t target_limit = std::min(required_limit + headroom, max_limit);
  if (cache_.GetTableLimit() < low_limit || cache_.IsRaisingTableLimit()) {
    cache_.RaiseTableLimit(target_limit);
  } else if (cache_.GetTableLimit() > target_limit + 4 * headroom &&
             max_insert_count_ == expected_insert_count_) {
    cache_.LowerTableLimit(target_limit);
  }
  region_.SetLimit(cache_.GetTableLimit());
  if (unreleased_bytes_ > 0 && required_limit <= region_.GetLimit()) {
    region_.ReleaseUnusedBytes(std::exchange(unreleased_bytes_, 0));
  }
  return cache_.GetTableLimit() < low_limit || cache_.IsRaisingTableLimit();
}

}  // namespace slotkv::storage
