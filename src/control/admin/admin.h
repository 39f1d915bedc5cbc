// Administration requests. Any node executes them; clients send `SLOTKV ADMIN <json>`.
//
// {"command": "status"} replies with
//   {"cluster_id": "...", "version": 12, "controller": 0 or null,
//    "healthy": true,    Every slot is healthy, no node is impaired, and etcd is available.
//    "problems": ["node 2 is down"],
//    "address_conflicts": [],  The problems of nodes that share a client address.
//    "settled": true,    Every slot is healthy, every replica and leader is on its target node,
//                        "map_confirmed" holds, and the quorum set is not changing.
//    "map_confirmed": true,  False once the map has awaited its quorum of nodes for 2 s.
//    "quorum_nodes": [0, 1, 2],  The nodes that count towards that quorum.
//    "node": 0,          The node that answers.
//    "applied_version": 12,  Of the map that all of its cores use.
//    "registered": true, It has registered.
//    "connected": true,  It hears a peer.
//    "metadata": "available", "unreachable", "uninitialized", "stale", "full" or "foreign",
//    "metadata_risk": "",  Not empty if the loss of one host ends the quorum of etcd, a member does
//                          not answer, or a certificate for etcd is about to expire.
//    "control": {...},   The costs of the node that answers; see docs/performance.md.
//    "unplaced_replicas": [[2, 310]],  [node, replicas that fit nowhere]; only on the controller.
//    "awaited_nodes": [2],  Initial nodes that have not registered.
//    "slots": {"total": 16384, "healthy": 16384, "degraded": 0, "unavailable": 0,
//              "reconfiguring": 0, "migrating": 0, "awaiting_leader_transfer": 0,
//              "rack_violations": 0},
//    "nodes": [{"id": 0, "address": "HOST:PORT", "peer_address": "HOST:PORT", "rack": "",
//               "state": "up", "down", "stopping", "suspended" or "unreachable",
//               "impairment": "" or a cause in docs/monitoring.md, "incarnation": 2,
//               "draining": false, "replicas": 16384, "leaders": 5461,
//               "target_replicas": 16384, "target_leaders": 5461}]}
// Each slot counts as one of healthy, degraded, unavailable and reconfiguring. A migrating slot has
// a live learner, or a voter outside its target. An unreachable node is up in the map, but does not
// answer this node.
//
// These requests reply as soon as the new targets are committed, with
// {"version": 13, "replica_moves": 164, "leader_moves": 55, "mean_peer_count": 4.4,
//  "planned_replicas": [[0, 12288], ...]}, which is by node. The status shows their progress.
//   {"command": "rebalance", "regroup": false}   "regroup" selects RebalanceGoal::kFewestPeers.
//   {"command": "cancel"}   Retargets every migrating slot to the nodes that hold it now.
//   {"command": "move-slots", "first": 0, "last": 163, "to": 3, "from": 0}   "from" is optional.
//   {"command": "drain", "node": 3}
//   {"command": "remove-node", "node": 3}   Requires: no slot names the node.
//
// {"command": "force-recover", "confirm": false, "holders": [[node, first slot, last slot], ...],
//  "holders_version": 12, "stopped_nodes": [1, 2], "accept_empty": false} changes nothing unless
// "confirm" is true. "holders" tells which nodes have a log of which slots (see
// server/digest_service.h). None of them may have restarted after map "holders_version". A slot
// without a holder is recovered only with "accept_empty". "stopped_nodes" asserts that the lost
// voters on these nodes have stopped, and must include all of them. Replies
//   {"version": 13, "confirmed": false, "slot_count": 20, "empty_slot_count": 0, "warning": "...",
//    "ranges": [{"first": 0, "last": 19, "lost_voters": [1, 2], "sources": [0], "empty": false}]}
// It also has "replaces_quorum": whether too few nodes run to confirm a map, so that the recovery
// makes them the quorum set.
// A confirmed request takes a few seconds, and fails if a lost voter turns out to be running.
//
// {"command": "restore-metadata", "force": false} replaces etcd's stale contents by the newest map
// of the nodes. Unless "force" is true, every voter's node and a quorum must have contributed
// their maps. Otherwise every running node must have, which takes a few seconds. The reply lists
// the contributors:
//   {"version": 1048588, "witnesses": [0, 1, 2]}
//
// An error with code kUnavailable may be retried; every request is idempotent.
#pragma once

#include <absl/status/statusor.h>

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "control/admin/liveness_records.h"
#include "control/confirmation/ack_exchange.h"
#include "control/controller.h"
#include "control/membership/peer_monitor.h"
#include "control/metadata/metadata_client.h"

namespace slotkv::control {

class AdminService {
 public:
  using ReplyCallback = Callback<void(absl::StatusOr<std::string>)>;

  // `monitor`, `acks` and `controller` are empty until the node has registered.
  AdminService(NodeId node, io::EventLoop& loop, const MapReplica& replica,
               MetadataClient& metadata, LivenessRecords& liveness,
               const std::optional<PeerMonitor>& monitor, const std::optional<AckExchange>& acks,
               const std::optional<Controller>& controller)
      : node_(node),
        loop_(loop),
        replica_(replica),
        metadata_(metadata),
        liveness_(liveness),
        monitor_(monitor),
        acks_(acks),
        controller_(controller) {}

  // Calls `on_done` later.
  void ExecuteRequest(const std::string& request, ReplyCallback on_done);
  // Returns the reply to "status" without "version", and without asking etcd first.
  nlohmann::json BuildStatus() const;
  void SetAppliedVersion(MapVersion version) { applied_version_ = version; }

 private:
  using JsonCallback = Callback<void(absl::StatusOr<nlohmann::json>)>;

  void ExecuteCommand(const nlohmann::json& request, JsonCallback on_done);
  // Commits the result of the request's MapCommand, unless `check_map` refuses the latest map.
  void ChangeMap(const nlohmann::json& request,
                 Callback<absl::Status(const protocol::SlotMap&)> check_map, JsonCallback on_done);
  void ConfirmRecovery(const nlohmann::json& request, JsonCallback on_done);
  void RestoreMetadata(bool is_forced, JsonCallback on_done);

  NodeId node_;
  io::EventLoop& loop_;
  const MapReplica& replica_;
  MetadataClient& metadata_;
  LivenessRecords& liveness_;
  const std::optional<PeerMonitor>& monitor_;
  const std::optional<AckExchange>& acks_;
  const std::optional<Controller>& controller_;
  MapVersion applied_version_ = 0;
  size_t request_count_ = 0;  // In progress.
};

}  // namespace slotkv::control
