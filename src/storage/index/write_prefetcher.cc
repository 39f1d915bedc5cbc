#include "storage/index/write_prefetcher.h"

#include "storage/index/leaf_editor.h"
#include "storage/index/probe.h"

namespace slotkv::storage {

void WritePrefetcher::LoadBatch() {
  const size_t first_index = begin_index_;
  const auto searches = std::span(searches_).first(end_index_).subspan(begin_index_);
  // Wrapping around early keeps the next batch contiguous.
  if (end_index_ + kMaxBatchSize > kCapacity) end_index_ = 0;
  begin_index_ = end_index_;

  std::array<Probe, kMaxBatchSize> storage;
  const auto probes = std::span(storage).first(searches.size());
  for (size_t index = 0; index < searches.size(); ++index) {
    probes[index].code = searches[index].code;
    probes[index].memory = memory_;
    probes[index].SetChild(searches[index].table->root.Load());
  }
  DescendToLeaves(probes);
  SearchLeaves(probes, page_format_);

  const EntryArray entries = memory_.GetEntries(page_format_);
  std::array<Hit, kMaxBatchSize> hits;
  size_t hit_count = 0;
  std::array<const Search*, kMaxBatchSize> expiring;
  size_t expiring_count = 0;
  for (size_t index = 0; index < searches.size(); ++index) {
    Search& search = searches[index];
    const Probe& probe = probes[index];
    if (search.table == &slots_[search.slot].table) {
      search.version = layout_versions_[HashSlot(search.slot)];
    }
    search.leaf = probe.child;
    search.entry = probe.search.GetEntry();
    search.index = probe.search.GetPosition();
    search.is_found = probe.search.IsFound();
    const EntryWord word = search.is_found ? entries.LoadWord(search.entry) : EntryWord{};
    if (word.HasExpiry() || copies_[first_index + index].has_expiry) {
      expiring[expiring_count++] = &search;
    }
    if (!search.is_found) {
      if (search.access == Access::kWrite) PrefetchInsert(probe.GetLeaf(), entries, search.index);
      continue;
    }
    // Readers on other cores share the entry's line.
    if (search.access == Access::kWrite) entries.Prefetch<Access::kWrite>(search.entry);
    if (word.IsCached()) {
      hits[hit_count++] = {first_index + index, &memory_.GetBlock(word.GetBlock())};
    }
  }
  if (expiring_count > 0) LoadExpiryTimes(std::span(expiring).first(expiring_count));
  LoadBlocks(std::span(hits).first(hit_count));
  for (size_t index = 0; index < kCopyPrefetchDistance; ++index) PrefetchCopy(first_index + index);
}

void WritePrefetcher::LoadExpiryTimes(std::span<const Search* const> searches) const {
  std::array<Probe, kMaxBatchSize> storage;
  const auto probes = std::span(storage).first(searches.size());
  for (size_t index = 0; index < searches.size(); ++index) {
    probes[index].code = searches[index]->code;
    probes[index].memory = memory_;
    probes[index].SetChild(expiry_tables_[searches[index]->slot].root.Load());
  }
  DescendToLeaves(probes);
  SearchLeaves(probes, page_format_.MakeExpiryFormat());
}

// A prefetch that misses the TLB does not retire until its page is found, so such misses overlap
// only in short loops.
void WritePrefetcher::LoadBlocks(std::span<const Hit> hits) {
  for (const Hit& hit : hits) PrefetchObject<Access::kWrite>(hit.block);
  if (hits.empty() || searches_[hits.back().search_index].access == Access::kRead) return;
  const auto make_request = [this](const Hit& hit) -> BlockRecycler::Request {
    return {hit.block->state, GetGranuleCount(copies_[hit.search_index].source.size())};
  };
  for (const Hit& hit : hits) recycler_.ResetPrediction(make_request(hit));
  std::array<const void*, 2 * kMaxBatchSize> lines;
  size_t line_count = 0;
  for (const Hit& hit : hits) {
    if (const BlockRef block_ref = recycler_.PredictAllocation(make_request(hit)); block_ref != 0) {
      Copy& copy = copies_[hit.search_index];
      Block& block = memory_.GetBlock(block_ref);
      lines[line_count++] = copy.destination = &block;
      lines[line_count++] = block.GetValue() + copy.source.size() - 1;
    } else {
      // The block will be unlinked from its queue.
      lines[line_count++] = &memory_.GetBlock(hit.block->previous);
      lines[line_count++] = &memory_.GetBlock(hit.block->next);
    }
  }
  for (const void* const line : std::span(lines).first(line_count)) {
    PrefetchLine<Access::kWrite>(line);
  }
}

}  // namespace slotkv::storage
