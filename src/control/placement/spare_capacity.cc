#include "control/placement/spare_capacity.h"

#include <set>

#include "control/placement/leader_balancer.h"

namespace slotkv::control {
namespace {

// In reads per second. A lower load saturates no healthy device.
constexpr double kMinExcessCost = 2000;
// Batches grow with the load, so a further request takes only this share of the mean time.
constexpr double kMarginalCostShare = 0.5;
constexpr double kMaxBusyPercent = 95;

// Sums over several nodes.
struct TotalLoad {
  double cost = 0;
  double core_count = 0;
  double busy_percent = 0;  // Of one core.
};

TotalLoad SumLoads(const protocol::SlotMap& map, const LoadTable::Entries& loads,
                   const std::set<NodeId>& nodes) {
  TotalLoad total;
  for (const NodeId node : nodes) {
    const double core_count = map.nodes.at(node).core_count;
    total.core_count += core_count;
    if (const auto entry = loads.find(node); entry != loads.end()) {
      total.cost += static_cast<double>(entry->second.report.rates.GetCost());
      total.busy_percent += entry->second.report.busy_percent * core_count;
    }
  }
  return total;
}

// Returns the other live voters of the slots in which `node` votes.
std::set<NodeId> ListOtherVoters(const protocol::SlotMap& map, NodeId node) {
  std::set<NodeId> nodes;
  for (const protocol::SlotRange& range : map.ranges) {
    if (!range.assignment.active.HasNode(node)) continue;
    for (const Member voter : range.assignment.active.voters) {
      if (voter.node != node && map.IsLive(voter)) nodes.insert(voter.node);
    }
  }
  return nodes;
}

}  // namespace

bool HasExcessLoad(const protocol::SlotMap& map, const LoadTable::Entries& loads, NodeId node) {
  const TotalLoad own = SumLoads(map, loads, {node});
  const TotalLoad others = SumLoads(map, loads, ListOtherVoters(map, node));
  const double mean_cost = (own.cost + others.cost) / (own.core_count + others.core_count);
  return own.cost >= kMinExcessCost && own.cost / own.core_count > kOverloadFactor * mean_cost;
}

bool HaveVotersSpareCapacity(const protocol::SlotMap& map, const LoadTable::Entries& loads,
                             NodeId node) {
  const TotalLoad others = SumLoads(map, loads, ListOtherVoters(map, node));
  const double growth = SumLoads(map, loads, {node}).cost / std::max(others.cost, kMinExcessCost);
  return others.busy_percent * (1 + kMarginalCostShare * growth) <=
         kMaxBusyPercent * others.core_count;
}

}  // namespace slotkv::control
