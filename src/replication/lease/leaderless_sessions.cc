#include "replication/lease/leaderless_sessions.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/lease/grantee.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeTimeout = 5ms;
// While clients suspect a leader, its slots without a grant are requested again at this interval.
constexpr Duration kRestartInterval = 10ms;
// For a slot whose entries await a sync or the partner's offer.
constexpr Duration kExchangeInterval = 500us;
// A lost request or reply ends the session, since a reply reports each revocation only once.
// A reply can be queued behind the messages of a reconfiguration, in which no session restarts.
constexpr Duration kReplyTimeout = 500ms;
constexpr size_t kMaxRequestBytes = 256 * sizeof(FollowerLog);

// If so, `requester` ends its grant before it commits anything, and the next seal needs its answer
// or that of `responder`. A revocation would only hold its reads until it has this map too.
bool IsLedByRequester(const protocol::SlotAssignment& assignment, Member requester,
                      Member responder) {
  return !assignment.pending && assignment.recovery_sources.empty() &&
         assignment.active.HasVoter(responder) &&
         (assignment.active.GetLeader() == requester ||
          SLOTKV_PLANTED_BUG("responder_ignores_own_activation"));
}

}  // namespace

void LeaderlessSessions::SuspectLeader(SlotId slot) {
  if (!core_.cluster.HasMap() || !gate_.IsEnabled()) return;
  const std::optional<Group> group = committer_.FindGroup(core_.cluster.GetAssignment(slot));
  Peer* const leader = group ? core_.peers.FindPeer(group->leader.node, slot) : nullptr;
  if (leader == nullptr) return;
  Suspicion& suspicion = suspicions_[group->leader.node];
  if (suspicion.leader != group->leader) {
    const Instant now = core_.host.GetTime();
    suspicion = {.leader = group->leader,
                 .start_time = std::max(now + kProbeTimeout,
                                        committer_.GetEarliestOfferTime(group->leader.node)),
                 .end_time = now + kLeaderlessWindow};
    SendMessage(*leader, MessageHeader{MessageType::kLeaderProbe});
  }
  suspicion.is_start_requested = true;
  is_idle_ = false;
  core_.poll_timer.RequestPoll(suspicion.start_time);
}

void LeaderlessSessions::SuspectNode(NodeId node) {
  if (!core_.cluster.HasMap() || !gate_.IsEnabled() || suspicions_.contains(node) ||
      !IsInWindow(node, core_.host.GetTime())) {
    return;
  }
  const auto& ranges = core_.cluster.GetMap().ranges;
  const auto range = std::ranges::find_if(ranges, [&](const protocol::SlotRange& candidate) {
    const std::optional<Group> group = committer_.FindGroup(candidate.assignment);
    return group && group->leader.node == node;
  });
  if (range != ranges.end()) SuspectLeader(range->first);
}

void LeaderlessSessions::SendClaimedRequests() {
  if (is_idle_) return;
  const Instant now = core_.host.GetTime();
  for (auto& [key, session] : requester_sessions_) ContinueSession(session, now);
}

bool LeaderlessSessions::HasSession(std::optional<NodeId> partner) const {
  const auto has_partner = [partner](const auto& entry) {
    const Session& session = entry.second;
    return session.is_active && (!partner || session.group.partner.node == partner) &&
           session.slots.any();
  };
  return !is_idle_ && (std::ranges::any_of(requester_sessions_, has_partner) ||
                       std::ranges::any_of(responder_sessions_, has_partner));
}

void LeaderlessSessions::RecordMessage(Member sender) {
  committer_.RecordMessage(sender.node, core_.host.GetTime());
  if (is_idle_) return;
  std::erase_if(suspicions_, [&](const auto& entry) { return entry.second.leader == sender; });
  for (auto& [key, session] : requester_sessions_) {
    if (session.group.leader == sender && !SLOTKV_PLANTED_BUG("requester_ignores_leader")) {
      EndSession(session);
    }
  }
  for (auto& [key, session] : responder_sessions_) {
    if (session.group.leader == sender && !SLOTKV_PLANTED_BUG("responder_ignores_leader")) {
      session.is_active = false;
    }
  }
}

