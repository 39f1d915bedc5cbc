#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/cluster_view.h"
#include "replication/replicator_host.h"
#include "replication/stream/peer.h"

namespace slotkv::replication {

// The cores of other nodes that one core has exchanged messages with. A Peer is never removed.
class PeerTable {
 public:
  PeerTable(ReplicatorHost& host, const ClusterView& cluster, size_t link_window_bytes)
      : host_(host), cluster_(cluster), link_window_bytes_(link_window_bytes) {}

  // Returns the core of another node that owns `slot`, or null if `node` is not in the map.
  Peer* FindPeer(NodeId node, SlotId slot);
  Peer& GetPeer(io::PeerEndpoint endpoint);

  // Returns nullopt if `process` is new and every ID is in use.
  std::optional<PeerProcessId> GetOrAssignId(PeerProcess process);
  const PeerProcess& GetProcess(PeerProcessId id) const { return processes_[id]; }

  size_t GetSize() const { return peers_.size(); }
  template <typename Visitor>
  void VisitPeers(Visitor visit) {
    for (auto& [endpoint, peer] : peers_) visit(peer);
  }

 private:
  ReplicatorHost& host_;
  const ClusterView& cluster_;
  const size_t link_window_bytes_;
  std::map<io::PeerEndpoint, Peer> peers_;
  std::vector<PeerProcess> processes_;  // By ID.
  std::map<PeerProcess, PeerProcessId> process_ids_;
};

}  // namespace slotkv::replication
