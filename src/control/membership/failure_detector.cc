#include "control/membership/failure_detector.h"

#include "base/instrumentation.h"
#include "control/membership/data_nodes.h"
#include "replication/lease/lease_table.h"

namespace slotkv::control {
namespace {

using protocol::NodeState;

constexpr Duration kReportLifetime = replication::kHeartbeatInterval * 5 / 2;

// Returns the candidate whose loss leaves the fewest slots with one voter. Prefers one without a
// vote, and then the highest ID. Requires: `candidates` is not empty.
NodeId ChooseLeastNeededNode(const protocol::SlotMap& map, const std::set<NodeId>& candidates) {
  const auto is_live = [&](Member voter) { return map.IsLive(voter); };
  std::map<NodeId, size_t> stopped_slot_counts;  // Of each live voter.
  for (const protocol::SlotRange& range : map.ranges) {
    const auto& voters = range.assignment.GetLatestConfiguration().voters;
    const size_t slot_count =
        std::ranges::count_if(voters, is_live) == 2 ? range.GetSlotCount() : 0;
    for (const Member voter : voters) {
      if (is_live(voter)) stopped_slot_counts[voter.node] += slot_count;
    }
  }
  return std::ranges::min(candidates, {}, [&](NodeId node) {
    const auto entry = stopped_slot_counts.find(node);
    return std::pair(entry == stopped_slot_counts.end() ? 0 : entry->second + 1, -int{node});
  });
}

}  // namespace

void FailureDetector::RecordReport(const FailureReport& report, Instant now) {
  Reporter& previous = reporters_[report.origin.node];
  if (report.origin.incarnation < previous.incarnation) return;
  if (now >= previous.expiry_time) previous.suspicion_times.clear();
  Reporter next{.incarnation = report.origin.incarnation,
                .expiry_time = now + kReportLifetime,
                .requests_rejoin = report.requests_rejoin};
  for (const Member suspect : report.suspects) {
    next.suspicion_times[suspect] = previous.suspicion_times.emplace(suspect, now).first->second;
  }
  previous = std::move(next);
}

void FailureDetector::UpdateNodeStates(protocol::SlotMap& map, Instant now) {
  std::erase_if(reporters_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  for (const auto& [node, reporter] : reporters_) {
    if (reporter.requests_rejoin && map.IsCurrent({node, reporter.incarnation}) &&
        map.nodes.at(node).state == NodeState::kDown) {
      SLOTKV_PROBE("control.node_rejoined");
      map.nodes.at(node).state = NodeState::kUp;
    }
  }
  for (NodeId node = FindFailedNode(map, now); node != kNoNode; node = FindFailedNode(map, now)) {
    SLOTKV_PROBE("control.node_marked_down");
    map.nodes.at(node).state = NodeState::kDown;
  }
}

bool FailureDetector::HasRejoinRequest(Instant now) const {
  return std::ranges::any_of(reporters_, [&](const auto& entry) {
    return entry.second.requests_rejoin && now < entry.second.expiry_time;
  });
}

bool FailureDetector::HasLongSuspected(NodeId reporter, Member suspect, Instant now) const {
  const auto entry = reporters_.find(reporter);
  if (entry == reporters_.end()) return false;
  const auto time = entry->second.suspicion_times.find(suspect);
  return time != entry->second.suspicion_times.end() && now - time->second >= kSingleReporterDelay;
}

NodeId FailureDetector::FindFailedNode(const protocol::SlotMap& map, Instant now) const {
  if (reporters_.empty()) return kNoNode;
  const DataNodes data_nodes(map);
  // A reporter that is marked down counts here, since it may be the only one left with replicas.
  std::set<Member> data_node_suspects;
  for (const auto& [node, reporter] : reporters_) {
    if (!data_nodes.HasVoterOrTarget(node)) continue;
    for (const auto& [suspect, time] : reporter.suspicion_times) data_node_suspects.insert(suspect);
  }
  std::map<NodeId, size_t> reporter_counts;
  std::map<size_t, std::set<NodeId>> candidates_by_count;
  for (const auto& [node, reporter] : reporters_) {
    if (!map.IsResponsive({node, reporter.incarnation})) continue;
    for (const auto& [suspect, time] : reporter.suspicion_times) {
      if (!map.IsResponsive(suspect) ||
          (data_nodes.HasVoterOrTarget(suspect.node) && !data_node_suspects.contains(suspect))) {
        continue;
      }
      const size_t count = ++reporter_counts[suspect.node];
      // Both ends of a link become candidates together, whichever has reported it first.
      if (count > 1 || now - time >= kSingleReporterDelay ||
          HasLongSuspected(suspect.node, {node, reporter.incarnation}, now)) {
        candidates_by_count[count].insert(suspect.node);
      }
    }
  }
  if (candidates_by_count.empty()) return kNoNode;
  return ChooseLeastNeededNode(map, candidates_by_count.rbegin()->second);
}

}  // namespace slotkv::control