void LeaderlessSessions::HandleMessage(const io::PeerSender& sender, const MessageHeader& header,
                                       std::string_view message) {
  if (header.type == MessageType::kForwardedEntry) {
    return committer_.HandleForwardedEntry(sender.member, message);
  }
  if (header.type == MessageType::kLeaderProbe) {
    SendMessage(core_.peers.GetPeer({sender.member.node, sender.loop}),
                MessageHeader{MessageType::kLeaderProbeReply});
    return;
  }
  ByteReader reader(message);
  const auto fixed_part = reader.ReadFixed<LeaderlessMessage>();
  if (!reader.IsValid() || reader.GetRemainder().size() % sizeof(FollowerLog) != 0) return;
  if (header.type == MessageType::kLeaderlessRequest) HandleRequest(sender, fixed_part, reader);
  if (header.type == MessageType::kLeaderlessReply) HandleReply(sender, fixed_part, reader);
}

void LeaderlessSessions::ApplyAssignment(SlotId slot, const protocol::SlotAssignment& assignment) {
  // No read reports a leader that clients have already left.
  if (assignment.pending && !assignment.active.voters.empty() &&
      core_.cluster.GetMap().HasState(assignment.active.GetLeader().node,
                                      protocol::NodeState::kDown)) {
    SuspectLeader(slot);
  }
  if (is_idle_) return;
  const Replica* const replica = core_.replicas.FindReplica(slot);
  std::optional<Group> group;
  if (replica != nullptr && replica->GetLogState().committed.epoch == assignment.active.epoch) {
    group = committer_.FindGroup(assignment);
  }
  for (auto& [key, session] : requester_sessions_) {
    if (session.group != group) EndGrant(session, slot);
  }
  for (auto& [key, session] : responder_sessions_) {
    if (!session.is_active || !session.slots[slot] || session.group == group ||
        IsLedByRequester(assignment, session.group.partner, core_.cluster.GetSelf()) ||
        SLOTKV_PLANTED_BUG("responder_ignores_map")) {
      continue;
    }
    session.slots.reset(slot);
    session.revoked_slots.push_back(slot);
  }
}

void LeaderlessSessions::StopReads(SlotId slot) {
  for (auto& [key, session] : requester_sessions_) EndGrant(session, slot);
}

void LeaderlessSessions::Poll(Instant now) {
  if (is_idle_) return;
  std::erase_if(suspicions_, [now](const auto& entry) { return now >= entry.second.end_time; });
  for (auto& [node, suspicion] : suspicions_) {
    if (!suspicion.is_start_requested) continue;
    if (now < suspicion.start_time) {
      core_.poll_timer.RequestPoll(suspicion.start_time);
      continue;
    }
    suspicion.is_start_requested = false;
    suspicion.start_time = now + kRestartInterval;
    StartSessions(suspicion.leader, now);
  }
  is_idle_ = suspicions_.empty();
  for (auto& [key, session] : requester_sessions_) {
    ContinueSession(session, now);
    is_idle_ &= !session.is_active;
  }
  for (auto& [key, session] : responder_sessions_) {
    session.is_active &= now < session.request_time + kLeaderlessWindow;
    is_idle_ &= !session.is_active;
  }
}

bool LeaderlessSessions::IsInWindow(NodeId leader, Instant now) const {
  return now < leases_.GetReceivedSupportTime(leader) + kLeaderlessWindow;
}

void LeaderlessSessions::StartSessions(Member leader, Instant now) {
  if (!IsInWindow(leader.node, now)) return;
  for (const protocol::SlotRange& range : core_.cluster.GetMap().ranges) {
    if (range.assignment.active.GetLeader() != leader) continue;
    const std::optional<Group> group = committer_.FindGroup(range.assignment);
    for (SlotId slot = range.first; group && slot <= range.last; ++slot) {
      if (core_.replicas.FindReplica(slot) == nullptr || HasGrant(slot)) continue;
      RequesterSession* const session = GetOrStartSession(*group, slot);
      if (session == nullptr) continue;
      session->ungranted_slots.Push(slot);
      session->ungranted_slots.LimitStartTime(now);
    }
  }
}

