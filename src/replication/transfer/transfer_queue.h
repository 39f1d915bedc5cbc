#pragma once

#include <array>
#include <list>
#include <map>
#include <string_view>

#include "replication/core_services.h"
#include "replication/messages.h"
#include "replication/replica.h"
#include "replication/slot_queue.h"
#include "replication/transfer/recovery_copies.h"
#include "replication/transfer/sequential_replayer.h"
#include "replication/transfer/succession.h"
#include "replication/transfer/transfer_rate_limiter.h"

namespace slotkv::replication {

// Schedules all that one core's leaders send apart from new entries: replays of the retained log,
// copies and cache warm-ups. Each peer has a few active transfers, which take steps in turn. The
// others wait in order of arrival.
//
// An active catch-up always ends: each step lets the slot's writers append fewer entries than it
// has replayed, or a number in proportion to what it has copied. See
// journal/decisions/replication/catch-up.md.
class TransferQueue {
 public:
  TransferQueue(const CoreServices& core, const RequestTable& request_table,
                SuccessorWarmer& successor_warmer);
  TransferQueue(const TransferQueue&) = delete;
  TransferQueue& operator=(const TransferQueue&) = delete;
  ~TransferQueue();

  // Sends the follower the entries that it lacks, or queues a replay if they are no longer in
  // memory
  // or the link is full.
  void SendMissingEntries(Replica& replica, Progress& progress);
  // Replaces the follower's replica by a copy, unless one is queued, and then replays the rest.
  void QueueCopy(const Replica& replica, Progress& progress);
  // Sends the cached values to the successor. See succession.h.
  void QueueWarmUp(const Replica& replica, const Progress& successor);
  // Call it when a process of `node` stops being a voter.
  void RecordAbsence(NodeId node) { sequential_replayer_.RecordAbsence(node); }

  // Returns whether the slot's next write must wait for the follower's catch-up.
  // Requires: progress.IsCatchingUp().
  bool ShouldHoldWrites(const Replica& replica, const Progress& progress) const;
  // Call it for each entry that a leader appends. The rate limit grows with the write rate.
  void RecordAppendedEntry(size_t mutation_bytes) {
    appended_cost_bytes_ += mutation_bytes + kEntryOverheadBytes;
  }

  // The copies that the core receives count toward its rate limit too.
  void RecordReceivedBytes(size_t bytes);
  // Returns for how long their senders should pause.
  Duration GetDelay() const;

  void HandleCopyReply(Replica& replica, Progress& progress, const CopyReply& reply);

  // Takes a bounded number of steps, and requests the next poll.
  void Poll(Instant now);

 private:
  friend Transfer;

  // Each has its own limit of active transfers, so that none starves another.
  enum class Kind : uint8_t { kUrgentCatchUp, kCatchUp, kWarmUp };

  struct PeerQueue {
    SlotQueue waiting_slots;
    size_t active_count = 0;
  };

  // Sends the follower the entries from its next sequence on, and then resumes streaming.
  void QueueReplay(const Replica& replica, Progress& progress);
  void Enqueue(SlotId slot, Peer& peer, Kind kind);
  void RemoveEndedTransfers(Instant now);
  void StartWaitingTransfers(Instant now);
  void StartTransfer(PeerQueue& queue, Peer& peer, Kind kind, Instant now);
  void BeginCopy(Transfer& transfer, Progress& progress);
  // Returns null once the transfer is complete or obsolete.
  Progress* FindFollower(const Transfer& transfer) const;
  bool IsRateLimited(const Transfer& transfer) const;
  // Returns Instant::max() if the next step awaits a read or a reply.
  Instant GetStepTime(const Transfer& transfer, Instant now) const;
  bool IsReplayWindowFull(const Transfer& transfer) const;
  void TakeStep(Transfer& transfer, Replica& replica, Progress& progress);
  void ReplayEntries(Transfer& transfer, Replica& replica, Progress& progress);
  void ContinueCopy(Transfer& transfer, Replica& replica, Progress& progress);
  void BeginRead(Transfer& transfer);
  // Returns the follower, or null if the result of the read is to be discarded.
  Progress* EndRead(Transfer& transfer);
  // Accounts for a step that has sent `cost_bytes`, and lets the writers append `entry_count` more.
  void RecordStep(Transfer& transfer, size_t cost_bytes, size_t entry_count);

  const CoreServices core_;
  const RequestTable& request_table_;
  SuccessorWarmer& successor_warmer_;
  TransferRateLimiter rate_limiter_;
  SequentialReplayer sequential_replayer_{core_, rate_limiter_};
  RecoveryCopies recovery_copies_;
  size_t appended_cost_bytes_ = 0;  // Since the last poll.
  std::map<std::pair<io::PeerEndpoint, Kind>, PeerQueue> queues_;
  std::list<Transfer> transfers_;  // The active ones, least recently served first.
  size_t read_count_ = 0;          // Outstanding.
  uint64_t next_copy_id_ = 1;
};

}  // namespace slotkv::replication
