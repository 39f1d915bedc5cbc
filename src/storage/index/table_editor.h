#pragma once

#include <optional>
#include <vector>

#include "storage/index/layout.h"
#include "storage/index/leaf_editor.h"
#include "storage/index/table_allocator.h"

namespace slotkv::storage {

// The owner core's operations on the tables of one TableAllocator. The caller keeps the version of
// a live table odd around each change.
class TableEditor {
 public:
  // Where a code is, or belongs. Valid until the next Insert() or Erase().
  struct Position {
    LineRef leaf;
    uint32_t index;
    EntryRef entry;  // Requires: `is_found`.
    bool is_found;
    EntryWord word;  // Zero unless `is_found`.
  };

  TableEditor(PartitionMemory memory, TableAllocator& allocator)
      : memory_(memory),
        entries_(memory.GetEntries(allocator.GetPageFormat())),
        allocator_(allocator) {}

  Position Find(const Table& table, KeyCode code) const {
    return FindInLeaf(FindLeaf(table, code.hash), code);
  }
  Position FindInLeaf(LineRef leaf_ref, KeyCode code) const;
  // Requires: the arguments are those of a search since which `leaf` has not changed.
  Position MakePosition(LineRef leaf, uint32_t index, EntryRef entry, bool is_found) const {
    return {leaf, index, entry, is_found, is_found ? entries_.LoadWord(entry) : EntryWord{}};
  }

  // These three require `position.is_found`.
  EntryWord LoadWord(const Position& position) const { return entries_.LoadWord(position.entry); }
  void Replace(const Position& position, const Entry& entry);
  void Erase(Table& table, const Position& position, uint64_t hash);

  // Requires: `position` is that of the absent `entry.code` in `table`.
  void Insert(Table& table, Position position, const Entry& entry);

  // Returns about `entry_count` entries, from `cursor` on and in order, and advances `cursor`.
  std::vector<Entry> Scan(const Table& table, ScanCursor& cursor, size_t entry_count) const;

  // Frees a part of `subtrees`, which no table refers to any more, and sets `words` to those of the
  // few dozen entries in that part.
  void FreeSubtrees(std::vector<ChildRef>& subtrees, std::vector<EntryWord>& words);

  // Moves the leaf at `cursor`, its pages and the nodes above it below the boundary of the region,
  // and advances `cursor`.
  void MoveBelowBoundary(Table& table, ScanCursor& cursor);

 private:
  using EntryBuffer = std::array<Entry, Leaf::kMaxCapacity>;

  LeafEditor EditLeaf(LineRef leaf) { return {memory_.GetLeaf(leaf), entries_, allocator_}; }
  // Returns the leaf whose range contains `hash`, or null if `table` is empty.
  LineRef FindLeaf(const Table& table, uint64_t hash) const;
  LineRef CreateLeaf();
  // Each returns where the object is afterwards. None needs memory, since it frees first.
  LineRef MoveNode(LineRef node);
  LineRef MoveLeaf(LineRef leaf_ref, uint64_t hash);
  // Checks that `word` fits an entry, and tells its block, if it has one, which leaf refers to it.
  void AdoptWord(LineRef leaf, EntryWord word);
  // Writes the entries of the bucket of `hash` to `output`, and returns the end of the output.
  template <typename Iterator>
  Iterator CopyBucket(const Leaf& leaf, uint64_t hash, Iterator output) const;
  // Like CopyBucket(), but moves all entries out of the leaf.
  Entry* DetachEntries(LineRef leaf_ref, uint64_t hash, Entry* output);
  void AttachEntries(LineRef leaf, uint32_t depth, std::span<const Entry> entries);
  // Tells the blocks of `entries` that they have moved to `leaf`.
  void UpdateBlocks(LineRef leaf, std::span<const Entry> entries);

  // Returns the reference through which `hash` passes after `level_count` nodes.
  SharedWord<ChildRef>& GetLink(Table& table, uint64_t hash, uint32_t level_count);
  // Makes `child` the subtree of the hashes that share `depth` leading bits with `hash`.
  void SetSubtree(Table& table, uint64_t hash, uint32_t depth, ChildRef child);
  void SplitLeaf(Table& table, uint64_t hash, LineRef leaf);
  bool TryMergeLeaf(Table& table, uint64_t hash, LineRef leaf_ref);

  PartitionMemory memory_;
  EntryArray entries_;
  TableAllocator& allocator_;
};

}  // namespace slotkv::storage
