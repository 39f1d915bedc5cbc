#pragma once

#include <memory>

#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Gives the next few segments of the sparse file disk space before they are needed, so that a later
// write to them cannot run out of it. While the log is written slowly, it fills them with zeros: a
// commit then changes no file system metadata, which halves its latency. While it is written fast,
// it only allocates, because zeros would take half of the device
// (journal/decisions/storage/file-growth.md).
class SegmentPreparer {
 public:
  SegmentPreparer(PartitionContext& context, SegmentTable& segments);

  // Adds one or more segments, unless that is in progress or the file is complete.
  void PrepareSegments();
  // Continues writing zeros. `is_committing` is whether a group commit is in the device.
  void Poll(bool is_committing);

  // Returns how many more segments can be expected: none while the file system is full.
  uint32_t GetRemainingCount() const;
  // Returns how much prepared space the log should have.
  int64_t GetTargetHeadroom() const;

 private:
  enum class Phase : uint8_t { kIdle, kWaitingForCallback, kWaitingForCommit };

  void MeasureLogRate();
  void AllocateSegments();
  void StartWritingZeros();
  void WriteZeros();
  void HandleWrite(const absl::Status& status);
  void AddSegments(uint32_t segment_count);

  PartitionContext& context_;
  SegmentTable& segments_;
  const std::unique_ptr<io::Timer> retry_timer_;
  Phase phase_ = Phase::kIdle;

  bool is_log_fast_ = false;
  Instant measurement_time_;
  uint64_t measured_appended_bytes_ = 0;

  DirectBuffer zeros_;  // Allocated only while a segment is being written.
  uint32_t zeroed_bytes_ = 0;
  uint64_t awaited_commit_count_ = 0;  // In kWaitingForCommit.
};

}  // namespace slotkv::storage
