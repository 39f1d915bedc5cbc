#pragma once

#include <string_view>

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/lease/lease_handover.h"
#include "replication/reconfiguration/seal_responder.h"
#include "replication/stream/committer.h"
#include "replication/stream/local_log.h"
#include "replication/stream/log_sender.h"
#include "replication/write/write_outcome.h"

namespace slotkv::replication {

// Takes a slot over, as the leader of its pending configuration: it seals the active configuration,
// waits out the old leader's lease, adopts the highest log, makes the first entry of its epoch
// durable on every new voter, and asks the controller to activate the epoch.
class Reconfigurator {
 public:
  Reconfigurator(const CoreServices& core, WriteOutcomes& outcomes, LocalLog& local_log,
                 Committer& committer, LogSender& log_sender, LeaseHandover& handover,
                 SealResponder& seal_responder, SlotClockUpdater& clock_updater)
      : core_(core),
        outcomes_(outcomes),
        local_log_(local_log),
        committer_(committer),
        log_sender_(log_sender),
        handover_(handover),
        seal_responder_(seal_responder),
        clock_updater_(clock_updater) {}

  // Requires: this process leads the pending configuration of `assignment`.
  void BeginReconfiguration(Replica& replica, const protocol::SlotAssignment& assignment);

  // Gives the answer to a seal that awaited the replica's grantees, whichever node leads.
  void ResumeDeferredSeal(Replica& replica);

  // Resumes the adoptions whose wait has ended.
  void Poll(Instant now);

  // The remaining methods require that `replica` has a Leadership.

  void HandleSealReply(Replica& replica, Member sender, const SealReply& reply);

  // Returns false to postpone the message.
  bool HandleFetchReply(Replica& replica, Member sender, const AppendMessage& message,
                        std::string_view payload);

  // Commits the adopted log and starts serving. Requires: the map shows the epoch as active.
  void Activate(Replica& replica);

  // Repeats the requests of the current step. Returns whether the leader has begun to serve
  // provisionally, which needs a new route. Requires: it has not been activated yet.
  bool TickReconfiguration(Replica& replica);

 private:
  void TickAdoption(Replica& replica);
  void CommitAdoptedLog(Replica& replica);
  // Takes the next step of the seal or the fetch, if whatever it awaited has happened.
  void AdvanceAdoption(Replica& replica);
  // Returns whether the highest answer is unverified, and warns if that lasts.
  bool AwaitVerification(Replica& replica);
  void RecordAnswer(Adoption& adoption, Member member, const SealReply& reply);
  void SendSeals(Replica& replica, uint8_t flags = 0, bool is_retry = false);
  void SendSeal(const Replica& replica, NodeId node, uint8_t flags = 0);
  void StartEpoch(Replica& replica);
  void AppendPostponedPuts(Replica& replica);
  void AdvanceClockIfDurable(Replica& replica);
  void ContinueFetch(Replica& replica);
  void ReportLeaderLagging(Replica& replica);
  void AdoptHighestLog(Replica& replica);

  const CoreServices core_;
  WriteOutcomes& outcomes_;
  LocalLog& local_log_;
  Committer& committer_;
  LogSender& log_sender_;
  LeaseHandover& handover_;
  SealResponder& seal_responder_;
  SlotClockUpdater& clock_updater_;
  // Pending leaders that await an old lease's end.
  SlotSweep reconfiguration_sweep_{core_.poll_timer};
  Instant next_verification_warning_time_ = Instant::min();
};

}  // namespace slotkv::replication
