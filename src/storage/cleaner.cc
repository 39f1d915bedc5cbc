#include "storage/cleaner.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "storage/victim_selector.h"

namespace slotkv::storage {
namespace {

constexpr Duration kReaderPollDelay = std::chrono::microseconds(200);
constexpr Duration kDamageCheckInterval = std::chrono::seconds(1);

}  // namespace

Cleaner::Cleaner(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                 Contents& contents, LogWriter& writer, ExtentReader& reader, SpaceBudget& space)
    : context_(context),
      segments_(segments),
      slots_(slots),
      writer_(writer),
      space_(space),
      walker_(context, segments, slots, reader, IoClass::kCleaning),
      survivors_(context, segments, slots, contents),
      retry_timer_(context.loop.CreateTimer([this] { context_.SchedulePoll(); })) {}

void Cleaner::Poll() {
  if (phase_ == Phase::kReleasing) ReleaseVictim();
  if (phase_ == Phase::kIdle) StartPassIfNeeded();
  if (survivors_.RelocateKeys()) return context_.SchedulePoll();
  if (phase_ == Phase::kFlushing && !survivors_.IsWriting()) return SyncSurvivors();
  if (phase_ != Phase::kCopying || survivors_.IsCongested()) return;
  if (!walker_.IsDone()) return CopyNextItems();
  should_free_victim_ = !walker_.IsFooterDamaged();
  survivors_.Flush();
  phase_ = Phase::kFlushing;
  context_.SchedulePoll();
}

void Cleaner::StartPassIfNeeded() {
  starved_live_bytes_.reset();
  if (StartDamagedSegmentPass()) return;
  const double urgency = space_.GetCleaningUrgency();
  if (urgency == 0) return;
  const bool is_urgent = urgency > SpaceBudget::kThrottlingUrgency;
  const Geometry& geometry = context_.geometry;
  const VictimSelector selector(context_, segments_, survivors_);
  // Above their budget, tombstones get every other pass, so that writers still get space.
  std::optional<SegmentIndex> victim;
  if (!was_oldest_cleaned_) victim = selector.FindOldest(geometry.GetFileBytes() / 32);
  was_oldest_cleaned_ = victim.has_value();
  if (!victim) victim = selector.FindBest(geometry.segment_bytes / (is_urgent ? 128 : 8));
  if (!victim && is_urgent) victim = selector.FindOldest(geometry.segment_bytes / 2);
  if (!victim) {
    if (is_urgent) starved_live_bytes_ = context_.stats.live_bytes.Get();
    if (!space_.CanGrow()) space_.ClearDemand();
    return;
  }
  if (was_oldest_cleaned_) SLOTKV_PROBE("cleaner.tombstone_budget_exceeded");

  victim_ = *victim;
  tombstone_horizon_ = selector.GetTombstoneHorizon(victim_);
  reclaimable_bytes_ = selector.GetReclaimableBytes(victim_);
  survivors_.BeginPass(victim_);
  should_free_victim_ = true;
  if (selector.GetKeptBytes(victim_) == 0) {
    SLOTKV_PROBE("cleaner.victim_not_read");
    space_.GrantCredit(reclaimable_bytes_);
    phase_ = Phase::kFlushing;
  } else {
    walker_.Start(victim_);
    phase_ = Phase::kCopying;
  }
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
  victim_ = index;
  survivors_.BeginPass(victim_);
  should_free_victim_ = true;
  phase_ = Phase::kFlushing;
  return true;
}

void Cleaner::CopyNextItems() {
  phase_ = Phase::kWaitingForCallback;
  walker_.Step([this](std::span<const SegmentWalker::Item> items) {
    for (const SegmentWalker::Item& item : items) {
      if (item.entry.IsTombstone()) {
        if (item.entry.offset_or_origin < tombstone_horizon_ ||
            SLOTKV_PLANTED_BUG("drop_tombstone_early")) {
          SLOTKV_PROBE("cleaner.tombstone_dropped");
          continue;
        }
        SLOTKV_PROBE("cleaner.tombstone_kept");
      }
      survivors_.Add(item);
    }
    space_.GrantCredit(walker_.GetStepFraction() * reclaimable_bytes_);
    phase_ = Phase::kCopying;
    context_.SchedulePoll();
  });
}

void Cleaner::SyncSurvivors() {
  phase_ = Phase::kWaitingForCallback;
  if (SLOTKV_PLANTED_BUG("skip_survivor_sync")) return CommitPass();
  context_.loop.Sync(context_.file, [this](const absl::Status& status) {
    if (context_.CheckWriteStatus(status)) CommitPass();
  });
}

void Cleaner::CommitPass() {
  // What made a record garbage is a commit or a drop, which must not be lost once the record is.
  writer_.FlushMarks([this] {
    survivors_.Publish();
    if (should_free_victim_) segments_[victim_].entry = {};
    const auto finish = [this] {
      reader_token_ = context_.segment_domain.Advance();
      phase_ = should_free_victim_ ? Phase::kReleasing : Phase::kIdle;
      context_.SchedulePoll();
    };
    if (SLOTKV_PLANTED_BUG("reuse_segment_before_manifest")) return finish();
    segments_.Commit(finish);
  });
}

void Cleaner::ReleaseVictim() {
  // Live bytes remain while the index still has to report the locations of dropped tables.
  const Segment& victim = segments_[victim_];
  if (victim.live_bytes > 0 || victim.pin_count > 0 ||
      !context_.segment_domain.IsReclaimable(reader_token_)) {
    SLOTKV_PROBE("cleaner.release_delayed");
    return retry_timer_->Start(kReaderPollDelay);
  }
  segments_.Release(victim_);
  context_.stats.cleaned_segment_count.Add();
  phase_ = Phase::kIdle;
}

}  // namespace slotkv::storage
