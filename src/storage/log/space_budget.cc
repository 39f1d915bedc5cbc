#include "storage/log/space_budget.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

// The headroom must absorb the writes during a pass of the cleaner. It also leaves the victims less
// time to decay, so it takes only a small part of the space that live data does not use.
constexpr int64_t kHeadroomDivisor = 16;
constexpr int64_t kSufficientHeadroomBytes = 32 * kMiB;

uint64_t ComputeFollowerCapacity(const Geometry& geometry, uint32_t file_segment_count) {
  const uint64_t segment_count =
      file_segment_count - kReservedSegmentCount - file_segment_count / 128;
  const uint64_t mean_padding_bytes = geometry.GetUnreclaimableBytes() / 2;
  // Some garbage must remain, or the cleaner would copy without end.
  return segment_count * (geometry.segment_bytes - mean_padding_bytes) / 32 * 31;
}

uint64_t ComputeLeaderCapacity(const Geometry& geometry, uint32_t file_segment_count) {
  return ComputeFollowerCapacity(geometry, file_segment_count) / 64 * 63;
}

}  // namespace

SpaceBudget::SpaceBudget(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                         const SegmentPreparer& preparer)
    : context_(context),
      segments_(segments),
      slots_(slots),
      preparer_(preparer),
      min_target_headroom_(std::max<int64_t>(2, context.geometry.segment_count / 128) *
                           context.geometry.segment_bytes),
      follower_capacity_(ComputeFollowerCapacity(context.geometry, context.geometry.segment_count)),
      leader_capacity_(ComputeLeaderCapacity(context.geometry, context.leader_segment_count)) {
  context.stats.capacity_bytes.Set(leader_capacity_);
}

bool SpaceBudget::IsAtCapacity(WriteOrigin origin, int64_t size) const {
  if (origin == WriteOrigin::kPendingVoter) return false;
  const uint64_t used_bytes = context_.stats.live_bytes.Get() + slots_.GetPool().GetLogBytes();
  // The gaps are an estimate, so a follower is refused only once they have really used up its
  // segments. Its margin thus grows with the records that several leaders may admit at once.
  const uint64_t follower_limit = follower_capacity_ + segments_.GetGapBytes();
  // A leader leaves room for the large entries of two others, and a follower grants them the rest.
  const uint64_t large_bytes = IsLarge(size) ? size : 0;
  const uint64_t margin_bytes =
      std::min<uint64_t>(2 * large_bytes, context_.geometry.segment_bytes);
  if (origin == WriteOrigin::kFollower) {
    return used_bytes >= follower_limit + 2 * large_bytes - margin_bytes;
  }
  return used_bytes >= GetLeaderCapacity() ||
         used_bytes + large_bytes + margin_bytes >= follower_limit;
}

uint64_t SpaceBudget::GetFollowerRoom() const {
  const uint64_t limit = follower_capacity_ + segments_.GetGapBytes();
  return limit - std::min(limit, context_.stats.live_bytes.Get());
}

bool SpaceBudget::HasGarbageInCurrentSegment() const {
  if (segments_.unsealed_log.empty() || segments_.spare_log.empty()) return false;
  const SegmentIndex index = segments_.unsealed_log.back();
  const Segment& segment = segments_[index];
  // Marks alone do not count, because the next segment gets them again.
  return segment.record_count > 0 && segment.uncommitted_fragment_count == 0 &&
         IsLarge(int64_t{segment.entry.body_bytes} - segments_.GetLiveBytes(index));
}

// In a full file system, the margins for the cleaner and for followers must fit in the present
// file.
uint64_t SpaceBudget::GetLeaderCapacity() const {
  const uint64_t capacity =
      context_.stats.is_file_system_full.Get() == 0
          ? leader_capacity_
          : ComputeLeaderCapacity(
                context_.geometry,
                std::clamp<uint32_t>(segments_.GetCount(), kReservedSegmentCount + 1,
                                     context_.leader_segment_count));
  return capacity - std::min(capacity / 2, uncharged_gap_bytes_);
}

