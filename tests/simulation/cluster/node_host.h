#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "server/node.h"
#include "tests/simulation/cluster/faulty_peer_network.h"
#include "tests/simulation/cluster/random_lender.h"
#include "tests/simulation/cluster/run_context.h"
#include "tests/simulation/metadata/simulated_etcd.h"

namespace slotkv::simulation {

// A machine that runs a server::Node, with a supervisor that restarts it after it has exited.
class NodeHost {
 public:
  // The node starts soon.
  NodeHost(RunContext& context, SimulatedEtcd& etcd, NodeId node, std::string machine_name);
  ~NodeHost() { DestroyProcess(); }

  Machine& GetMachine() { return machine_; }
  MessageConditions& GetMessageConditions() { return message_conditions_; }
  // Returns null unless the node is running.
  Process* FindProcess() { return process_ && !process_->IsCrashed() ? process_.get() : nullptr; }

  // Each ends the process. It is restarted once `downtime`, and any earlier one, has passed.
  void Crash(CrashKind kind, Duration downtime);
  void Shutdown(Duration downtime);

  // A process that runs at any time from now until `end_time` may exit with a storage error.
  void AllowStorageFailure(Instant end_time) {
    storage_fault_end_time_ = std::max(storage_fault_end_time_, end_time);
  }
  // The same for an exit for lack of space.
  void AllowSpaceFailure(Instant end_time) {
    full_file_system_end_time_ = std::max(full_file_system_end_time_, end_time);
  }

 private:
  void Supervise();
  void StartProcess();
  void StartLenders();
  absl::StatusOr<std::unique_ptr<io::PeerNetwork>> CreatePeerNetwork(
      const io::PeerNetworkOptions& options, io::EventLoop& control_loop,
      std::span<io::EventLoop* const> loops);
  void HandleExit(const absl::Status& status);
  void DestroyProcess();

  RunContext& context_;
  SimulatedEtcd& etcd_;
  Machine& machine_;
  server::NodeOptions options_;
  MessageConditions message_conditions_;
  Instant restart_time_;
  Duration exit_downtime_{};
  bool is_shutting_down_ = false;
  Instant start_time_;                        // Of the latest process.
  std::optional<Instant> last_running_time_;  // When Supervise() last found or started a process.
  Instant storage_fault_end_time_ = Instant::min();
  Instant full_file_system_end_time_ = Instant::min();

  std::unique_ptr<Process> process_;
  std::unique_ptr<control::MetadataStore> metadata_store_;
  std::unique_ptr<server::Node> node_;
  std::deque<RandomLender> lenders_;
};

}  // namespace slotkv::simulation
