#pragma once

#include <span>

#include "storage/direct_buffer.h"
#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Formats batches for the end of the log's current segment. The next one may be formatted while its
// predecessor is being written, if that leaves half of the buffer free.
class BatchBuilder {
 public:
  BatchBuilder(PartitionContext& context, SegmentTable& segments)
      : context_(context), segments_(segments), buffer_(context.buffers.AcquireBatchBuffer()) {}

  // Moves the batch to the end of the log's current segment. Requires: IsEmpty(), and no batch is
  // being written.
  void Begin();
  bool IsEmpty() const { return size_ == sizeof(BatchHeader); }
  size_t GetSize() const { return size_; }
  size_t GetPaddingBytes() const {
    return RoundUp(size_, context_.geometry.write_block_bytes) - size_;
  }

  SegmentIndex GetSegment() const { return segment_; }
  // Returns the address of the next frame.
  LogAddress GetAddress() const;

  // Unlike HasRoom(), it uses the reserve for marks.
  bool HasRoomForMark(size_t size) const;
  // Returns whether `size` bytes that contain `record_count` records can be added, and leave
  // SegmentTable::GetMarkReserveBytes().
  bool HasRoom(uint64_t size, uint32_t record_count) const;
  // Returns whether they could be added to the first batch of a segment.
  bool HasRoomWhenEmpty(uint64_t size, uint32_t record_count) const;

  // The following require room.
  void AddMark(const SlotMark& mark);
  void AddClock(const ClockFrame& clock);
  void BeginFrame();
  // Requires: `mutation` was decoded by ReadMutation().
  Location AddRecord(const protocol::Mutation& mutation);
  // Sets the sizes in `header`, and returns the location of the whole frame.
  Location EndFrame(FrameHeader header, std::string_view absorbed_requests = {});

  struct Write {
    uint64_t offset;
    std::span<const char> bytes;  // Valid until EndWrite().
    uint32_t end_offset;  // In the segment: the end of the last block that has a part of a frame.
  };
  // Completes the batch and starts the next. Requires: no batch is being written.
  Write BeginWrite();
  void EndWrite();

 private:
  char* GetEnd() const { return buffer_.data() + start_ + size_; }
  void HashNewFrames();
  size_t GetHalfBytes() const;

  PartitionContext& context_;
  SegmentTable& segments_;
  const DirectBuffer buffer_;
  SegmentIndex segment_ = 0;
  uint32_t body_offset_ = 0;  // Of the batch, in its segment.
  Salt salt_;
  size_t start_ = 0;  // In `buffer_`.
  size_t capacity_ = 0;
  size_t size_ = sizeof(BatchHeader);
  size_t frame_start_ = 0;
  IncrementalChecksum frames_checksum_;  // Of the frames before `hashed_size_`.
  size_t hashed_size_ = sizeof(BatchHeader);
};

}  // namespace slotkv::storage
