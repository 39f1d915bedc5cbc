#pragma once

#include <array>

#include "protocol/catalog/table_view.h"
#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/lease/read_gate.h"
#include "replication/resend/resend_guard.h"
#include "replication/stream/log_sender.h"
#include "replication/stream/voter_health.h"
#include "replication/transfer/transfer_queue.h"
#include "replication/write/deduplicator.h"
#include "replication/write/write_block.h"
#include "replication/write/write_evaluator.h"

namespace slotkv::replication {

// Decides whether a client's write is appended, held, deduplicated, redirected or refused.
//
// The puts or updates of a hot key are *deferred* until the next poll, and then share one
// entry that has the last value and all request IDs
// (journal/decisions/replication/put-absorption.md).
class WriteAdmission {
 public:
  WriteAdmission(const CoreServices& core, ReadGate& read_gate, const RequestTable& request_table,
                 VoterHealth& voter_health, StreamSender& stream_sender, TransferQueue& transfers,
                 LogSender& log_sender, SlotClockUpdater& clock_updater)
      : core_(core),
        read_gate_(read_gate),
        deduplicator_(core.host, request_table),
        voter_health_(voter_health),
        stream_sender_(stream_sender),
        transfers_(transfers),
        log_sender_(log_sender),
        clock_updater_(clock_updater) {}

  // Adds `operation` to the block.
  void QueueWrite(WriteOperation& operation, Instant now);
  size_t GetQueuedWriteCount() const { return block_.GetWriteCount(); }
  // Admits the queued writes. If the task should yield, the next poll continues.
  void AdmitBlock(Instant now);

  // `tables` decides every later append, also that of a write which is held now.
  void SetTables(std::shared_ptr<const protocol::TableView> tables) { tables_ = std::move(tables); }
  const protocol::TableView& GetTables() const { return *tables_; }

  // Retries the held writes of `replica` in order. Returns false if one still has to wait. If the
  // task should yield, the next poll continues.
  bool ReleaseHeldWrites(Replica& replica);

  // Appends `mutations` that no client awaits, ahead of any held writes, unless the log has no
  // room. Returns whether the entry was appended. Requires: the replica is serving.
  bool AppendIfAdmitted(Replica& replica, std::string_view mutations);
  // The same for `put`, which repeats a key's committed state and is admitted on full disks too.
  bool AppendRepairIfAdmitted(Replica& replica, std::string_view put);

  // Releases the deferred puts and retries the writes that are held for congestion, if that is due.
  void Poll(Instant now);
  bool HasDeferredPuts() const { return due_group_count_ > 0 || !deferral_sweep_.IsEmpty(); }
  // Call it when a partition may have room again.
  void OnWritable() { congestion_sweep_.StartEarly(); }
  void OnClockConfirmed() { clock_sweep_.StartEarly(); }
  void OnDeliveryReport() { resend_guard_.OnReport(); }
  // Refuses the held writes whose deadline has passed.
  static void ExpireHeldWrites(Replica& replica, Instant now) {
    ExpireWrites(replica.held_writes.GetMutable(), now, protocol::KeyStatus::kUnavailable);
  }

 private:
  // Puts or updates of one key that directly follow each other, of which the last absorbs the
  // others.
  struct PutRun {
    WriteOperation* last;
    size_t absorbed_count = 0;
  };

