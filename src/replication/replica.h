// The in-memory state of one slot's replica. None of it is durable: a restarted node has a new
// incarnation, and so is neither a leader nor a voter.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <vector>

#include "base/fifo_queue.h"
#include "base/types.h"
#include "io/peer_transport.h"
#include "protocol/slot_map.h"
#include "replication/read_lease.h"
#include "replication/request_table.h"
#include "replication/slot_queue.h"
#include "replication/uncommitted_keys.h"
#include "replication/write_operation.h"
#include "storage/partition.h"

namespace slotkv::replication {

// One core of another node.
struct Peer {
  Peer(NodeId node, io::PeerLink& link) : node(node), link(link) {}

  bool HasQueuedSlots() const {
    return !urgent_catch_up_slots.IsEmpty() || !catch_up_slots.IsEmpty() ||
           !urgent_copy_slots.IsEmpty() || !copy_slots.IsEmpty();
  }

  NodeId node;
  io::PeerLink& link;
  storage::Pressure pressure;  // As last announced; void after `pressure_expiry`.
  Instant pressure_expiry;
  SlotQueue urgent_catch_up_slots;  // Mode::kQueued, for voters and ready learners.
  SlotQueue catch_up_slots;         // Mode::kQueued.
  SlotQueue urgent_copy_slots;      // Mode::kCopyQueued, and unavailable until the copy is done.
  SlotQueue copy_slots;             // Mode::kCopyQueued.
};

using WriteQueue = IntrusiveQueue<WriteOperation, &WriteOperation::next>;

inline void FinishWrite(WriteOperation& operation, protocol::KeyStatus status) {
  using protocol::KeyStatus;
  operation.status = status;
  // A write whose condition has failed awaits a commit only to confirm that, and has no effect.
  if (operation.conditional != nullptr && operation.conditional->has_failed) {
    operation.status =
        status == KeyStatus::kOk ? KeyStatus::kConditionFailed : KeyStatus::kUnavailable;
  }
  operation.observer->OnWriteDone(operation);
}

struct OutgoingCopy {
  enum class Phase : uint8_t { kAwaitingTurn, kScanning, kAwaitingReply, kAwaitingInstall };

  // `active_count` counts the copies of a core for as long as they exist.
  OutgoingCopy(uint64_t id, size_t& active_count) : id(id), active_count(active_count) {
    ++active_count;
  }
  OutgoingCopy(const OutgoingCopy&) = delete;
  OutgoingCopy& operator=(const OutgoingCopy&) = delete;
  ~OutgoingCopy() { --active_count; }

  uint64_t id;
  size_t& active_count;
  Phase phase = Phase::kAwaitingTurn;
  storage::ScanCursor cursor;
  uint64_t next_chunk_index = 0;
  // The mutations committed since the last batch. They follow the next scanned values, which may be
  // older.
  std::vector<std::string> recent_entries;
  size_t recent_bytes = 0;
};

// What a leader knows about one voter or learner.
struct Progress {
  enum class Mode : uint8_t {
    kStreaming,   // Entries are sent as they are appended.
    kProbing,     // `next_sequence` is unknown until the follower replies.
    kQueued,      // Waiting for room in the link, or for a turn to read the retained log.
    kReading,     // A read of the retained log is outstanding.
    kCopyQueued,  // The retained log does not reach back far enough.
    kCopying,
  };
  static constexpr Sequence kNotCaughtUp = UINT64_MAX;

  Member member;
  Peer* peer = nullptr;
  bool is_voter = false;
  Mode mode = Mode::kStreaming;
  bool is_reported_ready = false;
  bool has_needed_copy = false;   // At any time in this epoch.
  uint8_t silent_tick_count = 0;  // Retry ticks since the follower last made progress.
  Sequence next_sequence = 0;
  Sequence durable_sequence = 0;
  // The sequence at which sending first reached the commit position. A learner is ready once that
  // is durable.
  Sequence caught_up_sequence = kNotCaughtUp;
  std::unique_ptr<OutgoingCopy> copy;
};

// A pending leader's search for the highest log of the active configuration.
struct Adoption {
  struct Answer {
    Member member;
    LogPosition last;
    LogPosition committed;
  };

