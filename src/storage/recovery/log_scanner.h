#pragma once

#include <absl/status/status.h>

#include <optional>
#include <vector>

#include "storage/direct_buffer.h"
#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Reads the batches of consecutive log segments, and tells a torn tail from damage.
// Each batch names the end of the one before it, so an intact header after a gap proves damage.
class LogScanner {
 public:
  struct Batch {
    SegmentIndex segment;
    uint32_t offset;  // In the segment.
    uint32_t size;    // With the header and the padding.
    std::string_view frames;
  };

  struct Options {
    std::vector<SegmentIndex> indexes;  // They must stay in use while ReadNextBatch() is called.
    // Searches all of each unsealed segment, instead of the size that its manifest entry states.
    bool should_find_end = false;
    IoClass io_class = IoClass::kCommit;
    // For `should_find_end`: a sector that has been read. It tells a bad sector from an outage.
    uint64_t readable_offset = 0;
  };

  // Calls `on_read` whenever a read has completed. Must not be destroyed while IsReading().
  LogScanner(PartitionContext& context, const SegmentTable& segments, Options options,
             Callback<void()> on_read);

  // Returns the next batch, which is valid until the next call. Returns nullopt if a read is in
  // progress or the scan is done.
  std::optional<Batch> ReadNextBatch();
  bool IsReading() const { return read_count_ > 0; }
  bool IsDone() const { return !IsReading() && (!status_.ok() || position_ == indexes_.size()); }
  const absl::Status& GetStatus() const { return status_; }

  // Returns the end of the last intact batch, or the start of the scan.
  LogAddress GetEnd() const { return end_; }
  // Returns the file offsets of the sectors that `should_find_end` has taken for corrupt.
  const std::vector<uint64_t>& GetUnreadableOffsets() const { return unreadable_offsets_; }

 private:
  struct Sector {
    uint64_t offset;  // In the file.
    std::span<char> bytes;
  };

  uint32_t GetLimit(SegmentIndex index) const;
  void FillBuffer(SegmentIndex index);
  // Reads `sectors_` once the device reads `readable_offset_`, which it tries `probe_count` times.
  void ProbeDevice(size_t probe_count);
  void ReadSectors();
  void GarbleSectors();
  void FinishRead();

  PartitionContext& context_;
  const SegmentTable& segments_;
  const bool should_find_end_;
  const IoClass io_class_;
  const uint64_t readable_offset_;
  Callback<void()> on_read_;
  const std::vector<SegmentIndex> indexes_;
  const DirectBuffer buffer_;

  size_t position_ = 0;        // In `indexes_`.
  uint32_t offset_ = 0;        // In that segment.
  std::string_view buffered_;  // The bytes from there on.
  size_t read_count_ = 0;
  std::vector<Sector> sectors_;  // Those of the buffer whose reads have all failed so far.
  size_t round_count_ = 0;       // Of those reads.
  DirectBuffer probe_buffer_;
  size_t unreadable_bytes_ = 0;
  std::vector<uint64_t> unreadable_offsets_;
  bool has_batch_ = false;
  LogAddress end_ = 0;
  absl::Status status_;
};

}  // namespace slotkv::storage
