#include "control/placement/leader_balancer.h"

#include "base/instrumentation.h"
#include "control/placement/placement.h"

namespace slotkv::control {
namespace {

using protocol::kLoadReportInterval;
using protocol::LoadReport;
using protocol::SlotLoad;
using protocol::SlotMap;

// A donor stops at this multiple of the mean load.
constexpr double kBalancedFactor = 1.05;
// After a move, the receiver has at most this share of the load that the donor had before it. So a
// slot that overloads any node by itself stays where it is.
constexpr double kMaxReceiverShare = 0.95;
// A slot with a smaller share of its node's load is not worth a range of its own in the map.
constexpr double kMinSlotShare = 0.005;
// A slot with this multiple of the mean load of a slot is never moved to restore leader counts.
constexpr double kPinnedSlotFactor = 2;
constexpr Duration kNodeCooldown = 3 * kLoadReportInterval;

bool IsWorthMoving(const SlotLoad& load, const LoadReport& report) {
  return static_cast<double>(load.rates.GetCost()) >=
         kMinSlotShare * static_cast<double>(report.rates.GetCost());
}

template <typename Key>
void EraseExpired(std::map<Key, Instant>& end_times, Instant now) {
  std::erase_if(end_times, [&](const auto& entry) { return entry.second <= now; });
}

}  // namespace

// The loads of one round, in cost per core, as the moves change them.
class LeaderBalancer::Round {
 public:
  Round(const SlotMap& map, const Reports& reports, const LeaderBalancer& balancer)
      : map_(map), reports_(reports), balancer_(balancer) {
    double core_count = 0;
    for (const auto& [node, entry] : reports) {
      if (!map.IsUp(node)) continue;
      loads_[node] = GetCostPerCore(entry.report.rates, node);
      total_cost_ += static_cast<double>(entry.report.rates.GetCost());
      core_count += map.nodes.at(node).core_count;
    }
    mean_load_ = total_cost_ / std::max(core_count, 1.0);
  }

  bool IsOverloaded(NodeId node) const {
    return loads_.contains(node) && GetReport(node).busy_percent >= kOverloadBusyPercent &&
           loads_.at(node) > kOverloadFactor * mean_load_;
  }

  void OffloadNode(NodeId donor) {
    const LoadReport& report = GetReport(donor);
    for (const SlotLoad& load : report.slots) {
      if (loads_[donor] <= kBalancedFactor * mean_load_ || !IsWorthMoving(load, report)) return;
      const NodeId receiver = ChooseReceiver(donor, load);
      if (receiver == kNoNode) continue;
      loads_[donor] -= GetCostPerCore(load.rates, donor);
      loads_[receiver] += GetCostPerCore(load.rates, receiver);
      new_leaders_[load.slot] = receiver;
    }
  }

  const std::map<SlotId, NodeId>& GetNewLeaders() const { return new_leaders_; }

  std::set<SlotId> ListBusySlots() const {
    const double mean_slot_cost = total_cost_ / static_cast<double>(loads_.size()) *
                                  static_cast<double>(map_.nodes.size()) / kSlotCount;
    std::set<SlotId> slots;
    for (const auto& [node, entry] : reports_) {
      for (const SlotLoad& load : entry.report.slots) {
        if (static_cast<double>(load.rates.GetCost()) > kPinnedSlotFactor * mean_slot_cost) {
          slots.insert(load.slot);
        }
      }
    }
    return slots;
  }

 private:
  const LoadReport& GetReport(NodeId node) const { return reports_.at(node).report; }

  double GetCostPerCore(protocol::RequestRates rates, NodeId node) const {
    return static_cast<double>(rates.GetCost()) / map_.nodes.at(node).core_count;
  }

  // Returns the follower that would have the least load with the slot, or kNoNode.
  NodeId ChooseReceiver(NodeId donor, const SlotLoad& load) const {
    const protocol::SlotAssignment& assignment = map_.GetAssignment(load.slot);
    if (assignment.pending || assignment.active.GetLeader().node != donor ||
        assignment.target.front() != donor || balancer_.slot_cooldown_ends_.contains(load.slot)) {
      return kNoNode;
    }
    std::pair best(kMaxReceiverShare * loads_.at(donor), kNoNode);
    for (const Member voter : assignment.active.voters) {
      const NodeId node = voter.node;
      if (map_.IsLive(voter) && protocol::ContainsNode(assignment.target, node) &&
          loads_.contains(node) && !balancer_.node_cooldown_ends_.contains(node) &&
          GetReport(node).busy_percent < GetReport(donor).busy_percent) {
        best = std::min(best, {loads_.at(node) + GetCostPerCore(load.rates, node), node});
      }
    }
    return best.second;
  }

  const SlotMap& map_;
  const Reports& reports_;
  const LeaderBalancer& balancer_;
  std::map<NodeId, double> loads_;  // Of the nodes that are up and have a report.
  double total_cost_ = 0;
  double mean_load_ = 0;
  std::map<SlotId, NodeId> new_leaders_;
};

std::set<NodeId> LeaderBalancer::ListSilentFollowers(const SlotMap& map, const Reports& reports,
                                                     NodeId node) {
  std::set<NodeId> nodes;
  const LoadReport& report = reports.at(node).report;
  for (const SlotLoad& load : report.slots) {
    if (!IsWorthMoving(load, report)) break;
    for (const NodeId follower : map.GetAssignment(load.slot).target) {
      const auto entry = reports.find(follower);
      if (map.IsUp(follower) && (entry == reports.end() || entry->second.report.slots.empty())) {
        nodes.insert(follower);
      }
    }
  }
  return nodes;
}

size_t LeaderBalancer::BalanceLoad(SlotMap& map, const Reports& reports, Instant now) {
  if (now < next_round_time_) return 0;
  // Rounds stop while no node is busy, which ends every overload.
  if (now > next_round_time_ + kLoadReportInterval) overload_start_times_.clear();
  next_round_time_ = now + kLoadReportInterval;
  EraseExpired(node_cooldown_ends_, now);
  EraseExpired(slot_cooldown_ends_, now);

  Round round(map, reports, *this);
  std::erase_if(overload_start_times_,
                [&](const auto& entry) { return !round.IsOverloaded(entry.first); });
  for (const auto& [node, entry] : reports) {
    if (!round.IsOverloaded(node) || node_cooldown_ends_.contains(node)) continue;
    const Instant start_time = overload_start_times_.emplace(node, now).first->second;
    if (now - start_time >= kMinOverloadDuration) round.OffloadNode(node);
  }
  const std::map<SlotId, NodeId>& new_leaders = round.GetNewLeaders();
  if (new_leaders.empty()) return 0;

  SLOTKV_PROBE("control.leaders_moved_for_load");
  for (const auto& [slot, receiver] : new_leaders) {
    const NodeId donor = map.GetAssignment(slot).target.front();
    overload_start_times_.erase(donor);
    node_cooldown_ends_[donor] = node_cooldown_ends_[receiver] = now + kNodeCooldown;
    slot_cooldown_ends_[slot] = now + kSlotCooldown;
  }
  std::set<SlotId> pinned_slots = round.ListBusySlots();
  for (const auto& [slot, end_time] : slot_cooldown_ends_) pinned_slots.insert(slot);
  ExchangeLeaders(map, new_leaders, pinned_slots);
  return new_leaders.size();
}

}  // namespace slotkv::control
