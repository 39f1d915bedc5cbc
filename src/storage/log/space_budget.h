#pragma once

#include <cstdint>

#include "storage/log/segment_preparer.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Tells the writers and the cleaner of a partition how much disk space there is.
class SpaceBudget {
 public:
  SpaceBudget(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
              const SegmentPreparer& preparer);

  // Returns whether live and uncommitted data have reached the limit for `origin`. For a leader,
  // also whether they would reach that of a follower with a large entry of `size` log bytes.
  bool IsAtCapacity(WriteOrigin origin, int64_t size = 0) const;
  uint64_t GetLeaderCapacity() const;
  // Returns how much uncommitted data fits beside the live data before a follower is refused.
  uint64_t GetFollowerRoom() const;
  // Lowers the leader's capacity by the gaps that exceed the charges of the live records.
  void MeasureGaps();
  // Returns whether an entry of `size` log bytes can exceed the margins of admission.
  bool IsLarge(int64_t size) const { return size > context_.geometry.segment_bytes / 4; }
  // Returns whether ending the log's current segment is possible, and lets the cleaner free space.
  bool HasGarbageInCurrentSegment() const;

  // Returns how much more the log can take before only deletes and empty entries may be written.
  // Only prepared segments count, since the file system may fill up at any time.
  int64_t GetHeadroom() const;
  // Returns the headroom below which the cleaner works.
  int64_t GetTargetHeadroom() const;
  // Returns the part of the log's space that is set aside for uncommitted entries: they may have to
  // be written and then relogged.
  int64_t GetUncommittedReserve() const { return 2 * slots_.GetPool().GetLogBytes(); }
  int64_t GetDeleteReserve() const { return 2 * int64_t{context_.geometry.segment_bytes}; }

  bool HasRoomForRelog() const {
    return GetHeadroom() + GetDeleteReserve() + context_.geometry.segment_bytes / 4 >= 0;
  }

  // Asks for space until the headroom has reached `size`, for a write that waits.
  void RequestHeadroom(int64_t size) {
    requested_headroom_bytes_ = std::max(requested_headroom_bytes_, size);
  }
  void ClearHeadroomRequest() { requested_headroom_bytes_ = 0; }
  bool CanGrow() const { return preparer_.GetRemainingCount() > 0; }
  // Each returns 0 if the work is not needed, and up to 1 if writers have to wait for it.
  double GetCleaningUrgency();
  double GetGrowthUrgency();

  // Above kThrottlingUrgency, puts advance in proportion to the cleaner, the slower the more urgent
  // it is. They then wait briefly for each of its steps, and not for a whole segment.
  static constexpr double kThrottlingUrgency = 0.5;
  void GrantCredit(double reclaimed_bytes);
  // Returns whether a put of `size` bytes may go ahead while the cleaner is working.
  bool ConsumeCredit(int64_t size);

 private:
  double GetUrgency(int64_t expected_bytes, int64_t target_headroom);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  const SegmentPreparer& preparer_;
  const int64_t min_target_headroom_;
  const uint64_t follower_capacity_;
  const uint64_t leader_capacity_;
  uint64_t uncharged_gap_bytes_ = 0;
  int64_t requested_headroom_bytes_ = 0;
  int64_t credit_bytes_ = 0;
};

}  // namespace slotkv::storage
