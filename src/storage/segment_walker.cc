#include "storage/segment_walker.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr size_t kMaxStepEntryCount = 512;

}  // namespace

void SegmentWalker::Start(SegmentIndex segment) {
  Stop();
  segment_ = segment;
  ordinal_ = segments_.GetOrdinal(segment);
  page_count_ = segments_[segment].entry.page_count;
  next_page_ = 0;
  is_footer_damaged_ = false;
}

void SegmentWalker::Stop() {
  next_page_ = page_count_;
  entries_.clear();
  next_entry_index_ = 0;
}

void SegmentWalker::Step(StepCallback on_done) {
  on_step_done_ = std::move(on_done);
  if (next_entry_index_ < entries_.size()) return ReadRecords();
  reader_.Submit({io_class_, [this] { return SelectPages(); },
                  [this](std::span<const std::span<char>> pages) {
                    ParsePages(pages);
                    ReadRecords();
                  }});
}

std::vector<Location> SegmentWalker::SelectPages() {
  if (segments_.GetOrdinal(segment_) != ordinal_) Stop();
  const Geometry& geometry = context_.geometry;
  const uint32_t end_page = std::min(page_count_, next_page_ + GetPagesPerTransfer(geometry));
  std::vector<Location> pages;
  for (uint32_t page = next_page_; page < end_page; ++page) {
    pages.push_back({geometry.GetPageOffset(segment_, page), geometry.page_bytes});
  }
  return pages;
}

void SegmentWalker::ParsePages(std::span<const std::span<char>> pages) {
  entries_.clear();
  next_entry_index_ = 0;
  for (const std::span<char> page : pages) {
    const Salt salt = segments_.GetSalt(context_.geometry.GetPageOffset(segment_, next_page_++));
    if (!ParseFooterPage({page.data(), page.size()}, context_.geometry, salt, entries_)) {
      return ReportFooterDamage();
    }
  }
  if (entries_.empty()) return;
  entry_fraction_ = static_cast<double>(pages.size()) / page_count_ / entries_.size();
  std::ranges::stable_sort(entries_, {}, &FooterEntry::offset_or_origin);
}

void SegmentWalker::ReportFooterDamage() {
  SLOTKV_PROBE("storage.footer_damage");
  Stop();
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

void SegmentWalker::ReadRecords() {
  reader_.Submit({io_class_, [this] { return SelectRecords(); },
                  [this](std::span<const std::span<char>> records) { ParseRecords(records); }});
}

std::vector<Location> SegmentWalker::SelectRecords() {
  if (segments_.GetOrdinal(segment_) != ordinal_) Stop();
  const uint64_t segment_offset = context_.geometry.GetSegmentOffset(segment_);
  const size_t first_index = next_entry_index_;
  const size_t end_index = std::min(entries_.size(), first_index + kMaxStepEntryCount);
  ExtentReader::Quota quota(context_);
  std::vector<Location> locations;
  items_.clear();
  for (; next_entry_index_ < end_index; ++next_entry_index_) {
    if ((next_entry_index_ - first_index) % kPrefetchGroupSize == 0) {
      slots_.PrefetchKeys(entries_, next_entry_index_);
    }
    const FooterEntry& entry = entries_[next_entry_index_];
    const auto table = slots_.FindTable(entry);
    if (!table) continue;
    const auto location = context_.index.Find(*table, entry.GetKey());
    if (entry.IsTombstone() ? location.has_value()
                            : location != entry.GetLocation(segment_offset)) {
      continue;
    }
    if (location) {
      if (!quota.Consume(location->size)) break;
      locations.push_back(*location);
    }
    items_.push_back({entry});
  }
  step_fraction_ = entry_fraction_ * (next_entry_index_ - first_index);
  return locations;
}

void SegmentWalker::ParseRecords(std::span<const std::span<char>> records) {
  const uint64_t segment_offset = context_.geometry.GetSegmentOffset(segment_);
  auto record = records.begin();
  for (Item& item : items_) {
    if (item.entry.IsTombstone()) continue;
    const Location location = item.entry.GetLocation(segment_offset);
    item.mutation = ParseRecord({record->data(), record->size()}, segments_.GetGeneration(segment_),
                                location.offset);
    ++record;
    if (item.mutation && GetRecordSize(*item.mutation) == location.size) continue;
    SLOTKV_PROBE("storage.record_damage");
    item.mutation.reset();
    if (const auto table = slots_.FindTable(item.entry)) {
      context_.ReportDamage(*table, item.entry.GetKey(), location);
    }
  }
  std::exchange(on_step_done_, nullptr)(items_);
}

}  // namespace slotkv::storage
