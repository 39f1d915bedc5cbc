#include "storage/segment_preparer.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

}  // namespace

SegmentPreparer::SegmentPreparer(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      retry_timer_(context.loop.CreateTimer([this] { WriteSegment(); })) {}

void SegmentPreparer::PrepareSegment() {
  if (zeros_.size() > 0 || segments_.GetCount() == context_.geometry.segment_count) return;
  // The cleaner's buffers are mostly idle while the file still grows.
  zeros_ = DirectBuffer::CreateZeroed(
      RoundUp(2 * context_.budget.transfer_bytes, context_.geometry.block_bytes));
  WriteSegment();
}

uint32_t SegmentPreparer::GetRemainingCount() const {
  return is_out_of_space_ ? 0 : context_.geometry.segment_count - segments_.GetCount();
}

// The scheduler limits how many of the pieces are in the device.
void SegmentPreparer::WriteSegment() {
  const Geometry& geometry = context_.geometry;
  const uint64_t segment_offset = geometry.GetSegmentOffset(segments_.GetCount());
  status_ = absl::OkStatus();
  for (size_t offset = 0; offset < geometry.segment_bytes; offset += zeros_.size()) {
    ++write_count_;
    context_.scheduler.Write(
        IoClass::kCleaning, context_.file, segment_offset + offset,
        zeros_.GetSpan().first(std::min(zeros_.size(), geometry.segment_bytes - offset)),
        io::WriteMode::kVolatile, [this](const absl::Status& status) { HandleWrite(status); });
  }
}

void SegmentPreparer::HandleWrite(const absl::Status& status) {
  status_.Update(status);
  if (--write_count_ > 0) return;
  if (absl::IsResourceExhausted(status_)) {
    SLOTKV_PROBE("storage.out_of_space");
    is_out_of_space_ = true;
    retry_timer_->Start(kRetryDelay);
    return context_.SchedulePoll();
  }
  if (!context_.CheckWriteStatus(status_)) return;
  context_.loop.Sync(context_.file, [this](const absl::Status& sync_status) {
    if (!context_.CheckWriteStatus(sync_status)) return;
    is_out_of_space_ = false;
    zeros_ = {};
    segments_.AddSegment();
    context_.SchedulePoll();
  });
}

}  // namespace slotkv::storage
