#include "storage/format/batch_builder.h"

#include "base/prefetch.h"

namespace slotkv::storage {
namespace {

// Frames are hashed in parts of this size, while they are in the processor's cache.
constexpr size_t kChecksumStepBytes = 8 * kKiB;

bool CanHold(const Geometry& geometry, uint64_t body_bytes, uint64_t batch_bytes,
             uint32_t record_count) {
  if (batch_bytes > geometry.max_batch_bytes) return false;
  // This bound saves the divisions of GetFooterBytes() in most of the segment.
  const uint64_t max_footer_bytes = 2 * sizeof(FooterEntry) * record_count + geometry.page_bytes;
  const uint64_t end_offset = body_bytes + batch_bytes;
  return end_offset + max_footer_bytes <= geometry.segment_bytes ||
         end_offset + GetFooterBytes(geometry, record_count) <= geometry.segment_bytes;
}

}  // namespace

void BatchBuilder::Begin() {
  segment_ = segments_.unsealed_log.back();
  body_offset_ = RoundUp(segments_[segment_].entry.body_bytes, context_.geometry.write_block_bytes);
  salt_ = {segments_.GetGeneration(segment_),
           context_.geometry.GetSegmentOffset(segment_) + body_offset_};
  start_ = 0;
  capacity_ = buffer_.size();
  size_ = sizeof(BatchHeader);
}

LogAddress BatchBuilder::GetAddress() const {
  return MakeLogAddress(segments_[segment_].entry.ordinal, body_offset_ + size_);
}

bool BatchBuilder::HasRoomForMark(size_t size) const {
  return size_ + size <= capacity_ &&
         CanHold(context_.geometry, body_offset_, size_ + size, segments_[segment_].record_count);
}

bool BatchBuilder::HasRoom(uint64_t size, uint32_t record_count) const {
  return size_ + size <= capacity_ &&
         CanHold(context_.geometry, body_offset_ + segments_.GetMarkReserveBytes(), size_ + size,
                 segments_[segment_].record_count + record_count);
}

bool BatchBuilder::HasRoomWhenEmpty(uint64_t size, uint32_t record_count) const {
  return CanHold(context_.geometry, 0, sizeof(BatchHeader) + size, record_count);
}

void BatchBuilder::AddMark(const SlotMark& mark) {
  StoreFixed(GetEnd(), mark);
  size_ += sizeof(mark);
}

void BatchBuilder::AddClock(const ClockFrame& clock) {
  StoreFixed(GetEnd(), clock);
  size_ += sizeof(clock);
}

void BatchBuilder::BeginFrame() {
  if (size_ - hashed_size_ >= kChecksumStepBytes) HashNewFrames();
  frame_start_ = size_;
  size_ += sizeof(FrameHeader);
}

Location BatchBuilder::AddRecord(const protocol::Mutation& mutation) {
  const Location location{salt_.offset + size_, GetRecordSize(mutation)};
  // The device has read the buffer since this core last wrote it.
  PrefetchForAppend({GetEnd(), capacity_ - size_}, sizeof(FrameHeader) + location.size);
  StoreDecodedRecord(GetEnd(), mutation, salt_.generation, location.offset);
  size_ += location.size;
  segments_[segment_].record_count += CountFooterEntries(mutation);
  return location;
}

Location BatchBuilder::EndFrame(FrameHeader header, std::string_view absorbed_requests) {
  const Salt salt = salt_.Advance(frame_start_);
  const protocol::LogEntry entry{.request = header.request, .absorbed_requests = absorbed_requests};
  header.records_bytes = size_ - frame_start_ - sizeof(header);
  header.absorbed_count = entry.GetAbsorbedCount();
  StoreBytes(GetEnd(), absorbed_requests);
  size_ += absorbed_requests.size();
  StoreFrameHeader(buffer_.data() + start_ + frame_start_, header, salt, absorbed_requests);
  uint64_t& max_timestamp_ms = segments_[segment_].max_timestamp_ms;
  entry.VisitRequests([&](protocol::RequestId request) {
    max_timestamp_ms = std::max(max_timestamp_ms, request.timestamp_ms);
  });
  return {salt.offset, static_cast<uint32_t>(size_ - frame_start_)};
}

BatchBuilder::Write BatchBuilder::BeginWrite() {
  const size_t padding_bytes = GetPaddingBytes();
  std::memset(GetEnd(), 0, padding_bytes);
  HashNewFrames();
  StoreBatchHeader(buffer_.data() + start_,
                   {.frames_checksum = frames_checksum_.Finish(),
                    .previous_end = segments_.header.durable_end,
                    .frames_bytes = size_ - sizeof(BatchHeader)},
                   salt_);
  context_.stats.appended_bytes.Add(size_);
  context_.stats.padding_bytes.Add(padding_bytes);
  context_.stats.group_commit_count.Add();
  const uint32_t end_offset = body_offset_ + RoundUp(size_, context_.geometry.block_bytes);
  const Write write{salt_.offset, buffer_.GetSpan().subspan(start_, size_ + padding_bytes),
                    end_offset};

  const size_t half_bytes = GetHalfBytes();
  const bool is_in_lower_half = start_ == 0;
  start_ = is_in_lower_half ? half_bytes : 0;
  capacity_ = write.bytes.size() <= half_bytes ? half_bytes : 0;
  body_offset_ += write.bytes.size();
  salt_ = salt_.Advance(write.bytes.size());
  size_ = hashed_size_ = sizeof(BatchHeader);
  return write;
}

void BatchBuilder::EndWrite() {
  if (IsEmpty()) start_ = 0;
  if (start_ == 0) capacity_ = buffer_.size();
}

void BatchBuilder::HashNewFrames() {
  frames_checksum_.AddBytes({buffer_.data() + start_ + hashed_size_, GetEnd()});
  hashed_size_ = size_;
}

size_t BatchBuilder::GetHalfBytes() const {
  const uint32_t block_bytes = context_.geometry.write_block_bytes;
  return buffer_.size() / 2 / block_bytes * block_bytes;
}

}  // namespace slotkv::storage
