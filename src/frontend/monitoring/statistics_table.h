// The one table of a node's statistics, from which both INFO and the Prometheus metrics are built.
// Threads: the control loop.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "frontend/monitoring/latency_histogram.h"
#include "frontend/node_state.h"

namespace slotkv::frontend {

// What the statistics are read from, for the duration of one reply.
class StatisticsSource {
 public:
  explicit StatisticsSource(NodeState& node) : node_(node) {}

  NodeState& GetNode() const { return node_; }
  // Walks the slot map on the first call.
  const server::ClusterStatistics& GetCluster();

 private:
  NodeState& node_;
  std::optional<server::ClusterStatistics> cluster_;
};

struct Metric {
  // Without the prefix "slotkv_", and possibly with labels. A counter's ends in "_total". Empty if
  // the statistic is only in INFO.
  std::string_view name;
  std::string_view help;  // Empty if the previous row's metric has the same name.
  double divisor = 1;     // Converts the value to the metric's base unit.
};

struct NodeStatistic {
  std::string_view info_name;
  uint64_t (*read)(StatisticsSource& source);
  Metric metric;
};

struct StatisticsSection {
  std::string_view title;
  std::span<const NodeStatistic> statistics;
};

struct CoreStatistic {
  std::string_view info_name;
  uint64_t (*read)(Core& core);
  Metric metric;
};

// The sum of one LatencyHistogram of all cores.
struct LatencyDistribution {
  std::string_view type;
  uint64_t total_ns = 0;
  std::array<uint64_t, LatencyHistogram::kBucketCount> buckets{};
};

std::span<const StatisticsSection> GetStatisticsSections();
std::span<const CoreStatistic> GetCoreStatistics();
std::vector<LatencyDistribution> CollectLatencies(NodeState& node);

}  // namespace slotkv::frontend
