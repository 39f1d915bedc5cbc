#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/cluster/resp_caller.h"

namespace slotkv::simulation {

// The operator, on a machine that no fault affects. It sends administration requests, and polls the
// status of the nodes while a caller asks for it.
class AdminClient {
 public:
  // Each implies the ones before it.
  enum class Condition : uint8_t { kNone, kHealthy, kSettled };

  explicit AdminClient(RunContext& context);
  ~AdminClient() { process_->Crash(); }

  // Sends `request` to a random node, unless the previous one is outstanding. It may be refused.
  void SendRequest(const std::string& request);

  // From now on, repeats restore-metadata, which changes nothing unless a node has fenced etcd.
  void StartRestoringMetadata();

  bool HasBeenHealthy() const { return has_been_healthy_; }
  // Returns whether `node` is registered and reported `condition` in its latest status, which was
  // requested after `time`. If not, requests another one.
  bool PollStatus(NodeId node, Condition condition, Instant time);
  bool PollAllStatuses(Condition condition, Instant time);

  // Returns the latest status of each node.
  std::string DescribeStatuses() const;

 private:
  struct NodeStatus {
    NodeStatus(RunContext& context, io::EventLoop& loop) : caller(context, loop) {}

    RespCaller caller;
    Instant next_request_time;
    Instant request_time;  // Of `text`.
    std::string text;
    Condition condition = Condition::kNone;
  };

  void RequestStatus(NodeId node);
  void RepeatRestoreRequest();

  RunContext& context_;
  std::unique_ptr<Process> process_;
  RespCaller caller_;
  std::deque<NodeStatus> statuses_;  // By node.
  bool has_been_healthy_ = false;
  bool is_restoring_metadata_ = false;
};

}  // namespace slotkv::simulation
