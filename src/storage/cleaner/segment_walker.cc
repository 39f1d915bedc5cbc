#include "storage/cleaner/segment_walker.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// These keep each task near 25 us.
constexpr size_t kMaxStepCachedBytes = 32 * kKiB;
constexpr size_t kMaxReadEntryCount = 256;
constexpr size_t kReadBytesDivisor = 2;  // Of MemoryBudget::transfer_bytes.
constexpr size_t kMaxStepReadCount = 2;

}  // namespace

void SegmentWalker::Start(SegmentIndex segment) {
  segment_ = segment;
  ordinal_ = segments_.GetOrdinal(segment);
  page_count_ = segments_[segment].entry.page_count;
  next_page_ = 0;
  is_footer_damaged_ = false;
}

std::optional<double> SegmentWalker::Step() {
  std::optional<double> fraction;
  if (entries_.empty()) {
    entries_.swap(next_entries_);
    if (!entries_.empty()) {
      entry_fraction_ = next_fraction_ / entries_.size();
    } else if (next_fraction_ > 0) {
      fraction = next_fraction_;
    }
    next_fraction_ = 0;
    next_entry_index_ = 0;
    live_entry_count_ = 0;
  }
  if (next_entries_.empty() && !is_reading_pages_ && next_page_ < page_count_) ReadPages();
  if (!entries_.empty() && unread_items_.size() <= entries_.size()) fraction = SelectLiveEntries();
  for (size_t count = 0; count < kMaxStepReadCount && !unread_items_.empty() &&
                         reading_bytes_ < context_.budget.read_bytes;
       ++count) {
    ReadRecords();
    fraction = fraction.value_or(0);
  }
  return fraction;
}

void SegmentWalker::SkipFooter() {
  next_page_ = page_count_;
  next_entries_.clear();
  next_fraction_ = 0;
  entries_.clear();
}

bool SegmentWalker::CheckSegment() {
  if (segments_.GetOrdinal(segment_) == ordinal_) return true;
  SkipFooter();
  unread_items_.clear();
  return false;
}

void SegmentWalker::ReadPages() {
  is_reading_pages_ = true;
  reader_.Submit({io_class_, [this] { return SelectPages(); },
                  [this](std::span<const std::span<char>> pages) {
                    is_reading_pages_ = false;
                    ParsePages(pages);
                    on_read_({});
                  }});
}

std::vector<Location> SegmentWalker::SelectPages() {
  if (!CheckSegment()) return {};
  const Geometry& geometry = context_.geometry;
  const uint32_t end_page = std::min(page_count_, next_page_ + GetPagesPerTransfer(geometry));
  std::vector<Location> pages;
  for (uint32_t page = next_page_; page < end_page; ++page) {
    pages.push_back({geometry.GetPageOffset(segment_, page), geometry.page_bytes});
  }
  return pages;
}

void SegmentWalker::ParsePages(std::span<const std::span<char>> pages) {
  if (!CheckSegment()) return;
  for (const std::span<char> page : pages) {
    const Salt salt{segments_.GetFooterGeneration(segment_),
                    context_.geometry.GetPageOffset(segment_, next_page_++)};
    if (!ParseFooterPage({page.data(), page.size()}, context_.geometry, salt, next_entries_)) {
      return ReportFooterDamage();
    }
  }
  const uint64_t segment_offset = context_.geometry.GetSegmentOffset(segment_);
  std::erase_if(next_entries_, [&](const FooterEntry& entry) {
    // Each record has its own expiry time.
    return entry.IsExpiryTime() || (!entry.IsTombstone() && segments_.GetLivenessMap().IsKnownDead(
                                                                entry.GetLocation(segment_offset)));
  });
  next_fraction_ += static_cast<double>(pages.size()) / page_count_;
}

void SegmentWalker::ReportFooterDamage() {
  SLOTKV_PROBE("storage.footer_damage");
  SkipFooter();
  is_footer_damaged_ = true;
  // The page may have held a tombstone of any slot that is older than this detection.
  ReplicaGeneration& limit = segments_[segment_].damage_generation;
  if (limit == 0) {
    limit = segments_.header.last_generation + 1;
    segments_.damaged_segments.push_back(segment_);
  }
  for (const SlotState& state : slots_.GetStates()) {
    if (state.HasGenerationBelow(limit)) context_.listener->OnDamage(state.slot);
  }
}

