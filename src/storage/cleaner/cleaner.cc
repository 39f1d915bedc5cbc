#include "storage/cleaner/cleaner.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "storage/cleaner/victim_selector.h"

namespace slotkv::storage {
namespace {

constexpr Duration kReaderPollDelay = std::chrono::microseconds(200);
constexpr Duration kMaxStepInterval = std::chrono::milliseconds(4);
constexpr Duration kDamageCheckInterval = std::chrono::seconds(1);
// Above it, writers are about to wait for the cleaner, so it gets their share of the core.
constexpr double kMaxMaintenanceUrgency = SpaceBudget::kThrottlingUrgency * 3 / 4;

}  // namespace

Cleaner::Cleaner(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                 Contents& contents, LogWriter& writer, ExtentReader& reader, SpaceBudget& space)
    : context_(context),
      segments_(segments),
      slots_(slots),
      writer_(writer),
      space_(space),
      walker_(context, segments, slots, reader, IoClass::kCleaning,
              [this](std::span<const SegmentWalker::Item> items) { CopyItems(items); }),
      survivors_(context, segments, slots, contents),
      retry_timer_(context.loop.CreateTimer([this] { context_.SchedulePoll(); })),
      step_call_(context.loop, [this](io::WorkClass) { RunStep(); }) {}

void Cleaner::Poll() {
  if (phase_ == Phase::kReleasing) ReleaseVictims();
  if (phase_ == Phase::kIdle) StartPassIfNeeded();
  if (phase_ == Phase::kCopying || phase_ == Phase::kFlushing) ScheduleStep();
}

void Cleaner::ScheduleStep() {
  const bool is_urgent = space_.GetCleaningUrgency() > kMaxMaintenanceUrgency;
  step_call_.Schedule(is_urgent ? io::WorkClass::kCommit : io::WorkClass::kMaintenance);
}

void Cleaner::RunStep() {
  if (context_.has_failed) return;
  while (survivors_.RelocateKeys()) {
    if (context_.ShouldYield()) return ScheduleStep();
  }
  if (phase_ == Phase::kCopying && !survivors_.IsCongested()) ContinueCopying();
  if (phase_ == Phase::kFlushing && !survivors_.IsWriting()) SyncSurvivors();
}

void Cleaner::StartPassIfNeeded() {
  starved_live_bytes_.reset();
  // A damaged segment is freed without copying, so it must get no record of a later generation. A
  // pass that began before the damage was found has none.
  if (!SLOTKV_PLANTED_BUG("append_to_damaged_segment")) {
    for (const SegmentIndex index : segments_.damaged_segments) survivors_.CloseIfOpen(index);
  }
  if (StartDamagedSegmentPass()) return;
  const double urgency = space_.GetCleaningUrgency();
  if (urgency == 0) return;
  const bool is_urgent = urgency > SpaceBudget::kThrottlingUrgency;
  const Geometry& geometry = context_.geometry;
  const VictimSelector selector(context_, segments_, survivors_);
  // Above their budget, tombstones get every other pass, so that writers still get space.
  std::optional<SegmentIndex> oldest;
  if (!was_oldest_cleaned_) oldest = selector.FindOldest(geometry.GetFileBytes() / 32);
  was_oldest_cleaned_ = oldest.has_value();
  std::vector<SegmentIndex> indexes;
  if (!oldest) {
    indexes = selector.FindBest(geometry.segment_bytes / (is_urgent ? 128 : 8),
                                space_.GetTargetHeadroom() / 2);
  }
  if (!oldest && indexes.empty() && is_urgent) {
    oldest = selector.FindOldest(geometry.segment_bytes / 2);
  }
  if (oldest) indexes.push_back(*oldest);
  if (indexes.empty()) {
    if (is_urgent) starved_live_bytes_ = context_.stats.live_bytes.Get();
    if (!space_.CanGrow()) space_.ClearHeadroomRequest();
    return;
  }
  if (was_oldest_cleaned_) SLOTKV_PROBE("cleaner.tombstone_budget_exceeded");
  if (indexes.size() > 1) SLOTKV_PROBE("cleaner.several_victims");

  for (const SegmentIndex index : indexes) {
    victims_.push_back({.index = index,
                        .tombstone_horizon = selector.GetTombstoneHorizon(index),
                        .reclaimable_bytes = selector.GetReclaimableBytes(index),
                        .should_copy = selector.GetKeptBytes(index) > 0});
  }
  BeginPass();
}

// A segment with a corrupt footer is freed once every slot that it may concern has been replaced.
bool Cleaner::StartDamagedSegmentPass() {
  if (segments_.damaged_segments.empty()) return false;
  retry_timer_->StartIfInactive(kDamageCheckInterval);
  const Instant now = context_.loop.GetTime();
  if (now < next_damage_check_time_) return false;
  const SegmentIndex index = segments_.damaged_segments.front();
  const auto has_entries = [&](const SlotState& state) {
    return state.HasGenerationBelow(segments_[index].damage_generation);
  };
  if (!IsOutsideReplayWindow(segments_, index) ||
      std::ranges::any_of(slots_.GetStates(), has_entries)) {
    next_damage_check_time_ = now + kDamageCheckInterval;
    return false;
  }
  SLOTKV_PROBE("cleaner.damaged_segment_freed");
  victims_.push_back({.index = index});
  BeginPass();
  return true;
}

void Cleaner::BeginPass() {
  survivors_.BeginPass();
  for (const Victim& victim : victims_) survivors_.CloseIfOpen(victim.index);
  next_victim_index_ = 0;
  reclaimed_bytes_ = 0;
  phase_ = Phase::kCopying;
}

// At full speed, a pass would fill the device's queue, and commits would wait in it. So it reclaims
// space only twice as fast as the writers use it, unless they are about to be throttled.
bool Cleaner::IsAheadOfWriters() {
  const double urgency = space_.GetCleaningUrgency();
  return urgency < SpaceBudget::kThrottlingUrgency &&
         reclaimed_bytes_ > 2 * urgency * space_.GetTargetHeadroom();
}

void Cleaner::ContinueCopying() {
  while (walker_.IsFooterDone()) {
    if (Victim* const victim = std::exchange(walked_victim_, nullptr)) {
      victim->should_free = !walker_.IsFooterDamaged();
    }
    if (next_victim_index_ == victims_.size()) break;
    Victim& victim = victims_[next_victim_index_++];
    if (victim.should_copy) {
      walked_victim_ = &victim;
      walker_.Start(victim.index);
    } else {
      SLOTKV_PROBE("cleaner.victim_not_read");
      RecordProgress(victim.reclaimable_bytes);
    }
  }
  if (walker_.IsDone()) {
    survivors_.Flush();
    phase_ = Phase::kFlushing;
    return;
  }
  const Instant now = context_.loop.GetTime();
  if (now < next_step_time_ && IsAheadOfWriters()) {
    SLOTKV_PROBE("cleaner.step_delayed");
    return retry_timer_->Start(next_step_time_ - now);
  }
  const std::optional<double> fraction = walker_.Step();
  if (!fraction) return;
  next_step_time_ = now + kMaxStepInterval;
  if (*fraction > 0) RecordProgress(*fraction * walked_victim_->reclaimable_bytes);
  ScheduleStep();
}

void Cleaner::RecordProgress(double reclaimed_bytes) {
  reclaimed_bytes_ += reclaimed_bytes;
  space_.GrantCredit(reclaimed_bytes);
  context_.ReportProgress();
}

void Cleaner::CopyItems(std::span<const SegmentWalker::Item> items) {
  for (const SegmentWalker::Item& item : items) {
    if (item.entry.IsTombstone()) {
      const Victim& victim = *std::ranges::find(victims_, item.segment, &Victim::index);
      if (item.entry.offset_or_origin < victim.tombstone_horizon ||
          SLOTKV_PLANTED_BUG("drop_tombstone_early")) {
        SLOTKV_PROBE("cleaner.tombstone_dropped");
        continue;
      }
      SLOTKV_PROBE("cleaner.tombstone_kept");
    }
    survivors_.Add(item);
  }
  ScheduleStep();
}

void Cleaner::SyncSurvivors() {
  // Live bytes remain while the index still has to report the locations of dropped tables. Checking
  // them here also keeps a record that the pass has missed in the manifest.
  if (std::ranges::any_of(victims_, [&](const Victim& victim) {
        return victim.should_free && segments_.GetLiveBytes(victim.index) > 0;
      })) {
    SLOTKV_PROBE("cleaner.commit_delayed");
    return retry_timer_->Start(kReaderPollDelay);
  }
  phase_ = Phase::kWaitingForCallback;
  if (SLOTKV_PLANTED_BUG("skip_survivor_sync")) return CommitPass();
  context_.scheduler.Sync(IoClass::kCleaning, context_.file, [this](const absl::Status& status) {
    if (context_.CheckWriteStatus(status)) CommitPass();
  });
}

void Cleaner::CommitPass() {
  // What made a record garbage is a commit or a drop, which must not be lost once the record is.
  writer_.FlushMarks([this] {
    survivors_.Publish();
    std::erase_if(victims_, [](const Victim& victim) { return !victim.should_free; });
    for (const Victim& victim : victims_) segments_[victim.index].entry.kind = SegmentKind::kFree;
    const auto finish = [this] {
      reader_token_ = context_.segment_domain.Advance();
      phase_ = Phase::kReleasing;
      context_.SchedulePoll();
    };
    if (SLOTKV_PLANTED_BUG("reuse_segment_before_manifest")) return finish();
    segments_.Commit(finish);
  });
}

void Cleaner::ReleaseVictims() {
  for (; !victims_.empty(); victims_.pop_back()) {
    const SegmentIndex victim = victims_.back().index;
    if (segments_[victim].pin_count > 0 || !context_.segment_domain.IsReclaimable(reader_token_)) {
      SLOTKV_PROBE("cleaner.release_delayed");
      return retry_timer_->Start(kReaderPollDelay);
    }
    segments_.Release(victim);
    context_.stats.cleaned_segment_count.Add();
  }
  phase_ = Phase::kIdle;
}

}  // namespace slotkv::storage
