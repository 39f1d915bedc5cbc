// Tells a forced recovery whether the voters that it would discard are still running.
//
// A node that is marked down may only be beyond a network partition, where it can serve a slot with
// a second voter (see PairFailover). While a slot seems to need recovery, each such node, and each
// node that hears it, keeps changing that node's record in etcd. See
// journal/decisions/control/partitions.md.
#pragma once

#include <list>
#include <set>

#include "control/agent.h"
#include "control/membership/peer_liveness.h"
#include "control/metadata/metadata_store.h"

namespace slotkv::control {

class LivenessRecords {
 public:
  using NodesCallback = Callback<void(absl::StatusOr<std::set<NodeId>>)>;

  LivenessRecords(const AgentOptions& options, const AgentContext& context);

  // Call it once in every heartbeat interval.
  void RenewRecords(const protocol::SlotMap& map, const PeerLiveness& peers);

  // Calls `on_done` with the nodes whose records change within the next few seconds.
  void FindRunningNodes(NodesCallback on_done);

 private:
  using Records = std::map<NodeId, std::string>;

  std::string GetKey(size_t node) const;
  void ReadRecords(Callback<void(absl::StatusOr<Records>)> on_done);
  void CompareRecords(Records previous_records, NodesCallback on_done);

  NodeId node_;
  std::string key_prefix_;
  io::EventLoop& loop_;
  MetadataStore& store_;
  size_t round_count_ = 0;
  std::set<NodeId> previous_lost_nodes_;  // At the previous renewal.
  std::list<std::unique_ptr<io::Timer>> observation_timers_;
};

}  // namespace slotkv::control
