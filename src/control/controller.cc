#include "control/controller.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "control/admin/cluster_status.h"
#include "control/metadata/map_relay.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::NodeState;
using protocol::SlotMap;
using protocol::SlotReport;
using namespace std::chrono_literals;

// Between the takeover attempts of consecutive standbys.
constexpr Duration kTakeoverStagger = 200ms;
constexpr int kNonStandbyRankCount = 4;
// A controller that cannot reach etcd for this long lets another node take over.
constexpr Duration kMaxMetadataOutage = 1s;
constexpr Duration kMinStepInterval = 1ms;
constexpr Duration kRetryDelay = 25ms;
// No request waits for a promotion or a leader transfer to begin, so those reports share a step.
constexpr Duration kPromotionBatchDelay = 100ms;

}  // namespace

Controller::Controller(Member self, const AgentOptions& options, const AgentContext& context,
                       MapReplica& replica, MetadataClient& metadata, PeerMonitor& monitor)
    : self_(self),
      loop_(context.loop),
      transport_(context.transport),
      replica_(replica),
      metadata_(metadata),
      monitor_(monitor),
      liveness_(monitor.GetLiveness()),
      reconciler_(options.repair_delay),
      step_timer_(loop_.CreateTimer([this] { RunStep(); })) {
  if (options.should_balance_leaders) leader_balancer_.emplace();
}

void Controller::CheckRole() {
  // Without a connected peer, RunStep() acts on no failure report, although other nodes may still
  // hear this one and relay their reports to it.
  monitor_.SetControlling(HoldsRole() && liveness_.IsConnected() &&
                          metadata_.GetOutageDuration() < kMaxMetadataOutage);
  protocol::NodeSet nodes;
  for (const auto& [node, peer] : liveness_.GetPeers()) {
    nodes[node] =
        liveness_.HasJustAnswered(peer) && replica_.GetMap()->HasState(node, NodeState::kDown);
  }
  const bool has_changed = std::exchange(reachable_down_nodes_, nodes) != nodes;
  if (ShouldTakeRole() || (HoldsRole() && has_changed)) ScheduleStep(loop_.GetTime());
}

void Controller::OnMapChanged() {
  CheckRole();
  if (!HoldsRole()) return reconciler_.ObserveFailures(*replica_.GetMap(), loop_.GetTime());
  ScheduleStep(loop_.GetTime());
}

void Controller::OnMapConfirmed() {
  if (!HoldsRole() || !replica_.GetConfirmation().IsLatestMapConfirmed()) return;
  const SlotMap& map = *replica_.GetMap();
  if (!HasFinalQuorumSet(map) ||
      GetQuorumNodes(map) != SelectQuorumNodes(map, reachable_down_nodes_)) {
    ScheduleStep(loop_.GetTime());
  }
}

bool Controller::ShouldTakeRole() const {
  const ControllerWatch& watch = monitor_.GetControllerWatch();
  const Duration silence = watch.GetSilence();
  if (HoldsRole() || silence <= kSuspicionTimeout || !liveness_.IsConnected() ||
      watch.FindRelay() != kNoNode) {
    return false;
  }
  const SlotMap& map = *replica_.GetMap();
  // The monitor gets a map only once it is stored, so it may still watch the previous controller.
  if (map.controller != watch.GetController()) return false;
  const NodeState state = map.nodes.at(self_.node).state;
  const bool hears_majority = liveness_.HasReachableMajority();
  // Otherwise, the two sides of a partition would take the role from each other indefinitely.
  const bool needs_majority = state == NodeState::kDown || !liveness_.IsDataNode();
  if (state == NodeState::kStopping || (needs_majority && !hears_majority)) return false;
  const std::vector<NodeId> standbys = ListStandbys(map);
  auto rank = std::ranges::find(standbys, self_.node) - standbys.begin();
  if (rank == std::ssize(standbys)) rank += self_.node % kNonStandbyRankCount;
  const Duration delay = state == NodeState::kUp && hears_majority ? 0s : kMinorityDelay;
  return silence > kSuspicionTimeout + rank * kTakeoverStagger + delay;
}

void Controller::RecordReport(const FailureReport& report) {
  const Instant now = loop_.GetTime();
  detector_.RecordReport(report, now);
  suspensions_.RecordReport(*replica_.GetMap(), report.origin, report.health, now);
  const bool is_urgent = !report.suspects.empty() || report.requests_rejoin;
  if (HoldsRole()) ScheduleStep(is_urgent ? now : now + kPromotionBatchDelay);
}

void Controller::RecordReport(const SlotReportBatch& batch) {
  if (!HoldsRole()) return;
  const Instant now = loop_.GetTime();
  reconciler_.RecordReports(*replica_.GetMap(), batch.reports, now);
  space_balancer_.RecordReports(batch.reports, now);
  suspensions_.RecordSlotReports(batch.reports, now);
  const bool is_urgent = std::ranges::any_of(batch.reports, [](const SlotReport& report) {
    return report.type != SlotReport::Type::kLearnerReady &&
           report.type != SlotReport::Type::kSuccessorReady &&
           report.type != SlotReport::Type::kNoSpace;
  });
  ScheduleStep(is_urgent ? now : now + kPromotionBatchDelay);
}

