#pragma once

#include "base/types.h"
#include "storage/partition.h"

namespace slotkv::replication {

// Decides how much of one replica's log is committed. Streams and per-slot messages both feed it.
// Invariant: the commit sequence never decreases, and is at most the matched sequence.
class [[gnu::packed]] CommitTracker {
 public:
  // Entries are applied up to it as they become durable here.
  Sequence GetCommitSequence() const { return commit_sequence_; }
  // The log equals that of the leader (for a pending leader, of its source) through it.
  Sequence GetMatchedSequence() const { return commit_sequence_ + uncommitted_count_; }

  // Forgets what is known about the log of the leader of `epoch`.
  void ResetMatch(const storage::SlotLogState& log, Epoch epoch);
  // Requires: `sequence` is at least the matched sequence.
  void RecordMatch(Sequence sequence) { uncommitted_count_ = sequence - commit_sequence_; }

  // Learns that the other log is committed through `sequence`, or that a quorum or an activation
  // has committed this leader's. Returns whether the commit sequence has advanced.
  bool LearnCommit(Sequence sequence);

 private:
  Sequence commit_sequence_ = 0;
  uint32_t uncommitted_count_ = 0;  // Of the matched entries.
};

}  // namespace slotkv::replication
