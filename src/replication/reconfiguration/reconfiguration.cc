#include "replication/reconfiguration/reconfiguration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/reconfiguration/provisional_activation.h"
#include "replication/stream/replica_prefetch.h"

namespace slotkv::replication {
namespace {

using Answer = Adoption::Answer;
using Phase = Leadership::Phase;

// A source that is silent for this many ticks may have failed, so the seal is repeated.
constexpr uint8_t kMaxSilentFetchTicks = 5;
// Lets slots whose waits end at almost the same time share a sweep.
constexpr Duration kSweepDelay = std::chrono::milliseconds(5);
// Also the time that the digests of a healthy slot have to arrive before the first warning.
constexpr Duration kVerificationWarningInterval = std::chrono::seconds(5);

// Returns the nodes whose logs the seal covers.
protocol::NodeList GetSealedNodes(const Adoption& adoption) {
  protocol::NodeList nodes = adoption.recovery_sources;
  if (adoption.is_recovery_forced) return nodes;
  for (const Member voter : adoption.active.voters) {
    if (!protocol::ContainsNode(nodes, voter.node)) nodes.push_back(voter.node);
  }
  return nodes;
}

Answer* FindAnswer(Adoption& adoption, NodeId node) {
  const auto answer = std::ranges::find(adoption.answers, node,
                                        [](const Answer& answer) { return answer.member.node; });
  return answer == adoption.answers.end() ? nullptr : &*answer;
}

// An old leader that has made a promise counts only as a follower.
bool HasOldLeaderAnswered(const Adoption& adoption) {
  return !adoption.has_old_leader_promised &&
         std::ranges::count(adoption.answers, adoption.active.GetLeader(), &Answer::member) > 0;
}

// Returns whether a source has restarted since the recovery was forced, and may have lost the log
// on which the operator relied.
bool MayHaveLostSource(const Adoption& adoption) {
  const auto has_restarted = [&](const Answer& answer) {
    return answer.member.incarnation > adoption.recovery_epoch;
  };
  const auto is_up_to_date = [&](const Answer& answer) {
    return answer.last.epoch >= adoption.active.epoch && answer.last.sequence > 0;
  };
  return adoption.active.epoch != 0 && std::ranges::any_of(adoption.answers, has_restarted) &&
         std::ranges::none_of(adoption.answers, is_up_to_date);
}

// Returns whether the active followers could go on serving reads after the pending configuration is
// activated. They stop once either has applied it, or has exited. No timeout proves that, because
// their clocks can stop together with a client's.
bool MayFollowersKeepReading(const Adoption& adoption) {
  if (adoption.active.voters.size() < protocol::kReplicaCount ||
      SLOTKV_PLANTED_BUG("replace_both_followers")) {
    return false;
  }
  size_t restarted_count = 0;
  // A process with an empty disk can have replaced one that still runs on another machine.
  bool has_kept_disk = false;
  for (const Member follower : std::span(adoption.active.voters).subspan(1)) {
    if (adoption.pending.HasVoter(follower)) return false;
    for (const Answer& answer : adoption.answers) {
      if (answer.member == follower) return false;
      if (answer.member.node != follower.node) continue;
      ++restarted_count;
      has_kept_disk |= answer.last.epoch >= adoption.active.epoch && !answer.has_started_empty;
    }
  }
  return restarted_count + 1 < protocol::kReplicaCount || !has_kept_disk;
}

// Returns whether no further entry can commit in the active epoch, some answer holds every
// committed one, and the followers cannot outlast the epoch.
bool IsSealComplete(const Adoption& adoption) {
  const auto has_answered = [&](NodeId node) {
    return std::ranges::any_of(adoption.answers,
                               [node](const Answer& answer) { return answer.member.node == node; });
  };
  if (!std::ranges::all_of(adoption.recovery_sources, has_answered) &&
      !SLOTKV_PLANTED_BUG("seal_without_recovery_source")) {
    return false;
  }
  if (adoption.is_recovery_forced) return !MayHaveLostSource(adoption);
  // Only the leader commits, and only what is durable in its own log.
  if (HasOldLeaderAnswered(adoption)) return !MayFollowersKeepReading(adoption);
  size_t answer_count = 0;
  size_t named_count = 0;
  size_t up_to_date_count = 0;
  bool has_up_to_date_contents = false;  // A placeholder has none.
  for (const Answer& answer : adoption.answers) {
    if (!adoption.active.HasNode(answer.member.node)) continue;
    ++answer_count;
    named_count += static_cast<size_t>(adoption.active.HasVoter(answer.member) ||
                                       SLOTKV_PLANTED_BUG("count_restarted_voter"));
    if (answer.last.epoch < adoption.active.epoch) continue;
    ++up_to_date_count;
    has_up_to_date_contents |= answer.last.sequence > 0;
  }
  const size_t voter_count = adoption.active.voters.size();
  if (Quorum::IsIntersectedBy(named_count, voter_count)) return true;
  if (answer_count < voter_count || !Quorum::IsIntersectedBy(up_to_date_count, voter_count) ||
      !has_up_to_date_contents) {
    return false;
  }
  SLOTKV_PROBE("replication.cold_start_seal");
  return true;
}

// Returns whether the answers of the other active voters hold every commit without `source`.
bool IsRedundant(const Adoption& adoption, Member source) {
  const auto is_other_voter = [&](const Answer& answer) {
    return answer.member != source && adoption.active.HasVoter(answer.member);
  };
  return adoption.recovery_sources.empty() &&
         Quorum::IsIntersectedBy(std::ranges::count_if(adoption.answers, is_other_voter),
                                 adoption.active.voters.size());
}

// Returns whether `answer` continues an earlier forced recovery that was never activated, and lacks
// commits that another source has.
bool LacksRecoverableCommits(const Adoption& adoption, const Answer& answer) {
  const Epoch active_epoch = adoption.active.epoch;
  return adoption.is_recovery_forced && answer.last.epoch > active_epoch &&
         answer.committed.epoch <= active_epoch &&
         std::ranges::any_of(adoption.answers, [&](const Answer& other) {
           return other.committed.epoch == active_epoch &&
                  other.committed.sequence >= answer.last.sequence;
         });
}

// Returns until when the old leader, or a node to which it has passed its lease, can serve reads.
Instant GetOldLeaseExpiry(const Adoption& adoption) {
  if (HasOldLeaderAnswered(adoption)) {
    return SLOTKV_PLANTED_BUG("forget_passed_lease") ? Instant::min()
                                                     : adoption.earlier_lease_expiry;
  }
  return SLOTKV_PLANTED_BUG("skip_lease_wait") ? Instant::min() : adoption.support_expiry;
}

}  // namespace

void Reconfigurator::BeginReconfiguration(Replica& replica,
                                          const protocol::SlotAssignment& assignment) {
  replica.GetLeadership()->GetAdoption()->start_time = core_.host.GetTime();
  log_sender_.UpdateFollowers(replica, assignment);
  core_.sweeps.ScheduleRetry(replica);
  SendSeals(replica, kSharedLeaseFlag);
}

void Reconfigurator::ResumeDeferredSeal(Replica& replica) {
  if (!seal_responder_.TakeDeferredSeal(replica.slot) || replica.IsInstalling()) return;
  SLOTKV_PROBE("replication.seal_deferred");
  if (!replica.IsLeader()) {
    if (replica.GetLeaderPeer() != nullptr) seal_responder_.HandleSeal(replica);
  } else if (replica.GetLeadership()->GetPhase() == Phase::kSealing) {
    SendSeals(replica);
  }
}

void Reconfigurator::HandleSealReply(Replica& replica, Member sender, const SealReply& reply) {
  handover_.RecordVoterSupport(replica, sender, reply);
  if (replica.GetLeadership()->GetPhase() != Phase::kSealing) return;
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  if (sender == adoption.active.GetLeader() &&
      replica.handover_lease->state == HandoverLease::State::kNone) {
    handover_.ReceiveLease(replica, reply);
  }
  if ((reply.header.flags & kSharedLeaseFlag) != 0) {
    adoption.has_shared_lease = true;
  } else {
    RecordAnswer(adoption, sender, reply);
  }
  // This node can use the lease once it has the answer of another voter, which may be itself.
  if (!adoption.answers.empty() && std::exchange(adoption.has_shared_lease, false)) {
    SendSeal(replica, adoption.active.GetLeader().node);
  }
  AdvanceAdoption(replica);
}

void Reconfigurator::AdvanceAdoption(Replica& replica) {
  const Phase phase = replica.GetLeadership()->GetPhase();
  if (phase == Phase::kFetching &&
      !replica.GetLeadership()->GetAdoption()->is_source_too_far_ahead) {
    ContinueFetch(replica);
  }
  if (phase != Phase::kSealing) return;
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  if (!IsSealComplete(adoption) || AwaitVerification(replica)) return;
  // The other voters get a few ticks to make a slow source unnecessary.
  if (FindAnswer(adoption, adoption.slow_source.node) != nullptr &&
      !IsRedundant(adoption, adoption.slow_source) &&
      adoption.silent_tick_count <= kMaxSilentFetchTicks) {
    return;
  }
  // Adopting only afterwards gives a live old leader time to answer, so that its writes in flight
  // commit instead of ending with an unknown outcome.
  if (const Instant expiry = GetOldLeaseExpiry(adoption); core_.host.GetTime() < expiry) {
    SLOTKV_PROBE("replication.lease_wait");
    reconfiguration_sweep_.Push(replica.slot);
    reconfiguration_sweep_.LimitStartTime(expiry + kSweepDelay);
    return;
  }
  AdoptHighestLog(replica);
}

// An unverified log may be another cluster's, or hold commits that old disks lack. Only the
// operator can tell, by removing its file or by forcing a recovery from it.
bool Reconfigurator::AwaitVerification(Replica& replica) {
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  const auto highest = std::ranges::max_element(adoption.answers, {}, [](const Answer& answer) {
    return std::pair(answer.last.sequence == 0 ? LogPosition{} : answer.last, answer.is_verified);
  });
  if (highest == adoption.answers.end() || highest->is_verified || adoption.is_recovery_forced ||
      SLOTKV_PLANTED_BUG("skip_highest_unverified_log")) {
    return false;
  }
  const Instant now = core_.host.GetTime();
  const protocol::NodeInfo* const info = core_.cluster.GetMap().FindNode(highest->member.node);
  if (info != nullptr && now >= std::max(next_verification_warning_time_,
                                         adoption.start_time + kVerificationWarningInterval)) {
    next_verification_warning_time_ = now + kVerificationWarningInterval;
    spdlog::warn(
        "slot {0} does not serve, because no other node has the contents of its longest log, in "
        "partition-{1}.data of node {2}. If that file may be another cluster's or corrupt, stop "
        "node {2}, "
        "move the file away and start the node. If the other nodes have lost their data, stop "
        "them and run `slotkv cluster force-recover`",
        replica.slot, protocol::GetPartitionIndex(replica.slot, info->partition_count),
        highest->member.node);
  }
  return true;
}

bool Reconfigurator::HandleFetchReply(Replica& replica, Member sender, const AppendMessage& message,
                                      std::string_view payload) {
  if (replica.GetLeadership()->GetPhase() != Phase::kFetching) return true;
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  if (sender != adoption.source.member || adoption.is_source_too_far_ahead) return true;
  const uint8_t silent_tick_count = adoption.silent_tick_count;
  // The link of a source that has been suspended or marked down may deliver only a few entries.
  if (core_.cluster.GetMap().IsLive(sender)) adoption.silent_tick_count = 0;
  local_log_.CompareLogs(replica, message, payload);
  // The report would make a removed leader lead again, although its disk may be unreadable. The
  // other two voters hold its commits, and are tried first.
  if (message.entry_epoch == 0 && sender == adoption.active.GetLeader() &&
      !adoption.pending.HasVoter(sender) && sender != adoption.slow_source &&
      adoption.active.voters.size() == protocol::kReplicaCount) {
    SLOTKV_PROBE("replication.removed_leader_avoided");
    replica.GetLeadership()->RepeatSeal();
    return true;
  }
  if (message.entry_epoch == 0 || replica.MayHaveDiverged()) {
    ReportLeaderLagging(replica);
    return true;
  }
  const Sequence previously_matched = replica.commits.GetMatchedSequence();
  const AcceptResult result = local_log_.AcceptEntry(replica, sender, message, payload);
  if (result == AcceptResult::kPostponed) return false;
  // An uncommitted entry that does not fit ends in a timeout, after which the source is avoided.
  if ((result == AcceptResult::kRefused || result == AcceptResult::kGap) &&
      previously_matched >= message.committed.sequence) {
    adoption.silent_tick_count = silent_tick_count;
  }
  if (replica.commits.GetMatchedSequence() > previously_matched &&
      ((message.header.flags & kEndOfBatchFlag) != 0 ||
       replica.commits.GetMatchedSequence() >= adoption.source.last.sequence)) {
    ContinueFetch(replica);
  }
  handover_.ReadUnderReceivedLease(replica);
  return true;
}

void Reconfigurator::Activate(Replica& replica) {
  SLOTKV_PROBE("replication.activated");
  const bool was_serving = replica.IsServing();
  replica.GetLeadership()->Activate();
  if (was_serving) return committer_.AdvanceCommit(replica);
  CommitAdoptedLog(replica);
}

void Reconfigurator::CommitAdoptedLog(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  replica.commits.LearnCommit(leadership.GetEpochStartSequence());
  committer_.AdvanceCommit(replica);
  leadership.RecordRetry(replica.GetRequests().max_timestamp_ms);
  outcomes_.AnnounceTakeover(replica);
}

bool Reconfigurator::TickReconfiguration(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  if (leadership.GetPhase() < Phase::kAwaitingActivation) {
    TickAdoption(replica);
    AppendPostponedPuts(replica);
    AdvanceClockIfDurable(replica);
    return false;
  }
  core_.reports.AddReport(protocol::SlotReport::Type::kActivate, replica, core_.cluster.GetSelf());
  if (leadership.IsProvisional() || !TickJointQuorum(core_, replica)) return false;
  SLOTKV_PROBE("replication.activated_provisionally");
  LeaseHandover::EndHandover(replica);
  leadership.ActivateProvisionally();
  if (leadership.GetQuorum().NeedsBothFollowers()) SLOTKV_PROBE("replication.joint_quorum_of_3");
  CommitAdoptedLog(replica);
  return true;
}

void Reconfigurator::TickAdoption(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  Adoption* const adoption = leadership.GetAdoption();
  if (adoption == nullptr || adoption->silent_tick_count++ == 0) return;
  if (leadership.GetPhase() == Phase::kFetching &&
      adoption->silent_tick_count > kMaxSilentFetchTicks) {
    SLOTKV_PROBE("replication.seal_repeated");
    leadership.RepeatSeal();
  }
  if (leadership.GetPhase() == Phase::kSealing) {
    SendSeals(replica, /*flags=*/0, /*is_retry=*/true);
  } else if (adoption->is_source_too_far_ahead) {
    ReportLeaderLagging(replica);
  } else {
    ContinueFetch(replica);
  }
}

void Reconfigurator::Poll(Instant now) {
  ContinueSweep(core_, reconfiguration_sweep_, now, [this](Replica& replica) {
    if (replica.IsLeader()) AdvanceAdoption(replica);
  });
}

void Reconfigurator::RecordAnswer(Adoption& adoption, Member member, const SealReply& reply) {
  if (!protocol::ContainsNode(GetSealedNodes(adoption), member.node)) return;
  const protocol::NodeInfo* const info = core_.cluster.GetMap().FindNode(member.node);
  const Answer answer{member,
                      reply.last,
                      reply.committed,
                      {reply.stamp.slot_time, core_.host.GetTime()},
                      reply.unix_time_ms,
                      (reply.header.flags & kUnverifiedFlag) == 0,
                      info != nullptr && info->has_started_empty};
  if (Answer* const known = FindAnswer(adoption, member.node)) {
    if (known->member == member && known->last == answer.last) {
      known->is_verified |= answer.is_verified;
    }
    // The voter's support is renewed by heartbeats that no longer count, so a repeated answer must
    // not extend the wait.
    if (known->member == member || adoption.active.HasVoter(known->member)) return;
    *known = answer;
  } else {
    adoption.answers.push_back(answer);
  }
  const auto get_expiry = [&](uint64_t remaining_ns) {
    return core_.host.GetTime() +
           Duration(std::min<uint64_t>(remaining_ns, kLeaseDuration.count()));
  };
  adoption.support_expiry =
      std::max(adoption.support_expiry, get_expiry(reply.remaining_support_ns));
  const bool has_promised = (reply.header.flags & kPromisedFlag) != 0;
  if (has_promised && !SLOTKV_PLANTED_BUG("skip_provisional_lease_wait")) {
    SLOTKV_PROBE("replication.seal_after_promise");
    adoption.support_expiry = std::max(adoption.support_expiry, get_expiry(reply.earlier_lease_ns));
  }
  if (member == adoption.active.GetLeader()) {
    adoption.has_old_leader_promised = has_promised && !SLOTKV_PLANTED_BUG("seal_ignores_promise");
    adoption.earlier_lease_expiry = get_expiry(reply.earlier_lease_ns);
  }
}

void Reconfigurator::SendSeals(Replica& replica, uint8_t flags, bool is_retry) {
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  if (seal_responder_.DeferSealIfGranted(replica) || replica.IsInstalling()) return;
  RecordAnswer(adoption, core_.cluster.GetSelf(),
               seal_responder_.MakeSealReply(replica, adoption.active));
  // A leader that succeeds itself and keeps a follower needs no other answer.
  if (!HasOldLeaderAnswered(adoption) || !IsSealComplete(adoption)) {
    for (const NodeId node : GetSealedNodes(adoption)) {
      const Answer* const answer = FindAnswer(adoption, node);
      if (answer != nullptr && answer->is_verified) continue;
      Peer* const peer = is_retry ? core_.peers.FindPeer(node, replica.slot) : nullptr;
      if (peer == nullptr || peer->AdmitRetry(replica.slot, core_.host.GetTime())) {
        SendSeal(replica, node, flags);
      }
    }
  }
  AdvanceAdoption(replica);
}

void Reconfigurator::SendSeal(const Replica& replica, NodeId node, uint8_t flags) {
  if (Peer* const peer = core_.peers.FindPeer(node, replica.slot)) {
    SendMessage(*peer, MakeHeader(MessageType::kSeal, replica, flags));
  }
}

void Reconfigurator::StartEpoch(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  ClockLead lead = clock_updater_.AdoptClock(replica);
  leadership.StartEpoch(replica.GetLogState());
  log_sender_.AppendAndSend(replica,
                            {.request = {.timestamp_ms = leadership.GetAdoptedPosition().epoch}},
                            storage::Reservation::MakeUnchecked(), core_.host.GetTime());
  leadership.clock_lead = lead.duration;
  leadership.postponed_puts = std::move(lead.postponed_puts);
  AppendPostponedPuts(replica);
}

void Reconfigurator::AppendPostponedPuts(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  for (auto& puts = leadership.postponed_puts; !puts.empty(); puts.pop_back()) {
    // The adopted entries can fill a leader's memory, and only the activation frees it.
    const storage::Reservation reservation = replica.partition.ReserveSpace(
        replica.slot, puts.back(), storage::WriteOrigin::kPendingVoter);
    if (reservation.admission == storage::Admission::kBusy) return;
    if (!reservation.IsGranted()) {
      leadership.clock_lead = {};  // The lower clock only delays expiry.
      committer_.AdvanceCommit(replica);
      break;
    }
    SLOTKV_PROBE("replication.put_postponed");
    ++leadership.start_entry_count;
    log_sender_.AppendAndSend(replica, {.mutations = puts.back()}, reservation,
                              core_.host.GetTime());
  }
  leadership.postponed_puts = std::vector<std::string>();
}

// A stamp is read when its entry is sent. So a voter that lacked a postponed put would get the
// higher clock with the put that it overwrites.
void Reconfigurator::AdvanceClockIfDurable(Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  if (leadership.clock_lead == Duration::zero() || !leadership.postponed_puts.empty() ||
      !leadership.HaveFollowersStartedEpoch() ||
      replica.GetLogState().durable_sequence < leadership.GetEpochStartSequence()) {
    return;
  }
  SLOTKV_PROBE("replication.clock_lead_adopted");
  clock_updater_.AdvanceClock(replica, std::exchange(leadership.clock_lead, {}));
  ++leadership.start_entry_count;
  // An entry without mutations carries a stamp, and names the epoch of its predecessor.
  log_sender_.AppendAndSend(replica, {.request = {.timestamp_ms = replica.GetEpoch()}},
                            storage::Reservation::MakeUnchecked(), core_.host.GetTime());
}

void Reconfigurator::ContinueFetch(Replica& replica) {
  const Answer& source = replica.GetLeadership()->GetAdoption()->source;
  if (replica.commits.GetMatchedSequence() >= source.last.sequence) {
    StartEpoch(replica);
  } else if (Peer* const peer = core_.peers.FindPeer(source.member.node, replica.slot)) {
    SendMessage(*peer, FetchRequest{MakeHeader(MessageType::kFetch, replica),
                                    replica.commits.GetMatchedSequence() + 1});
  }
}

void Reconfigurator::ReportLeaderLagging(Replica& replica) {
  SLOTKV_PROBE("replication.leader_lagging");
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  adoption.is_source_too_far_ahead = true;
  core_.reports.AddReport(protocol::SlotReport::Type::kLeaderLagging, replica,
                          adoption.source.member);
}

void Reconfigurator::AdoptHighestLog(Replica& replica) {
  Adoption& adoption = *replica.GetLeadership()->GetAdoption();
  const auto highest = std::ranges::max_element(adoption.answers, {}, [&](const Answer& answer) {
    // The entries that only a restarted voter has would bring its slot clock, which may lag.
    const bool is_optional =
        answer.member == adoption.slow_source || !adoption.active.HasVoter(answer.member);
    const bool is_avoided = (is_optional && IsRedundant(adoption, answer.member)) ||
                            LacksRecoverableCommits(adoption, answer) ||
                            (!answer.is_verified && !adoption.is_recovery_forced);
    return answer.last.sequence == 0 || is_avoided ? LogPosition{} : answer.last;
  });
  if (highest == adoption.answers.end()) return StartEpoch(replica);
  const storage::SlotLogState log = replica.GetLogState();
  if (adoption.is_recovery_forced && highest->last == log.last && log.last.sequence > 0) {
    replica.ClearDivergence();
    // The commit position in its first append proves the other sources' logs, which saves copies.
    for (const Answer& answer : adoption.answers) local_log_.LearnCommit(replica, answer.committed);
  }
  // A log above every answer is a prefix of a later leader's log, so it holds all commits too.
  if (highest->last <= log.last && !replica.MayHaveDiverged() &&
      !LacksRecoverableCommits(adoption, {.last = log.last, .committed = log.committed})) {
    return StartEpoch(replica);
  }
  SLOTKV_PROBE("replication.fetch_started");
  replica.GetLeadership()->StartFetch(*highest);
  replica.CompareWithLeaderLog(highest->committed);
  replica.CompareWithLeaderLog(highest->last);
  if (replica.MayHaveDiverged()) {
    ReportLeaderLagging(replica);
    return;
  }
  replica.ResetMatch();
  replica.AdvanceMatch(highest->last);
  local_log_.LearnCommit(replica, highest->committed);
  ContinueFetch(replica);
}

}  // namespace slotkv::replication
