#include "storage/index/table_editor.h"

#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

using Type = TableAllocator::Type;

// A merged leaf is far enough from full that inserts do not split it again at once.
constexpr uint32_t kMaxMergedEntryCount = 30;

// Returns the bit that tells apart the halves of a leaf of `depth`.
constexpr uint64_t GetSplitBit(uint32_t depth) { return uint64_t{1} << (63 - depth); }

constexpr uint32_t GetLevelCount(uint32_t depth) {
  return (depth + Node::kBitCount - 1) / Node::kBitCount;
}

uint64_t GetTagAt(const Leaf& leaf, uint32_t index) {
  return leaf.tags[index / Page::kEntryCount].Load() >> (index % Page::kEntryCount * 8) & 0xFF;
}

void SetTagAt(Leaf& leaf, uint32_t index, uint64_t tag) {
  SharedWord<uint64_t>& tags = leaf.tags[index / Page::kEntryCount];
  tags.Store(tags.Load() ^ (GetTagAt(leaf, index) ^ tag) << (index % Page::kEntryCount * 8));
}

}  // namespace

LineRef TableEditor::FindLeaf(const Table& table, uint64_t hash) const {
  ChildRef child = table.root.Load();
  for (uint32_t level = 0; IsNode(child); ++level) {
    child = memory_.GetNode(child).children[Node::GetChildIndex(hash, level)].Load();
  }
  return child;
}

std::optional<TableEditor::Position> TableEditor::Find(const Table& table, const IndexKey& key,
                                                       uint64_t hash) const {
  const LineRef leaf_ref = FindLeaf(table, hash);
  const Leaf& leaf = memory_.GetLeaf(leaf_ref);
  const std::optional<LeafMatch> match = FindInLeaf(memory_, leaf, leaf.MatchTag(hash), key);
  if (!match) return std::nullopt;
  return Position{leaf_ref, match->position, GetEntryRef(leaf, match->position), match->word};
}

void TableEditor::Insert(Table& table, const IndexKey& key, uint64_t hash, EntryWord word) {
  if (table.root.Load() == 0) table.root.Store(CreateLeaf(0));
  Leaf* leaf = &memory_.GetLeaf(FindLeaf(table, hash));
  while (leaf->entry_count == Leaf::kCapacity) {
    SplitLeaf(table, hash, *leaf);
    leaf = &memory_.GetLeaf(FindLeaf(table, hash));
  }
  AppendEntry(*leaf, {key, word}, hash);
  table.key_count.Store(table.key_count.Load() + 1);
}

void TableEditor::Erase(Table& table, uint64_t hash, const Position& position) {
  Leaf& leaf = memory_.GetLeaf(position.leaf);
  const uint32_t last_index = --leaf.entry_count;
  const EntryRef last_ref = GetEntryRef(leaf, last_index);
  if (position.index != last_index) {
    const Entry& last = memory_.GetEntry(last_ref);
    StoreEntry(leaf, position.index, {last.LoadKey(), last.word.Load()},
               GetTagAt(leaf, last_index));
  }
  SetTagAt(leaf, last_index, 0);
  if (last_ref.index == 0) allocator_.Free(Type::kPage, last_ref.page);
  table.key_count.Store(table.key_count.Load() - 1);

  while (TryMergeLeaf(table, hash, position.leaf)) SLOTKV_PROBE("index.leaf_merged");
  if (leaf.depth == 0 && leaf.entry_count == 0) {
    table.root.Store(0);
    allocator_.Free(Type::kLeaf, position.leaf);
  }
}

void TableEditor::ScanLeaf(const Table& table, ScanCursor& cursor,
                           std::vector<IndexEntry>& entries) const {
  const Leaf& leaf = memory_.GetLeaf(FindLeaf(table, cursor.next_hash));
  PrefetchBlocks(leaf);
  for (uint32_t index = 0; index < leaf.entry_count; ++index) {
    const Entry& entry = memory_.GetEntry(GetEntryRef(leaf, index));
    const IndexKey key = entry.LoadKey();
    // After a merge, the leaf may include a range that the scan has passed.
    if (hasher_.ComputeHash(key) >= cursor.next_hash) {
      entries.push_back({key, memory_.GetLocation(entry.word.Load())});
    }
  }
  cursor.next_hash = (cursor.next_hash | UINT64_MAX >> leaf.depth) + 1;
  cursor.is_done = cursor.next_hash == 0;
}

void TableEditor::FreeSubtreeRoot(std::vector<ChildRef>& subtrees, std::vector<EntryWord>& words) {
  const ChildRef root = subtrees.back();
  subtrees.pop_back();
  if (IsNode(root)) {
    for (const SharedWord<ChildRef>& child : memory_.GetNode(root).children) {
      if (subtrees.empty() || subtrees.back() != child.Load()) subtrees.push_back(child.Load());
    }
    allocator_.Free(Type::kNode, root & ~kNodeFlag);
    return;
  }
  std::array<DetachedEntry, Leaf::kCapacity> entries;
  for (const DetachedEntry& entry : DetachEntries(memory_.GetLeaf(root), entries)) {
    words.push_back(entry.word);
  }
  allocator_.Free(Type::kLeaf, root);
}

LineRef TableEditor::CreateLeaf(uint32_t depth) {
  const LineRef leaf_ref = allocator_.Allocate(Type::kLeaf);
  Leaf& leaf = memory_.GetLeaf(leaf_ref);
  for (SharedWord<uint64_t>& tags : leaf.tags) tags.Store(0);
  for (SharedWord<LineRef>& page : leaf.pages) page.Store(0);
  leaf.entry_count = 0;
  leaf.depth = depth;
  return leaf_ref;
}

