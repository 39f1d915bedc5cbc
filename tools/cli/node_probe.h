// Samples one node for `slotkv top`.
#pragma once

#include <chrono>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/types.h"
#include "tools/cli/resp_connection.h"

namespace slotkv::tools {

// Counts by the upper bound of their bucket, in microseconds.
using LatencyBuckets = std::map<uint64_t, double>;

// What one or more nodes did in an interval.
struct Activity {
  void Add(const Activity& other);
  // Returns rates, the hit ratio and latency quantiles. What has no samples is null.
  nlohmann::json Describe() const;

  std::map<std::string, double> rates;              // Per second, by the name of the INFO field.
  std::map<std::string, LatencyBuckets> latencies;  // By type of request.
};

struct NodeReport {
  // Gauges, "cores", "hot_slots" and "hot_keys"; or "error" if the node did not answer.
  nlohmann::json fields = nlohmann::json::object();
  std::optional<Activity> activity;  // Needs two consecutive samples of one process.
};

// Threads: one at a time.
class NodeProbe {
 public:
  static constexpr std::chrono::seconds kTimeout{2};

  NodeProbe(std::string cluster_id, NodeId node, std::string address, const ClientAccess& access)
      : cluster_id_(std::move(cluster_id)),
        node_(node),
        address_(std::move(address)),
        access_(access) {}

  // Reports on the time since the previous call.
  NodeReport TakeSample();

 private:
  // The numeric fields of INFO. The pair "b=1" in the field "a" has the name "a.b".
  using Counters = std::map<std::string, double>;

  NodeReport QueryNode();
  // Returns the lines "SLOT READ_RATE WRITE_RATE [KEY]" of `SLOTKV subcommand` as objects.
  nlohmann::json QueryHotSpots(const char* subcommand);

  std::string cluster_id_;
  NodeId node_;
  std::string address_;
  const ClientAccess& access_;
  std::optional<RespConnection> connection_;
  Counters counters_;  // Of the previous sample on `connection_`.
  std::chrono::steady_clock::time_point sample_time_;
};

}  // namespace slotkv::tools
