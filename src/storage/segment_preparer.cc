#include "storage/segment_preparer.h"

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

}  // namespace

SegmentPreparer::SegmentPreparer(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      retry_timer_(context.loop.CreateTimer([this] { WriteNextPiece(); })) {}

void SegmentPreparer::Poll() {
  if (zeros_.size() > 0 || segments_.GetFreeCount() >= kPreparedSegmentCount ||
      segments_.GetCount() == context_.geometry.segment_count) {
    return;
  }
  // The cleaner's buffers are mostly idle while the file still grows.
  zeros_ = DirectBuffer::CreateZeroed(
      RoundUp(4 * context_.budget.transfer_bytes, context_.geometry.block_bytes));
  written_bytes_ = 0;
  WriteNextPiece();
}

uint32_t SegmentPreparer::GetRemainingCount() const {
  return is_out_of_space_ ? 0 : context_.geometry.segment_count - segments_.GetCount();
}

double SegmentPreparer::GetUrgency() const {
  if (GetRemainingCount() == 0) return 0;
  // One segment is missing whenever the log has just taken one.
  const double missing_count =
      static_cast<double>(kPreparedSegmentCount) - segments_.GetFreeCount();
  return std::clamp((missing_count - 1) / 2, 0.0, 1.0);
}

void SegmentPreparer::WriteNextPiece() {
  const Geometry& geometry = context_.geometry;
  const size_t size = std::min<size_t>(zeros_.size(), geometry.segment_bytes - written_bytes_);
  context_.scheduler.Write(IoClass::kCleaning, context_.file,
                           geometry.GetSegmentOffset(segments_.GetCount()) + written_bytes_,
                           zeros_.GetSpan().first(size), io::WriteMode::kDurable,
                           [this, size](const absl::Status& status) { HandleWrite(status, size); });
}

void SegmentPreparer::HandleWrite(const absl::Status& status, size_t size) {
  if (absl::IsResourceExhausted(status)) {
    SLOTKV_PROBE("storage.out_of_space");
    is_out_of_space_ = true;
    retry_timer_->Start(kRetryDelay);
    return context_.SchedulePoll();
  }
  if (!context_.CheckWriteStatus(status)) return;
  written_bytes_ += size;
  if (written_bytes_ < context_.geometry.segment_bytes) return WriteNextPiece();
  is_out_of_space_ = false;
  zeros_ = {};
  segments_.AddSegment();
  context_.SchedulePoll();
}

}  // namespace slotkv::storage
