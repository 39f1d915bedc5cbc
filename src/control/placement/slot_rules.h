// The controller's rules for one slot, as pure functions.
//
// `map` is the map under construction: it has the node states to act on, and its version is the
// epoch of any configuration that these functions create.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "protocol/slot_map.h"
#include "protocol/slot_report.h"

namespace slotkv::control {

// Returns the next assignment, or nullopt if `assignment` stays. In order of precedence, it
// activates the pending configuration, replaces failed voters, or promotes learners.
// `reports` are all that the slot has had since its last activation and that still apply.
// Of two equal successors to a leader, the one with the lower `led_slot_counts[node]` is chosen.
std::optional<protocol::SlotAssignment> ReconcileSlot(const protocol::SlotMap& map,
                                                      const protocol::SlotAssignment& assignment,
                                                      std::span<const protocol::SlotReport> reports,
                                                      std::span<const size_t> led_slot_counts = {});

// Returns whether the slot keeps all of its voters while the result of ReconcileSlot() is deferred,
// because that only promotes a learner or replaces a node that is stopping.
bool IsChangePlanned(const protocol::SlotMap& map, const protocol::SlotAssignment& assignment,
                     std::span<const protocol::SlotReport> reports);

// Returns the assignment that makes the preferred leader lead, or nullopt if it leads, cannot
// lead or has not been reported ready.
// Requires: ReconcileSlot() returned nullopt.
std::optional<protocol::SlotAssignment> TransferLeadership(
    const protocol::SlotMap& map, const protocol::SlotAssignment& assignment,
    std::span<const protocol::SlotReport> reports);

// Returns whether the latest configuration has only active voters that are marked down. They may
// serve beyond a network partition (see PairFailover), so ReconcileSlot() does not replace them.
bool IsLeftToDownVoters(const protocol::SlotMap& map, const protocol::SlotAssignment& assignment);

// Returns whether too few of the active voters are live to seal the slot without a cold start.
bool HasLostQuorum(const protocol::SlotMap& map, const protocol::SlotAssignment& assignment);

// Returns whether the answers of the voters that satisfy `can_answer` complete a seal of `active`.
bool CanSeal(const protocol::Configuration& active, absl::FunctionRef<bool(Member)> can_answer);

// Returns the nodes that are up and may hold the slot.
protocol::NodeList ListLiveHolders(const protocol::SlotMap& map,
                                   const protocol::SlotAssignment& assignment);

// Returns the assignment that recovers the slot from `sources`, or nullopt without two live nodes.
std::optional<protocol::SlotAssignment> ForceRecovery(const protocol::SlotMap& map,
                                                      protocol::SlotAssignment assignment,
                                                      const protocol::NodeList& sources);

// Unless `node` is a recovery source, adds it, if necessary in place of the oldest one.
void AddRecoverySource(protocol::SlotAssignment& assignment, NodeId node);

}  // namespace slotkv::control
