// Moves blocks of slots between nodes, for the operations of placement.h.
#pragma once

#include <set>
#include <vector>

#include "protocol/slot_map.h"

namespace slotkv::control {

// In a target: a replica that has no node yet.
inline constexpr NodeId kVacancy = kMaxNodeCount;

// Consecutive slots with the same target.
struct Block {
  size_t first = 0;
  size_t last = 0;
  protocol::NodeList target;
  bool is_pinned = false;  // Its leader stays.

  size_t GetSlotCount() const { return last - first + 1; }
};

// Holds the targets of all slots and the load of each node. Threads: one at a time.
class Planner {
 public:
  Planner(const protocol::SlotMap& map, std::vector<Block> blocks,
          std::vector<NodeId> eligible_nodes, std::set<NodeId> evacuated_nodes);
  // An evacuated or misplaced replica goes to one of `nodes` only if no other node can hold it.
  void MarkFull(const std::set<NodeId>& nodes);
  // Such a replica never goes to one of `nodes`.
  void ExcludeReceivers(const std::set<NodeId>& nodes);

  // Gives the replicas of the evacuated nodes to eligible nodes. Returns whether any moved.
  bool MoveEvacuatedReplicas();
  // Moves the replicas that exceed the limit of their rack. Returns whether any moved.
  bool RepairRackViolations();
  void BalanceReplicas() { BalanceLoad(&NodeLoad::replicas, &Planner::MoveReplicasTo); }
  void BalanceLeaders() { BalanceLoad(&NodeLoad::leaders, &Planner::MoveLeadersTo); }

  // A slot with a vacancy keeps its target.
  void StoreTargets(protocol::SlotMap& map) &&;

 private:
  // The replicas, or the leaders, of one node.
  struct Load {
    double quota = 0;
    double count = 0;
    double tolerance = 0;
    bool is_filling = false;  // It was below the tolerance, and takes slots until it has its quota.

    double GetDeficit() const { return quota - count; }
  };

  struct NodeLoad {
    size_t rack_index = SIZE_MAX;
    bool is_eligible = false;
    bool is_full = false;
    bool is_excluded = false;
    Load replicas;
    Load leaders;
    std::vector<size_t> block_indexes;
  };

  // Returns how many slots should move from `donor` to `receiver`.
  static size_t GetTransferSize(const Load& donor, const Load& receiver);
  bool IsSmallCluster() const;
  void BalanceLoad(Load NodeLoad::*kind, bool (Planner::*move_to)(NodeId));
  void CountBlock(size_t index, bool is_added = true);

  // Shares what every node holds, except those that are down, among the eligible nodes. A rack's
  // share is limited by the rack rule, and the other racks get the rest.
  void ComputeQuotas(size_t rack_count);
  static void SetQuota(Load& load, double quota, double tolerance);

  // Returns whether `target` obeys the rules with `node` at `position`.
  bool CanHold(const protocol::NodeList& target, size_t position, NodeId node);

  // Retargets at most `slot_count` slots of a block. The other slots become a new block.
  void RetargetBlock(size_t index, size_t slot_count, const protocol::NodeList& target);
  void ReplaceReplica(size_t index, size_t position, NodeId node, size_t slot_count);

  // Returns how many slots `node` shares with the other replicas of `block`.
  double CountSharedSlots(const Block& block, NodeId node) const;

  // Returns the node with the largest deficit that may take the replica, or kNoNode. Ties go to a
  // node that shares few slots with the other replicas, so that a failed node's load spreads
  // evenly. In a large cluster, a random node almost always does.
  NodeId ChooseReceiver(const Block& block, size_t position);

  template <typename Predicate>
  bool ReplaceReplicas(Predicate must_replace);

  // Moves one range from the most loaded node that can give one.
  bool MoveReplicasTo(NodeId receiver);

  // Tries long blocks first, since each move splits the blocks on its path.
  bool MoveLeadersTo(NodeId receiver);

  // Finds the shortest path from `receiver` to a node that can give `min_size` leaders, in which
  // each node follows the next one in a block of at least `min_size` slots. Shifts leaders along
  // it.
  bool ShiftLeaders(NodeId receiver, size_t min_size);

  std::vector<NodeId> eligible_nodes_;
  std::set<NodeId> evacuated_nodes_;
  std::vector<Block> blocks_;
  std::vector<NodeLoad> nodes_ = std::vector<NodeLoad>(kVacancy + 1);  // By node ID.
  size_t max_replicas_per_rack_ = 1;
};

}  // namespace slotkv::control
