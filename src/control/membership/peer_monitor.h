// Sends and answers heartbeats, and passes their contents to the components that use them.
#pragma once

#include "control/agent.h"
#include "control/membership/cluster_activity.h"
#include "control/membership/controller_watch.h"
#include "control/membership/deferred_support.h"
#include "control/membership/peer_liveness.h"
#include "control/messages.h"

namespace slotkv::control {

class PeerMonitor {
 public:
  PeerMonitor(Member self, const AgentContext& context);

  // Call it before any other method.
  void SetStoredMap(MapPointer map);
  // Call it before the cores get the map.
  void SetPublishedVersion(MapVersion version) { published_version_ = version; }
  void OnMapApplied(MapVersion version) { support_.OnMapApplied(version); }

  // While `is_healthy` is false, or the host is unhealthy, no heartbeat is sent or answered.
  void SetHealthy(bool is_healthy) { is_healthy_ = is_healthy; }
  void SetControlling(bool is_controlling) { is_controlling_ = is_controlling; }
  // Call it for each load report of this node.
  void RecordOwnRates(const protocol::RequestRates& rates);

  // Call it once in every heartbeat interval.
  void SendHeartbeats();
  // Sends a heartbeat that `node` answers at once, if it is a peer.
  void ProbePeer(NodeId node);
  // Watches the controller for the next few seconds, if it is not a peer anyway.
  void WatchController();
  void RequestConfirmation();
  // The address of `node` has refused a connection. Returns whether that is new evidence.
  bool RecordRefusal(NodeId node) { return liveness_.RecordRefusal(node); }
  void HandleHeartbeat(Member sender, const Heartbeat& heartbeat);

  ClusterActivity& GetActivity() { return activity_; }
  const PeerLiveness& GetLiveness() const { return liveness_; }
  const ControllerWatch& GetControllerWatch() const { return controller_watch_; }
  uint64_t GetSentHeartbeatCount() const { return sent_heartbeat_count_; }

 private:
  bool IsHealthy() const { return is_healthy_ && host_.IsHealthy(); }
  void SendHeartbeat(NodeId node, WatchedPeer& peer, HeartbeatKind kind);
  void SendConfirmationRound();
  bool HasRecentWrites() const;
  // A short lease lapses if its renewal is late by about 100 ms, as it is on a busy host or while
  // the cores apply a map. It is used only where writes would wait for a failover.
  replication::LeaseLength SelectLeaseLength() const;
  void PostponeShortLeases();
  void RecordClocks(Member sender, const Heartbeat& heartbeat, bool is_answer);
  // Requires: `sender` is a peer, and `answer` echoes a later heartbeat than its previous answer.
  void RecordAnswer(Member sender, const Heartbeat& answer);

  Member self_;
  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  replication::LeaseTable& leases_;
  AgentHost& host_;
  MapPointer map_;  // The stored one.
  MapVersion published_version_ = 0;
  ClusterActivity activity_;
  PeerLiveness liveness_;
  ControllerWatch controller_watch_;
  DeferredSupport support_;
  uint64_t sent_heartbeat_count_ = 0;
  bool is_healthy_ = true;
  bool is_controlling_ = false;
  Instant write_time_ = Instant::min();
  Instant short_lease_start_time_ = Instant::max();
  Instant last_confirmation_time_;
  std::unique_ptr<io::Timer> confirmation_timer_;
};

}  // namespace slotkv::control
