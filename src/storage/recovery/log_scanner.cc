#include "storage/recovery/log_scanner.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// A power loss interrupts one batch and some footer pages, and the scan may read each twice. More
// unreadable bytes than this many batches have are a failure of the device.
constexpr size_t kMaxUnreadableBatchCount = 4;
// A sector is bad if it fails this many times, each after a successful read elsewhere.
constexpr size_t kSectorRoundCount = 3;
constexpr size_t kMaxProbeCount = 20;  // About 5 s.

}  // namespace

LogScanner::LogScanner(PartitionContext& context, const SegmentTable& segments, Options options,
                       Callback<void()> on_read)
    : context_(context),
      segments_(segments),
      should_find_end_(options.should_find_end),
      io_class_(options.io_class),
      readable_offset_(options.readable_offset),
      on_read_(std::move(on_read)),
      indexes_(std::move(options.indexes)),
      buffer_(context.geometry.max_batch_bytes) {
  if (!indexes_.empty()) end_ = MakeLogAddress(segments.GetOrdinal(indexes_.front()), 0);
}

std::optional<LogScanner::Batch> LogScanner::ReadNextBatch() {
  const Geometry& geometry = context_.geometry;
  while (!IsReading() && !IsDone()) {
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
  const uint64_t offset = context_.geometry.GetSegmentOffset(index) + offset_;
  const bool may_be_torn = should_find_end_ && !segments_[index].entry.HasFooter();
  ++read_count_;
  context_.Read(io_class_, offset, bytes, [=, this](const absl::Status& status) {
    if (status.ok() || !may_be_torn) {
      status_ = status;
    } else {
      for (size_t begin = 0; begin < bytes.size(); begin += sectors_.back().bytes.size()) {
        const size_t end =
            RoundUp(offset + begin + 1, context_.geometry.write_block_bytes) - offset;
        sectors_.push_back(
            {offset + begin, bytes.first(std::min(end, bytes.size())).subspan(begin)});
      }
      round_count_ = 0;
    }
    FinishRead();
  });
}

void LogScanner::ProbeDevice(size_t probe_count) {
  probe_buffer_ = DirectBuffer(context_.geometry.block_bytes);
  ++read_count_;
  context_.Read(io_class_, readable_offset_, probe_buffer_.GetSpan(),
                [this, probe_count](const absl::Status& status) {
                  if (status.ok()) {
                    ReadSectors();
                  } else if (probe_count > 1) {
                    ProbeDevice(probe_count - 1);
                  } else {
                    status_ = status;
                    sectors_.clear();
                  }
                  FinishRead();
                });
}

void LogScanner::ReadSectors() {
  ++round_count_;
  for (const Sector& sector : std::exchange(sectors_, {})) {
    ++read_count_;
    context_.Read(io_class_, sector.offset, sector.bytes,
                  [this, sector](const absl::Status& status) {
                    if (!status.ok()) sectors_.push_back(sector);
                    FinishRead();
                  });
  }
}

// Some drives fail the reads of a sector whose write was interrupted. Random bytes in its place
// make it a torn tail or damage by the usual rules. A fixed pattern could equal its contents.
void LogScanner::GarbleSectors() {
  SLOTKV_PROBE("recovery.unreadable_sector");
  const uint64_t offset = std::ranges::min(sectors_, {}, &Sector::offset).offset;
  spdlog::warn("the log of partition {} has {} unreadable sectors from offset {} on",
               context_.partition_index, sectors_.size(), offset);
  for (const Sector& sector : std::exchange(sectors_, {})) {
    const uint64_t word = context_.loop.GetRandom();
    for (size_t index = 0; index < sector.bytes.size(); index += sizeof(word)) {
      StoreFixed(&sector.bytes[index], word);
    }
    unreadable_bytes_ += sector.bytes.size();
    unreadable_offsets_.push_back(sector.offset);
  }
  if (unreadable_bytes_ > kMaxUnreadableBatchCount * context_.geometry.max_batch_bytes) {
    status_ = absl::DataLossError(fmt::format("the log is unreadable at offset {}", offset));
  }
}

void LogScanner::FinishRead() {
  if (--read_count_ > 0) return;
  if (!sectors_.empty()) {
    if (round_count_ < kSectorRoundCount) return ProbeDevice(kMaxProbeCount);
    GarbleSectors();
  }
  on_read_();
}

}  // namespace slotkv::storage
