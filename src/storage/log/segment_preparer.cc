#include "storage/log/segment_preparer.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kLayoutPollInterval = std::chrono::milliseconds(10);

// The log is fast if it takes MemoryBudget::transfer_bytes in this time: 62 MiB/s in production.
constexpr Duration kFastTransferDuration = std::chrono::milliseconds(2);
// An allocation locks the file, so it covers this many times MemoryBudget::transfer_bytes.
constexpr size_t kTransfersPerAllocation = 64;

}  // namespace

SegmentPreparer::SegmentPreparer(PartitionContext& context, SegmentTable& segments)
    : context_(context), segments_(segments), retry_timer_(context.loop.CreateTimer([this] {
        return phase_ == Phase::kIdle ? context_.SchedulePoll() : WriteZeros();
      })) {}

void SegmentPreparer::PrepareSegments() {
  if (phase_ != Phase::kIdle || GetRemainingCount() == 0) return;
  if (!context_.is_size_stored) return retry_timer_->StartIfInactive(kLayoutPollInterval);
  retry_timer_->Cancel();
  phase_ = Phase::kWaitingForCallback;
  MeasureLogRate();
  if (is_log_fast_) return AllocateSegments();
  StartWritingZeros();
}

// Each write of zeros dirties the file's metadata, which the sync of a commit has to write. It
// would go on doing that for as long as more zeros follow, so each write waits for the current
// commit.
void SegmentPreparer::Poll(bool is_committing) {
  if (phase_ != Phase::kWaitingForCommit) return;
  if (!is_committing || context_.stats.group_commit_count.Get() > awaited_commit_count_) {
    WriteZeros();
  } else {
    context_.AwaitProgress();
  }
}

uint32_t SegmentPreparer::GetRemainingCount() const {
  if (context_.stats.is_file_system_full.Get() != 0) return 0;
  return context_.geometry.segment_count - segments_.GetCount();
}

int64_t SegmentPreparer::GetTargetHeadroom() const {
  const size_t allocation_bytes = kTransfersPerAllocation * context_.budget.transfer_bytes;
  return std::max<int64_t>(2 * int64_t{context_.geometry.segment_bytes},
                           is_log_fast_ ? allocation_bytes : 0);
}

void SegmentPreparer::MeasureLogRate() {
  const uint64_t appended_bytes = context_.stats.appended_bytes.Get() - measured_appended_bytes_;
  const auto transfer_count = static_cast<int64_t>(appended_bytes / context_.budget.transfer_bytes);
  if (transfer_count == 0) return;
  const Instant now = context_.loop.GetTime();
  is_log_fast_ = now - measurement_time_ <= transfer_count * kFastTransferDuration;
  measurement_time_ = now;
  measured_appended_bytes_ += appended_bytes;
}

void SegmentPreparer::AllocateSegments() {
  const Geometry& geometry = context_.geometry;
  const uint32_t segment_count = std::clamp<uint32_t>(
      kTransfersPerAllocation * context_.budget.transfer_bytes / geometry.segment_bytes, 1,
      GetRemainingCount());
  context_.scheduler.Allocate(IoClass::kCleaning, context_.file,
                              geometry.GetSegmentOffset(segments_.GetCount()),
                              uint64_t{segment_count} * geometry.segment_bytes,
                              [this, segment_count](const absl::Status& status) {
                                // One segment may still fit, and every file system can write zeros.
                                if (!status.ok()) return StartWritingZeros();
                                SLOTKV_PROBE("storage.segments_allocated");
                                AddSegments(segment_count);
                              });
}

void SegmentPreparer::StartWritingZeros() {
  // The cleaner's buffers are mostly idle while the file still grows.
  zeros_ = context_.buffers.Acquire(
      RoundUp(context_.budget.transfer_bytes, context_.geometry.write_block_bytes));
  std::ranges::fill(zeros_.GetSpan(), 0);
  zeroed_bytes_ = 0;
  WriteZeros();
}

void SegmentPreparer::WriteZeros() {
  const Geometry& geometry = context_.geometry;
  const size_t size = std::min<size_t>(zeros_.size(), geometry.segment_bytes - zeroed_bytes_);
  phase_ = Phase::kWaitingForCallback;
  context_.scheduler.Write(IoClass::kCleaning, context_.file,
                           geometry.GetSegmentOffset(segments_.GetCount()) + zeroed_bytes_,
                           zeros_.GetSpan().first(size), io::WriteMode::kVolatile,
                           [this](const absl::Status& status) { HandleWrite(status); });
}

void SegmentPreparer::HandleWrite(const absl::Status& status) {
  context_.SchedulePoll();
  if (absl::IsResourceExhausted(status)) {
    SLOTKV_PROBE("storage.out_of_space");
    context_.stats.is_file_system_full.Set(1);
    return retry_timer_->Start(kRetryDelay);
  }
  if (!context_.CheckWriteStatus(status)) return;
  zeroed_bytes_ += zeros_.size();
  if (zeroed_bytes_ >= context_.geometry.segment_bytes) {
    zeros_ = {};
    return AddSegments(1);
  }
  phase_ = Phase::kWaitingForCommit;
  awaited_commit_count_ = context_.stats.group_commit_count.Get();
}

void SegmentPreparer::AddSegments(uint32_t segment_count) {
  context_.scheduler.Sync(IoClass::kCleaning, context_.file,
                          [this, segment_count](const absl::Status& status) {
                            if (!context_.CheckWriteStatus(status)) return;
                            context_.stats.is_file_system_full.Set(0);
                            phase_ = Phase::kIdle;
                            for (uint32_t i = 0; i < segment_count; ++i) segments_.AddSegment();
                            context_.SchedulePoll();
                          });
}

}  // namespace slotkv::storage
