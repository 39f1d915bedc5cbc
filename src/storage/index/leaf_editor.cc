#include "storage/index/leaf_editor.h"

#include <numeric>

namespace slotkv::storage {
namespace {

using BucketEnds = std::array<uint8_t, Leaf::kBucketCount>;

// From index `kBucketCount - bucket` on, it has what an insert into `bucket` adds to each end.
constexpr auto kEndIncrements = [] {
  std::array<char, size_t{2} * Leaf::kBucketCount> increments{};
  std::fill(increments.begin() + Leaf::kBucketCount, increments.end(), 1);
  return increments;
}();

void StoreBucketEnds(Leaf& leaf, const BucketEnds& ends) {
  for (size_t bucket = 0; bucket < ends.size(); ++bucket) {
    StoreRacy(&leaf.bucket_bounds[bucket + 1], ends[bucket]);
  }
}

// Moves the start of the circular buffer of `page` forward by `distance`, and returns it.
EntryRef RotatePage(SharedWord<EntryRef>& page, EntryArray entries, uint32_t distance) {
  const EntryRef first_entry = entries.AdvanceInPage(page.Load(), distance);
  page.Store(first_entry);
  return first_entry;
}

// In its own page a new entry displaces the fewer of its predecessors and its successors.
struct PageShift {
  PageShift(const Leaf& leaf, EntryArray entries, uint32_t position) {
    const uint32_t predecessor_count = entries.GetIndexInPage(position);
    const uint32_t successor_count = std::min(leaf.GetEntryCount() - position,
                                              entries.GetPageEntryCount() - 1 - predecessor_count);
    entry_count = std::min(predecessor_count, successor_count);
    rotation = -static_cast<uint32_t>(predecessor_count < successor_count);
  }

  uint32_t GetDirection() const { return rotation | 1; }

  uint32_t entry_count;
  uint32_t rotation;  // Of the page: -1 if the predecessors move, and otherwise 0.
};

}  // namespace

void LeafEditor::Insert(uint32_t position, const Entry& entry) {
  const EntryArray entries = entries_;  // Unlike a member, a copy stays in registers.
  const uint32_t entry_count = leaf_.GetEntryCount();
  const uint32_t last_page_index = entries.GetPageIndex(entry_count);
  if (entries.GetIndexInPage(entry_count) == 0) {
    leaf_.pages[last_page_index].Store(allocator_.Allocate(ObjectType::kPage));
  }

  const PageShift shift(leaf_, entries, position);
  auto page = leaf_.pages.begin() + entries.GetPageIndex(position);
  const auto last_page = leaf_.pages.begin() + last_page_index;
  EntryRef destination =
      entries.AdvanceInPage(RotatePage(*page, entries, shift.rotation), position);
  EntryArray::EntryBits displaced = entries.Encode(entry);
  for (uint32_t step = 0; step <= shift.entry_count; ++step) {
    displaced = entries.Exchange(destination, displaced);
    destination = entries.AdvanceInPage(destination, shift.GetDirection());
  }
  // The entry that was in a page's last position is left over, and becomes the next page's first.
  while (page++ != last_page)
    displaced = entries.Exchange(RotatePage(*page, entries, -1), displaced);
  ResizeBucket(entry.code.hash, 1);
}

void LeafEditor::Erase(uint32_t position, uint64_t hash) {
  const uint32_t last_position = leaf_.GetEntryCount() - 1;
  const uint32_t own_page_index = entries_.GetPageIndex(position);
  // The first entry of each later page becomes the last of the page before it.
  EntryArray::EntryBits displaced{};
  for (uint32_t index = entries_.GetPageIndex(last_position); index > own_page_index; --index) {
    displaced = entries_.Exchange(leaf_.pages[index].Load(), displaced);
    RotatePage(leaf_.pages[index], entries_, 1);
  }
  for (uint32_t next = own_page_index * entries_.GetPageEntryCount(); next <= position; ++next) {
    displaced = entries_.Exchange(leaf_.GetEntry(entries_, next), displaced);
  }
  RotatePage(leaf_.pages[own_page_index], entries_, 1);
  if (entries_.GetIndexInPage(last_position) == 0) FreePage(entries_.GetPageIndex(last_position));
  ResizeBucket(hash, -1);
}

void LeafEditor::Truncate(uint32_t entry_count) {
  const uint32_t page_count = entries_.GetPageCount(leaf_.GetEntryCount());
  for (uint32_t index = entries_.GetPageCount(entry_count); index < page_count; ++index)
    FreePage(index);
  BucketEnds ends{};
  for (uint32_t bucket = 0; entry_count > 0 && bucket < ends.size(); ++bucket) {
    ends[bucket] = std::min(leaf_.GetBucketEnd(bucket), entry_count);
  }
  StoreBucketEnds(leaf_, ends);
}

void LeafEditor::Assign(std::span<const Entry> entries) {
  for (uint32_t index = 0; index < entries_.GetPageCount(entries.size()); ++index) {
    leaf_.pages[index].Store(allocator_.Allocate(ObjectType::kPage));
  }
  BucketEnds ends{};
  for (uint32_t position = 0; position < entries.size(); ++position) {
    entries_.Store(leaf_.GetEntry(entries_, position), entries_.Encode(entries[position]));
    ++ends[leaf_.GetBucket(entries[position].code.hash)];
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  StoreBucketEnds(leaf_, ends);
}

void LeafEditor::ResizeBucket(uint64_t hash, int delta) {
  const char* const increments = &kEndIncrements[Leaf::kBucketCount - leaf_.GetBucket(hash)];
  char* const ends = &leaf_.bucket_bounds[1];
  for (size_t offset = 0; offset < Leaf::kBucketCount; offset += sizeof(uint64_t)) {
    StoreRacy(ends + offset,
              LoadRacy<uint64_t>(ends + offset) + LoadFixed<uint64_t>(increments + offset) * delta);
  }
}

void LeafEditor::FreePage(uint32_t page_index) {
  allocator_.Free(ObjectType::kPage, leaf_.pages[page_index].Load());
  leaf_.pages[page_index].Store(0);
}

void PrefetchInsert(const Leaf& leaf, EntryArray entries, uint32_t position) {
  const uint32_t entry_count = leaf.GetEntryCount();
  if (leaf.IsFull(entries)) return;
  const PageShift shift(leaf, entries, position);
  const EntryRef first_entry =
      entries.AdvanceInPage(leaf.GetEntry(entries, position), shift.rotation);
  // At most three entries, or less than a cache line, lie between two of these.
  for (const uint32_t distance : {0U, shift.entry_count / 2, shift.entry_count}) {
    entries.Prefetch<Access::kWrite>(
        entries.AdvanceInPage(first_entry, distance * shift.GetDirection()));
  }
  for (uint32_t index = entries.GetPageIndex(position) + 1;
       index < entries.GetPageCount(entry_count); ++index) {
    entries.Prefetch<Access::kWrite>(entries.AdvanceInPage(leaf.pages[index].Load(), -1));
  }
}

void PrefetchPages(const Leaf& leaf, EntryArray entries, uint32_t begin_position,
                   uint32_t end_position) {
  for (uint32_t index = entries.GetPageIndex(begin_position);
       index < entries.GetPageCount(end_position); ++index) {
    entries.PrefetchPage(leaf.pages[index].Load());
  }
}

}  // namespace slotkv::storage
