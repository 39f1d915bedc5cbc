#pragma once

#include <memory>

#include "storage/segment_table.h"

namespace slotkv::storage {

// Fills the next few segments of the sparse file with zeros before they are needed. A later write
// to them allocates nothing in the file system, so it is fast and cannot run out of space.
class SegmentPreparer {
 public:
  SegmentPreparer(PartitionContext& context, SegmentTable& segments);

  // Adds a segment, unless that is in progress or the file is complete.
  void PrepareSegment();

  // Returns how many more segments can be expected: none while the file system is full.
  uint32_t GetRemainingCount() const;

 private:
  void WriteSegment();
  void HandleWrite(const absl::Status& status);

  PartitionContext& context_;
  SegmentTable& segments_;
  const std::unique_ptr<io::Timer> retry_timer_;
  DirectBuffer zeros_;  // Allocated only while a segment is being written.
  size_t write_count_ = 0;
  absl::Status status_;
  bool is_out_of_space_ = false;
};

}  // namespace slotkv::storage
