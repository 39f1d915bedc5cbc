#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "tools/cli/admin_client.h"
#include "tools/cli/daemon.h"
#include "tools/cli/local_layout.h"

namespace slotkv::tools {

// The processes of a cluster on this machine. A method that fails stops the processes it started.
class LocalCluster {
 public:
  // Attaches to the processes that are running.
  explicit LocalCluster(LocalLayout layout);

  // Throws unless slotkv-server accepts the settings of each node.
  void CheckNodeSettings() const;
  // Starts every process that is not running, and waits until the cluster is healthy. Returns its
  // nodes, without those that it has removed.
  std::set<int> Start(Deadline deadline);
  // Starts `node` unless it is running, and waits until it has registered. While etcd has no
  // quorum of running members, waits only until the node answers.
  void StartNode(int node, Deadline deadline);
  // Returns the ID of the new node.
  int AddNode(Deadline deadline);

  void Stop();
  void StopNode(int node);

  nlohmann::json GetStatus() const;

 private:
  struct Launch {
    Daemon* daemon;
    std::vector<int> ports;
    std::vector<std::string> command;
    std::vector<WaitCondition> preconditions;  // Awaited before the process starts.
    std::vector<int> avoided_cpus;
  };

  Daemon& GetNodeDaemon(int node);
  void PlanNodeLaunch(int node);
  // Saves the settings, starts `launches_` and waits for each of `conditions` in turn. Fails if
  // one of them exits, unless with `allowed_exit_status`.
  void RunLaunches(const std::vector<WaitCondition>& conditions, Deadline deadline,
                   std::optional<int> allowed_exit_status = {});
  AdminClient CreateAdminClient(int node) const;

  LocalLayout layout_;
  std::deque<Daemon> nodes_;
  std::deque<Daemon> etcd_members_;
  std::vector<Launch> launches_;
};

}  // namespace slotkv::tools
