// The controller's step from a map, the replicas' reports and the time to the next map. No I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>

#include "protocol/slot_map.h"
#include "protocol/slot_report.h"

namespace slotkv::control {

// At most this many slots change their leader for balance in each interval. Each round holds writes
// and redirects every client, so the rounds are large and rare.
inline constexpr size_t kLeaderTransferBatchSize = 2048;
inline constexpr Duration kLeaderTransferInterval = std::chrono::seconds(1);
// An unproven node gets its leaderships in this many rounds.
inline constexpr size_t kUnprovenTransferRoundCount = 8;

// Promotions, and the handover of a stopping node, begin for this many slots in each interval. A
// node that reconfigures thousands of slots at once holds the writes of each until all are done.
inline constexpr size_t kPlannedChangeBatchSize = 512;
inline constexpr Duration kPlannedChangeInterval = std::chrono::milliseconds(25);

// Slots that change together get one epoch, which keeps their range in one piece. So the ready
// slots at the start of a range wait this long for the rest of it.
inline constexpr Duration kMaxPromotionDelay = std::chrono::seconds(2);
// A ready slot that follows one that is not ready waits this long, since it splits its range twice.
inline constexpr Duration kMaxScatteredPromotionDelay = std::chrono::seconds(8);
// It waits as long again for each this many gaps. Thousands of ranges take megabytes on every node.
inline constexpr size_t kGapsPerScatteredDelay = 64;

// Two voters that are marked down have this long to activate their pending configuration.
inline constexpr Duration kPairActivationTimeout = std::chrono::seconds(8);

class Reconciler {
 public:
  // A node that is not up, and has not regained its votes since it failed `repair_delay` ago, has
  // its replicas retargeted.
  explicit Reconciler(Duration repair_delay) : repair_delay_(repair_delay) {}

  // Remembers the reports that concern the latest configurations in `map`.
  void RecordReports(const protocol::SlotMap& map, std::span<const protocol::SlotReport> reports,
                     Instant now);

  // Updates the targets and configurations of `map`, whose version is the one that will publish
  // them. The caller may discard the result: no state here depends on its being committed.
  // Returns when to reconcile again if no report arrives and the map does not change.
  // A repair avoids `full_nodes`.
  Instant Reconcile(protocol::SlotMap& map, Instant now, const std::set<NodeId>& full_nodes = {});

  // See SuspensionPolicy::ListUnprovenNodes().
  void SetUnprovenNodes(std::set<NodeId> nodes) { unproven_nodes_ = std::move(nodes); }

  // Call it for each map while another node is the controller, so that the repair delay continues
  // if this one takes the role.
  void ObserveFailures(const protocol::SlotMap& map, Instant now) {
    repaired_slots_.clear();
    UpdateFailures(map, now);
  }

 private:
  struct RecordedReport {
    protocol::SlotReport report;
    Epoch active_epoch = 0;  // When it was recorded.
    Instant first_time;
    Instant last_time;
  };

  struct Failure {
    Instant start_time;
    bool has_returned = false;  // After its repair began. Only the first return cancels the repair.
    std::optional<Instant> return_time;  // Set while the node is up.
  };

  void EraseObsoleteReports(const protocol::SlotMap& map, Instant now);
  void UpdateFailures(const protocol::SlotMap& map, Instant now);
  Instant RepairFailedNodes(protocol::SlotMap& map, Instant now,
                            const std::set<NodeId>& full_nodes);
  // Replaces one failed target of each slot that its last voter could continue with any partner,
  // and records the original target. Returns when the next such slot is due.
  Instant RetargetStoppedSlots(protocol::SlotMap& map, Instant now,
                               const std::set<NodeId>& full_nodes) const;
  // Restores each original target whose nodes are all up. Forgets one that lacks only a node whose
  // repair delay has passed, or that has a draining node.
  void RestoreOriginalTargets(protocol::SlotMap& map, Instant now) const;
  void RecordRepairedSlots(const protocol::SlotMap& map, const std::set<NodeId>& nodes);
  // Gives a node that is up again the replicas that have not been rebuilt yet. It catches up on
  // them faster than another node can copy them.
  void CancelRepairsOfReturnedNodes(protocol::SlotMap& map);
  // Returns the nodes in racks that have had no target while this node was the controller.
  std::set<NodeId> ListNodesOfNewRacks(const protocol::SlotMap& map);
  // Replaces the pending configurations that have exceeded kPairActivationTimeout. Returns when the
  // next one does.
  Instant ReplaceFailedPairs(protocol::SlotMap& map, Instant now);
  // Returns the slot before which the reports of `type` in `range` take effect now. Lowers
  // `next_step_time` to when more of them do.
  size_t FindDueEnd(const protocol::SlotRange& range, protocol::SlotReport::Type type, Instant now,
                    Instant& next_step_time) const;
  // Returns for how many slots a planned change may begin. Batches that a slow etcd has delayed
  // begin together.
  size_t GetChangeBudget(Instant now) const;
  // Returns how many slots each unproven node may begin to lead in one round.
  std::map<NodeId, size_t> ComputeUnprovenBudgets(const protocol::SlotMap& map) const;
  Instant ReconcileRanges(protocol::SlotMap& map, Instant now);

  Duration repair_delay_;
  absl::btree_map<std::tuple<SlotId, protocol::SlotReport::Type, NodeId>, RecordedReport> reports_;
  std::map<NodeId, Failure> failures_;
  std::map<Epoch, Instant> pair_deadlines_;
  std::map<NodeId, std::set<SlotId>> repaired_slots_;  // Those of each node before its repair.
  std::set<std::string> used_racks_;
  std::set<NodeId> unproven_nodes_;
  Instant next_transfer_time_ = Instant::min();
  Instant next_change_time_ = Instant::min();  // Of planned changes.
  bool has_deferred_changes_ = false;
};

}  // namespace slotkv::control
