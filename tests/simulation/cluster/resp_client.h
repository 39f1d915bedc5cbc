#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/cluster/history.h"
#include "tests/simulation/cluster/resp_caller.h"

namespace slotkv::simulation {

// Issues random reads, writes and conditional writes, and records them in a History. It never
// fetches the slot map: it stays with a node until that node redirects it or fails to answer, which
// is how a stale leader gets exposed.
class RespClient {
 public:
  RespClient(RunContext& context, History& history, Machine& machine, uint32_t id);
  ~RespClient() { process_->Crash(); }

  void StartWorkload();
  void StopWorkload() { is_workload_running_ = false; }

 private:
  using Reply = std::span<const protocol::RespValue>;

  void IssueRandomCommand();
  std::vector<std::string> MakeCommand(OperationHandle handle) const;
  // Each returns false if `reply` is not a valid one for the operation.
  bool HandleReply(OperationHandle handle, Reply reply);
  bool HandleError(OperationHandle handle, std::string_view error);
  bool HandleValues(OperationHandle handle, Reply values);

  RunContext& context_;
  History& history_;
  const uint32_t id_;
  std::unique_ptr<Process> process_;
  RespCaller caller_;
  std::vector<std::string> addresses_;  // By slot. Empty: any node.
  size_t get_count_ = 0;
  bool is_workload_running_ = false;
};

}  // namespace slotkv::simulation
