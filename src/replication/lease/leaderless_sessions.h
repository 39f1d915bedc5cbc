#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "base/counter.h"
#include "replication/core_services.h"
#include "replication/lease/follower_committer.h"
#include "replication/lease/follower_gate.h"

namespace slotkv::replication {

// Serves reads at a follower whose leader is silent
// (journal/decisions/replication/leaderless-reads.md).
//
// Every commit needs one of the two followers. In a *session*, one core of a follower asks one core
// of its partner for their logs, and grants itself each slot whose entries it has all applied. That
// stays true until either hears from the leader, which ends the session, or until a slot's
// configuration changes, which the next reply reports. A reply therefore confirms the reads of all
// granted slots that arrived before its request was sent.
//
// No configuration replaces both followers without the knowledge of one, so none of this rests on
// a clock.
class LeaderlessSessions {
 public:
  LeaderlessSessions(const CoreServices& core, const LeaseTable& leases, FollowerGate& gate,
                     FollowerCommitter& committer)
      : core_(core), leases_(leases), gate_(gate), committer_(committer) {}

  // Probes the leader of `slot`. If it stays silent, starts sessions for all of its slots.
  void SuspectLeader(SlotId slot);
  // The same for any slot that `node` leads. Followers commit nothing once the failover has begun,
  // so the sessions of a crashed leader must not wait for the first read.
  void SuspectNode(NodeId node);
  // Calls SuspectNode() if `node` has been silent for kFollowerCommitDelay. For a leader whose
  // entries await their commit: a paused one refuses no connection.
  void SuspectNodeIfSilent(NodeId node) {
    if (core_.host.GetTime() >= committer_.GetEarliestOfferTime(node)) SuspectNode(node);
  }
  // Sends the requests that reads have claimed with FollowerGate::ClaimRenewal().
  void SendClaimedRequests();
  bool HasGrant(SlotId slot) const { return gate_.IsLeaderless(slot, gate_.GetVersion(slot)); }
  // Returns whether this core requests confirmations from `partner`, or answers its requests. With
  // nullopt, any partner counts.
  bool HasSession(std::optional<NodeId> partner) const;

  // Call it before handling any message of `sender`.
  void RecordMessage(Member sender);
  // Requires: the type of `header` is from kLeaderProbe to kForwardedEntry.
  void HandleMessage(const io::PeerSender& sender, const MessageHeader& header,
                     std::string_view message);
  // Call it before `assignment` is applied to `slot`.
  void ApplyAssignment(SlotId slot, const protocol::SlotAssignment& assignment);
  // Ends the grant of `slot`, if it has one.
  void StopReads(SlotId slot);
  void Poll(Instant now);

  uint64_t GetSessionCount() const { return session_count_.Get(); }  // Threads: any.

 private:
  using Group = FollowerCommitter::Group;
  using SessionKey = std::pair<NodeId, io::PeerEndpoint>;  // The leader, and the partner's core.

  struct Suspicion {
    Member leader;
    Instant start_time;  // No session is started before it.
    bool is_start_requested = true;
    Instant end_time;
  };

  // What both ends keep.
  struct Session {
    bool is_active = false;
    Group group;
    uint64_t id = 0;             // Increases with each session that a core starts.
    uint64_t request_index = 0;  // Of the latest request. One is outstanding at a time.
    Instant request_time;
    std::bitset<kSlotCount> slots;  // Those that the requester may have granted itself.
  };

  struct RequesterSession : Session {
    explicit RequesterSession(PollTimer& timer) : ungranted_slots(timer) {}

    FollowerGate::Lease lease{.is_leaderless = true};
    Peer* partner = nullptr;
    SlotId first_slot = 0;  // For which it was started.
    bool is_awaiting_reply = false;
    // The send time of the last heartbeat that the leader has answered.
    Instant leader_support_time = Instant::min();
    SlotSweep ungranted_slots;
  };

  struct ResponderSession : Session {
    std::vector<SlotId> revoked_slots;  // Since the last reply.
    bool has_suspected_leader = false;
  };

  bool IsInWindow(NodeId leader, Instant now) const;
  void StartSessions(Member leader, Instant now);
  // Returns null while a session with other processes of these nodes is active.
  RequesterSession* GetOrStartSession(const Group& group, SlotId slot);
  void EndSession(RequesterSession& session);
  // Sends a request if a read or an ungranted slot needs one, and ends a session that has expired.
  void ContinueSession(RequesterSession& session, Instant now);
  void HandleRequest(const io::PeerSender& sender, LeaderlessMessage request, ByteReader logs);
  void HandleReply(const io::PeerSender& sender, const LeaderlessMessage& reply, ByteReader logs);
  void HandlePartnerLog(RequesterSession& session, const FollowerLog& partner_log);
  void EndGrant(RequesterSession& session, SlotId slot);
  // Returns the session that `request` continues or starts, or null if it is refused.
  ResponderSession* AdmitRequest(const io::PeerSender& sender, const LeaderlessMessage& request);

  const CoreServices core_;
  const LeaseTable& leases_;
  FollowerGate& gate_;
  FollowerCommitter& committer_;
  bool is_idle_ = true;  // There is no suspicion and no active session.
  std::map<NodeId, Suspicion> suspicions_;
  // Sessions are reused, not removed: readers refer to their leases, and IDs must not repeat.
  std::map<SessionKey, RequesterSession> requester_sessions_;
  std::map<SessionKey, ResponderSession> responder_sessions_;
  std::string logs_;  // Scratch space for a payload.
  Counter session_count_;
};

}  // namespace slotkv::replication
