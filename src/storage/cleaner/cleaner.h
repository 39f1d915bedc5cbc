#pragma once

#include <memory>
#include <vector>

#include "io/loop/deferred_call.h"
#include "storage/cleaner/segment_walker.h"
#include "storage/cleaner/survivor_writer.h"
#include "storage/log/log_writer.h"
#include "storage/log/space_budget.h"

namespace slotkv::storage {

// Frees segments when the SpaceBudget asks for it. A pass copies its victims' live records and
// needed tombstones, repoints the index, makes the commits that it relied on durable, replaces the
// victims by the survivors in one manifest, and waits for readers. The last three steps take about
// as long as copying a small segment, so several victims share them.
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

  struct Victim {
    SegmentIndex index = 0;
    SegmentOrdinal tombstone_horizon = 0;
    uint64_t reclaimable_bytes = 0;
    bool should_copy = false;
    bool should_free = true;
  };

  void ScheduleStep();
  void RunStep();
  void StartPassIfNeeded();
  bool StartDamagedSegmentPass();
  void BeginPass();
  bool IsAheadOfWriters();
  void ContinueCopying();
  void RecordProgress(double reclaimed_bytes);
  void CopyItems(std::span<const SegmentWalker::Item> items);
  void SyncSurvivors();
  void CommitPass();
  void ReleaseVictims();

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  LogWriter& writer_;
  SpaceBudget& space_;
  SegmentWalker walker_;
  SurvivorWriter survivors_;
  const std::unique_ptr<io::Timer> retry_timer_;
  io::DeferredCall step_call_;

  Phase phase_ = Phase::kIdle;
  std::optional<uint64_t> starved_live_bytes_;
  bool was_oldest_cleaned_ = false;
  Instant next_damage_check_time_;

  std::vector<Victim> victims_;
  size_t next_victim_index_ = 0;
  Victim* walked_victim_ = nullptr;  // The one whose footer is being read.
  double reclaimed_bytes_ = 0;       // By the steps of this pass.
  Instant next_step_time_;           // While the pass is ahead of the writers.
  uint64_t reader_token_ = 0;
};

}  // namespace slotkv::storage
