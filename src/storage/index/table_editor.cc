#include "storage/index/table_editor.h"

#include <iterator>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "storage/index/leaf_search.h"

namespace slotkv::storage {
namespace {

// A merged leaf is far enough from full that inserts do not split it again at once.
constexpr uint32_t kMaxMergedPageCount = Leaf::kPageCount - 2;
constexpr uint32_t kFreedEntryCount = 32;  // Per call of FreeSubtrees().

// Returns the bit that tells apart the halves of a leaf of `depth`.
constexpr uint64_t GetSplitBit(uint32_t depth) { return uint64_t{1} << (63 - depth); }

// Both are for the range of the hashes that share `depth` leading bits with `hash`. The end of the
// last range is zero.
constexpr uint64_t GetRangeBegin(uint64_t hash, uint32_t depth) {
  return hash & ~(UINT64_MAX >> depth);
}
constexpr uint64_t GetRangeEnd(uint64_t hash, uint32_t depth) {
  return (hash | UINT64_MAX >> depth) + 1;
}

constexpr uint32_t GetLevelCount(uint32_t depth) {
  return (depth + Node::kBitCount - 1) / Node::kBitCount;
}

}  // namespace

TableEditor::Position TableEditor::FindInLeaf(LineRef leaf_ref, KeyCode code) const {
  const Leaf& leaf = memory_.GetLeaf(leaf_ref);
  const EntryArray entries = entries_;
  LeafSearch search{};
  bool has_candidate = search.Start(leaf, entries, code);
  while (has_candidate && !search.MatchEntry(entries)) {
    has_candidate = search.Advance(leaf, entries);
  }
  return MakePosition(leaf_ref, search.GetPosition(), search.GetEntry(), search.IsFound());
}

void TableEditor::Replace(const Position& position, const Entry& entry) {
  AdoptWord(position.leaf, entry.word);
  entries_.Store(position.entry, entries_.Encode(entry));
}

void TableEditor::Erase(Table& table, const Position& position, uint64_t hash) {
  EditLeaf(position.leaf).Erase(position.index, hash);
  table.key_count.Store(table.key_count.Load() - 1);
  while (TryMergeLeaf(table, hash, position.leaf)) SLOTKV_PROBE("index.leaf_merged");
  if (table.root.Load() == position.leaf && table.key_count.Load() == 0) {
    table.root.Store(0);
    allocator_.Free(ObjectType::kLeaf, position.leaf);
  }
}

void TableEditor::Insert(Table& table, Position position, const Entry& entry) {
  if (position.leaf == 0) {
    position.leaf = CreateLeaf();
    table.root.Store(position.leaf);
  }
  while (memory_.GetLeaf(position.leaf).IsFull(entries_)) {
    SplitLeaf(table, entry.code.hash, position.leaf);
    position = Find(table, entry.code);
  }
  AdoptWord(position.leaf, entry.word);
  EditLeaf(position.leaf).Insert(position.index, entry);
  table.key_count.Store(table.key_count.Load() + 1);
}

std::vector<Entry> TableEditor::Scan(const Table& table, ScanCursor& cursor,
                                     size_t entry_count) const {
  std::vector<Entry> entries;
  const uint64_t first_hash = cursor.next_hash;
  entries.reserve(entry_count + entries_.GetPageEntryCount());
  const Leaf* prefetched_leaf = nullptr;
  while (!cursor.is_done && entries.size() < entry_count) {
    const Leaf& leaf = memory_.GetLeaf(FindLeaf(table, cursor.next_hash));
    if (std::exchange(prefetched_leaf, &leaf) != &leaf) {
      const uint32_t begin = leaf.GetBucketBegin(leaf.GetBucket(cursor.next_hash));
      PrefetchPages(leaf, entries_, begin,
                    std::min<size_t>(begin + entry_count, leaf.GetEntryCount()));
    }
    CopyBucket(leaf, cursor.next_hash, std::back_inserter(entries));
    const bool has_more =
        leaf.GetBucketEnd(leaf.GetBucket(cursor.next_hash)) < leaf.GetEntryCount();
    cursor.next_hash =
        GetRangeEnd(cursor.next_hash, leaf.depth.Load() + (has_more ? Leaf::kBucketBitCount : 0));
    cursor.is_done = cursor.next_hash == 0;
  }
  // The first bucket may include a range that the scan has passed.
  std::erase_if(entries, [&](const Entry& entry) { return entry.code.hash < first_hash; });
  return entries;
}

void TableEditor::FreeSubtrees(std::vector<ChildRef>& subtrees, std::vector<EntryWord>& words) {
  words.clear();
  while (!subtrees.empty() && words.size() < kFreedEntryCount) {
    const ChildRef root = subtrees.back();
    subtrees.pop_back();
    if (IsNode(root)) {
      for (const SharedWord<ChildRef>& child : memory_.GetNode(root).children) {
        if (subtrees.empty() || subtrees.back() != child.Load()) subtrees.push_back(child.Load());
      }
      allocator_.Free(ObjectType::kNode, root & ~kNodeFlag);
      continue;
    }
    // The rest of the leaf stays searchable, because the cache may evict its values.
    const Leaf& leaf = memory_.GetLeaf(root);
    uint32_t entry_count = leaf.GetEntryCount();
    while (entry_count > 0 && words.size() < kFreedEntryCount) {
      words.push_back(entries_.LoadWord(leaf.GetEntry(entries_, --entry_count)));
    }
    EditLeaf(root).Truncate(entry_count);
    if (entry_count == 0) {
      allocator_.Free(ObjectType::kLeaf, root);
    } else {
      subtrees.push_back(root);
    }
  }
}

void TableEditor::MoveBelowBoundary(Table& table, ScanCursor& cursor) {
  const uint64_t hash = cursor.next_hash;
  const LineRef leaf = FindLeaf(table, hash);
  const uint32_t depth = memory_.GetLeaf(leaf).depth.Load();
  for (uint32_t level = 0; level < GetLevelCount(depth); ++level) {
    SharedWord<ChildRef>& link = GetLink(table, hash, level);
    link.Store(MoveNode(link.Load() & ~kNodeFlag) | kNodeFlag);
  }
  SetSubtree(table, hash, depth, MoveLeaf(leaf, hash));
  cursor.next_hash = GetRangeEnd(hash, depth);
  cursor.is_done = cursor.next_hash == 0;
}

LineRef TableEditor::MoveNode(LineRef node) {
  if (!allocator_.IsAboveBoundary(ObjectType::kNode, node)) return node;
  std::array<ChildRef, 1 << Node::kBitCount> children{};
  std::ranges::transform(memory_.GetNode(node).children, children.begin(),
                         &SharedWord<ChildRef>::Load);
  allocator_.Free(ObjectType::kNode, node);
  node = allocator_.Allocate(ObjectType::kNode);
  for (size_t index = 0; index < children.size(); ++index) {
    memory_.GetNode(node).children[index].Store(children[index]);
  }
  return node;
}

LineRef TableEditor::MoveLeaf(LineRef leaf_ref, uint64_t hash) {
  const Leaf& leaf = memory_.GetLeaf(leaf_ref);
  const auto should_move_page = [this](const SharedWord<EntryRef>& page) {
    return allocator_.IsAboveBoundary(ObjectType::kPage, page.Load());
  };
  const bool should_move_leaf = allocator_.IsAboveBoundary(ObjectType::kLeaf, leaf_ref);
  if (!should_move_leaf && std::ranges::none_of(leaf.pages, should_move_page)) return leaf_ref;
  const uint32_t depth = leaf.depth.Load();
  EntryBuffer buffer;
  const std::span<const Entry> entries(buffer.data(), DetachEntries(leaf_ref, hash, buffer.data()));
  if (should_move_leaf) {
    allocator_.Free(ObjectType::kLeaf, leaf_ref);
    leaf_ref = CreateLeaf();
    UpdateBlocks(leaf_ref, entries);
  }
  AttachEntries(leaf_ref, depth, entries);
  return leaf_ref;
}

LineRef TableEditor::FindLeaf(const Table& table, uint64_t hash) const {
  ChildRef child = table.root.Load();
  for (uint32_t level = 0; IsNode(child); ++level) {
    child = memory_.GetNode(child).children[Node::GetChildIndex(hash, level)].Load();
  }
  return child;
}

LineRef TableEditor::CreateLeaf() {
  const LineRef leaf_ref = allocator_.Allocate(ObjectType::kLeaf);
  Leaf& leaf = memory_.GetLeaf(leaf_ref);
  for (char& bound : leaf.bucket_bounds) StoreRacy<uint8_t>(&bound, 0);
  for (SharedWord<EntryRef>& page : leaf.pages) page.Store(0);
  leaf.depth.Store(0);
  return leaf_ref;
}

void TableEditor::AdoptWord(LineRef leaf, EntryWord word) {
  SLOTKV_CHECK(GetMinEntrySize(word) <= allocator_.GetPageFormat().entry_size,
               "the word {:#x} does not fit a narrow entry", word.bits);
  if (word.IsCached()) memory_.GetBlock(word.GetBlock()).leaf = leaf;
}

template <typename Iterator>
Iterator TableEditor::CopyBucket(const Leaf& leaf, uint64_t hash, Iterator output) const {
  const uint32_t bucket = leaf.GetBucket(hash);
  const uint32_t end = leaf.GetBucketEnd(bucket);
  for (uint32_t position = leaf.GetBucketBegin(bucket); position < end; ++position) {
    const EntryRef entry = leaf.GetEntry(entries_, position);
    *output++ = {entries_.LoadCode(entry).Unpack(hash), entries_.LoadWord(entry)};
  }
  return output;
}

Entry* TableEditor::DetachEntries(LineRef leaf_ref, uint64_t hash, Entry* output) {
  const Leaf& leaf = memory_.GetLeaf(leaf_ref);
  const uint32_t depth = leaf.depth.Load();
  PrefetchPages(leaf, entries_, 0, leaf.GetEntryCount());
  hash = GetRangeBegin(hash, depth);
  for (uint32_t bucket = 0; bucket < Leaf::kBucketCount; ++bucket) {
    output = CopyBucket(leaf, hash, output);
    hash = GetRangeEnd(hash, depth + Leaf::kBucketBitCount);
  }
  EditLeaf(leaf_ref).Truncate(0);
  return output;
}

void TableEditor::AttachEntries(LineRef leaf, uint32_t depth, std::span<const Entry> entries) {
  memory_.GetLeaf(leaf).depth.Store(depth);
  EditLeaf(leaf).Assign(entries);
}

void TableEditor::UpdateBlocks(LineRef leaf, std::span<const Entry> entries) {
  memory_.PrefetchBlocks(entries);
  for (const Entry& entry : entries) AdoptWord(leaf, entry.word);
}

SharedWord<ChildRef>& TableEditor::GetLink(Table& table, uint64_t hash, uint32_t level_count) {
  SharedWord<ChildRef>* link = &table.root;
  for (uint32_t level = 0; level < level_count; ++level) {
    link = &memory_.GetNode(link->Load()).children[Node::GetChildIndex(hash, level)];
  }
  return *link;
}

void TableEditor::SetSubtree(Table& table, uint64_t hash, uint32_t depth, ChildRef child) {
  const uint32_t level_count = GetLevelCount(depth);
  const uint32_t link_count = 1 << (level_count * Node::kBitCount - depth);
  SharedWord<ChildRef>& first_link = GetLink(table, GetRangeBegin(hash, depth), level_count);
  for (SharedWord<ChildRef>& link : std::span(&first_link, link_count)) link.Store(child);
}

void TableEditor::SplitLeaf(Table& table, uint64_t hash, LineRef leaf) {
  const uint32_t depth = memory_.GetLeaf(leaf).depth.Load();
  SLOTKV_CHECK(GetLevelCount(depth + 1) <= Node::kMaxLevelCount, "{} keys have the same hash",
               memory_.GetLeaf(leaf).GetEntryCount());
  if (depth % Node::kBitCount == 0) {
    const LineRef node = allocator_.Allocate(ObjectType::kNode);
    for (SharedWord<ChildRef>& child : memory_.GetNode(node).children) child.Store(leaf);
    SetSubtree(table, hash, depth, node | kNodeFlag);
  }
  const uint64_t split_bit = GetSplitBit(depth);
  const LineRef upper_leaf = CreateLeaf();
  SetSubtree(table, hash | split_bit, depth + 1, upper_leaf);

  EntryBuffer entries;
  Entry* const end = DetachEntries(leaf, hash, entries.data());
  Entry* const middle = std::partition_point(
      entries.data(), end, [&](const Entry& entry) { return (entry.code.hash & split_bit) == 0; });
  AttachEntries(leaf, depth + 1, {entries.data(), middle});
  AttachEntries(upper_leaf, depth + 1, {middle, end});
  UpdateBlocks(upper_leaf, {middle, end});
}

bool TableEditor::TryMergeLeaf(Table& table, uint64_t hash, LineRef leaf_ref) {
  const Leaf& leaf = memory_.GetLeaf(leaf_ref);
  const uint32_t max_entry_count = kMaxMergedPageCount * entries_.GetPageEntryCount();
  if (leaf.depth.Load() == 0 || leaf.GetEntryCount() > max_entry_count / 2) return false;
  const uint32_t depth = leaf.depth.Load() - 1;
  const uint64_t sibling_hash = hash ^ GetSplitBit(depth);
  const LineRef sibling_ref = FindLeaf(table, sibling_hash);
  const Leaf& sibling = memory_.GetLeaf(sibling_ref);
  if (sibling.depth.Load() != leaf.depth.Load() ||
      leaf.GetEntryCount() + sibling.GetEntryCount() > max_entry_count) {
    return false;
  }

  // The pages of both are freed first, so that a merge needs no memory.
  EntryBuffer entries;
  Entry* const middle = DetachEntries(leaf_ref, hash, entries.data());
  Entry* const end = DetachEntries(sibling_ref, sibling_hash, middle);
  UpdateBlocks(leaf_ref, {middle, end});
  if (sibling_hash < hash) std::rotate(entries.data(), middle, end);
  AttachEntries(leaf_ref, depth, {entries.data(), end});
  allocator_.Free(ObjectType::kLeaf, sibling_ref);
  if (depth % Node::kBitCount == 0) {
    allocator_.Free(ObjectType::kNode,
                    GetLink(table, hash, GetLevelCount(depth)).Load() & ~kNodeFlag);
  }
  SetSubtree(table, hash, depth, leaf_ref);
  return true;
}

}  // namespace slotkv::storage
