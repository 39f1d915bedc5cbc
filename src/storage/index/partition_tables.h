#pragma once

#include <absl/container/node_hash_map.h>

#include "storage/index/expiry_tables.h"
#include "storage/index/index.h"
#include "storage/index/table_editor.h"
#include "storage/index/value_cache.h"
#include "storage/index/write_prefetcher.h"

namespace slotkv::storage {

// Implements PartitionIndex: keeps the tables, the cache and the slots' versions consistent, and
// divides the partition's memory between tables and cache.
class alignas(kCacheLineBytes) PartitionTables final : public PartitionIndex {
 public:
  // `bytes` is zero-filled. `slots` and `expiry_tables` have all slots of the node, of which
  // `slot_count` are this partition's.
  PartitionTables(std::span<char> bytes, std::span<SlotHeader> slots,
                  std::span<Table> expiry_tables, size_t slot_count, const KeyHasher& hasher,
                  EpochDomain& domain);

  void Prefetch(TableId table, const IndexKey& key) const override;
  std::optional<Location> Find(TableId table, const IndexKey& key) const override;
  std::optional<Location> Set(TableId table, const IndexKey& key, Location location,
                              std::optional<std::string_view> value) override;
  void ExpectExpiringKeys() override { allocator_.SetTableCount(4 * slot_count_); }
  void SetExpiry(TableId table, const IndexKey& key, uint64_t time_ms) override;
  uint64_t FindExpiry(TableId table, const IndexKey& key) const override {
    return expiries_.Find(table, key, hasher_.ComputeHash(key));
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
  void FillCache(SlotId slot, const IndexKey& key, Location location,
                 std::string_view value) override;
  void Scan(TableId table, ScanCursor& cursor, std::vector<IndexEntry>& entries) const override;
  std::optional<protocol::Mutation> FindCachedPut(SlotId slot, const IndexKey& key) const override;
  void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                          std::string& puts) const override;
  void ImportCachedValues(SlotId slot, std::string_view puts) override;
  void DropTable(TableId table) override;
  void PromoteStagingTable(SlotId slot) override;
  bool CollectGarbage(std::vector<Location>& dropped_locations) override;
  bool CanInsert(size_t key_count) override;
  IndexFill GetFill() const override;
  uint64_t GetKeyCount(SlotId slot) const override { return slots_[slot].table.key_count.Load(); }
  uint64_t GetExpiringKeyCount(SlotId slot) const override { return expiries_.GetKeyCount(slot); }
  const IndexStats& GetStats() const override { return stats_; }

 private:
  class Update;

  std::optional<TableEditor::Position> FindPosition(const Table& table, const IndexKey& key,
                                                    uint64_t hash) const;
  void EraseStagingTable(SlotId slot);
  const Table& GetTable(TableId table) const;
  Table& GetOrCreateTable(TableId table);
  // Uses up one of the inserts that CanInsert() has covered.
  void CountSet(bool has_inserted);
  // Takes a step toward the table limit that the expected inserts need. Returns whether it is
  // short.
  bool AdjustTableLimit();

  PartitionMemory memory_;
  std::span<SlotHeader> slots_;
  const size_t slot_count_;
  const KeyHasher& hasher_;
  IndexStats stats_;
  TableAllocator allocator_;
  TableEditor editor_;
  ExpiryTables expiries_;
  ValueCache cache_;
  mutable WritePrefetcher prefetcher_;
  absl::node_hash_map<SlotId, Table> staging_tables_;
  const Table empty_table_{};
  std::vector<ChildRef> dropped_subtrees_;
  std::vector<EntryWord> dropped_words_;
  // What CanInsert() was asked for, less the calls of Set() since. The tables take memory for the
  // requests that can fit, and give back none that any request may need.
  size_t expected_insert_count_ = 0;
  size_t max_insert_count_ = 0;
  bool is_request_too_large_ = false;
};

}  // namespace slotkv::storage