  protocol::Configuration active;
  protocol::NodeList recovery_sources;
  bool is_recovery_forced = false;
  absl::InlinedVector<Answer, protocol::kReplicaCount> answers;  // At most one per node.
  Instant start_time;
  Instant support_expiry = Instant::min();
  Instant earlier_lease_expiry = Instant::min();  // See SealReply::earlier_lease_ns.
  Answer source;                                  // Whose log is being fetched.
  bool is_source_too_far_ahead = false;
  uint8_t silent_tick_count = 0;
};

// A leader's preparation of the preferred leader.
struct Succession {
  Member successor;  // Of no node if this node is preferred, or if the preferred one is not up.
  bool replaces_leader = false;  // See SlotAssignment::IsLeaderReplacedByLearner().
  storage::ScanCursor cursor;    // Over the cached values.
};

struct Leadership {
  enum class Phase : uint8_t {
    kSealing,
    kFetching,
    kStartingEpoch,  // The epoch's first entry is not yet durable on every voter.
    kAwaitingActivation,
    kServing,
  };

  bool IsReplicating() const { return phase >= Phase::kStartingEpoch; }

  Phase phase = Phase::kSealing;
  uint8_t voter_count = 0;
  NodeId previous_leader = kNoNode;
  LogPosition adopted;  // The last entry before this epoch.
  // A first attempt with a higher timestamp cannot have been preceded by its own retry.
  uint64_t max_retry_timestamp_ms = 0;
  absl::InlinedVector<Progress, protocol::kReplicaCount - 1> followers;
  std::unique_ptr<Adoption> adoption;  // In kSealing and kFetching.
  Succession succession;
  UncommittedKeys uncommitted_keys;
};

// See lease_handover.h. It lasts while the epoch in which it was frozen is pending.
struct FrozenLease {
  enum class State : uint8_t {
    kNone,
    kReading,
    kPassed,    // To the successor.
    kReceived,  // From the old leader, whose commits are not all applied here yet.
  };

  State state = State::kNone;
  Instant expiry;
  LogPosition committed;  // The old leader's, in kReceived.
};

struct IncomingCopy {
  enum class Phase : uint8_t { kNone, kReceiving, kInstalling };

  Phase phase = Phase::kNone;
  uint8_t silent_tick_count = 0;
  uint64_t id = 0;  // Of the latest copy in this epoch.
  uint64_t next_chunk_index = 0;
};

struct Replica {
  Replica(SlotId slot, storage::Partition& partition) : partition(partition), slot(slot) {}

  storage::SlotLogState GetLogState() const { return partition.GetLogState(slot); }
  bool IsServing() const {
    return leadership != nullptr && leadership->phase == Leadership::Phase::kServing;
  }
  // The log must not change, or be reported, while a copy is replacing it.
  bool IsInstalling() const { return incoming_copy.phase == IncomingCopy::Phase::kInstalling; }
  bool RequestsRemoval() const { return is_damaged || is_evicted; }
  // The contents are replaced only once no configuration relies on this node's log.
  bool NeedsCopy() const {
    return may_have_diverged || (RequestsRemoval() && !is_in_configuration);
  }

  storage::Partition& partition;
  SlotId slot;
  bool is_named = false;             // The map requires this node to keep the replica.
  bool is_in_configuration = false;  // The active or the pending one, in any incarnation.
  bool is_latest_voter = false;      // In any incarnation.
  bool is_preferred_leader = false;
  bool is_damaged = false;
  bool is_evicted = false;         // Another slot needs its space.
  bool may_have_diverged = false;  // The log ends before a forced recovery.
  bool is_answering_fetch = false;
  bool has_deferred_seal = false;  // It is answered once `grantees` is empty.
  uint8_t silent_tick_count = 0;   // Retry ticks since the leader's last append.

  // The latest configuration, active or pending. Messages of other epochs are ignored.
  Epoch epoch = 0;
  Member leader;
  Peer* leader_peer = nullptr;             // Null if the leader is on this node.
  std::unique_ptr<Leadership> leadership;  // Null unless this process is the leader.

  // The log equals that of the leader (for a pending leader, of its source) through this sequence.
  Sequence matched_sequence = 0;
  // Known to be committed. Entries are applied up to it as they become durable here.
  Sequence commit_sequence = 0;
  Sequence acknowledged_sequence = 0;  // The highest durable sequence sent to the leader.

  std::vector<Grantee> grantees;  // They outlive the leadership that added them.
  std::unique_ptr<Grant> grant;   // Null unless this process is a follower.

  FrozenLease frozen_lease;
  Instant earlier_lease_expiry = Instant::min();  // Of one that was passed in an earlier epoch.

  RequestHistory requests;
  WriteQueue held_writes;      // Not appended.
  WriteQueue appended_writes;  // In log order. They outlive the leadership that appended them.
  IncomingCopy incoming_copy;
};

}  // namespace slotkv::replication
