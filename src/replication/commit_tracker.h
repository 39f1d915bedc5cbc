#pragma once

#include <span>

#include "base/types.h"
#include "storage/partition.h"

namespace slotkv::replication {

struct Grantee;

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

  // Learns that the other log is committed through `sequence`, or that an activation has committed
  // this leader's. Returns whether the commit sequence has advanced.
  bool LearnCommit(Sequence sequence);

  // Commits the entries that are durable here and on another voter, and that every grantee has
  // invalidated. The index refers only to records on this node's disk, so its log is one of the
  // two. Requires: this process leads the active configuration.
  void CommitQuorum(Sequence durable_sequence, Sequence voter_sequence,
                    std::span<const Grantee> grantees);

 private:
  Sequence commit_sequence_ = 0;
  uint32_t uncommitted_count_ = 0;  // Of the matched entries.
};

}  // namespace slotkv::replication
