// The in-memory state of one slot's replica. None of it is durable: a restarted node has a new
// incarnation, and so is neither a leader nor a voter.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/fifo_queue.h"
#include "base/prefetch.h"
#include "base/types.h"
#include "protocol/slot_map.h"
#include "replication/commit_tracker.h"
#include "replication/leadership.h"
#include "replication/lease/read_lease.h"
#include "replication/single_writer.h"
#include "replication/stream/peer.h"
#include "replication/write/request_table.h"
#include "replication/write/write_operation.h"
#include "storage/partition.h"

namespace slotkv::replication {

using WriteQueue = IntrusiveQueue<WriteOperation, &WriteOperation::next>;

inline void FinishWrite(WriteOperation& operation, protocol::KeyStatus status) {
  using protocol::KeyStatus;
  operation.status = status;
  // A refused write awaits a commit only to confirm the refusal, and has no effect.
  if (operation.status_on_commit != KeyStatus::kOk) {
    operation.status =
        status == KeyStatus::kOk ? operation.status_on_commit : KeyStatus::kUnavailable;
  }
  operation.observer->OnWriteDone(operation);
}

// Finishes the writes at the start of `writes` whose deadline has passed.
template <typename Queue>
void ExpireWrites(Queue& writes, Instant now, protocol::KeyStatus status) {
  while (!writes.IsEmpty() && writes.GetFirst().deadline <= now) FinishWrite(writes.Pop(), status);
}

// See lease_handover.h. It lasts while the epoch in which it was frozen is pending.
struct HandoverLease {
  enum class State : uint8_t {
    kNone,
    kReading,
    kShared,    // The old leader still reads, and the successor may too.
    kPassed,    // To the successor.
    kReceived,  // From the old leader, whose commits are not all applied here yet.
  };

  State state = State::kNone;
  Instant expiry;
  LogPosition committed;          // The old leader's, in kReceived.
  Instant seal_time;              // Before the successor sent its seal.
  uint64_t voter_support_ns = 0;  // The most that another voter has reported for the old leader.
};

// An activation by which a process became the leader. See write_outcome.h.
struct Takeover {
  Epoch epoch = 0;
  LogPosition adopted;  // The last entry before `epoch`.
};

// See provisional_activation.h. It binds the answers to seals of any earlier epoch.
struct Promise {
  Epoch epoch = 0;
  NodeId leader = kNoNode;
};

// What a follower has told its leader in append replies, and still has to.
class ReplyState {
 public:
  // Call it when the leader, or the log that the replies described, has changed.
  void Reset() { reply_sequence_ = acknowledged_sequence_ = 0; }

 private:
  friend class Follower;

  // The matched sequence at the last tick, unless the leader has probed since.
  std::optional<Sequence> tick_sequence_;
  Sequence reply_sequence_ = 0;         // Replies continue until it is durable. Then it is zero.
  Sequence acknowledged_sequence_ = 0;  // The durable sequence of the last reply.
};

// The copy that a follower receives, or the latest one.
struct IncomingCopy {
  Epoch epoch = 0;
  uint64_t id = 0;  // Increases within an epoch.
  uint64_t next_chunk_index = 0;
  uint8_t silent_tick_count = 0;
};

// The Progress of a voter that has been sent the leader's whole log.
struct CompactVoter {
  PeerProcessId process;
  uint16_t durable_sequence_bits;  // The low ones.
};
using CompactVoters = std::array<CompactVoter, protocol::kReplicaCount - 1>;

// Its role, its condition and its commit sequence change only through its methods. Each
// SingleWriter member is the per-slot state of one component.
//
// A put uses only the first cache line of a follower, and of a *compact* leader: one that serves,
// streams to two other voters and no learner, and has no held write or due commit notice.
// That line then caches the voters' Progress, and GetLeadership() writes it back.
class alignas(kCacheLineBytes) Replica {
 public:
  static constexpr uint16_t kMaxCompactLag = UINT16_MAX;

  Replica(SlotId slot, storage::Partition& partition) : partition(partition), slot(slot) {}

  storage::SlotLogState GetLogState() const { return partition.GetLogState(slot); }

  // These describe the latest configuration, active or pending. Other epochs' messages are ignored.
  Epoch GetEpoch() const { return epoch_; }
  Member GetLeader() const { return leader_; }
  // The same, from the first cache line. Requires: not IsLeader().
  Member GetFollowedLeader() const {
    return {static_cast<NodeId>(packed_leader_), packed_leader_ >> 16};
  }
  Peer* GetLeaderPeer() const { return leader_peer_; }  // Null if the leader is on this node.
  bool HasLeaderPeer() const { return has_leader_peer_; }
  bool IsLeader() const { return is_leader_; }
  // Returns null unless IsLeader(). The result must not be used after Compact().
  Leadership* GetLeadership() const {
    Expand();
    return leadership_.get();
  }
  void PrefetchLeadership() const {
    if (is_leader_) PrefetchBytes(leadership_.get(), Leadership::kHotBytes);
  }
  bool IsServing() const { return is_compact_ || (is_leader_ && leadership_->IsServing()); }
  bool IsServingProvisionally() const {
    return !is_compact_ && is_leader_ && leadership_->IsProvisional();
  }