LeaderlessSessions::RequesterSession* LeaderlessSessions::GetOrStartSession(const Group& group,
                                                                            SlotId slot) {
  Peer& partner = *core_.peers.FindPeer(group.partner.node, slot);
  RequesterSession& session =
      requester_sessions_.try_emplace({group.leader.node, partner.endpoint}, core_.poll_timer)
          .first->second;
  // No message of a process that has been replaced would end its session.
  if (session.group.leader.incarnation < group.leader.incarnation ||
      session.group.partner.incarnation < group.partner.incarnation) {
    EndSession(session);
  }
  if (!std::exchange(session.is_active, true)) {
    SLOTKV_PROBE("replication.leaderless_session_started");
    session_count_.Add();
    session.group = group;
    session.id = session_count_.Get();
    session.request_index = 0;
    session.partner = &partner;
    session.first_slot = slot;
    session.is_awaiting_reply = false;
  }
  return session.group == group ? &session : nullptr;
}

void LeaderlessSessions::EndSession(RequesterSession& session) {
  if (!std::exchange(session.is_active, false) || session.slots.none()) return;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) EndGrant(session, slot);
}

void LeaderlessSessions::ContinueSession(RequesterSession& session, Instant now) {
  if (!session.is_active) return;
  FollowerGate::Lease& lease = session.lease;
  // The table forgets this time if the leader's node restarts.
  const Instant support_time = std::max(session.leader_support_time,
                                        leases_.GetReceivedSupportTime(session.group.leader.node));
  // The reply ends the session. That to the first probe can have been lost with its connection.
  if (std::exchange(session.leader_support_time, support_time) < support_time &&
      session.request_index > 0) {
    if (Peer* const leader = core_.peers.FindPeer(session.group.leader.node, session.first_slot)) {
      SendMessage(*leader, MessageHeader{MessageType::kLeaderProbe});
    }
  }
  const Instant window_end = support_time + kLeaderlessWindow;
  if (now >= window_end ||
      (session.is_awaiting_reply && now >= session.request_time + kReplyTimeout)) {
    return EndSession(session);
  }
  if (session.is_awaiting_reply) {
    return core_.poll_timer.RequestPoll(session.request_time + kReplyTimeout);
  }
  logs_.clear();
  while (logs_.size() < kMaxRequestBytes) {
    const std::optional<SlotId> slot = session.ungranted_slots.PopDue(now);
    if (!slot) break;
    if (!HasGrant(*slot)) AppendFixed(logs_, committer_.DescribeLog(session.group, *slot));
  }
  if (logs_.empty() && lease.renewal_time.load() != Instant::max()) {
    session.ungranted_slots.RequestPoll();
    return core_.poll_timer.RequestPoll(window_end);
  }
  session.is_awaiting_reply = true;
  session.request_time = now;
  lease.renewal_time.store(now);
  SendMessage(*session.partner,
              LeaderlessMessage{.header = {MessageType::kLeaderlessRequest},
                                .leader_node = session.group.leader.node,
                                .leader_incarnation = session.group.leader.incarnation,
                                .requester = core_.cluster.GetSelf().incarnation,
                                .session_id = session.id,
                                .request_index = ++session.request_index},
              logs_);
  core_.poll_timer.RequestPoll(now + kReplyTimeout);
}

