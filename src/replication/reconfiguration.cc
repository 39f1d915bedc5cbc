#include "replication/reconfiguration.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/follower.h"
#include "replication/grantor.h"
#include "replication/lease_handover.h"
#include "replication/local_log.h"
#include "replication/log_sender.h"

namespace slotkv::replication {
namespace {

using Answer = Adoption::Answer;
using Phase = Leadership::Phase;

// A source that is silent for this many ticks may have failed, so the seal is repeated.
constexpr uint8_t kMaxSilentFetchTicks = 5;
// Lets slots whose waits end at almost the same time share a sweep.
constexpr Duration kSweepDelay = std::chrono::milliseconds(5);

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

bool HasOldLeaderAnswered(const Adoption& adoption) {
  return std::ranges::count(adoption.answers, adoption.active.GetLeader(), &Answer::member) > 0;
}

// Returns whether no further entry can commit in the active epoch, and some answer holds every
// committed one.
bool IsSealComplete(const Adoption& adoption) {
  const auto has_answered = [&](NodeId node) {
    return std::ranges::any_of(adoption.answers,
                               [node](const Answer& answer) { return answer.member.node == node; });
  };
  if (!std::ranges::all_of(adoption.recovery_sources, has_answered) &&
      !SLOTKV_PLANTED_BUG("seal_without_recovery_source")) {
    return false;
  }
  if (adoption.is_recovery_forced) return true;
  // Only the leader commits, and only what is durable in its own log.
  if (HasOldLeaderAnswered(adoption)) return true;
  size_t answer_count = 0;
  size_t named_count = 0;
  size_t up_to_date_count = 0;
  for (const Answer& answer : adoption.answers) {
    if (!adoption.active.HasNode(answer.member.node)) continue;
    ++answer_count;
    named_count += static_cast<size_t>(adoption.active.HasVoter(answer.member) ||
                                       SLOTKV_PLANTED_BUG("count_restarted_voter"));
    up_to_date_count += static_cast<size_t>(answer.last.epoch >= adoption.active.epoch);
  }
  const size_t voter_count = adoption.active.voters.size();
  if (named_count + 1 >= voter_count) return true;
  if (answer_count < voter_count || up_to_date_count + 1 < voter_count) return false;
  SLOTKV_PROBE("replication.cold_start_seal");
  return true;
}

// Returns until when the old leader, or a node to which it has passed its lease, can serve reads.
Instant GetOldLeaseExpiry(const Adoption& adoption) {
  if (HasOldLeaderAnswered(adoption)) {
    return SLOTKV_PLANTED_BUG("forget_passed_lease") ? Instant::min()
                                                     : adoption.earlier_lease_expiry;
  }
  return SLOTKV_PLANTED_BUG("skip_lease_wait") ? Instant::min() : adoption.support_expiry;
}

void RecordAnswer(Context& context, Adoption& adoption, Member member, const SealReply& reply) {
  if (!protocol::ContainsNode(GetSealedNodes(adoption), member.node)) return;
  const Answer answer{member, reply.last, reply.committed};
  if (Answer* const known = FindAnswer(adoption, member.node)) {
    // The voter's support is renewed by heartbeats that no longer count, so a repeated answer must
    // not extend the wait.
    if (known->member == member || adoption.active.HasVoter(known->member)) return;
    *known = answer;
  } else {
    adoption.answers.push_back(answer);
  }
  const auto get_expiry = [&](uint64_t remaining_ns) {
    return context.host.GetTime() +
           Duration(std::min<uint64_t>(remaining_ns, kLeaseDuration.count()));
  };
  adoption.support_expiry =
      std::max(adoption.support_expiry, get_expiry(reply.remaining_support_ns));
  if (member == adoption.active.GetLeader()) {
    adoption.earlier_lease_expiry = get_expiry(reply.earlier_lease_ns);
  }
}

void SendSeals(Context& context, Replica& replica) {
  Adoption& adoption = *replica.leadership->adoption;
  replica.has_deferred_seal = AwaitsGrantees(replica);
  if (replica.IsInstalling() || replica.has_deferred_seal) return;
  RecordAnswer(context, adoption, context.self,
               MakeSealReply(context, replica, adoption.active.GetLeader().node));
  // A leader that succeeds itself needs no other answer.
  if (!HasOldLeaderAnswered(adoption) || !IsSealComplete(adoption)) {
    for (const NodeId node : GetSealedNodes(adoption)) {
      Peer* const peer = context.FindPeer(node, replica.slot);
      if (peer == nullptr || FindAnswer(adoption, node) != nullptr) continue;
      SendMessage(*peer, MakeHeader(MessageType::kSeal, replica));
    }
  }
  AdvanceAdoption(context, replica);
}

void StartEpoch(Context& context, Replica& replica) {
  Leadership& leadership = *replica.leadership;
  if (replica.partition.CheckAdmission(replica.slot, {}, storage::WriteOrigin::kFollower) !=
      storage::Admission::kAdmitted) {
    context.Schedule(context.reconfiguration_sweep, replica.slot, kSweepDelay);
    return;
  }
  const storage::SlotLogState log = replica.GetLogState();
  leadership.adoption.reset();
  leadership.adopted = log.last;
  leadership.phase = Phase::kStartingEpoch;
  // Most followers hold all committed entries. The others report a gap.
  for (Progress& progress : leadership.followers) {
    progress.mode = Progress::Mode::kStreaming;
    progress.next_sequence = log.committed.sequence + 1;
  }
  AppendAndSend(context, replica, {}, {});
}

void ContinueFetch(Context& context, Replica& replica) {
  const Answer& source = replica.leadership->adoption->source;
  if (replica.matched_sequence >= source.last.sequence) {
    StartEpoch(context, replica);
  } else if (Peer* const peer = context.FindPeer(source.member.node, replica.slot)) {
    SendMessage(*peer, FetchRequest{MakeHeader(MessageType::kFetch, replica),
                                    replica.matched_sequence + 1});
  }
}

void ReportLeaderLagging(Context& context, Replica& replica) {
  SLOTKV_PROBE("replication.leader_lagging");
  Adoption& adoption = *replica.leadership->adoption;
  adoption.is_source_too_far_ahead = true;
  context.Report(protocol::SlotReport::Type::kLeaderLagging, replica, adoption.source.member);
}

void AdoptHighestLog(Context& context, Replica& replica) {
  Adoption& adoption = *replica.leadership->adoption;
  const auto highest = std::ranges::max_element(adoption.answers, {}, &Answer::last);
  // A log above every answer is a prefix of a later leader's log, so it holds all commits too.
  if (highest == adoption.answers.end() ||
      (highest->last <= replica.GetLogState().last && !replica.may_have_diverged)) {
    StartEpoch(context, replica);
    return;
  }
  SLOTKV_PROBE("replication.fetch_started");
  replica.leadership->phase = Phase::kFetching;
  adoption.source = *highest;
  adoption.silent_tick_count = 0;
  adoption.is_source_too_far_ahead = false;
  if (replica.may_have_diverged) {
    ReportLeaderLagging(context, replica);
    return;
  }
  ResetMatch(replica);
  AdvanceMatch(replica, highest->last);
  LearnCommit(context, replica, highest->committed);
  ContinueFetch(context, replica);
}

}  // namespace

void BeginReconfiguration(Context& context, Replica& replica,
                          const protocol::SlotAssignment& assignment) {
  replica.leadership = std::make_unique<Leadership>();
  Leadership& leadership = *replica.leadership;
  leadership.voter_count = static_cast<uint8_t>(assignment.pending->voters.size());
  leadership.previous_leader = assignment.active.GetLeader().node;
  leadership.adoption = std::make_unique<Adoption>();
  leadership.adoption->start_time = context.host.GetTime();
  leadership.adoption->active = assignment.active;
  leadership.adoption->recovery_sources = assignment.recovery_sources;
  leadership.adoption->is_recovery_forced = assignment.IsRecoveryForced();
  UpdateFollowers(context, replica, assignment);
  context.ScheduleRetry(replica);
  SendSeals(context, replica);
}

void ResumeDeferredSeal(Context& context, Replica& replica) {
  if (!std::exchange(replica.has_deferred_seal, false) || replica.IsInstalling()) return;
  SLOTKV_PROBE("replication.seal_deferred");
  if (replica.leadership == nullptr) {
    if (replica.leader_peer != nullptr) HandleSeal(context, replica);
  } else if (replica.leadership->phase == Phase::kSealing) {
    SendSeals(context, replica);
  }
}

void HandleSealReply(Context& context, Replica& replica, Member sender, const SealReply& reply) {
  if (replica.leadership->phase != Phase::kSealing) return;
  Adoption& adoption = *replica.leadership->adoption;
  if (sender == adoption.active.GetLeader() &&
      replica.frozen_lease.state == FrozenLease::State::kNone) {
    ReceiveLease(context, replica, reply);
  }
  RecordAnswer(context, adoption, sender, reply);
  AdvanceAdoption(context, replica);
}

void AdvanceAdoption(Context& context, Replica& replica) {
  const Phase phase = replica.leadership->phase;
  if (phase == Phase::kFetching && !replica.leadership->adoption->is_source_too_far_ahead) {
    ContinueFetch(context, replica);
  }
  if (phase != Phase::kSealing) return;
  Adoption& adoption = *replica.leadership->adoption;
  if (!IsSealComplete(adoption)) return;
  // Adopting only afterwards gives a live old leader time to answer, so that its writes in flight
  // commit instead of ending with an unknown outcome.
  if (const Instant expiry = GetOldLeaseExpiry(adoption); context.host.GetTime() < expiry) {
    SLOTKV_PROBE("replication.lease_wait");
    context.reconfiguration_sweep.Push(replica.slot);
    context.reconfiguration_sweep.LimitStartTime(expiry + kSweepDelay);
    context.RequestPoll(context.reconfiguration_sweep.GetDueTime());
    return;
  }
  AdoptHighestLog(context, replica);
}

bool HandleFetchReply(Context& context, Replica& replica, Member sender,
                      const AppendMessage& message, std::string_view mutations) {
  if (replica.leadership->phase != Phase::kFetching) return true;
  Adoption& adoption = *replica.leadership->adoption;
  if (sender != adoption.source.member || adoption.is_source_too_far_ahead) return true;
  adoption.silent_tick_count = 0;
  if (message.entry_epoch == 0) {
    ReportLeaderLagging(context, replica);
    return true;
  }
  const Sequence previously_matched = replica.matched_sequence;
  if (AcceptEntry(context, replica, message, mutations) == AcceptResult::kPostponed) return false;
  if (replica.matched_sequence > previously_matched &&
      ((message.header.flags & kEndOfBatchFlag) != 0 ||
       replica.matched_sequence >= adoption.source.last.sequence)) {
    ContinueFetch(context, replica);
  }
  ReadUnderReceivedLease(context, replica);
  return true;
}

void Activate(Context& context, Replica& replica) {
  SLOTKV_PROBE("replication.activated");
  Leadership& leadership = *replica.leadership;
  leadership.phase = Phase::kServing;
  replica.commit_sequence = leadership.adopted.sequence + 1;
  AdvanceCommit(context, replica);
  leadership.max_retry_timestamp_ms = replica.requests.max_timestamp_ms;
  // An old leader that is no longer a follower still owes its clients their outcomes.
  if (Peer* const peer = context.FindPeer(leadership.previous_leader, replica.slot)) {
    SendMessage(*peer,
                CommitNotice{MakeHeader(MessageType::kCommitNotice, replica), leadership.adopted});
  }
}

void TickReconfiguration(Context& context, Replica& replica) {
  Leadership& leadership = *replica.leadership;
  if (leadership.phase == Phase::kAwaitingActivation) {
    context.Report(protocol::SlotReport::Type::kActivate, replica, context.self);
  }
  Adoption* const adoption = leadership.adoption.get();
  if (adoption == nullptr || adoption->silent_tick_count++ == 0) return;
  if (leadership.phase == Phase::kFetching && adoption->silent_tick_count > kMaxSilentFetchTicks) {
    SLOTKV_PROBE("replication.seal_repeated");
    leadership.phase = Phase::kSealing;
    adoption->answers.clear();
  }
  if (leadership.phase == Phase::kSealing) {
    SendSeals(context, replica);
  } else if (adoption->is_source_too_far_ahead) {
    ReportLeaderLagging(context, replica);
  } else {
    ContinueFetch(context, replica);
  }
}

}  // namespace slotkv::replication
