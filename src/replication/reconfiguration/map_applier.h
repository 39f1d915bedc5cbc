#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "replication/cluster_view.h"
#include "replication/core_services.h"
#include "replication/layers.h"

namespace slotkv::replication {

// Applies each new map to the slots that it affects, a few slots at a time.
class MapApplier {
 public:
  MapApplier(const CoreServices& core, ReadGate& read_gate, ClusterView& cluster, LogLayer& log,
             LeaseLayer& leases, RoleLayer& roles)
      : core_(core),
        read_gate_(read_gate),
        cluster_(cluster),
        log_(log),
        leases_(leases),
        roles_(roles) {}

  // Makes the replica of `slot`, and the slot's route, follow the current map. It creates the
  // replica, changes its epoch or role, or deletes it.
  void ApplyMapToSlot(SlotId slot);

  // Applies the map to `slot` if its replica is older than `epoch`. Returns false if that map has
  // yet to arrive from `source`.
  bool AdvanceToEpoch(SlotId slot, Epoch epoch, NodeId source);

  // Queues `map`, in place of any map whose application has not begun.
  void Enqueue(std::shared_ptr<const protocol::SlotMap> map) { next_map_ = std::move(map); }

  // Applies the queued map until `should_yield` returns true. Returns whether work remains.
  bool ContinueApplication(absl::FunctionRef<bool()> should_yield);

 private:
  void BeginNextMap();
  // Finds the slots from `next_slot_` that share a range in this map and one in the previous map,
  // and skips them if they need no visit. A range grows with each activation of adjacent slots.
  void BeginNextRun();
  void BeginEpoch(Replica& replica, const protocol::SlotAssignment& assignment);
  void UpdateLeadership(Replica& replica, const protocol::SlotAssignment& assignment);
  // Returns whether a leader that serves reads can go on doing so in the pending epoch. No other
  // process can have committed an entry, since this one leads the active configuration too.
  bool SucceedsItself(const protocol::SlotAssignment& assignment) const;
  // Stops the readers of the replica's epoch, unless they may continue in the new one. That
  // precedes this node's answer to any seal.
  void LeaveEpoch(Replica& replica, const protocol::SlotAssignment& assignment);
  // Returns the voters whose heartbeat replies support this leader. The leader itself, which never
  // supports itself, stands in for a missing one.
  //
  // A successor awaits the support that the voters of the configuration that it seals have given.
  // That is the active one or, if it was activated without this leader's knowledge, the pending
  // one. A supporter must therefore be a voter of both.
  std::array<NodeId, 2> GetSupporters(const Leadership& leadership,
                                      const protocol::SlotAssignment& assignment) const;
  void UpdateRoute(SlotId slot, const protocol::SlotAssignment& assignment);
  void DropReplicaIfIdle(Replica& replica);

  const CoreServices core_;
  ReadGate& read_gate_;
  ClusterView& cluster_;
  LogLayer& log_;
  LeaseLayer& leases_;
  RoleLayer& roles_;
  std::shared_ptr<const protocol::SlotMap> previous_map_;
  std::shared_ptr<const protocol::SlotMap> next_map_;
  bool is_applying_ = false;
  std::vector<NodeId> changed_nodes_;
  size_t next_slot_ = 0;
  size_t run_end_ = 0;
  // Of the ranges that contain the run, in the current map and in `previous_map_`.
  size_t range_index_ = 0;
  size_t previous_range_index_ = 0;
};

}  // namespace slotkv::replication