// Cleaning can remove the gaps of log segments and of dead records, and fill the open segment.
void SpaceBudget::MeasureGaps() {
  uncharged_gap_bytes_ = 0;
  if (segments_.GetGapBytes() == 0) return;
  const Geometry& geometry = context_.geometry;
  uint64_t gap_bytes = 0;
  for (SegmentIndex index = 0; index < segments_.GetCount(); ++index) {
    const ManifestEntry& entry = segments_[index].entry;
    if (entry.kind != SegmentKind::kSurvivor) continue;
    const uint64_t used_bytes = entry.body_bytes + uint64_t{entry.page_count} * geometry.page_bytes;
    // During a pass, the open segment gains live bytes that its entry does not have yet.
    const uint64_t live_bytes = std::min<uint64_t>(segments_.GetLiveBytes(index), used_bytes);
    gap_bytes +=
        (geometry.segment_bytes - used_bytes) * live_bytes / std::max<uint64_t>(used_bytes, 1);
  }
  uncharged_gap_bytes_ =
      gap_bytes - std::min(gap_bytes, segments_.GetGapBytes() + geometry.segment_bytes);
}

int64_t SpaceBudget::GetHeadroom() const {
  const int64_t segment_bytes = context_.geometry.segment_bytes;
  const auto empty_count =
      static_cast<int64_t>(segments_.GetFreeCount() + segments_.spare_log.size());
  // One empty segment is the cleaner's, and one is for marks.
  int64_t free_bytes = (empty_count - 2) * segment_bytes;
  if (!segments_.unsealed_log.empty()) {
    const Segment& current = segments_[segments_.unsealed_log.back()];
    free_bytes += segment_bytes - current.entry.body_bytes -
                  int64_t{current.record_count} * segments_.GetCharge(0);
  }
  return free_bytes - GetDeleteReserve() - GetUncommittedReserve();
}

int64_t SpaceBudget::GetTargetHeadroom() const {
  const int64_t segment_count = segments_.GetCount() + preparer_.GetRemainingCount();
  const int64_t unused_bytes =
      (segment_count - kReservedSegmentCount) * context_.geometry.segment_bytes -
      static_cast<int64_t>(context_.stats.live_bytes.Get());
  return std::max(min_target_headroom_,
                  std::min(unused_bytes / kHeadroomDivisor, kSufficientHeadroomBytes));
}

double SpaceBudget::GetCleaningUrgency() {
  const int64_t target_headroom = GetTargetHeadroom();
  const double urgency = GetUrgency(
      int64_t{preparer_.GetRemainingCount()} * context_.geometry.segment_bytes, target_headroom);
  context_.stats.cleaner_debt_bytes.Set(static_cast<uint64_t>(urgency * target_headroom));
  context_.stats.cleaner_urgency_percent.Set(static_cast<uint64_t>(urgency * 100));
  return urgency;
}

double SpaceBudget::GetGrowthUrgency() {
  return CanGrow() ? GetUrgency(0, preparer_.GetTargetHeadroom()) : 0;
}

double SpaceBudget::GetUrgency(int64_t expected_bytes, int64_t target_headroom) {
  const int64_t headroom = GetHeadroom();
  if (headroom >= requested_headroom_bytes_) ClearHeadroomRequest();
  if (headroom + expected_bytes < requested_headroom_bytes_) return 1;
  return std::max(0.0, 1 - static_cast<double>(headroom + expected_bytes) / target_headroom);
}

void SpaceBudget::GrantCredit(double reclaimed_bytes) {
  const double rate = 0.5 + 2 * (1 - GetCleaningUrgency());
  credit_bytes_ = std::min(credit_bytes_ + static_cast<int64_t>(rate * reclaimed_bytes),
                           GetTargetHeadroom() / 2);
}

bool SpaceBudget::ConsumeCredit(int64_t size) {
  if (GetCleaningUrgency() <= kThrottlingUrgency) return true;
  if (credit_bytes_ < 0) return false;
  credit_bytes_ -= size;
  return true;
}

}  // namespace slotkv::storage
