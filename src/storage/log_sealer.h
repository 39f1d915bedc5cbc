#pragma once

#include "storage/log_writer.h"
#include "storage/space_budget.h"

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
  bool IsWorking() const { return is_flushing_ || CanSeal() || writer_.IsCarrying(); }

 private:
  bool CanSeal() const;
  size_t GetWindowSize(bool is_space_short) const;
  void CarryStalledEntries(bool is_space_short);
  void Advance(bool should_seal, size_t window_size);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  LogWriter& writer_;
  const SpaceBudget& space_;
  bool is_flushing_ = false;
};

}  // namespace slotkv::storage
