#include "storage/cleaner/victim_selector.h"

#include <algorithm>
#include <cmath>

namespace slotkv::storage {
namespace {

constexpr size_t kMaxVictimCount = 8;

}  // namespace

bool IsOutsideReplayWindow(const SegmentTable& segments, SegmentIndex index) {
  const ManifestEntry& entry = segments[index].entry;
  return entry.kind == SegmentKind::kSurvivor ||
         (entry.kind == SegmentKind::kSealedLog && entry.ordinal < segments.header.replay_ordinal);
}

VictimSelector::VictimSelector(const PartitionContext& context, const SegmentTable& segments,
                               const SurvivorWriter& survivors)
    : geometry_(context.geometry), segments_(segments), survivors_(survivors) {
  for (SegmentIndex index = 0; index < segments.GetCount(); ++index) {
    const ManifestEntry& entry = segments[index].entry;
    if (entry.kind == SegmentKind::kFree) continue;
    if (entry.min_ordinal < lowest_births_[0]) {
      lowest_births_ = {entry.min_ordinal, lowest_births_[0]};
      oldest_ = index;
    } else {
      lowest_births_[1] = std::min(lowest_births_[1], entry.min_ordinal);
    }
  }
}

std::vector<SegmentIndex> VictimSelector::FindBest(uint64_t min_bytes, uint64_t total_bytes) const {
  std::vector<std::pair<double, SegmentIndex>> candidates;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    if (!CanClean(index)) continue;
    const uint64_t reclaimable_bytes = GetReclaimableBytes(index);
    if (reclaimable_bytes < min_bytes) continue;
    // Old data is likely to stay live, so the space around it stays free for longer.
    const double age = segments_.header.last_ordinal - segments_.GetOrdinal(index) + 1;
    const uint64_t footer_bytes = geometry_.segment_bytes / 16;  // For rows of about 512 bytes.
    const uint64_t cost_bytes = GetKeptBytes(index) + footer_bytes;
    candidates.emplace_back(std::sqrt(age) * reclaimable_bytes / cost_bytes, index);
  }
  // Without a free segment, CanClean() holds only for each victim by itself.
  const size_t max_count =
      std::min(candidates.size(), segments_.GetFreeCount() > 0 ? kMaxVictimCount : 1);
  std::ranges::partial_sort(candidates, candidates.begin() + max_count, std::greater());

  std::vector<SegmentIndex> victims;
  uint64_t reclaimable_bytes = 0;
  uint64_t survivor_bytes = geometry_.GetUnreclaimableBytes();
  for (const auto& [score, index] : std::span(candidates).first(max_count)) {
    survivor_bytes += GetKeptBytes(index);
    if (!victims.empty() &&
        (reclaimable_bytes >= total_bytes || survivor_bytes > geometry_.segment_bytes)) {
      break;
    }
    victims.push_back(index);
    reclaimable_bytes += GetReclaimableBytes(index);
  }
  return victims;
}

std::optional<SegmentIndex> VictimSelector::FindOldest(uint64_t min_bytes) const {
  uint64_t tombstone_count = 0;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    if (CanClean(index)) tombstone_count += segments_[index].tombstone_count;
  }
  if (tombstone_count * segments_.GetCharge(0) < min_bytes || !CanClean(*oldest_)) {
    return std::nullopt;
  }
  return oldest_;
}

uint64_t VictimSelector::GetKeptBytes(SegmentIndex index) const {
  const Segment& segment = segments_[index];
  if (segment.max_tombstone_origin < GetTombstoneHorizon(index))
    return segments_.GetLiveBytes(index);
  return segments_.GetLiveBytes(index) + uint64_t{segment.tombstone_count} * segments_.GetCharge(0);
}

uint64_t VictimSelector::GetReclaimableBytes(SegmentIndex index) const {
  const Segment& segment = segments_[index];
  uint64_t size = geometry_.segment_bytes;
  if (segment.entry.kind == SegmentKind::kSurvivor) {
    // Cleaning recreates the unused middle and the padding of two passes. If they counted, it could
    // go on forever without freeing anything.
    const uint64_t used_bytes =
        segment.entry.body_bytes + uint64_t{segment.entry.page_count} * geometry_.page_bytes;
    const uint64_t padding_bytes = geometry_.GetUnreclaimableBytes();
    size =
        std::max<uint64_t>(segment.written_bytes, used_bytes - std::min(used_bytes, padding_bytes));
  }
  return size - std::min(size, GetKeptBytes(index));
}

bool VictimSelector::CanClean(SegmentIndex index) const {
  return IsOutsideReplayWindow(segments_, index) && segments_[index].damage_generation == 0 &&
         survivors_.HasSpace(index, GetKeptBytes(index));
}

}  // namespace slotkv::storage
