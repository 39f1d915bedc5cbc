#pragma once

#include <span>

#include "storage/index/layout.h"
#include "storage/index/table_allocator.h"

namespace slotkv::storage {

// Changes the sorted array of a leaf, and keeps its buckets and pages in step with it.
// Threads: the owner core.
class LeafEditor {
 public:
  LeafEditor(Leaf& leaf, EntryArray entries, TableAllocator& allocator)
      : leaf_(leaf), entries_(entries), allocator_(allocator) {}

  // Requires: the leaf is not full, and `entry` belongs at `position`.
  void Insert(uint32_t position, const Entry& entry);
  // `hash` is that of the entry at `position`.
  void Erase(uint32_t position, uint64_t hash);
  // Removes the entries from position `entry_count` on.
  void Truncate(uint32_t entry_count);
  // Requires: the leaf is empty, and `entries` are sorted.
  void Assign(std::span<const Entry> entries);

 private:
  // Adds `delta` to the size of the bucket of `hash`.
  void ResizeBucket(uint64_t hash, int delta);
  void FreePage(uint32_t page_index);

  Leaf& leaf_;
  const EntryArray entries_;
  TableAllocator& allocator_;
};

// Prefetches the entries that LeafEditor::Insert() moves.
void PrefetchInsert(const Leaf& leaf, EntryArray entries, uint32_t position);
// Prefetches the pages of the entries from `begin_position` to `end_position`.
void PrefetchPages(const Leaf& leaf, EntryArray entries, uint32_t begin_position,
                   uint32_t end_position);

}  // namespace slotkv::storage
