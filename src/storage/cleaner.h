#pragma once

#include <memory>

#include "storage/log_writer.h"
#include "storage/segment_walker.h"
#include "storage/space_budget.h"
#include "storage/survivor_writer.h"

namespace slotkv::storage {

// Frees one segment at a time, when the SpaceBudget asks for it. A pass copies the victim's live
// records and needed tombstones, repoints the index, makes the commits that it relied on durable,
// replaces the victim by the survivors in one manifest, and waits for readers.
class Cleaner {
 public:
  Cleaner(PartitionContext& context, SegmentTable& segments, SlotTable& slots, Contents& contents,
          LogWriter& writer, ExtentReader& reader, SpaceBudget& space);

  // Requires: the partition has recovered.
  void Start() { survivors_.Resume(); }
  void Poll();

  bool IsWorking() const { return phase_ != Phase::kIdle; }
  bool HasDamagedSegments() const { return !segments_.damaged_segments.empty(); }
  // Returns whether the latest Poll() urgently needed a victim and found none, and no data has
  // become garbage since.
  bool IsStarved() const {
    return starved_live_bytes_ && context_.stats.live_bytes.Get() >= *starved_live_bytes_;
  }

 private:
  enum class Phase : uint8_t { kIdle, kCopying, kFlushing, kWaitingForCallback, kReleasing };

  void StartPassIfNeeded();
  bool StartDamagedSegmentPass();
  void CopyNextItems();
  void SyncSurvivors();
  void CommitPass();
  void ReleaseVictim();

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  LogWriter& writer_;
  SpaceBudget& space_;
  SegmentWalker walker_;
  SurvivorWriter survivors_;
  const std::unique_ptr<io::Timer> retry_timer_;

  Phase phase_ = Phase::kIdle;
  std::optional<uint64_t> starved_live_bytes_;
  bool was_oldest_cleaned_ = false;
  Instant next_damage_check_time_;

  SegmentIndex victim_ = 0;
  bool should_free_victim_ = false;
  SegmentOrdinal tombstone_horizon_ = 0;
  uint64_t reclaimable_bytes_ = 0;
  uint64_t reader_token_ = 0;
};

}  // namespace slotkv::storage
