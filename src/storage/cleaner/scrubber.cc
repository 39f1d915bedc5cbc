#include "storage/cleaner/scrubber.h"

#include <algorithm>
#include <utility>

namespace slotkv::storage {
namespace {

constexpr Duration kSealPollInterval = std::chrono::milliseconds(10);
// An uncommitted entry or a lack of space can delay a seal indefinitely.
constexpr Duration kSealTimeout = std::chrono::seconds(5);
// Late steps follow each other at once, until they have made up for this part of a period.
constexpr int kMaxArrearsDivisor = 8;
// However slow the lookups are, the scrub may read the segments this many times per period.
constexpr double kCreditMultiple = 1.5;

}  // namespace

Scrubber::Scrubber(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                   ExtentReader& reader, Duration period)
    : context_(context),
      segments_(segments),
      period_(period),
      timer_(context.loop.CreateTimer(io::WorkClass::kMaintenance, [this] { Step(); })),
      walker_(context, segments, slots, reader, IoClass::kScrub,
              [this](std::span<const SegmentWalker::Item> items) { HandleRead(items); }) {}

void Scrubber::Start() {
  // A node that restarts more often than once per period still covers all segments over time.
  cursor_ = context_.loop.GetRandom() % context_.geometry.segment_count;
  step_time_ = credit_time_ = context_.loop.GetTime();
  Schedule(1);
}

void Scrubber::AdvanceCursor() {
  if (visited_segment_count_ >= segments_.GetCount()) {
    visited_segment_count_ = 0;
    context_.stats.scrub_pass_count.Add();
    segments_.Commit([] {});
  }
  ++visited_segment_count_;
  cursor_ = (cursor_ + 1) % segments_.GetCount();
  if (visited_segment_count_ > 1 || segments_.unsealed_log.empty()) return;

  // One seal per pass covers all earlier records. A seal at each open segment would follow the log.
  for (const SegmentIndex index : segments_.unsealed_log) {
    if (segments_[index].record_count > 0) awaited_ordinal_ = segments_.GetOrdinal(index);
  }
  seal_deadline_ = context_.loop.GetTime() + kSealTimeout;
}

bool Scrubber::VerifyNextBatch() {
  if (scanner_->IsReading()) return false;
  if (scanned_ordinal_ < segments_.header.replay_ordinal) return true;
  if (scanner_->ReadNextBatch()) timer_->Start(Duration::zero());
  if (!scanner_->IsDone()) return false;
  const LogAddress body_end = MakeLogAddress(scanned_ordinal_, segments_[cursor_].entry.body_bytes);
  if (!scanner_->GetStatus().ok() ||
      RoundUp(scanner_->GetEnd(), context_.geometry.write_block_bytes) < body_end) {
    context_.on_corrupt_bytes(context_.geometry.GetSegmentOffset(cursor_) +
                              static_cast<uint32_t>(scanner_->GetEnd()));
  }
  return true;
}

void Scrubber::Step() {
  if (!scanner_ && walker_.IsDone() && segments_.GetCount() > 0) {
    if (awaited_ordinal_ == 0) AdvanceCursor();
    if (awaited_ordinal_ != 0 && context_.loop.GetTime() < seal_deadline_ &&
        segments_.GetOrdinal(segments_.unsealed_log.front()) <= awaited_ordinal_) {
      context_.SchedulePoll();
      return timer_->Start(kSealPollInterval);
    }
    awaited_ordinal_ = 0;
    if (segments_[cursor_].entry.HasFooter()) walker_.Start(cursor_);
    if (std::ranges::count(segments_.ListReplayWindow(), cursor_) > 0) {
      scanned_ordinal_ = segments_.GetOrdinal(cursor_);
      scanner_.emplace(context_, segments_,
                       LogScanner::Options{.indexes = {static_cast<SegmentIndex>(cursor_)},
                                           .io_class = IoClass::kScrub},
                       [this] { timer_->Start(Duration::zero()); });
    }
  }
  if (scanner_ && !VerifyNextBatch()) return;
  scanner_.reset();
  if (walker_.IsDone()) return Schedule(1);
  if (const auto fraction = walker_.Step()) Schedule(*fraction);
}

void Scrubber::HandleRead(std::span<const SegmentWalker::Item> items) {
  for (const auto& item : items) context_.stats.scrubbed_bytes.Add(item.entry.record_bytes);
  if (!timer_->IsActive()) Schedule(walker_.IsFooterDamaged() ? 1 : 0);
}

void Scrubber::Schedule(double segment_fraction) {
  const auto segment_count = std::max(segments_.GetCount(), kReservedSegmentCount);
  const Instant now = context_.loop.GetTime();
  const double elapsed_periods =
      std::chrono::duration<double>(now - std::exchange(credit_time_, now)) / period_;
  context_.scheduler.GrantCredit(
      IoClass::kScrub, static_cast<size_t>(kCreditMultiple * std::min(elapsed_periods, 1.0) *
                                           segment_count * context_.geometry.segment_bytes));
  step_time_ = std::max(step_time_, now - period_ / kMaxArrearsDivisor) +
               std::chrono::duration_cast<Duration>(period_ * segment_fraction / segment_count);
  timer_->Start(std::max(step_time_, now) - now);
}

}  // namespace slotkv::storage
