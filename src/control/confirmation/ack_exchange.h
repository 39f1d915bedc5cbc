// Carries the acknowledgements of slot maps between nodes.
//
// A node acknowledges each map that it stores to the controller, which answers once the map is
// confirmed. So do its peers. If the answer is late, the node also writes its
// acknowledgement to etcd, so that the sides of a network partition form a quorum together.
#pragma once

#include <absl/container/btree_map.h>

#include "control/agent.h"
#include "control/metadata/metadata_client.h"

namespace slotkv::control {

class AckExchange {
 public:
  AckExchange(Member self, const AgentOptions& options, const AgentContext& context,
              MapReplica& replica, MetadataClient& metadata);

  // Call it once the map with `stamp` is durable.
  void AcknowledgeMap(protocol::MapStamp stamp);
  void HandleAck(const MapAck& ack);
  // Tells `node` the confirmed map, if its version exceeds `known_version`.
  void SendNoticeIfNewer(NodeId node, MapVersion known_version);
  // Answers the nodes that wait. Call it whenever a later map is confirmed.
  void OnMapConfirmed();
  // Call it once in every heartbeat interval.
  void ExchangeRecordsIfDue();

  // Returns this node's acknowledgement if its answer is overdue.
  std::optional<MapAck> FindUnansweredAck() const;
  // Returns whether this node has waited so long for a confirmation that a quorum must be missing.
  bool IsStalled() const;

 private:
  MapAck BuildAck() const;
  // Returns for how long `stored_map_` has been unconfirmed without any progress.
  Duration GetWaitDuration() const;
  std::string GetKey(size_t node) const;
  void ExchangeRecords(bool should_read);

  Member self_;
  std::string key_prefix_;
  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  MetadataStore& store_;
  MapReplica& replica_;
  MetadataClient& metadata_;
  protocol::MapStamp stored_map_;
  Instant wait_start_time_;
  absl::btree_map<NodeId, MapVersion> awaited_versions_;  // Of the nodes that await an answer.
  Instant last_exchange_time_ = Instant::min();
  bool is_exchanging_ = false;
  bool is_refreshing_ = false;
};

}  // namespace slotkv::control
