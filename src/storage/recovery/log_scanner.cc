#include "storage/recovery/log_scanner.h"

#include <fmt/core.h>

#include "base/instrumentation.h"

namespace slotkv::storage {

LogScanner::LogScanner(PartitionContext& context, const SegmentTable& segments, Options options,
                       Callback<void()> on_read)
    : context_(context),
      segments_(segments),
      should_find_end_(options.should_find_end),
      io_class_(options.io_class),
      on_read_(std::move(on_read)),
      indexes_(std::move(options.indexes)),
      buffer_(context.geometry.max_batch_bytes) {
  if (!indexes_.empty()) end_ = MakeLogAddress(segments.GetOrdinal(indexes_.front()), 0);
}

std::optional<LogScanner::Batch> LogScanner::ReadNextBatch() {
  const Geometry& geometry = context_.geometry;
  while (!is_reading_ && !IsDone()) {
    const SegmentIndex index = indexes_[position_];
    if (offset_ == GetLimit(index)) {
      ++position_;
      offset_ = 0;
      continue;
    }
    if (buffered_.empty()) {
      FillBuffer(index);
      break;
    }
    const Salt salt{segments_.GetGeneration(index), geometry.GetSegmentOffset(index) + offset_};
    Batch batch{index, offset_, geometry.block_bytes};
    if (const auto header = ParseBatchHeader(buffered_, salt)) {
      const SegmentOrdinal ordinal = segments_.GetOrdinal(index);
      if (end_ != (has_batch_ ? header->previous_end : MakeLogAddress(ordinal, offset_))) {
        status_ = absl::DataLossError(fmt::format(
            "the batch at offset {} follows a part of the log that is corrupt", salt.offset));
        break;
      }
      const uint32_t size =
          RoundUp(sizeof(BatchHeader) + header->frames_bytes, geometry.block_bytes);
      // A torn batch whose header recovery could not zero may extend beyond the later batches.
      const uint64_t max_size = std::min(geometry.max_batch_bytes, GetLimit(index) - offset_);
      const bool is_within_limit = header->frames_bytes <= max_size - sizeof(BatchHeader);
      if (is_within_limit && size > buffered_.size()) {
        FillBuffer(index);
        break;
      }
      if (const auto frames = is_within_limit ? GetBatchFrames(buffered_, *header) : std::nullopt) {
        batch.size = size;
        batch.frames = *frames;
        has_batch_ = true;
        end_ = MakeLogAddress(ordinal, offset_ + size);
      } else {
        SLOTKV_PROBE("recovery.torn_tail");
      }
    }
    offset_ += batch.size;
    buffered_.remove_prefix(batch.size);
    if (!batch.frames.empty()) return batch;
  }
  return std::nullopt;
}

uint32_t LogScanner::GetLimit(SegmentIndex index) const {
  const ManifestEntry& entry = segments_[index].entry;
  return should_find_end_ && !entry.HasFooter() ? context_.geometry.segment_bytes
                                                : entry.body_bytes;
}

void LogScanner::FillBuffer(SegmentIndex index) {
  const auto bytes =
      buffer_.GetSpan().first(std::min<size_t>(buffer_.size(), GetLimit(index) - offset_));
  buffered_ = {bytes.data(), bytes.size()};
  is_reading_ = true;
  context_.Read(io_class_, context_.geometry.GetSegmentOffset(index) + offset_, bytes,
                [this](const absl::Status& status) {
                  status_ = status;
                  is_reading_ = false;
                  on_read_();
                });
}

}  // namespace slotkv::storage
