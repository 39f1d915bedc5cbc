// Heartbeats, the leases that they carry, and the peers that this node suspects.
//
// The peers of a node are the nodes with which it shares a slot, and its neighbors in the order of
// node IDs. It also watches the controller while it has something to report.
//
// Only data nodes count towards a majority: those that an active configuration names, and the
// witnesses among the targets. New nodes that reach only each other therefore decide nothing.
#pragma once

#include <absl/container/btree_map.h>

#include "control/agent.h"
#include "control/membership/data_nodes.h"
#include "control/membership/link_quality.h"
#include "control/membership/scheduling_delay.h"
#include "control/messages.h"
#include "control/metadata/etcd_continuity.h"
#include "control/metadata/map_store.h"

namespace slotkv::control {

// A peer is suspected if it has answered no heartbeat that was sent within this time.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(600);
// A node that hears only a minority of its peers waits this much longer before it acts, so that
// the other side of a network partition acts first.
inline constexpr Duration kMinorityDelay = std::chrono::milliseconds(1500);

// Returns the nodes that are first in line for the controller role: the controller's successors in
// the order of node IDs that are up.
std::vector<NodeId> ListStandbys(const protocol::SlotMap& map);

class PeerMonitor {
 public:
  // `stored_map` is that of the data directory, or null.
  PeerMonitor(Member self, const AgentContext& context, MapPointer stored_map);

  // Call it before `map` is published to the cores, and before any other method.
  void SetMap(MapPointer map);
  void OnMapApplied(MapVersion version);

  // While `is_healthy` is false, or the host is unhealthy, no heartbeat is sent or answered.
  void SetHealthy(bool is_healthy) { is_healthy_ = is_healthy; }
  void SetControlling(bool is_controlling) { is_controlling_ = is_controlling; }
  // A witness has been a voter with its present data directory, and has kept its maps since.
  void SetWitness(bool is_witness) { is_witness_ = is_witness; }
  // Call it once in every heartbeat interval.
  void UpdateMapConfirmation(const EtcdContinuity& continuity);

  // Call it once in every heartbeat interval.
  void SendHeartbeats();
  // Sends a heartbeat that `node` answers at once, if it is a peer.
  void ProbePeer(NodeId node);
  void RequestConfirmation();
  void HandleHeartbeat(Member sender, const Heartbeat& heartbeat);

  bool IsDataNode() const { return IsDataNode(self_.node, is_witness_); }
  // Returns whether a peer has just answered, and that peer or this node is a data node.
  bool IsConnected() const;
  bool HearsMajority() const;
  // Returns whether the map may be the base of a new configuration. Otherwise etcd may have been
  // rolled back to a map whose successors only silent nodes have stored. `latest_map` may have
  // marked further nodes down.
  bool IsMapConfirmed(const protocol::SlotMap& latest_map) const;
  // Returns whether nodes that miss the successors of `latest_map` would not confirm their own map.
  // They disregard a single absent node, so this needs a second one that they know.
  bool HasSecondWitness(const protocol::SlotMap& latest_map) const;
  // Returns whether a peer has just answered with a map version above `version`.
  bool HearsNewerMap(MapVersion version) const;
  // Returns whether every peer that is not marked down has just answered.
  bool HearsAllPeers() const;
  // Returns whether the links to most peers are lossy.
  bool HasLossyNetwork() const;
  // Empty unless IsConnected(): a node that hears nobody is itself the likely fault.
  std::vector<Member> ListSuspects() const;
  // Returns whether `node` is a peer that does not answer, whichever side is at fault.
  bool IsUnreachable(NodeId node) const;
  bool HearsPeer(NodeId node) const { return peers_.contains(node) && !IsUnreachable(node); }

  size_t GetPeerCount() const { return peers_.size(); }
  uint64_t GetSentHeartbeatCount() const { return sent_heartbeat_count_; }