  bool IsCompact() const { return is_compact_; }
  bool CanCompact() const;
  // `processes` are those of the followers. Requires: CanCompact().
  void Compact(std::array<PeerProcessId, protocol::kReplicaCount - 1> processes);
  void Expand() const {
    if (is_compact_) WriteBackVoters();
  }
  // These require IsCompact().
  const CompactVoters& GetCompactVoters() const { return voters_; }
  // The replica must be expanded before the result exceeds kMaxCompactLag.
  uint16_t GetLag(CompactVoter voter) const {
    return commits.GetMatchedSequence() - voter.durable_sequence_bits;
  }
  // Returns whether the durable sequence of that voter has advanced.
  bool RaiseDurableSequence(size_t voter_index, Sequence sequence) {
    if (commits.GetMatchedSequence() - sequence >= GetLag(voters_[voter_index])) return false;
    voters_[voter_index].durable_sequence_bits = static_cast<uint16_t>(sequence);
    return true;
  }

  // Calls `visit(is_voter, durable_sequence)` for each follower. Requires: IsLeader().
  template <typename Visitor>
  void VisitDurableSequences(Visitor visit) const {
    if (is_compact_) {
      for (const CompactVoter voter : voters_) {
        visit(true, commits.GetMatchedSequence() - GetLag(voter));
      }
      return;
    }
    for (const Progress& progress : leadership_->GetFollowers()) {
      visit(progress.IsVoter(), progress.GetDurableSequence());
    }
  }
  // Returns the durable sequences of the other voters, and zero for a missing one.
  // Requires: IsLeader().
  std::array<Sequence, protocol::kReplicaCount - 1> GetVoterSequences() const;
  // Returns the last sequence that is durable on another voter or, while the leader serves
  // provisionally, on enough followers of its joint quorum. Requires: IsLeader().
  Sequence GetVoterSequence() const;
  bool HasHeldWrites() const { return !is_compact_ && !held_writes->IsEmpty(); }

  // Returns whether the map requires this node to keep the replica.
  bool IsNamed() const { return is_named_; }
  // Returns whether the active or the pending configuration has this node, in any incarnation.
  bool IsInConfiguration() const { return is_in_configuration_; }
  bool IsLatestVoter() const { return is_latest_voter_; }  // In any incarnation.
  bool IsPreferredLeader() const { return is_preferred_leader_; }

  bool IsDamaged() const { return is_damaged_; }
  bool IsEvicted() const { return is_evicted_; }  // Another slot needs its space.
  bool RequestsRemoval() const { return is_damaged_ || is_evicted_; }
  // See repair/content_verifier.h.
  bool IsVerified() const { return is_verified_; }
  // Returns whether it is unverified, and a voter has not yet sent its digests.
  bool AwaitsDigests() const { return !is_verified_ && !has_voter_digests_; }
  // Returns whether the log is unverified, is a placeholder, conflicts with the leader's, or ends
  // before a forced recovery and has not been proved to match.
  bool MayHaveDiverged() const { return may_have_diverged_ || !IsVerified(); }
  // The contents are replaced only once no configuration relies on this node's log.
  bool NeedsCopy() const {
    return MayHaveDiverged() || (RequestsRemoval() && !is_in_configuration_);
  }
  // The log must not change, or be reported, while a copy is replacing it.
  bool IsInstalling() const { return copy_phase_ == CopyPhase::kInstalling; }
  bool IsReceivingCopy() const { return copy_phase_ == CopyPhase::kReceiving; }
  bool HasIncomingCopy() const { return copy_phase_ != CopyPhase::kNone; }
  bool IsFollowerOf(Member sender) const {
    return has_leader_peer_ && !is_leader_ && PackMember(sender) == packed_leader_;
  }
  // A commit holds in every later epoch, so its notice need not be of the current one.
  bool AcceptsCommitNotices() const { return !MayHaveDiverged() && !IsLeader() && !IsInstalling(); }

  // Returns the epoch of the entry at `sequence`, which must be uncommitted.
  Epoch GetUncommittedEpoch(Sequence sequence) const {
    return partition.GetUncommittedEntry(slot, sequence).position.epoch;
  }
  // Returns whether the log includes the entry at `position`, which must be committed somewhere.
  bool HoldsCommittedPosition(LogPosition position) const;
  // Returns the last sequence that is durable here and on another voter. Requires: IsLeader().
  Sequence GetQuorumSequence() const;
  // Raises the matched sequence as far as follows from the other log's holding `position`.
  void AdvanceMatch(LogPosition position);
  // Learns that `position` is committed. Returns whether more entries are then known to be.
  bool RecordCommit(LogPosition position);

  const RequestHistory& GetRequests() const { return requests_; }
  void RestoreRequests(RequestHistory history) { requests_ = history; }
  void RecordRequest(RequestTable& table, protocol::RequestId request, protocol::EntryType type) {
    table.Record(requests_, request, type);
  }