void LeaderlessSessions::HandleRequest(const io::PeerSender& sender, LeaderlessMessage request,
                                       ByteReader logs) {
  Peer& partner = core_.peers.GetPeer({sender.member.node, sender.loop});
  request.header = {MessageType::kLeaderlessReply, kRefusedFlag};
  logs_.clear();
  if (ResponderSession* const session = AdmitRequest(sender, request)) {
    request.header.flags = 0;
    for (const SlotId slot : session->revoked_slots) AppendFixed(logs_, FollowerLog{.slot = slot});
    session->revoked_slots.clear();
    while (!logs.IsAtEnd()) {
      const FollowerLog log =
          committer_.MergeLog(session->group, partner, logs.ReadFixed<FollowerLog>());
      AppendFixed(logs_, log);
      if (log.IsRefusal()) continue;
      // Either follower can become the pending leader, to which clients then send their reads.
      if (!std::exchange(session->has_suspected_leader, true)) SuspectLeader(log.slot);
      session->slots.set(log.slot);
    }
  }
  SendMessage(partner, request, logs_);
}

LeaderlessSessions::ResponderSession* LeaderlessSessions::AdmitRequest(
    const io::PeerSender& sender, const LeaderlessMessage& request) {
  const Group group{{static_cast<NodeId>(request.leader_node), request.leader_incarnation},
                    sender.member};
  ResponderSession& session =
      responder_sessions_[{group.leader.node, {sender.member.node, sender.loop}}];
  if (std::tie(sender.member.incarnation, request.session_id) >
      std::tie(session.group.partner.incarnation, session.id)) {
    // The requester's clock may have stopped.
    session = {{.is_active = IsInWindow(group.leader.node, core_.host.GetTime()),
                .group = group,
                .id = request.session_id}};
    is_idle_ = false;
  }
  if (!session.is_active || session.group != group || session.id != request.session_id ||
      request.request_index != session.request_index + 1) {
    return nullptr;
  }
  ++session.request_index;
  session.request_time = core_.host.GetTime();
  return &session;
}

void LeaderlessSessions::HandleReply(const io::PeerSender& sender, const LeaderlessMessage& reply,
                                     ByteReader logs) {
  const auto entry = requester_sessions_.find(
      {static_cast<NodeId>(reply.leader_node), {sender.member.node, sender.loop}});
  if (entry == requester_sessions_.end()) return;
  RequesterSession& session = entry->second;
  if (!session.is_active || !session.is_awaiting_reply || sender.member != session.group.partner ||
      reply.requester != core_.cluster.GetSelf().incarnation || reply.session_id != session.id ||
      reply.request_index != session.request_index) {
    return;
  }
  if ((reply.header.flags & kRefusedFlag) != 0) return EndSession(session);
  session.is_awaiting_reply = false;
  while (!logs.IsAtEnd()) HandlePartnerLog(session, logs.ReadFixed<FollowerLog>());
  // The revoked grants have ended, so this confirms none of them.
  session.lease.expiry.store(session.request_time);
  gate_.GetSignal().NotifyChange(session.first_slot);
  ContinueSession(session, core_.host.GetTime());
}

void LeaderlessSessions::HandlePartnerLog(RequesterSession& session,
                                          const FollowerLog& partner_log) {
  const SlotId slot = partner_log.slot;
  if (slot >= kSlotCount) return;
  if (partner_log.IsRefusal()) return EndGrant(session, slot);
  const FollowerLog log = committer_.MergeLog(session.group, *session.partner, partner_log);
  if (log.IsRefusal() || HasGrant(slot)) return;
  if ((log.commit_sequence < log.last.sequence && !SLOTKV_PLANTED_BUG("grant_ignores_own_log")) ||
      (log.commit_sequence < partner_log.last.sequence &&
       !SLOTKV_PLANTED_BUG("grant_ignores_partner_log"))) {
    return session.ungranted_slots.ScheduleSlot(slot, kExchangeInterval);
  }
  SLOTKV_PROBE("replication.leaderless_grant");
  core_.grants.ReleaseGrant(slot);
  session.slots.set(slot);
  gate_.BeginGrant(slot, session.lease);
}

void LeaderlessSessions::EndGrant(RequesterSession& session, SlotId slot) {
  if (!session.slots[slot]) return;
  session.slots.reset(slot);
  gate_.EndGrant(slot);
}

}  // namespace slotkv::replication
