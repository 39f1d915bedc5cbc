#pragma once

#include "replication/replica.h"
#include "replication/replicator_host.h"
#include "replication/write/request_table.h"
#include "replication/write/timestamp_limiter.h"
#include "replication/write/write_decision.h"

namespace slotkv::replication {

// Finds the other attempts of a write in its slot's log
// (journal/decisions/replication/write-deduplication.md). Each method requires that `replica` is
// serving.
class Deduplicator {
 public:
  Deduplicator(const ReplicatorHost& host, const RequestTable& request_table)
      : host_(host), request_table_(request_table) {}

  // Returns whether Deduplicate() would return kAppend without searching.
  bool IsNewRequest(const Replica& replica, const WriteOperation& operation) const;
  // Returns kAppend unless another attempt of the write is, or may be, in the log.
  WriteDecision Deduplicate(const Replica& replica, WriteOperation& operation);
  // Frees the indexes of long searches if that is due. Returns when to call it again.
  Instant FreeIndexes(Instant now);

  // Call it before `replica` becomes compact.
  void RecordCompaction(const Replica& replica);

 private:
  // Valid for one epoch, in which a leader's log only grows.
  struct SlotIndexes {
    Epoch epoch = 0;
    NonceIndex uncommitted;      // Ordered by sequence.
    Sequence last_sequence = 0;  // Of `uncommitted`.
    RequestTable::SearchIndex committed;
  };

  SlotIndexes& GetIndexes(const Replica& replica);
  std::optional<protocol::EntryType> FindUncommittedOutcome(const Replica& replica,
                                                            protocol::RequestId request);
  RequestTable::SearchResult FindCommittedOutcome(const Replica& replica,
                                                  protocol::RequestId request);
  // Returns Leadership::GetMaxRetryTimestampMs(), or an upper bound below `timestamp_ms`.
  uint64_t GetRetryBoundMs(const Replica& replica, uint64_t timestamp_ms) const;
  // Returns whether `timestamp_limiter_` must admit the timestamp.
  bool MayTimestampJump(const Replica& replica, const WriteOperation& operation) const;
  bool IsTimestampTooHigh(const WriteOperation& operation) const;
  bool IsTimestampAccepted(const Replica& replica, const WriteOperation& operation) const;
  WriteDecision RejectRequestId(const Replica& replica, WriteOperation& operation) const;

  const ReplicatorHost& host_;
  const RequestTable& request_table_;
  absl::flat_hash_map<SlotId, SlotIndexes> indexes_;
  Instant index_expiry_ = Instant::max();
  uint64_t compact_retry_bound_ms_ = 0;  // For all compact replicas.
  // Of the last accepted write whose timestamp exceeded all committed ones.
  uint64_t newest_timestamp_ms_ = 0;
  Instant newest_deadline_;
  TimestampLimiter timestamp_limiter_;
  mutable uint64_t unix_time_ms_ = 0;  // Saves a read of the wall clock for most writes.
};

}  // namespace slotkv::replication
