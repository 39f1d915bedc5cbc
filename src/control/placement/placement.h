// Chooses the target nodes of slots. Changes nothing in a map except its targets.
//
// A node is eligible if it is up and not draining. Eligible nodes get equal shares of replicas and
// of leaders, as far as the rack rule allows: a slot's replicas are in three different racks, or in
// two if only two have eligible nodes. The first placement follows the ring of replica_ring.h.
// Later changes move few replicas, in long ranges. The result depends only on the arguments.
#pragma once

#include <map>
#include <set>

#include "protocol/slot_map.h"

namespace slotkv::control {

// Places slots [0, map.initial_slot_count) on map.initial_nodes, then clears both fields.
// Requires: those nodes are registered.
void PlaceInitialSlots(protocol::SlotMap& map);

// Retargets the replicas of `nodes`, and no others. A replica stays if no node is eligible for it.
// It goes to one of `full_nodes` only if no other node is.
void EvacuateNodes(protocol::SlotMap& map, const std::set<NodeId>& nodes,
                   const std::set<NodeId>& full_nodes = {});

// Retargets the replica of each slot in `replicas` away from the given node: back to a voter
// outside the target if there is one, or else like EvacuateNodes(), but never to one of
// `excluded_nodes`. A voter that is draining is the last choice. Returns the number of replicas
// that moved.
size_t MoveReplicas(protocol::SlotMap& map, const std::map<SlotId, NodeId>& replicas,
                    const std::set<NodeId>& excluded_nodes, const std::set<NodeId>& full_nodes);

// Makes `node` a target again of those of `slots` that still lack a voter, in place of a learner.
// Returns whether any target changed.
bool ReturnReplicas(protocol::SlotMap& map, NodeId node, const std::set<SlotId>& slots);

// Retargets the replicas that violate the rack rule, if an eligible node outside `excluded_nodes`
// can hold them.
void RestoreRackRule(protocol::SlotMap& map, const std::set<NodeId>& excluded_nodes);

// Makes the given target node the preferred leader of each slot in `new_leaders`, then restores the
// balance of leader counts with slots outside `pinned_slots`. Omits the first step if the targets
// are too fragmented. Requires: `pinned_slots` includes those of `new_leaders`.
void ExchangeLeaders(protocol::SlotMap& map, const std::map<SlotId, NodeId>& new_leaders,
                     const std::set<SlotId>& pinned_slots);

// Returns a node that is neither up nor draining, or kNoNode.
NodeId FindUnavailableNode(const protocol::SlotMap& map);

enum class RebalanceGoal : uint8_t {
  kFewestMoves,  // Restores the ring only if that adds few moves.
  kFewestPeers,  // Restores the ring, which can move half of all replicas.
};

// Evacuates draining nodes, repairs violations of the rack rule, and moves replicas and leaders
// from eligible nodes above their share to those below it. A node that is down keeps its replicas.
// The ring is restored only if FindUnavailableNode() returns kNoNode.
void RebalanceSlots(protocol::SlotMap& map, RebalanceGoal goal = RebalanceGoal::kFewestMoves);

// Returns the mean number of nodes to or from which a node with replicas streams log entries.
double ComputeMeanPeerCount(const protocol::SlotMap& map);

}  // namespace slotkv::control