  // These call the partition's methods of the same names.
  void BeginCopy();
  // Discards a copy that is being received. One that is being installed completes.
  void AbortCopy();
  // Calls ResetContents(`history`) before `on_done`.
  void InstallCopy(LogPosition position, RequestHistory history, Callback<void()> on_done);
  // Replaces the log and the contents by a *placeholder*: an empty log at sequence 0 of `epoch`. It
  // tells a cold start that this disk was not lost, and only a copy can follow it.
  void InstallPlaceholder(Epoch epoch);

  void SetPlacement(const protocol::SlotAssignment& assignment, NodeId node, bool is_named,
                    Peer* leader_peer);
  // Enters the epoch of the latest configuration, as its leader if that is pending and `self`
  // leads.
  void BeginEpoch(const protocol::SlotAssignment& assignment, Member self);
  // Forgets what is known about the leader's log, as at the start of an epoch.
  void ResetMatch();
  // Call it after the partition has replaced or dropped the slot.
  void ResetContents(RequestHistory history);
  // Updates MayHaveDiverged(), given that the log of the leader (for a pending leader, of its
  // source) has an entry at `position`.
  void CompareWithLeaderLog(LogPosition position);
  // Records that the committed entries are a prefix of the log of this epoch's leader.
  void ClearDivergence() {
    may_have_diverged_ = awaits_proof_ = false;
    is_verified_ = true;
  }
  void SetVerified(bool is_verified) { is_verified_ = is_verified; }
  void RecordVoterDigests() { has_voter_digests_ = true; }
  void RefreshDamage() { is_damaged_ = partition.IsDamaged(slot); }
  void MarkDamaged() { is_damaged_ = true; }
  void MarkEvicted() { is_evicted_ = true; }

  // The members through `requests_` are the first cache line.
  storage::Partition& partition;
  // In log order. They outlive the leadership that appended them.
  SingleWriter<CircularQueue<WriteOperation, &WriteOperation::next>, class WriteOutcomes>
      appended_writes;
  CommitTracker commits;
  const SlotId slot;

 private:
  enum class CopyPhase : uint8_t { kNone, kReceiving, kInstalling };

  // Incarnations are map versions, which stay far below 2^48.
  static uint64_t PackMember(Member member) { return member.incarnation << 16 | member.node; }
  void WriteBackVoters() const;
  // Returns whether the log ends at `sequence`, with the uncommitted first entry of an epoch. An
  // etcd that was rolled back can have given that epoch to another leader too, so the entry proves
  // no match. An active voter trusts that of an earlier epoch if it needs no later entry of that
  // epoch, or a cold start would need copies.
  bool MayBeOfForkedEpoch(Sequence sequence, bool is_other_log_longer = false) const;

  CopyPhase copy_phase_ : 2 = CopyPhase::kNone;
  bool is_named_ : 1 = false;
  bool is_in_configuration_ : 1 = false;
  bool is_latest_voter_ : 1 = false;
  bool is_active_voter_ : 1 = false;
  bool is_preferred_leader_ : 1 = false;
  bool is_damaged_ : 1 = false;
  bool is_evicted_ : 1 = false;
  bool may_have_diverged_ : 1 = false;
  bool is_verified_ : 1 = true;
  // Each of these two states whether a pointer below is set.
  bool is_leader_ : 1 = false;
  bool has_leader_peer_ : 1 = false;
  mutable bool is_compact_ : 1 = false;
  Epoch epoch_ = 0;
  union {
    uint64_t packed_leader_ = PackMember({});  // Unless `is_leader_`.
    CompactVoters voters_;  // If `is_compact_`. In the order of the Leadership's followers.
  };
  RequestHistory requests_;

  std::unique_ptr<Leadership> leadership_;
  Peer* leader_peer_ = nullptr;
  Member leader_;
  bool awaits_proof_ = false;  // A match of the committed entries ends `may_have_diverged_`.
  bool has_voter_digests_ = false;

 public:
  // Not appended. It may change only after Expand().
  SingleWriter<WriteQueue, class WriteAdmission> held_writes;
  // They outlive the leadership that added them.
  SingleWriter<Grantees, class Grantor> grantees;
  ReplyState replies;
  SingleWriter<IncomingCopy, class CopyReceiver> incoming_copy;

  SingleWriter<HandoverLease, class LeaseHandover> handover_lease;
  // Of a lease that was passed in an earlier epoch.
  SingleWriter<Instant, class LeaseHandover> earlier_lease_expiry{Instant::min()};
  // The latest epoch in which this follower has offered to commit entries.
  SingleWriter<Epoch, class FollowerCommitter> commit_offer_epoch;
  // The latest of this process, if its epoch is not zero.
  SingleWriter<Takeover, class WriteOutcomes> takeover;
  Promise promise;  // The latest of this process, if its epoch is not zero.
};

inline MessageHeader MakeHeader(MessageType type, const Replica& replica, uint8_t flags = 0) {
  return {.type = type, .flags = flags, .slot = replica.slot, .epoch = replica.GetEpoch()};
}

}  // namespace slotkv::replication
