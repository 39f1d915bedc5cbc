#include "replication/commit_tracker.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/lease/read_lease.h"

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

void CommitTracker::CommitQuorum(Sequence durable_sequence, Sequence voter_sequence,
                                 std::span<const Grantee> grantees) {
  Sequence sequence = durable_sequence;
  if (!SLOTKV_PLANTED_BUG("acknowledge_at_one_replica")) {
    sequence = std::min(sequence, voter_sequence);
  }
  for (const Grantee& grantee : grantees) {
    if (SLOTKV_PLANTED_BUG("commit_before_invalidation")) break;
    sequence = std::min(sequence, grantee.invalidated_sequence);
  }
  LearnCommit(sequence);
}

}  // namespace slotkv::replication
