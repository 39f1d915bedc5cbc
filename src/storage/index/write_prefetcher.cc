#include "storage/index/write_prefetcher.h"

#include <utility>

namespace slotkv::storage {

void WritePrefetcher::Add(const Table& table, const IndexKey& key, uint64_t hash) {
  PrefetchObject<Access::kWrite>(&table);
  tables_[count_] = &table;
  Probe& probe = probes_[count_];
  probe.SetKey(key);
  probe.hash = hash;
  probe.memory = memory_;
  if (++count_ == kCapacity) LoadAll();
}

void WritePrefetcher::LoadAll() {
  const auto probes = std::span(probes_).first(std::exchange(count_, 0));
  for (size_t index = 0; index < probes.size(); ++index) {
    probes[index].SetChild(tables_[index]->root.Load());
  }
  DescendToLeaves(probes);
  MatchTags(probes);

  std::array<const Block*, kCapacity> blocks;
  size_t block_count = 0;
  for (const Probe& probe : probes) {
    const std::optional<LeafMatch> match = probe.FindEntry();
    const Leaf& leaf = memory_.GetLeaf(probe.child);
    if (!match && leaf.entry_count % Page::kEntryCount != 0) {
      PrefetchBytes(&memory_.GetEntry(GetEntryRef(leaf, leaf.entry_count)), sizeof(Entry));
    } else if (match && match->word.IsCached()) {
      blocks[block_count] = &memory_.GetBlock(match->word.GetBlock());
      PrefetchObject<Access::kWrite>(blocks[block_count++]);
    }
  }
  // Replacing a cached value changes the links of its neighbors in the queue.
  for (const Block* const block : std::span(blocks).first(block_count)) {
    PrefetchObject<Access::kWrite>(&memory_.GetBlock(block->previous));
    PrefetchObject<Access::kWrite>(&memory_.GetBlock(block->next));
  }
}

}  // namespace slotkv::storage
