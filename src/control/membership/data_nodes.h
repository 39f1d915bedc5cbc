// The nodes that a slot map gives replicas. No I/O.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

class DataNodes {
 public:
  DataNodes() = default;
  explicit DataNodes(const protocol::SlotMap& map) {
    for (const protocol::SlotRange& range : map.ranges) {
      for (const Member voter : range.assignment.active.voters) voters_.set(voter.node);
      for (const NodeId node : range.assignment.target) targets_.set(node);
    }
    is_cluster_new_ = voters_.none();
  }

  // Returns whether no slot has been activated yet.
  bool IsClusterNew() const { return is_cluster_new_; }

  const protocol::NodeSet& GetVoters() const { return voters_; }
  const protocol::NodeSet& GetTargets() const { return targets_; }

  // Returns whether an active configuration names `node`, in any incarnation. In a new cluster,
  // this holds for every node.
  bool HasVoter(NodeId node) const { return is_cluster_new_ || voters_[node]; }
  bool HasVoterOrTarget(NodeId node) const { return HasVoter(node) || targets_[node]; }

 private:
  bool is_cluster_new_ = false;
  protocol::NodeSet voters_;
  protocol::NodeSet targets_;
};

}  // namespace slotkv::control
