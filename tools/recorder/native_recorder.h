#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "slotkv/client.h"
#include "tools/recorder/workload.h"

namespace slotkv::recorder {

// Records the calls of one native client. Calls do not wait for each other, so an unavailable slot
// does not hide another, and the latency of an operation is how long its slot was unavailable.
// Threads: one thread at a time.
class NativeRecorder {
 public:
  NativeRecorder(std::string name, FollowerReads follower_reads, const Workload& workload,
                 History& history);

  // Starts a batch of 1 to 4 distinct keys, unless too many calls are outstanding.
  void IssueRandomRequest(Random& random);
  // Applies `type` to every key. Returns whether each operation succeeded.
  bool ExecuteBatch(OperationType type, std::span<const std::string> keys);
  // Returns `operation` with its result.
  Operation ExecuteOperation(Operation operation);
  void WaitForCalls() const;

 private:
  struct Call;

  // Requires: all `operations` are gets, or none is.
  std::shared_ptr<const Call> StartCall(std::vector<Operation> operations);
  void FinishOperation(Operation& operation, Status status);

  std::string name_;
  const Workload& workload_;
  History& history_;
  std::atomic<size_t> call_count_{0};  // Outstanding.
  std::atomic<size_t> error_count_{0};
  Client client_;
};

}  // namespace slotkv::recorder
