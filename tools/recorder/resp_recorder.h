#pragma once

#include <map>
#include <string>
#include <vector>

#include "tools/bench/resp_session.h"
#include "tools/recorder/workload.h"

namespace slotkv::recorder {

// Records the commands of one blocking RESP client. It follows MOVED, and never resends a command
// whose outcome is unknown.
// Threads: one thread at a time.
class RespRecorder {
 public:
  // With `is_map_frozen`, every command goes first to the node that led its slot at the start.
  RespRecorder(std::string name, bool is_map_frozen, const Workload& workload, History& history);

  void ExecuteOperation(OperationType type, const std::string& key, Random& random);

 private:
  void RefreshMap(Random& random);
  // Sets the outcome of `operation`. Returns the address to try next, or "" if the outcome is
  // final.
  std::string SendCommand(const std::string& address, Operation& operation, Random& random);

  std::string name_;
  bool is_map_frozen_;
  History& history_;
  bench::Workload connection_options_;
  std::vector<std::string> leader_addresses_;  // By slot.
  std::map<std::string, bench::RespSession> sessions_;
};

}  // namespace slotkv::recorder
