#pragma once

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/stream/committer.h"
#include "replication/stream/stream_sender.h"
#include "replication/transfer/transfer_queue.h"

namespace slotkv::replication {

// Sends a leader's log to its followers, and acts on their answers.
// Each method that takes a Replica requires that it has a Leadership.
class LogSender {
 public:
  LogSender(const CoreServices& core, StreamSender& stream_sender, Committer& committer,
            TransferQueue& transfers, AppendTimeTracker& append_times,
            SlotClockUpdater& clock_updater)
      : core_(core),
        stream_sender_(stream_sender),
        committer_(committer),
        transfers_(transfers),
        append_times_(append_times),
        clock_updater_(clock_updater) {}

  // Makes the followers those that `assignment` names, keeping the progress of known ones.
  void UpdateFollowers(Replica& replica, const protocol::SlotAssignment& assignment);

  void PrefetchAppend(SlotId slot) const { append_times_.PrefetchSlot(slot); }
  // Appends `entry` at the next position, which it returns, and sends it to every follower that is
  // up to date.
  LogPosition AppendAndSend(Replica& replica, protocol::LogEntry entry,
                            const storage::Reservation& reservation, Instant now);

  // Requires: replica.CanCompact(), and no caller holds a reference into its Leadership.
  void CompactReplica(Replica& replica);

  void HandleAppendReply(Replica& replica, Progress& progress, const AppendReply& reply);

  // Repeats whatever followers have not answered. Returns whether another tick is needed.
  bool TickFollowers(Replica& replica);

 private:
  // Returns whether streams carry `entry` to every follower, and there is one.
  bool SendNewEntry(Replica& replica, const protocol::LogEntry& entry, uint32_t credit_cost);
  // Returns whether the follower needs another tick.
  bool TickProgress(Replica& replica, Progress& progress);
  // Returns whether a follower that has made no progress for a tick is probed now.
  bool AdmitProbe(const Progress& progress) const;

  const CoreServices core_;
  StreamSender& stream_sender_;
  Committer& committer_;
  TransferQueue& transfers_;
  AppendTimeTracker& append_times_;
  SlotClockUpdater& clock_updater_;
};

}  // namespace slotkv::replication
