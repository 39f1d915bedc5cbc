// Which nodes must store a slot map before it takes effect. Pure functions.
//
// Invariant: any two quorums of a QuorumSet share a node that has lost no map between its two
// acknowledgements, provided that at most a third of the nodes with slots, or one node, has an old
// or empty disk, and that those are no majority of the set.
#pragma once

#include "protocol/slot_map.h"

namespace slotkv::control {

// A restored or forced map skips this many versions, so that it reuses none that was lost.
inline constexpr MapVersion kRestoreVersionGap = MapVersion{1} << 33;

// Returns the nodes that should form the quorum set of `map`: those that have a vote and are not
// marked down. Other running nodes, then `reachable_nodes` that are marked down, and then failed
// voters of the present set fill the set up to three nodes and to a majority of the nodes that have
// a vote. Of three or more racks, one with exactly half of the set omits a node.
protocol::NodeSet SelectQuorumNodes(const protocol::SlotMap& map,
                                    const protocol::NodeSet& reachable_nodes = {});

// Returns whether `map` has one quorum set, which suits its slots and has no restarted node.
bool HasFinalQuorumSet(const protocol::SlotMap& map);

// Returns the quorum sets of `map`, which are derived from its slots if it has no lineage.
std::vector<protocol::QuorumSet> GetQuorumSets(const protocol::SlotMap& map);

// Returns the union of the quorum sets of `map`.
protocol::NodeSet GetQuorumNodes(const protocol::SlotMap& map);

// Returns whether `holders` are a quorum of each set of `map`. `restarted_holders` are those whose
// process is not the one that `map` names.
bool HasQuorum(const protocol::SlotMap& map, const protocol::NodeSet& holders,
               const protocol::NodeSet& restarted_holders = {});

// If `next` has a cluster's first registration, of one of three initial nodes, makes the other two
// its quorum set. A set of three new processes would need all of them. Two branches that differ in
// this set are still exclusive: each registers all three nodes, two of which have the other's map.
void OmitFirstInitialNode(const protocol::SlotMap& base, protocol::SlotMap& next);

// Adds each node of `sets` whose process differs between `base` and `next` to `restarted_nodes`.
void MarkRestartedNodes(const protocol::SlotMap& base, const protocol::SlotMap& next,
                        std::vector<protocol::QuorumSet>& sets);

// Makes `nodes` the only quorum set of `map`. Only an operator may request this: it discards any
// confirmed map that only other nodes have stored.
void OverrideQuorum(protocol::SlotMap& map, const protocol::NodeSet& nodes);

}  // namespace slotkv::control
