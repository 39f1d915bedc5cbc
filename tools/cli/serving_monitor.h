#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "tools/cli/resp_connection.h"

namespace slotkv::tools {

// Tells a bulk writer whether the cluster is serving lookups. Lookups spread over all leaders, so
// it watches the statistics of one, and turns to the next when that one fails.
class ServingMonitor {
 public:
  // `nodes` is the reply of `seed` to CLUSTER NODES.
  ServingMonitor(const std::string& seed, const std::string& nodes, ClientAccess access);

  // Takes a new sample if one is due. Returns true also while the answer is unknown.
  bool IsServing();
  // Estimates the serving cores of all leaders.
  size_t GetCoreCount() const { return addresses_.size() * cores_per_node_; }

 private:
  using Clock = std::chrono::steady_clock;

  void TakeSample();

  const ClientAccess access_;
  std::vector<std::string> addresses_;
  size_t address_index_ = 0;
  std::optional<RespConnection> connection_;
  size_t cores_per_node_ = 1;
  bool is_serving_ = true;
  std::optional<uint64_t> lookup_count_;  // At `sample_time_`, on this connection.
  Clock::time_point sample_time_;
  Clock::time_point next_sample_time_;
};

}  // namespace slotkv::tools