void Controller::RecordLoad(Member sender, protocol::LoadReport report) {
  const Instant now = loop_.GetTime();
  if (!HoldsRole()) return;
  monitor_.GetActivity().RecordRates(report.rates, now);
  const bool is_busy = report.busy_percent >= kOverloadBusyPercent;
  loads_.RecordReport(sender.node, std::move(report), now);
  if (!is_busy || !leader_balancer_) return;
  ScheduleStep(std::max(now, leader_balancer_->GetNextRoundTime()));
  for (const NodeId follower : LeaderBalancer::ListSilentFollowers(
           *replica_.GetMap(), loads_.CollectFreshReports(now), sender.node)) {
    if (follower == self_.node) {
      loads_.RecordReport(follower, {}, now);
    } else {
      SendMessage(transport_, follower, LoadRequest{});
    }
  }
}

void Controller::ScheduleStep(Instant time) {
  time = std::max(time, earliest_step_time_);
  if (is_committing_ || time == Instant::max() || (step_timer_->IsActive() && step_time_ <= time)) {
    return;
  }
  step_time_ = time;
  step_timer_->Start(std::max<Duration>(time - loop_.GetTime(), 0s));
}

void Controller::RunStep() {
  if (is_stopped_ || (!HoldsRole() && !ShouldTakeRole())) return;
  const Instant now = loop_.GetTime();
  if (!liveness_.IsConnected() && !detector_.HasRejoinRequest(now)) {
    return ScheduleStep(now + kRetryDelay);
  }
  SlotMap next = metadata_.CreateNextMap();
  if (!HoldsRole()) {
    SLOTKV_PROBE("control.controller_takeover");
    next.controller = self_;
    next.nodes.at(self_.node).state = NodeState::kUp;
  }
  detector_.UpdateNodeStates(next, now);
  const Instant review_time =
      suspensions_.UpdateNodeStates(next, loads_.CollectFreshReports(now), now);
  reconciler_.SetUnprovenNodes(suspensions_.ListUnprovenNodes());
  const Instant next_step_time = reconciler_.Reconcile(next, now, RetargetSlots(next, now));
  replica_.GetConfirmation().UpdateQuorumSets(next, reachable_down_nodes_);
  if (const auto standbys = ListStandbys(next); !next.IsLive(self_) && !standbys.empty()) {
    SLOTKV_PROBE("control.controller_handover");
    next.controller = next.GetCurrentMember(standbys.front());
  }
  // Steps use at most half of the control loop, which also sends the heartbeats.
  const Instant end_time = loop_.GetTime();
  earliest_step_time_ = end_time + std::max(kMinStepInterval, end_time - now);
  ++statistics_.step_count;
  statistics_.total_step_duration += end_time - now;
  statistics_.longest_step_duration = std::max(statistics_.longest_step_duration, end_time - now);
  if (!metadata_.HasChanges(next)) return ScheduleStep(std::min(next_step_time, review_time));

  is_committing_ = true;
  metadata_.CommitMap(std::move(next), [this, base = replica_.GetMap()](absl::Status status) {
    FinishCommit(base, status);
  });
}

std::set<NodeId> Controller::RetargetSlots(SlotMap& next, Instant now) {
  const LeaderBalancer::Reports& reports = loads_.CollectFreshReports(now);
  if (const size_t count =
          leader_balancer_ ? leader_balancer_->BalanceLoad(next, reports, now) : 0) {
    spdlog::info("node {}: moving the leaders of {} slots off overloaded nodes", self_.node, count);
  }
  std::set<NodeId> full_nodes = space_balancer_.ListRefusingNodes(next, now);
  for (const auto& [node, entry] : reports) {
    if (entry.report.IsShortOfSpace()) full_nodes.insert(node);
  }
  if (const size_t count = space_balancer_.MoveRefusedReplicas(next, full_nodes)) {
    spdlog::warn("node {}: retargeting {} replicas for which their nodes have no room", self_.node,
                 count);
  }
  return full_nodes;
}

void Controller::FinishCommit(const MapPointer& base, const absl::Status& status) {
  if (status.ok()) {
    is_committing_ = false;
    PushMap(*base);
    return ScheduleStep(loop_.GetTime());
  }
  // The commit may have succeeded. Either way, the next step starts from what etcd holds.
  metadata_.RefreshMap([this, base,
                        has_conflict = absl::IsAborted(status)](absl::Status refresh_status) {
    is_committing_ = false;
    if (HoldsRole() && replica_.GetMap() != base) PushMap(*base);
    if (!has_conflict || !refresh_status.ok()) {
      const bool needs_operator =
          metadata_.HasWrongContents() || metadata_.GetState() == MetadataState::kFull;
      earliest_step_time_ = loop_.GetTime() + (needs_operator ? kMaxMetadataOutage : kRetryDelay);
    }
    ScheduleStep(loop_.GetTime());
  });
}

void Controller::PushMap(const SlotMap& base) {
  const std::string message = EncodeMessage(replica_.BuildUpdate(protocol::GetStamp(base)));
  for (const auto& [node, info] : replica_.GetMap()->nodes) {
    const protocol::NodeInfo* const base_info = base.FindNode(node);
    const bool has_changed_state = base_info != nullptr && base_info->state != info.state;
    const bool has_new_impairment = base_info != nullptr &&
                                    base_info->impairment < info.impairment &&
                                    info.impairment != protocol::Impairment::kStuckSlot;
    if ((has_changed_state || has_new_impairment) && info.state != NodeState::kStopping) {
      spdlog::info("node {}: marked node {} {} in map version {}", self_.node, node,
                   DescribeNodeState(info), replica_.GetMap()->version);
    }
    // The relay tree omits a node that is down.
    if (has_changed_state && info.state == NodeState::kDown && node != self_.node) {
      SendEncodedMessage(transport_, node, message);
    }
  }
  for (const NodeId node : ListRelayTargets(*replica_.GetMap(), self_.node, /*is_root=*/true)) {
    SendEncodedMessage(transport_, node, message);
  }
}

}  // namespace slotkv::control