void TableEditor::StoreEntry(Leaf& leaf, uint32_t index, const DetachedEntry& entry, uint64_t tag) {
  const EntryRef entry_ref = GetEntryRef(leaf, index);
  Entry& destination = memory_.GetEntry(entry_ref);
  destination.key_words[0].Store(entry.key.words[0]);
  destination.key_words[1].Store(entry.key.words[1]);
  memory_.StoreWord(entry_ref, entry.word);
  SetTagAt(leaf, index, tag);
}

void TableEditor::AppendEntry(Leaf& leaf, const DetachedEntry& entry, uint64_t hash) {
  const uint32_t index = leaf.entry_count++;
  if (index % Page::kEntryCount == 0) {
    leaf.pages[index / Page::kEntryCount].Store(allocator_.Allocate(Type::kPage));
  }
  StoreEntry(leaf, index, entry, Leaf::GetTag(hash));
}

std::span<TableEditor::DetachedEntry> TableEditor::DetachEntries(
    Leaf& leaf, std::array<DetachedEntry, Leaf::kCapacity>& entries) {
  PrefetchBlocks(leaf);
  const uint32_t entry_count = std::exchange(leaf.entry_count, 0);
  for (uint32_t index = entry_count; index-- > 0;) {
    const EntryRef entry_ref = GetEntryRef(leaf, index);
    const Entry& entry = memory_.GetEntry(entry_ref);
    entries[index] = {entry.LoadKey(), entry.word.Load()};
    if (entry_ref.index == 0) allocator_.Free(Type::kPage, entry_ref.page);
  }
  for (SharedWord<uint64_t>& tags : leaf.tags) tags.Store(0);
  return std::span(entries).first(entry_count);
}

void TableEditor::PrefetchBlocks(const Leaf& leaf) const {
  for (uint32_t index = 0; index < leaf.entry_count; index += 2) {
    __builtin_prefetch(&memory_.GetEntry(GetEntryRef(leaf, index)));
  }
  for (uint32_t index = 0; index < leaf.entry_count; ++index) {
    const EntryWord word = memory_.GetEntry(GetEntryRef(leaf, index)).word.Load();
    if (word.IsCached()) __builtin_prefetch(&memory_.GetBlock(word.GetBlock()).entry_page);
  }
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
  SharedWord<ChildRef>& first_link = GetLink(table, hash & ~(UINT64_MAX >> depth), level_count);
  for (SharedWord<ChildRef>& link : std::span(&first_link, link_count)) link.Store(child);
}

void TableEditor::SplitLeaf(Table& table, uint64_t hash, Leaf& leaf) {
  const uint32_t depth = leaf.depth++;
  SLOTKV_CHECK(GetLevelCount(leaf.depth) <= Node::kMaxLevelCount, "{} keys have the same hash",
               Leaf::kCapacity);
  if (depth % Node::kBitCount == 0) {
    SharedWord<ChildRef>& link = GetLink(table, hash, GetLevelCount(depth));
    const LineRef node = allocator_.Allocate(Type::kNode);
    for (SharedWord<ChildRef>& child : memory_.GetNode(node).children) child.Store(link.Load());
    link.Store(node | kNodeFlag);
  }
  const uint64_t split_bit = GetSplitBit(depth);
  const LineRef upper_ref = CreateLeaf(leaf.depth);
  SetSubtree(table, hash | split_bit, leaf.depth, upper_ref);

  const std::array<Leaf*, 2> halves = {&leaf, &memory_.GetLeaf(upper_ref)};
  std::array<DetachedEntry, Leaf::kCapacity> entries;
  for (const DetachedEntry& entry : DetachEntries(leaf, entries)) {
    const uint64_t entry_hash = hasher_.ComputeHash(entry.key);
    AppendEntry(*halves[(entry_hash & split_bit) != 0 ? 1 : 0], entry, entry_hash);
  }
}

bool TableEditor::TryMergeLeaf(Table& table, uint64_t hash, LineRef leaf_ref) {
  Leaf& leaf = memory_.GetLeaf(leaf_ref);
  if (leaf.depth == 0 || leaf.entry_count > kMaxMergedEntryCount / 2) return false;
  const uint32_t depth = leaf.depth - 1;
  const LineRef sibling_ref = FindLeaf(table, hash ^ GetSplitBit(depth));
  Leaf& sibling = memory_.GetLeaf(sibling_ref);
  if (sibling.depth != leaf.depth) return false;
  if (leaf.entry_count + sibling.entry_count > kMaxMergedEntryCount) return false;

  // The sibling's pages are freed first, so that a merge needs no memory.
  std::array<DetachedEntry, Leaf::kCapacity> entries;
  for (const DetachedEntry& entry : DetachEntries(sibling, entries)) {
    AppendEntry(leaf, entry, hasher_.ComputeHash(entry.key));
  }
  allocator_.Free(Type::kLeaf, sibling_ref);
  if (depth % Node::kBitCount == 0) {
    allocator_.Free(Type::kNode, GetLink(table, hash, GetLevelCount(depth)).Load() & ~kNodeFlag);
  }
  leaf.depth = depth;
  SetSubtree(table, hash, depth, leaf_ref);
  return true;
}

}  // namespace slotkv::storage
