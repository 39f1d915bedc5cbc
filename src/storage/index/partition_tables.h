#pragma once

#include <absl/container/node_hash_map.h>

#include "storage/index/expiry_tables.h"
#include "storage/index/index.h"
#include "storage/index/table_compactor.h"
#include "storage/index/table_editor.h"
#include "storage/index/value_cache.h"
#include "storage/index/write_prefetcher.h"

namespace slotkv::storage {

// Implements PartitionIndex: keeps the tables, the cache and the slots' versions consistent, and
// divides the partition's memory between tables and cache.
class alignas(kCacheLineBytes) PartitionTables final : public PartitionIndex {
 public:
  // What the partitions of a node share. The spans have all of its slots.
  struct NodeState {
    std::span<SlotHeader> slots;
    std::span<Table> expiry_tables;
    size_t partition_count;
    PageFormat page_format;
    const KeyHasher& hasher;
    EpochDomain& domain;
  };

  PartitionTables(const NodeState& node, size_t partition_index, const PartitionSpans& spans);

  void Prefetch(TableId table, const IndexKey& key, Access access) const override;
  void PrefetchPut(TableId table, const IndexKey& key, std::string_view value,
                   bool has_expiry) const override;
  std::optional<Location> Find(TableId table, const IndexKey& key) const override;
  std::optional<Location> Set(TableId table, const IndexKey& key, Location location,
                              const std::optional<std::string_view>& value,
                              CachePriority priority) override;
  void ExpectExpiringKeys() override {
    if (!std::exchange(expects_expiring_keys_, true)) covered_insert_count_ = 0;
  }
  void SetExpiry(TableId table, const IndexKey& key, uint64_t time_ms) override;
  uint64_t FindExpiry(TableId table, const IndexKey& key) const override {
    return expiries_.Find(table, hasher_.ComputeCode(key));
  }
  uint64_t GetEarliestExpiry(SlotId slot) const override {
    return expiries_.GetEarliestExpiry(slot);
  }
  void ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor,
                       std::vector<IndexEntry>& entries) override;
  std::optional<Location> Erase(TableId table, const IndexKey& key) override;
  bool Relocate(TableId table, const IndexKey& key, Location from, Location to) override;
  void BeginAtomicUpdate(SlotId slot) override;
  void EndAtomicUpdate(SlotId slot) override;
  void FillCache(SlotId slot, const IndexKey& key, Location location, std::string_view value,
                 CachePriority priority) override;
  bool HasCacheRoom(size_t value_bytes, CachePriority priority) const override {
    return cache_.HasRoom(value_bytes, priority);
  }
  bool IsCached(SlotId slot, const IndexKey& key) const override;
  void Scan(TableId table, ScanCursor& cursor, std::vector<IndexEntry>& entries) const override;
  std::optional<protocol::Mutation> FindCachedPut(SlotId slot, const IndexKey& key) const override;
  ValueHandle GetValueHandle(SlotId slot, std::string_view value) const override {
    return {&GetBlockOfValue(value.data()), &slots_[slot], slots_[slot].version.Load()};
  }
  bool RelocateValue(const ValueHandle& handle, Location to) override;
  void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                          std::string& puts) const override;
  void ImportCachedValues(SlotId slot, std::string_view puts) override;
  void CreateStagingTable(SlotId slot) override {
    staging_tables_.try_emplace(slot);
    covered_insert_count_ = 0;
  }
  void DropTable(TableId table) override;
  void PromoteStagingTable(SlotId slot) override;
  void Clear() override;
  bool CollectGarbage(std::vector<Location>& dropped_locations) override;
  bool NeedsCompaction() const override;
  void CompactTables() override;
  bool CanInsert(size_t key_count, size_t table_count) override;
  size_t ShrinkCapacity(size_t bytes) override;
  IndexFill GetFill() const override;
  size_t GetFollowerRoom() const override;
  size_t GetMaxKeyCount() const override {
    return cache_.GetMaxTableLimit() / static_cast<size_t>(allocator_.GetPageFormat().entry_size);
  }
  std::span<char> GetLoanRegion() const override { return loan_region_; }
  LoanStatus ResizeLoan(size_t bytes) override { return cache_.ResizeLoan(bytes); }
  uint64_t GetKeyCount(SlotId slot) const override { return slots_[slot].table.key_count.Load(); }
  uint64_t GetExpiringKeyCount(SlotId slot) const override { return expiries_.GetKeyCount(slot); }
  const IndexStats& GetStats() const override { return stats_; }

 private:
  class Update;

  struct KeyPosition {
    KeyCode code;
    TableEditor::Position position;
  };

  KeyPosition FindKey(TableId table, const IndexKey& key) const;
  IndexEntry MakeIndexEntry(const Entry& entry) const;
  // Requires: `entry` is cached, and its key is inline.
  protocol::Mutation MakePut(SlotId slot, const Entry& entry) const;
  // See ValueCache::EvictionHandler.
  uint64_t HandleEviction(const Block& block);
  // See TableCompactor::MoveFunction. Each slot has a table of keys and one of expiry times.
  void MoveLeaf(size_t table_index, ScanCursor& cursor);
  void EraseStagingTable(SlotId slot);
  const Table& GetTable(TableId table) const;
  Table& GetOrCreateTable(TableId table);
  size_t GetUsedBytes() const {
    return allocator_.GetUsedBytes() + expiry_allocator_.GetUsedBytes();
  }
  // Returns the GetUsedBytes() that the memory suffices for.
  size_t GetCapacity() const;
  // Returns the lowest table limit under which `key_count` more keys can be inserted.
  size_t GetRequiredLimit(size_t key_count, size_t table_count = SIZE_MAX) const;
  // Returns whether free objects of the wrong types take the memory that followers need.
  bool IsReserveFragmented() const;
  // Uses up one of the inserts that CanInsert() has covered.
  void CountSet(bool may_have_allocated);
  // Takes a step toward the table limit that the expected inserts need. Returns whether it is
  // short.
  bool AdjustTableLimit();

  PartitionMemory memory_;
  std::span<SlotHeader> slots_;
  const std::span<char> loan_region_;
  const size_t partition_index_;
  const size_t partition_count_;
  const size_t slot_count_;
  const KeyHasher& hasher_;
  IndexStats stats_;
  SlabRegion region_;
  TableAllocator allocator_;
  TableAllocator expiry_allocator_;
  TableEditor editor_;
  ExpiryTables expiries_;
  ValueCache cache_;
  TableCompactor compactor_;
  const std::unique_ptr<WritePrefetcher> prefetcher_;  // Part of the core's fixed overhead.
  absl::node_hash_map<SlotId, Table> staging_tables_;
  const Table empty_table_{};
  std::vector<ChildRef> dropped_subtrees_;
  std::vector<EntryWord> dropped_words_;
  // What CanInsert() was asked for, less the calls of Set() since. The tables take memory for the
  // requests that can fit, and give back none that any request may need.
  size_t expected_insert_count_ = 0;
  size_t max_insert_count_ = 0;
  // What CanInsert() has granted since the last allocation or change of the table limit.
  size_t covered_insert_count_ = 0;
  size_t covered_table_count_ = 0;
  size_t removed_capacity_bytes_ = 0;
  size_t unreleased_bytes_ = 0;  // The part of the removed capacity that the cache still has.
  bool expects_expiring_keys_ = false;
  bool is_request_too_large_ = false;
};

}  // namespace slotkv::storage
