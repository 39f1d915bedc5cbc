#pragma once

#include <deque>
#include <vector>

#include "control/metadata/map_store.h"
#include "tests/simulation/cluster/admin_client.h"
#include "tests/simulation/cluster/node_host.h"

namespace slotkv::simulation {

// The machines of one run.
struct Cluster {
  // Initializes the cluster in etcd. The nodes start once the world runs.
  explicit Cluster(RunContext& context);

  control::MapPointer ReadMap();  // From etcd.
  // Returns whether the map in etcd has a pending configuration now.
  bool IsReconfiguring();
  // Stops `host` and its clocks from `start` to `end`, which count from now. With a shared host,
  // the first client stops with the first node, and the clocks of the other nodes keep running.
  void FreezeHost(RunContext& context, NodeHost& host, Duration start, Duration end);

  SimulatedEtcd etcd;
  std::deque<NodeHost> hosts;  // By node.
  // Machines for a second process with the ID of one of `hosts`.
  std::deque<NodeHost> duplicate_hosts;
  std::vector<Machine*> client_machines;
  AdminClient admin;
};

}  // namespace slotkv::simulation
