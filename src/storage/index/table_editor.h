#pragma once

#include <optional>
#include <vector>

#include "storage/index/key_hasher.h"
#include "storage/index/layout.h"
#include "storage/index/table_allocator.h"

namespace slotkv::storage {

// The owner core's operations on the tables of a partition. The caller keeps the version of a live
// table odd around Insert() and Erase(), which move other entries too.
class TableEditor {
 public:
  struct Position {
    LineRef leaf;
    uint32_t index;
    EntryRef entry;
    EntryWord word;
  };

  TableEditor(PartitionMemory memory, const KeyHasher& hasher, TableAllocator& allocator)
      : memory_(memory), hasher_(hasher), allocator_(allocator) {}

  std::optional<Position> Find(const Table& table, const IndexKey& key, uint64_t hash) const;

  // Requires: `table` lacks `key`.
  void Insert(Table& table, const IndexKey& key, uint64_t hash, EntryWord word);
  void Erase(Table& table, uint64_t hash, const Position& position);

  // Appends the entries of one leaf, from `cursor` on, and advances `cursor` past it.
  void ScanLeaf(const Table& table, ScanCursor& cursor, std::vector<IndexEntry>& entries) const;

  // Frees the last of `subtrees`, which no table refers to any more. The children of a node are
  // appended to `subtrees`, and the words of a leaf's entries to `words`.
  void FreeSubtreeRoot(std::vector<ChildRef>& subtrees, std::vector<EntryWord>& words);

 private:
  struct DetachedEntry {
    IndexKey key;
    EntryWord word;
  };

  // Returns the leaf whose range contains `hash`, or null if `table` is empty.
  LineRef FindLeaf(const Table& table, uint64_t hash) const;
  LineRef CreateLeaf(uint32_t depth);
  void StoreEntry(Leaf& leaf, uint32_t index, const DetachedEntry& entry, uint64_t tag);
  void AppendEntry(Leaf& leaf, const DetachedEntry& entry, uint64_t hash);
  // Empties `leaf` and returns the part of `entries` that holds what it contained.
  std::span<DetachedEntry> DetachEntries(Leaf& leaf,
                                         std::array<DetachedEntry, Leaf::kCapacity>& entries);
  void PrefetchBlocks(const Leaf& leaf) const;

  // Returns the reference through which `hash` passes after `level_count` nodes.
  SharedWord<ChildRef>& GetLink(Table& table, uint64_t hash, uint32_t level_count);
  // Makes `child` the subtree of the hashes that share `depth` leading bits with `hash`.
  void SetSubtree(Table& table, uint64_t hash, uint32_t depth, ChildRef child);
  void SplitLeaf(Table& table, uint64_t hash, Leaf& leaf);
  bool TryMergeLeaf(Table& table, uint64_t hash, LineRef leaf_ref);

  PartitionMemory memory_;
  const KeyHasher& hasher_;
  TableAllocator& allocator_;
};

}  // namespace slotkv::storage
