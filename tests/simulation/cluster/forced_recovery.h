#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "tests/simulation/cluster/resp_caller.h"

namespace slotkv::simulation {

// An operator who repeats `force-recover` while one node is stopped and all others are up. Every
// acknowledged write is then on a node that is up, so the recovery must lose none.
class ForcedRecovery {
 public:
  explicit ForcedRecovery(RunContext& context);
  ~ForcedRecovery() { process_->Crash(); }

  // Requires: !IsRunning(), and every process that ran before has ended.
  void Start(NodeId stopped_node, Instant end_time);
  bool IsRunning() const { return is_running_; }

 private:
  void ScheduleAttempt();
  // Adds the replicas of `node` and of all later nodes to `holders_`, and confirms the recovery.
  void ListHolders(NodeId node);
  // Starts another attempt instead of calling `on_reply` if the request fails.
  void SendRequest(NodeId node, const nlohmann::json& request,
                   Callback<void(const nlohmann::json&)> on_reply);
  NodeId DrawRunningNode();

  RunContext& context_;
  std::unique_ptr<Process> process_;
  RespCaller caller_;
  bool is_running_ = false;
  NodeId stopped_node_ = 0;
  Instant end_time_;
  nlohmann::json holders_;
};

}  // namespace slotkv::simulation
