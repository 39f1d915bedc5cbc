#pragma once

#include "replication/core_services.h"
#include "replication/lease/append_times.h"
#include "replication/lease/grantor.h"
#include "replication/stream/local_log.h"
#include "replication/stream/stream_sender.h"

namespace slotkv::replication {

// Commits the entries of the slots that one core leads, and tells their followers.
class Committer {
 public:
  Committer(const CoreServices& core, Grantor& grantor, LocalLog& local_log,
            StreamSender& stream_sender, AppendTimeTracker& append_times)
      : core_(core),
        grantor_(grantor),
        local_log_(local_log),
        stream_sender_(stream_sender),
        append_times_(append_times) {}

  // Acts on a follower's, or this node's, log having become durable: commits entries, or requests
  // the activation of a pending epoch.
  void AdvanceCommit(Replica& replica);
  // Its two steps for a serving leader. If the first returns true, the second must follow in the
  // same task, before any other use of `replica`.
  bool RaiseCommitSequence(Replica& replica);
  void ApplyCommittedEntries(Replica& replica);

  // Sends the commit notices that no stream carries.
  void SendDueCommitNotices(Instant now);
  // Makes those that are waiting due, since other per-slot messages are being sent.
  void ExpediteCommitNotices() { commit_notice_sweep_.StartEarly(); }

 private:
  void RequestActivationIfDurable(Replica& replica);

  const CoreServices core_;
  Grantor& grantor_;
  LocalLog& local_log_;
  StreamSender& stream_sender_;
  AppendTimeTracker& append_times_;
  SlotSweep commit_notice_sweep_{core_.poll_timer};  // Leaders whose followers lack a commit.
};

}  // namespace slotkv::replication