double SegmentWalker::SelectLiveEntries() {
  const size_t first_index = next_entry_index_;
  size_t cached_bytes = 0;
  do {
    cached_bytes += SelectNextGroup();
  } while (next_entry_index_ < entries_.size() && cached_bytes < kMaxStepCachedBytes &&
           !context_.ShouldYield());
  if (next_entry_index_ == entries_.size()) {
    entries_.resize(live_entry_count_);
    // Commits are not in the order of their records, but close to it.
    std::ranges::stable_sort(entries_, {}, &FooterEntry::offset_or_origin);
    for (const FooterEntry& entry : entries_) unread_items_.push_back({segment_, entry});
    entries_.clear();
  }
  return entry_fraction_ * (next_entry_index_ - first_index);
}

size_t SegmentWalker::SelectNextGroup() {
  const uint64_t segment_offset = context_.geometry.GetSegmentOffset(segment_);
  slots_.PrefetchKeys(entries_, next_entry_index_);
  std::array<IndexKey, kPrefetchGroupSize> keys;  // The cached items refer to them.
  size_t cached_bytes = 0;
  for (IndexKey& key : keys) {
    if (next_entry_index_ == entries_.size() || cached_bytes >= kMaxStepCachedBytes) break;
    const FooterEntry& entry = entries_[next_entry_index_++];
    const auto table = slots_.FindTable(entry);
    if (!table) continue;
    key = entry.GetKey();
    const auto location = context_.index.Find(*table, key);
    if (entry.IsTombstone() ? location.has_value()
                            : location != entry.GetLocation(segment_offset)) {
      continue;
    }
    if (const auto put = location ? FindCachedRecord(*table, key) : std::nullopt) {
      SLOTKV_PROBE("cleaner.record_copied_from_cache");
      SLOTKV_CHECK(GetRecordSize(*put) == entry.record_bytes,
                   "a cached record of slot {} has {} bytes instead of {}", entry.slot,
                   GetRecordSize(*put), entry.record_bytes);
      PrefetchBuffer(put->value.data(), put->value.size());
      cached_items_.push_back(
          {segment_, entry, put, context_.index.GetValueHandle(entry.slot, put->value)});
      cached_bytes += entry.record_bytes;
    } else {
      entries_[live_entry_count_++] = entry;
    }
  }
  if (!cached_items_.empty()) on_read_(cached_items_);
  cached_items_.clear();
  return cached_bytes;
}

std::optional<protocol::Mutation> SegmentWalker::FindCachedRecord(TableId table,
                                                                  const IndexKey& key) const {
  if (io_class_ != IoClass::kCleaning || table.kind != TableKind::kLive) return std::nullopt;
  return context_.index.FindCachedPut(table.slot, key);
}

// The records lie within one transfer, so that the reader may merge them into one operation.
void SegmentWalker::ReadRecords() {
  const size_t transfer_bytes = context_.budget.transfer_bytes;
  const SegmentIndex segment = unread_items_.front().segment;
  const uint64_t segment_offset = context_.geometry.GetSegmentOffset(segment);
  std::vector<Item> items;
  std::vector<Location> locations;
  size_t size = 0;
  for (; !unread_items_.empty() && unread_items_.front().segment == segment &&
         items.size() < kMaxReadEntryCount && size < transfer_bytes / kReadBytesDivisor;
       unread_items_.pop_front()) {
    const FooterEntry& entry = unread_items_.front().entry;
    if (!entry.IsTombstone()) {
      const Location location = entry.GetLocation(segment_offset);
      if (!locations.empty() &&
          location.offset + location.size - locations.front().offset > transfer_bytes) {
        break;
      }
      locations.push_back(location);
    }
    items.push_back({segment, entry});
    size += segments_.GetCharge(entry.record_bytes);
  }
  reading_bytes_ += size;
  reader_.Submit(
      {io_class_,
       [this, locations = std::move(locations)]() mutable {
         return CheckSegment() ? std::move(locations) : std::vector<Location>();
       },
       [this, items = std::move(items), size](std::span<const std::span<char>> records) mutable {
         reading_bytes_ -= size;
         if (!CheckSegment()) return on_read_({});
         ParseRecords(items, records);
         on_read_(items);
       }});
}

void SegmentWalker::ParseRecords(std::span<Item> items, std::span<const std::span<char>> records) {
  auto record = records.begin();
  for (Item& item : items) {
    if (item.entry.IsTombstone()) continue;
    const Location location =
        item.entry.GetLocation(context_.geometry.GetSegmentOffset(item.segment));
    item.mutation = ParseRecord({record->data(), record->size()},
                                segments_.GetGeneration(item.segment), location.offset);
    ++record;
    if (item.mutation && GetRecordSize(*item.mutation) == location.size) continue;
    SLOTKV_PROBE("storage.record_damage");
    item.mutation.reset();
    if (const auto table = slots_.FindTable(item.entry)) {
      context_.ReportDamage(*table, item.entry.GetKey(), location);
    }
  }
}

}  // namespace slotkv::storage
