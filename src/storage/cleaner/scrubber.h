#pragma once

#include <memory>
#include <optional>

#include "storage/cleaner/segment_walker.h"
#include "storage/recovery/log_scanner.h"

namespace slotkv::storage {

// Verifies every footer and every live record once per period, at an even rate, so that damage is
// repaired while the other replicas are still intact. It finds the records through the footer,
// so each pass begins by having the log segments that hold records sealed. Recovery also
// needs every batch of the replay window and a manifest, so a pass verifies the former and rewrites
// the latter.
class Scrubber {
 public:
  Scrubber(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
           ExtentReader& reader, Duration period);

  void Start();

  // Returns the ordinal of the log segment whose seal the scrubber awaits, or zero.
  SegmentOrdinal GetAwaitedOrdinal() const { return awaited_ordinal_; }

 private:
  void Step();
  void AdvanceCursor();
  // Verifies the next batch of `scanner_`. Returns whether its segment is done.
  bool VerifyNextBatch();
  void HandleRead(std::span<const SegmentWalker::Item> items);
  // Schedules the next step after one that covered `segment_fraction` of a segment.
  void Schedule(double segment_fraction);

  PartitionContext& context_;
  SegmentTable& segments_;
  const Duration period_;
  const std::unique_ptr<io::Timer> timer_;
  SegmentWalker walker_;
  std::optional<LogScanner> scanner_;  // While the batches of `cursor_` are being verified.
  SegmentOrdinal scanned_ordinal_ = 0;
  uint64_t cursor_ = 0;                 // The segment that is being verified.
  uint64_t visited_segment_count_ = 0;  // In the current pass.
  SegmentOrdinal awaited_ordinal_ = 0;
  Instant seal_deadline_;
  Instant credit_time_;  // Of the last grant.
  Instant step_time_;    // When the last scheduled step is due, however long the earlier ones took.
};

}  // namespace slotkv::storage
