#pragma once

#include <map>
#include <string>
#include <vector>

#include "benchmarks/load/resp_session.h"
#include "tools/recorder/workload.h"

namespace slotkv::recorder {

// The node to which each command goes first.
enum class Routing : uint8_t {
  kLeader,
  kInitialLeader,    // The map is never refreshed.
  kInitialFollower,  // The same, and each connection begins with READONLY.
};

// Records the commands of one blocking RESP client. It follows MOVED, and never resends a command
// whose outcome is unknown.
// Threads: one thread at a time.
class RespRecorder {
 public:
  RespRecorder(std::string name, Routing routing, const Workload& workload, History& history);

  void ExecuteOperation(OperationType type, const std::string& key, Random& random);
  // Sets the result of `operation`, which has just started.
  void ExecuteOperation(Operation& operation, Random& random);

 private:
  void RefreshMap(Random& random);
  // Sets the outcome of `operation`. Returns the address to try next, or "" if the outcome is
  // final.
  std::string SendCommand(const std::string& address, Operation& operation, Random& random);

  std::string name_;
  Routing routing_;
  History& history_;
  bench::Workload connection_options_;
  std::vector<std::string> first_addresses_;  // By slot.
  std::map<std::string, bench::RespSession> sessions_;
};

}  // namespace slotkv::recorder
