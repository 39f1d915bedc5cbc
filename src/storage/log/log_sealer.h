#pragma once

#include <optional>

#include "storage/log/log_writer.h"
#include "storage/log/space_budget.h"

namespace slotkv::storage {

// Hands log segments over to the cleaner, in two steps. A segment is sealed once none of its
// entries is uncommitted: from then on its footer replaces its body. It leaves the replay window
// once later segments have a mark for every slot: from then on recovery does not read its body at
// all.
class LogSealer {
 public:
  LogSealer(PartitionContext& context, SegmentTable& segments, SlotTable& slots, LogWriter& writer,
            const SpaceBudget& space)
      : context_(context), segments_(segments), slots_(slots), writer_(writer), space_(space) {}

  // If `is_space_short`, releases the replay window and carries entries sooner.
  void Poll(bool is_space_short);

  // Returns whether the cleaner is about to get another segment.
  bool IsWorking() const { return is_advancing_ || CanSeal() || writer_.IsRelogging(); }

 private:
  bool CanSeal() const;
  size_t GetWindowSize(bool is_space_short) const;
  void RelogStalledEntries(bool is_space_short);
  void Advance(bool should_seal, bool is_space_short);
  void QueueMarks();
  void FinishAdvance();

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  LogWriter& writer_;
  const SpaceBudget& space_;

  // The following describe the step in progress.
  bool has_started_relog_ = false;
  // Where the last relog ended, including the marks of the seals that it made possible.
  SegmentOrdinal relog_end_ordinal_ = 0;
  bool is_advancing_ = false;
  bool should_seal_ = false;
  SegmentOrdinal replay_ordinal_ = 0;
  // Once the queued marks are written, each slot has a mark and any clock at or after this ordinal,
  // unless its generation has begun there.
  SegmentOrdinal min_mark_ordinal_ = 0;
  std::optional<size_t> next_state_index_;  // While the slots are being checked for a mark.
};

}  // namespace slotkv::storage
