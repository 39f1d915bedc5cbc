// Which of its peers this node hears, and which it suspects. It sends no message.
//
// Only data nodes count towards a majority: those that have a vote, or are in a quorum set of the
// map. New nodes that reach only each other therefore decide nothing.
#pragma once

#include "control/confirmation/map_confirmation.h"
#include "control/membership/peer_selection.h"
#include "control/membership/scheduling_delay.h"
#include "io/loop/event_loop.h"
#include "io/peer/link_delay.h"
#include "replication/lease/lease_table.h"

namespace slotkv::control {

// A peer is suspected if it has answered no heartbeat that was sent within this time.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(600);
// Replaces it if this node used short leases at the peer's last answer. All heartbeats had then
// been answered promptly for seconds, so the silence is not that of a busy host.
inline constexpr Duration kShortSuspicionTimeout = std::chrono::milliseconds(350);
// A refusal counts only after this long, because the followers of a dead leader must begin their
// leaderless reads before its slots have a pending configuration.
inline constexpr Duration kRefusalDelay = 3 * replication::kFollowerCommitDelay;
// An answer travels with the peer's next heartbeat, so the last one is up to two intervals old.
inline constexpr Duration kFreshAnswerAge = replication::kHeartbeatInterval * 7 / 2;
// A node that hears only a minority of its peers waits this much longer before it acts, so that
// the other side of a network partition acts first.
inline constexpr Duration kMinorityDelay = std::chrono::milliseconds(1500);

// The current incarnation of another node.
struct WatchedPeer {
  Incarnation incarnation = 0;
  bool is_permanent = false;  // False for a controller that is watched only temporarily.
  bool is_follower = false;   // It is a voter of a slot that this node leads.
  bool hears_controller = false;
  bool has_short_timeout = false;  // See kShortSuspicionTimeout.
  // As of its last answer, so that the failover of one node does not postpone that of another.
  bool is_reconfiguring = false;
  // When its address first refused a connection, since its last heartbeat. The process has probably
  // exited. A firewall can refuse too, so a failover still waits for its lease.
  Instant refusal_time = Instant::max();
  bool has_refused = false;  // A round has begun at least kRefusalDelay after that.
  io::LinkDelay link_delay;
  Instant add_time;
  Instant answered_time = Instant::min();  // The send time of the last heartbeat it answered.
  std::optional<Instant> unanswered_time;  // The send time of its last heartbeat.
  Instant receive_time;                    // Of that heartbeat.
  replication::LeaseLength requested_lease = replication::LeaseLength::kLong;
};

class PeerLiveness {
 public:
  using Peers = absl::btree_map<NodeId, WatchedPeer>;

  PeerLiveness(Member self, io::EventLoop& loop);

  // Returns the nodes that have become peers or followers. Call it before any other method.
  std::vector<NodeId> SetMap(MapPointer map);
  // Call it once in every heartbeat interval. `is_healthy`: this node sends heartbeats.
  void BeginRound(bool is_healthy);
  // Makes `member` a peer for the next few seconds. Returns false if it is one already.
  bool AddTemporaryPeer(Member member);
  // Returns whether the refusal is new evidence.
  bool RecordRefusal(NodeId node);

  const protocol::SlotMap& GetMap() const { return *map_; }
  Peers& GetPeers() { return peers_; }
  const Peers& GetPeers() const { return peers_; }

  // Returns the time up to which silence counts. Leases never use it.
  Instant GetDetectionTime() const { return loop_.GetTime() - scheduling_delay_.GetAllowance(); }
  // Silence before this time says nothing about a peer: this node was paused or cut off.
  Instant GetObservationStartTime() const { return observation_start_time_; }
  bool HasJustAnswered(const WatchedPeer& peer) const {
    return !peer.has_refused && peer.answered_time > GetDetectionTime() - kFreshAnswerAge;
  }
  // Returns by how much the evidence about `peer` shortens kSuspicionTimeout. The result is
  // negative for a peer whose reconfiguration may delay its answers.
  Duration GetTimeoutReduction(const WatchedPeer& peer) const;
  // Returns whether a peer that is up has answered no heartbeat of the last `max_age`.
  bool HasLatePeer(Duration max_age) const;

  bool IsDataNode() const { return data_nodes_[self_.node]; }
  // Returns whether a peer has just answered, and that peer or this node is a data node.
  bool IsConnected() const;
  bool HasReachableMajority(Duration max_answer_age = kFreshAnswerAge) const;
  // Returns whether every peer that is not marked down has just answered. One may be a little
  // late, which is its own fault if it answers too soon to be marked down.
  bool HearsAllPeers() const;
  // Returns the delay that the heartbeats to most of the live peers have, and that this loop's own
  // work or lateness does not explain.
  Duration ComputeNetworkDelay() const;
  // Returns the permanent peers that are not marked down.
  std::vector<NodeId> ListLivePeers() const;
  // Empty unless IsConnected(): a node that hears nobody is itself the likely fault.
  std::vector<Member> ListSuspects() const;
  // Returns whether `node` is a peer that does not answer, whichever side is at fault.
  bool IsUnreachable(NodeId node) const;
  bool HearsPeer(NodeId node) const { return peers_.contains(node) && !IsUnreachable(node); }

 private:
  // Returns whether the silence of `peer` indicates a failure that the map does not have.
  bool IsAnswerExpected(NodeId node, const WatchedPeer& peer) const;

  Member self_;
  io::EventLoop& loop_;
  MapPointer map_;
  protocol::NodeSet data_nodes_;  // Of `map_`.
  Peers peers_;
  Instant last_round_time_;
  Duration busy_duration_{};  // The loop's total at that time.
  // The peak of the loop's busy time or lateness in one round. It halves in each later round.
  Duration own_delay_{};
  SchedulingDelay scheduling_delay_;
  Instant observation_start_time_;
  Instant temporary_peer_expiry_ = Instant::min();
};

}  // namespace slotkv::control
