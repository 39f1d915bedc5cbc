#pragma once

#include <absl/container/node_hash_map.h>

#include <span>
#include <vector>

#include "storage/index/table_editor.h"

namespace slotkv::storage {

// The expiry times of a partition's keys. Each table of keys has a second table of the same kind,
// with an entry only for each key that expires, so other keys pay nothing
// (journal/decisions/clocks/expiry.md). The caller keeps the version of a slot odd around changes
// to its live table. Threads: the owner core.
class ExpiryTables {
 public:
  // `live_tables` has all slots of the node. Readers search them like the tables of keys.
  ExpiryTables(PartitionMemory memory, std::span<Table> live_tables, TableAllocator& allocator,
               size_t partition_count, IndexStats& stats)
      : partition_count_(partition_count),
        live_tables_(live_tables),
        editor_(memory, allocator),
        stats_(stats) {}

  void PrefetchSlot(SlotId slot) const {
    PrefetchLine(&live_tables_[slot]);
    if (!bounds_.empty()) PrefetchLine<Access::kWrite>(&bounds_[slot / partition_count_]);
  }
  // Returns zero if `code` has no entry.
  uint64_t Find(TableId table, KeyCode code) const;
  void Set(TableId table, KeyCode code, uint64_t time_ms);
  void Erase(TableId table, KeyCode code);

  uint64_t GetKeyCount(SlotId slot) const {
    return live_tables_[slot].key_count.Load();
  }  // Any thread.

  void DropTable(TableId table);
  void PromoteStagingTable(SlotId slot);
  // Frees a bounded part of the dropped tables. Returns whether any remains.
  bool CollectGarbage();
  bool HasGarbage() const { return !dropped_subtrees_.empty(); }
  void MoveBelowBoundary(SlotId slot, ScanCursor& cursor) {
    editor_.MoveBelowBoundary(live_tables_[slot], cursor);
  }

  // See the methods of PartitionIndex with these names.
  uint64_t GetEarliestExpiry(SlotId slot) const;
  std::vector<Entry> ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor);

 private:
  // Lower bounds of the times in a live table. A complete scan makes the first one exact.
  struct Bounds {
    uint64_t earliest_ms = kNeverExpires;
    uint64_t scanned_earliest_ms = kNeverExpires;  // Of what the latest scan has passed.
  };

  // Returns null for a staging table without entries.
  const Table* FindTable(TableId table) const;
  Table& GetOrCreateTable(TableId table);

  Bounds& GetOrCreateBounds(SlotId slot);

  const uint32_t partition_count_;
  std::span<Table> live_tables_;
  TableEditor editor_;
  IndexStats& stats_;
  absl::node_hash_map<SlotId, Table> staging_tables_;
  std::vector<Bounds> bounds_;  // For each slot of the partition, once any has an expiry time.
  std::vector<ChildRef> dropped_subtrees_;
  std::vector<EntryWord> dropped_words_;
};

}  // namespace slotkv::storage
