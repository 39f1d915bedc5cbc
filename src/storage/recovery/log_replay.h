#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "protocol/origin_collector.h"
#include "storage/contents.h"
#include "storage/recovery/log_scanner.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Interprets the log's replay window at recovery, in two passes. The first learns each slot's final
// generation and commit position, and which entries were superseded. The second can therefore apply
// an entry as soon as it meets it, and holds only uncommitted ones in memory.
class LogReplay {
 public:
  LogReplay(PartitionContext& context, SegmentTable& segments, SlotTable& slots, Contents& contents,
            RetainedLog& retained)
      : context_(context),
        segments_(segments),
        slots_(slots),
        contents_(contents),
        retained_(retained) {}

  // The first pass. Like the following methods, returns false if `batch` is malformed.
  bool Analyze(const LogScanner::Batch& batch);

  // Appends the committed changes of `batch`, which is in an unsealed segment, to `changes`.
  bool CollectChanges(const LogScanner::Batch& batch, std::vector<FooterEntry>& changes) const;
  // Restores the uncommitted entries, the retained log and the recent requests of `batch`.
  bool RestoreLogs(const LogScanner::Batch& batch);

  RecoveryReport CreateReport();

 private:
  // The frames before `address` with at least `first_sequence` are void.
  struct Rewind {
    LogAddress address;
    Sequence first_sequence;
  };
  // The relogged frames from `start.address` to `end_address` with at least that sequence are
  // valid.
  struct Relog {
    Rewind start;
    LogAddress end_address;
  };
  struct History {
    Sequence max_sequence = 0;  // Of the frames that no rewind has voided.
    std::vector<Rewind> rewinds;
    std::vector<Relog> relogs;
  };

  struct LocatedFrame : Frame {
    Location location;
    LogAddress address;
    Salt records_salt;
  };

  template <typename Visitor>
  bool VisitFrames(const LogScanner::Batch& batch, Visitor visit) const;
  void AnalyzeFrame(const LocatedFrame& frame, SegmentOrdinal ordinal);
  // Returns whether `frame` is part of an entry of its slot's final log.
  bool IsInFinalLog(const LocatedFrame& frame) const;
  void RestoreCommitted(SlotState& state, const LocatedFrame& frame, SegmentOrdinal ordinal);
  bool RestoreUncommitted(SlotState& state, const LocatedFrame& frame);
  void Forget(const protocol::RequestId& request);

  PartitionContext& context_;
  SegmentTable& segments_;
  SlotTable& slots_;
  Contents& contents_;
  RetainedLog& retained_;

  absl::flat_hash_map<SlotId, History> histories_;
  // The fragments so far of an uncommitted entry. Only marks can lie between them.
  std::string partial_mutations_;
  Placement partial_placement_;
  RetainedLog::Entry committed_fragments_;
  std::deque<RecoveryReport::Request> requests_;
  uint64_t forgotten_timestamp_ms_ = 0;
  protocol::OriginCollector origins_;
};

}  // namespace slotkv::storage
