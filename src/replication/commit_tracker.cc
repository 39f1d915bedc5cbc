#include "replication/commit_tracker.h"

#include <algorithm>

namespace slotkv::replication {

void CommitTracker::ResetMatch(const storage::SlotLogState& log, Epoch epoch) {
  commit_sequence_ = std::max(GetCommitSequence(), log.committed.sequence);
  // Only the leader of an epoch creates entries of it.
  RecordMatch(log.last.epoch == epoch ? log.last.sequence : GetCommitSequence());
}

bool CommitTracker::LearnCommit(Sequence sequence) {
  sequence = std::min(sequence, GetMatchedSequence());
  if (sequence <= commit_sequence_) return false;
  uncommitted_count_ -= sequence - commit_sequence_;
  commit_sequence_ = sequence;
  return true;
}

}  // namespace slotkv::replication
