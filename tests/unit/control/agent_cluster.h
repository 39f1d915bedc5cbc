// Agents on the simulated world, over the real peer network. A stub takes the place of replication:
// it requests the activation of every configuration that it leads and reports every learner ready.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "control/agent.h"
#include "control/metadata/map_store.h"
#include "tests/simulation/metadata/simulated_etcd.h"

namespace slotkv::control {

class AgentProcess final : public AgentHost {
 public:
  AgentProcess(simulation::Machine& machine, simulation::SimulatedEtcd& etcd, NodeId node,
               Duration repair_delay, const std::string& advertised_address = "",
               const std::string& rack = "");
  ~AgentProcess() override { process->Crash(); }

  void OnRegistered(const std::string& cluster_id, Incarnation incarnation) override;
  void PublishMap(MapPointer published_map) override;
  bool IsHealthy() const override { return is_healthy; }
  protocol::HealthReport BuildHealthReport() const override { return health; }
  void OnFatalError(const absl::Status& status) override { fatal_error = status; }

  Instant GetTime() const { return process->GetControlLoop().GetTime(); }
  // Sends the reports that `map` calls for.
  void ApplyMap();

  std::unique_ptr<simulation::Process> process;
  replication::LeaseTable leases;
  std::unique_ptr<MetadataStore> store;
  std::unique_ptr<io::PeerNetwork> network;
  std::unique_ptr<Agent> agent;
  Member self;
  MapPointer map;
  absl::Status fatal_error;
  bool is_healthy = true;
  protocol::HealthReport health;
  bool applies_maps = true;
  std::function<bool(Member)> can_replicate_to = [](Member) { return true; };
  std::function<void(const MapPointer&)> on_publication = [](const MapPointer&) {};

 private:
  std::unique_ptr<io::Timer> apply_timer_;
};

class AgentCluster {
 public:
  // Initializes etcd and starts the nodes. `racks` is by node; the others have no rack.
  explicit AgentCluster(size_t node_count, uint64_t seed = 1, size_t slot_count = 60,
                        std::map<NodeId, std::string> racks = {});
  AgentCluster(const AgentCluster&) = delete;
  AgentCluster& operator=(const AgentCluster&) = delete;
  ~AgentCluster() { processes_.clear(); }

  // Kills the node's process if it runs, and starts one. A new node gets a new machine.
  void StartNode(NodeId node);
  void KillNode(NodeId node) { processes_[node].reset(); }
  bool IsRunning(NodeId node) const { return processes_[node] != nullptr; }
  AgentProcess& GetProcess(NodeId node) { return *processes_[node]; }
  simulation::Machine& GetMachine(NodeId node) { return *machines_[node]; }

  // Makes every node report a high load from now on, and runs until the controller counts it.
  void StartHighLoad();

  // Returns the map in etcd.
  const protocol::SlotMap& ReadMap();
  // Returns the newest map that a running process has published. Requires: there is one.
  const protocol::SlotMap& GetPublishedMap() const;
  absl::StatusOr<nlohmann::json> ExecuteAdmin(NodeId node, const nlohmann::json& request);

  // Polls `predicate` on the map in etcd.
  [[nodiscard]] bool WaitForMap(absl::FunctionRef<bool(const protocol::SlotMap&)> predicate,
                                Duration timeout);
  // Waits until each running process is live, and every slot has its target's voters and leader.
  [[nodiscard]] bool WaitUntilSettled(Duration timeout = std::chrono::seconds(20));
  // Waits until `node` is not up, is no voter, and no configuration is pending, in a map that is
  // published and has its final quorum set.
  [[nodiscard]] bool WaitForFailover(NodeId node, Duration timeout);
  std::vector<NodeId> ListDownNodes();

  simulation::World world;
  simulation::SimulatedEtcd etcd{world};
  Duration repair_delay = std::chrono::minutes(5);  // Of the processes that start later.

  // Unless an operator has forced the cluster, no two published maps may be on different branches.
  bool allows_forks = false;

 private:
  void SubmitLoadReports();
  void CheckPublishedMap(const MapPointer& map);
  bool IsPublishedWithFinalQuorumSet(const protocol::SlotMap& map) const;

  std::map<NodeId, std::string> racks_;
  std::map<MapVersion, MapPointer> published_maps_;
  MapStore map_store_{etcd.GetDirectClient(), "slotkv"};
  MapPointer stored_map_;
  std::vector<simulation::Machine*> machines_;
  std::vector<std::unique_ptr<AgentProcess>> processes_;
};

}  // namespace slotkv::control
