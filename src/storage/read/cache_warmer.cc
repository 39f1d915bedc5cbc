#include "storage/read/cache_warmer.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// The log does not show which rows are popular. If the cache holds less than this part of the
// served rows, the values that a leader sends its successor are a better selection.
constexpr uint64_t kMinCachedDivisor = 2;
constexpr size_t kParallelReadCount = 64;

}  // namespace

CacheWarmer::CacheWarmer(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                         ExtentReader& reader)
    : context_(context),
      segments_(segments),
      slots_(slots),
      reader_(reader),
      timer_(context.loop.CreateTimer(io::WorkClass::kTransfer, [this] { Step(); })),
      walker_(context, segments, slots, reader, IoClass::kCatchUp,
              [this](std::span<const SegmentWalker::Item> items) { CacheItems(items); }) {}

void CacheWarmer::Start(const std::bitset<kSlotCount>& serving_slots, uint64_t serving_bytes) {
  serving_slots_ = serving_slots;
  is_cache_full_ =
      !context_.index.HasCacheRoom(serving_bytes / kMinCachedDivisor, CachePriority::kServing);
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    if (segments_.GetLiveBytes(index) > 0) unread_segments_.push_back(index);
  }
  std::ranges::sort(unread_segments_, {},
                    [this](SegmentIndex index) { return segments_.GetOrdinal(index); });
  Step();
}

bool CacheWarmer::CanCacheMore() const {
  return !is_cache_full_ && !context_.index.GetStats().AreAllValuesCached();
}

void CacheWarmer::Step() {
  if (context_.has_failed || context_.stats.is_cache_warm.Get() != 0) return;
  if (CanCacheMore() && (WalkSegments() || ScanIndex())) return;
  context_.stats.is_cache_warm.Set(1);
}

bool CacheWarmer::WalkSegments() {
  for (; walker_.IsDone(); unread_segments_.pop_front()) {
    if (unread_segments_.empty()) return false;
    const SegmentIndex index = unread_segments_.front();
    if (segments_[index].entry.HasFooter()) walker_.Start(index);
  }
  if (walker_.Step()) timer_->Start(Duration::zero());
  return true;
}

void CacheWarmer::CacheItems(std::span<const SegmentWalker::Item> items) {
  for (size_t first = 0; first < items.size(); first += kPrefetchGroupSize) {
    const auto group = items.subspan(first, std::min(kPrefetchGroupSize, items.size() - first));
    for (const SegmentWalker::Item& item : group) {
      context_.index.Prefetch({item.entry.slot}, item.entry.GetKey(), Access::kRead);
    }
    for (const auto& [segment, entry, mutation, handle] : group) {
      if (!mutation) continue;
      SLOTKV_PROBE("cache.warmed_from_segment");
      const Location location = entry.GetLocation(context_.geometry.GetSegmentOffset(segment));
      CacheValue(entry.slot, {entry.GetKey(), location}, mutation->value);
    }
  }
  timer_->StartIfInactive(Duration::zero());
}

bool CacheWarmer::ScanIndex() {
  if (state_index_ < slots_.GetStates().size() && missing_values_.size() < kParallelReadCount) {
    const SlotId slot = slots_.GetStates()[state_index_].slot;
    std::vector<IndexEntry> entries;
    context_.index.Scan({slot}, cursor_, entries);
    for (const IndexEntry& entry : entries) {
      if (context_.index.HasCacheRoom(entry.location.size, GetPriority(slot)) &&
          !context_.index.IsCached(slot, entry.key)) {
        missing_values_.push_back({slot, entry});
      }
    }
    if (cursor_.is_done) {
      cursor_ = {};
      ++state_index_;
    }
    timer_->Start(Duration::zero());
    return true;
  }
  if (!is_reading_ && !missing_values_.empty()) {
    is_reading_ = true;
    reader_.Submit(
        {IoClass::kCatchUp, [this] { return SelectMissingValues(); },
         [this](std::span<const std::span<char>> records) { CacheMissingValues(records); }});
  }
  return is_reading_;
}

std::vector<Location> CacheWarmer::SelectMissingValues() {
  ExtentReader::Quota quota(context_);
  std::vector<Location> locations;
  for (; !missing_values_.empty(); missing_values_.pop_front()) {
    const auto& [slot, entry] = missing_values_.front();
    // Since the scan, the record may have moved, and its segment may have been reused.
    const std::optional<Location> location = context_.index.Find({slot}, entry.key);
    if (!location) continue;
    if (!quota.Consume(location->size)) break;
    selected_values_.push_back({slot, {entry.key, *location}});
    locations.push_back(*location);
  }
  return locations;
}

void CacheWarmer::CacheMissingValues(std::span<const std::span<char>> records) {
  for (size_t index = 0; index < records.size(); ++index) {
    const auto& [slot, entry] = selected_values_[index];
    const uint64_t offset = entry.location.offset;
    if (const auto mutation = ParseRecord({records[index].data(), records[index].size()},
                                          segments_.GetSalt(offset).generation, offset)) {
      SLOTKV_PROBE("cache.warmed_from_index_scan");
      CacheValue(slot, {MakeIndexKey(mutation->key, context_.digest_secret), entry.location},
                 mutation->value);
    } else {
      context_.ReportDamage({slot}, entry.key, entry.location);
    }
  }
  selected_values_.clear();
  is_reading_ = false;
  timer_->StartIfInactive(Duration::zero());
}

void CacheWarmer::CacheValue(SlotId slot, const IndexEntry& entry, std::string_view value) {
  const CachePriority priority = GetPriority(slot);
  if (context_.index.HasCacheRoom(value.size(), priority)) {
    context_.index.FillCache(slot, entry.key, entry.location, value, priority);
  } else if (priority == CachePriority::kServing) {
    is_cache_full_ = true;
  }
}

}  // namespace slotkv::storage