  Member GetController() const { return map_->controller; }
  // Watches the controller for the next few seconds, if it is not a peer anyway.
  void WatchController();
  // Returns for how long the watched controller has not been heard working.
  Duration GetControllerSilence() const;
  // Returns a peer that hears the controller if this node does not, and kNoNode otherwise.
  NodeId FindControllerRelay() const;

 private:
  struct Peer {
    Incarnation incarnation = 0;
    bool is_permanent = false;  // False for a controller that is watched only temporarily.
    bool is_follower = false;   // It is a voter of a slot that this node leads.
    bool hears_controller = false;
    bool is_witness = false;
    bool hears_second_witness = false;
    bool has_confirmed_map = false;
    LinkQuality link_quality;
    Instant add_time;
    Instant answered_time = Instant::min();  // The send time of the last heartbeat it answered.
    MapVersion answer_version = 0;           // The map version in that answer.
    // The latest `answered_time` for each version that the cores have not applied. While maps keep
    // arriving, a busy core may never have applied the version of the last answer.
    absl::btree_map<MapVersion, Instant> deferred_support_times;
    std::optional<Instant> unanswered_time;  // The send time of its last heartbeat.
  };

  bool IsHealthy() const { return is_healthy_ && host_.IsHealthy(); }
  // Returns the time up to which silence counts. Leases never use it.
  Instant GetDetectionTime() const;
  bool HasJustAnswered(const Peer& peer) const;
  bool IsDataNode(NodeId node, bool is_witness) const {
    return data_nodes_.HasVoter(node) || (is_witness && data_nodes_.HasVoterOrTarget(node));
  }
  // Returns whether this node hears most data nodes as witnesses, or all nodes that have replicas.
  bool HearsEnoughWitnesses() const;
  // Returns whether both the silent nodes and the others could seal some slot of `map`, so that the
  // former may have replaced its configuration. Until the marks are complete, one silent node
  // counts as two.
  bool HasContestedSlot(const protocol::SlotMap& map) const;
  // Returns whether this node is a witness with a vote, and hears a node whose absence the other
  // voters would count.
  bool HearsSecondWitness(const protocol::SlotMap& map) const;
  bool WatchesAllDataNodes() const;
  bool IsMarkedDown(NodeId node) const;
  bool HearsController() const;
  void SendHeartbeat(NodeId node, Peer& peer, HeartbeatKind kind);
  void SendConfirmationRound();
  void RecordClocks(Member sender, const Heartbeat& heartbeat, bool is_answer);
  void RecordSupport(NodeId node, Peer& peer);

  Member self_;
  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  replication::LeaseTable& leases_;
  AgentHost& host_;
  MapPointer map_;
  DataNodes data_nodes_;  // Of `map_`.
  MapVersion applied_version_ = 0;
  absl::btree_map<NodeId, Peer> peers_;
  uint64_t sent_heartbeat_count_ = 0;
  bool is_healthy_ = true;
  bool is_controlling_ = false;
  bool is_witness_ = false;
  MapPointer shared_map_;  // The latest one that another witness with a vote has stored, or null.
  bool hears_second_witness_ = false;  // For `map_`.
  bool knows_silent_nodes_ = false;  // It watches them, or the map has had time to mark them down.
  Instant map_confirmation_time_ = Instant::min();
  MapVersion confirmed_version_ = 0;
  std::bitset<kMaxNodeCount> down_at_confirmation_;
  Instant map_confirmation_expiry_ = Instant::min();
  Instant restore_time_ = Instant::min();  // When the map was last restored by an operator.
  MapVersion restored_version_ = 0;        // At `restore_time_`.
  uint32_t round_index_ = 0;
  Instant last_round_time_;
  SchedulingDelay scheduling_delay_;
  // Silence before this time says nothing about a peer: this node was paused or cut off.
  Instant observation_start_time_;
  Instant controller_watch_start_time_;
  Instant controller_watch_end_time_ = Instant::min();
  Instant controller_answered_time_ = Instant::min();
  Instant last_confirmation_time_;
  std::unique_ptr<io::Timer> confirmation_timer_;
};

}  // namespace slotkv::control
