#include "storage/batch_builder.h"

#include "base/prefetch.h"

namespace slotkv::storage {
namespace {

constexpr size_t kPrefetchDistanceBytes = 4 * kKiB;

bool CanHold(const Geometry& geometry, uint64_t body_bytes, uint64_t batch_bytes,
             uint32_t record_count) {
  return batch_bytes <= geometry.max_batch_bytes &&
         body_bytes + batch_bytes + GetFooterBytes(geometry, record_count) <=
             geometry.segment_bytes;
}

}  // namespace

void BatchBuilder::Begin() {
  segment_ = segments_.unsealed_log.back();
  salt_ = {segments_.GetGeneration(segment_),
           context_.geometry.GetSegmentOffset(segment_) + segments_[segment_].entry.body_bytes};
  size_ = sizeof(BatchHeader);
}

LogAddress BatchBuilder::GetAddress() const {
  const ManifestEntry& entry = segments_[segment_].entry;
  return MakeLogAddress(entry.ordinal, entry.body_bytes + size_);
}

bool BatchBuilder::HasRoomForMark() const {
  const Segment& segment = segments_[segment_];
  return CanHold(context_.geometry, segment.entry.body_bytes, size_ + sizeof(SlotMark),
                 segment.record_count);
}

bool BatchBuilder::HasRoom(uint64_t size, uint32_t record_count) const {
  const Segment& segment = segments_[segment_];
  const uint32_t reserved_bytes =
      segments_.spare_log.empty() ? context_.geometry.segment_bytes / 2 : 0;
  return CanHold(context_.geometry, segment.entry.body_bytes + reserved_bytes, size_ + size,
                 segment.record_count + record_count);
}

bool BatchBuilder::HasRoomWhenEmpty(uint64_t size, uint32_t record_count) const {
  return CanHold(context_.geometry, 0, sizeof(BatchHeader) + size, record_count);
}

void BatchBuilder::AddMark(const SlotMark& mark) {
  StoreFixed(buffer_.data() + size_, mark);
  size_ += sizeof(mark);
}

void BatchBuilder::BeginFrame() {
  frame_start_ = size_;
  size_ += sizeof(FrameHeader);
}

Location BatchBuilder::AddRecord(const protocol::Mutation& mutation) {
  const Location location{salt_.offset + size_, GetRecordSize(mutation)};
  // The device has read the buffer since this core last wrote it.
  if (size_ + kPrefetchDistanceBytes + kKiB <= buffer_.size()) {
    PrefetchBuffer<Access::kWrite>(buffer_.data() + size_ + kPrefetchDistanceBytes,
                                   sizeof(FrameHeader) + location.size);
  }
  StoreRecord(buffer_.data() + size_, mutation, salt_.generation, location.offset);
  size_ += location.size;
  segments_[segment_].record_count += CountFooterEntries(mutation);
  return location;
}

Location BatchBuilder::EndFrame(FrameHeader header) {
  const Salt salt = salt_.Advance(frame_start_);
  const auto frame_bytes = static_cast<uint32_t>(size_ - frame_start_);
  header.records_bytes = frame_bytes - sizeof(header);
  StoreFrameHeader(buffer_.data() + frame_start_, header, salt);
  uint64_t& max_timestamp_ms = segments_[segment_].max_timestamp_ms;
  max_timestamp_ms = std::max(max_timestamp_ms, header.request.timestamp_ms);
  return {salt.offset, frame_bytes};
}

BatchBuilder::Write BatchBuilder::Finish() {
  const size_t padding_bytes = GetPaddingBytes();
  std::memset(buffer_.data() + size_, 0, padding_bytes);
  StoreBatchHeader(buffer_.data(), size_ - sizeof(BatchHeader), segments_.header.durable_end,
                   salt_);
  context_.stats.appended_bytes.Add(size_);
  context_.stats.padding_bytes.Add(padding_bytes);
  context_.stats.group_commit_count.Add();
  return {salt_.offset, buffer_.GetSpan().first(size_ + padding_bytes)};
}

}  // namespace slotkv::storage