  void ContinueBlock(Instant now);
  void AdmitGroup(WriteBlock::Group group, Instant now);
  // Removes the first of `writes`, or a run that starts with it, and executes its decision. Returns
  // false instead if it has to be held. `replica` is null if this node has no state for their slot.
  bool AdmitNextWrite(Replica* replica, WriteQueue& writes, Instant now);
  // Returns the reason for which a voter would have to refuse `mutations`. A write that only the
  // leader can append would never commit, and would block the deletes behind it.
  storage::Admission CheckVoters(const Replica& replica, std::string_view mutations);
  storage::Admission CheckVoter(const Replica& replica, Peer& peer,
                                std::string_view mutations) const;
  // Asks the other voters and the partition.
  storage::Reservation ReserveSpace(Replica& replica, std::string_view mutations);
  // Returns kOk, or the status with which the catalog refuses the table or token of `operation`.
  protocol::KeyStatus CheckCatalog(const WriteOperation& operation) const;
  protocol::KeyStatus CheckSpace(const WriteOperation& operation);  // See ResendGuard::SpaceCheck.
  WriteDecision HoldAndPoll(const Replica& replica);
  WriteDecision HoldForClock(SlotId slot);
  // Returns whether the clock is confirmed for `operation`, and otherwise requests that.
  bool ConfirmClock(const WriteOperation& operation, SlotRoute route) const;
  // Requires: the catalog accepts `operation`.
  bool SetsExpiryTime(const WriteOperation& operation) const;
  // A write may have been sent during a pause. If the clock lacked that pause at the write's expiry
  // time, it could never count it, and the slot's other keys would be late. Requires: as above.
  bool AwaitsClock(const WriteOperation& operation, Instant now) const;
  // Returns the Unix time, and records whether it has stepped ahead since the previous call.
  // `earlier_time` was read before this call.
  uint64_t ReadUnixTimeMs(Instant earlier_time);
  // Converts the time to live or the Unix time of `operation` to a slot time.
  void AssignExpiryTime(const Replica& replica, WriteOperation& operation, Instant now);
  // Call it before `operation` is appended. Another thread may have recorded an earlier pause since
  // AssignExpiryTime(), which must not count towards the new time to live.
  void AnchorExpiryStamp(const Replica& replica, const WriteOperation& operation) const;
  // A failed operator is a read of the end of the log. It needs the lease, and the commit of what
  // precedes it; without the lease, an entry of its own proves that this node still leads. The
  // failed condition of a retry is always logged, so that an earlier attempt that is still in
  // transit cannot succeed.
  WriteDecision DecideOperator(Replica& replica, WriteOperation& operation, SlotRoute route,
                               Instant now);
  // The refusal of a retry is logged, so that an earlier attempt that is still in transit cannot
  // take effect, and the client knows the outcome of the whole write.
  WriteDecision RefuseForSpace(Replica& replica, const WriteOperation& operation,
                               protocol::KeyStatus status);
  // A refusal that a later catalog can end, as a rollback ends kTableReplaced, is a read of the
  // catalog. Only the current leader's is recent enough, so it needs the lease or a commit.
  WriteDecision RefuseForCatalog(Replica& replica, SlotRoute route, protocol::KeyStatus status);
  // Reports `status` once an entry without mutations has committed.
  WriteDecision RefuseAfterCommit(Replica& replica, protocol::KeyStatus status);
  // `replica` is null if this node has no state for the slot.
  WriteDecision DecideWrite(Replica* replica, WriteOperation& operation, Instant now);
  // Removes the first of `writes`. Requires: its `decision` is not kHold.
  void ExecuteDecision(Replica* replica, WriteQueue& writes, const WriteDecision& decision,
                       Instant now);
  // Requires: no caller holds a reference into the Leadership of `replica`.
  void CompactIfPossible(Replica& replica);
  // Returns the longest run that starts with the first of `writes`.
  PutRun FindPutRun(const Replica& replica, const WriteQueue& writes, Instant now);
  // Returns whether `write` may share an entry without a decision of its own.
  bool CanJoinRun(const Replica& replica, const WriteOperation& write, Instant now) const;
  // Applies the updates that follow the first of `writes`, a successful update that was
  // decided last, to the mutations of that decision. Returns their run.
  PutRun ApplyUpdateRun(const Replica& replica, const WriteQueue& writes, Instant now);
  // `decision` has the value after `run.last`.
  void AppendPutRun(Replica& replica, WriteQueue& writes, PutRun run, const WriteDecision& decision,
                    Instant now);
  void ResumeLoadedWrites(WriteQueue writes);
  void ReadmitWrites(WriteQueue writes);
  void ReleaseCongestedWrites(Instant now);

  const CoreServices core_;
  ReadGate& read_gate_;
  Deduplicator deduplicator_;
  VoterHealth& voter_health_;
  StreamSender& stream_sender_;
  TransferQueue& transfers_;
  LogSender& log_sender_;
  std::shared_ptr<const protocol::TableView> tables_ = std::make_shared<protocol::TableView>();
  SlotClockUpdater& clock_updater_;
  ValueLoader value_loader_{core_, [this](WriteQueue writes) { ResumeLoadedWrites(writes); }};
  WriteEvaluator evaluator_{core_, value_loader_};
  ResendGuard resend_guard_{core_, core_.origins,
                            [this](WriteQueue writes) { ResumeLoadedWrites(writes); },
                            [this](const WriteOperation& write) { return CheckSpace(write); }};
  SlotSweep congestion_sweep_{core_.poll_timer};  // Serving leaders that hold writes.
  SlotSweep deferral_sweep_{core_.poll_timer};    // Replicas whose held writes are ready.
  SlotSweep clock_sweep_{core_.poll_timer};       // Those whose first one awaits ConfirmClock().
  Duration min_unix_offset_{};    // From the monotonic clock, at the last ReadUnixTimeMs().
  Instant wall_clock_step_time_;  // The last step that it has seen preceded this time.
  WriteBlock block_;
  size_t due_group_count_ = 0;  // Those of `block_` that precede the last call of AdmitBlock().
};

}  // namespace slotkv::replication
