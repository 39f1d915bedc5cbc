// The controller role, which every node can take: it collects reports, commits the next map and
// pushes it to the other nodes. Two controllers at once are harmless, since each commit is a
// compare-and-swap on the map version.
#pragma once

#include "control/membership/failure_detector.h"
#include "control/membership/peer_monitor.h"
#include "control/membership/suspension_policy.h"
#include "control/metadata/metadata_client.h"
#include "control/placement/leader_balancer.h"
#include "control/placement/load_table.h"
#include "control/placement/reconciler.h"
#include "control/placement/space_balancer.h"

namespace slotkv::control {

// Of the steps that this process has run in the controller role.
struct ControllerStatistics {
  uint64_t step_count = 0;
  Duration total_step_duration{};
  Duration longest_step_duration{};
};

class Controller {
 public:
  Controller(Member self, const AgentOptions& options, const AgentContext& context,
             MapReplica& replica, MetadataClient& metadata, PeerMonitor& monitor);

  // Call it once in every heartbeat interval. Takes the role if its holder is silent.
  void CheckRole();
  void OnMapChanged();
  void OnMapConfirmed();

  void RecordReport(const FailureReport& report);
  void RecordReport(const SlotReportBatch& batch);
  void RecordLoad(Member sender, protocol::LoadReport report);

  const ControllerStatistics& GetStatistics() const { return statistics_; }

  // Returns, by node, the refused replicas that fit nowhere else. Empty without the role.
  std::map<NodeId, size_t> CountUnplacedReplicas() const {
    return space_balancer_.CountUnplacedReplicas(*replica_.GetMap(), loop_.GetTime());
  }

  // Commits nothing more.
  void Stop() { is_stopped_ = true; }

 private:
  bool HoldsRole() const { return replica_.GetMap()->controller == self_; }
  bool ShouldTakeRole() const;
  void ScheduleStep(Instant time);
  void RunStep();
  // Changes the targets of `next` for load and for space. Returns the nodes that are full.
  std::set<NodeId> RetargetSlots(protocol::SlotMap& next, Instant now);
  void FinishCommit(const MapPointer& base, const absl::Status& status);
  void PushMap(const protocol::SlotMap& base);

  Member self_;
  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  MapReplica& replica_;
  MetadataClient& metadata_;
  PeerMonitor& monitor_;
  const PeerLiveness& liveness_;
  FailureDetector detector_;
  SuspensionPolicy suspensions_{monitor_.GetActivity()};
  LoadTable loads_;
  std::optional<LeaderBalancer> leader_balancer_;  // Empty if it is disabled.
  SpaceBalancer space_balancer_;
  Reconciler reconciler_;
  ControllerStatistics statistics_;
  protocol::NodeSet reachable_down_nodes_;  // They are marked down, but answer heartbeats.
  bool is_committing_ = false;
  bool is_stopped_ = false;
  Instant step_time_;  // When `step_timer_` expires, if it is active.
  Instant earliest_step_time_ = Instant::min();
  std::unique_ptr<io::Timer> step_timer_;
};

}  // namespace slotkv::control
